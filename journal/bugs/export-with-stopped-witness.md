# One stopped witness made `export` fail on field links

**Found by** an independent test of the operator's tools (`export_fails_with_one_stopped_witness`).

**Symptom.** Exit code 2 after 60 s, although two witnesses of each version were connected.

**Cause.** A search for all clusters needs the reply of every holder that the root still expects.

**Fix.** If it fails, the client searches for each present cluster with a gap. Consecutive rounds up to the head prove that
result complete. The gateway's state is read again after any search, so [a cut](export-through-silent-cut.md) still gives exit code 2.

**Cost.** The export still waits 60 s for the first search. `--version` without `--cluster` gets no second search:
a former cluster may have that version, and a cluster that lacks it has no such proof.

**Test.** `test_a_failed_search_for_all_clusters_is_repeated_per_cluster`.
