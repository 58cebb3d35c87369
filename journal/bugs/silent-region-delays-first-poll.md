# A silent region made the others unreachable at the first poll

**Found by** an independent test of the metrics.

**Cause.** The route search queried all regions of one distance, and waited for the last of them while it held the finder's lock.

**Fix.** Each query has its own thread, and publishes its region at once. The search continues from the regions that have answered when all have,
or after 1 s. A pure race would be simpler, but would choose longer routes on a healthy mesh.

**Cost.** Where a query takes over 1 s, as on radio, a route is the first that answers and may not be the shortest.

**Tests.** `test_a_silent_region_does_not_delay_the_first_poll_of_another`, `test_the_search_continues_past_a_silent_region`.
