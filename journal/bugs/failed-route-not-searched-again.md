# A route that failed within a second of its search was final

**Found by** `test_one_gateway_operates_a_ring_of_regions_while_one_is_killed`, which failed now and then on an idle machine. After a region of
the ring was killed, `device revoke` reached no node of the region behind it, although the other half of the ring led there.

**Cause.** `RouteFinder` lets requests share a search that is under a second old, so that a command does not repeat a failed search for each
region. It applied that rule also when the search had succeeded and the route failed afterwards. In the failing run's log, the earlier command
had searched 0.5 s before the kill.

**Fix.** The age of a search only decides whether "no route" is final. A route that fails is always searched once more.

**Test.** `tests/regions/test_route_finder.py`.
