# Requests for a region that does not exist took all query slots

**Found by** an independent test of the gateway.

**Symptom.** After 16 requests with different invalid values of `via`, the gateway refused valid queries with 503.

**Cause.** Each became a query of the mesh. It held its slot for 4 attempts in 6 s, and for 5 s more if its client had left.

**Fix.** A node knows the names of all regions, and answers 400 at once for any other.

**Tests.** `test_requests_for_unknown_regions_take_no_query_slot`.

**Cost.** Such a request got 504 before. One for an existing region without a border link still takes a slot, since the link may be healing.
