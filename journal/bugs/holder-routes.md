# Searches missed connected witnesses

**Found by** independent tests of cuts and of relay crashes: `saved_versions_not_found_after_healed_cut` and
`fleet_versions_empty_after_relay_crash`.

**Symptom.** After a change of the tree, `/v1/fleet/versions` answered 200 without versions that existed, and 404 for
their models, until the next round. A rollback used the same search, and could fail for the same reason.

**Cause.** Only a collect wave wrote the routes, and a reply did not say that it was partial.

| Option | Verdict |
|---|---|
| Flood the tree when a listing has gaps | Rejected: one lost version would make each request cost a census |
| Ask for a round after each repair | Rejected: it needs a quorum, and radio rounds are rationed |
| Children report the holders below them at each change | Chosen |

**Fix.** Routes follow each repair. A reply names the holders that were expected and did not answer. The root expects a
holder for a settling time after it has left, and a new root is unsettled for as long. A lookup accepts a reply
whose consecutive rounds prove it whole, or one that missed nobody. It otherwise repeats, and the API answers 503 after 60 s.

**Cost.** One message per hop to the root when a holder joins or leaves. A restoration's requests visit all holders,
except those of a field device that is not blank, which the Bloom filter still prunes. On field links, an answer that cannot be proven is 503 until the next round.

**Tests.** `tests/rounds/test_version_lookup.py`.
