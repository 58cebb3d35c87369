# `export` through a silently cut gateway wrote an older model

**Found by** an independent test of the operator's tools (`export_through_silently_cut_gateway_is_stale`).

**Symptom.** On field links, it wrote version 4 and exited 0 while version 6 was saved.

**Cause.** An idle link is silent, so only the search over the mesh showed the gateway its cut. Its state was read before.

**Fix.** After a failed search, the state is read again.

**Cost.** One more request after a failed search.

**Test.** `test_a_cut_that_only_the_search_reveals_is_a_gap`.
