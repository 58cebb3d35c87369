# A listing scanned all newer rows for each former cluster

**Found by** a review, which measured 3.7 s on the event loop for a year of 8 clusters.

**Cause.** Rows are ordered by version number, so the search for a former cluster's newest one passed all versions of the present clusters.

**Fix.** `query_versions` and `/v1/versions?newest_only=true` take the numbers from the chain index.

**Test.** `test_a_query_reads_only_the_newest_versions_of_each_cluster`.
