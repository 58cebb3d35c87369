# A relay with a full disk never searched for absent devices

**Found by** an independent test of real nodes on field links.

**Symptom.** A leaf whose parent had died fell 6 rounds behind, since its only other neighbor had a full disk. Release 0.5.0 did not have this bug.

**Cause.** That neighbor abstains, so the root listed it as absent. [A listed device starts no search](search-from-stale-list.md).

**Fix.** The root omits the abstainers of the newest wave from the list.

**Cost.** None.

**Test.** `test_a_relay_with_a_full_disk_searches_for_an_absent_neighbor` in `tests/mesh/test_contact.py`.

**Related.** [A line of orphaned subtrees rejoined one by one](orphaned-subtrees-rejoin-serially.md).
