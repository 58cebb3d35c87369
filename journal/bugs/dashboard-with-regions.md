# The dashboard misreported fleets with regions or one gateway

Found by an independent test in Chromium, with 600 devices on 6 nodes in two regions.

| It showed | Cause | Fix |
|---|---|---|
| A dead fleet as healthy, for half a round | The interval for the mesh also delayed the poll of the gateway | The gateway is polled every 2 s, and other regions [apart from it](../polls-of-other-regions.md) |
| A page frozen for 76 s after a region's death | One poll waited for all regions | The same |
| 100 healthy devices as unreachable, and a changing list of nodes | Any node of a border answers for its region, and the page took it for a queried node | A far region contributes its epoch and health, and no device or node |
| "unknown query parameter 'via'" for a forecast | The same | The page says that only the device's node has it |
| 1 or 29 paused for a frozen cluster of 38 | The header counted the devices of the nodes that answered | Through a gateway, it adds the regions' health, and says "at least" if one has none |
| No accuracy at all, with a false reason, if one region was down; no word on clusters without scores | The panel read the joined health | Each cluster has its region's row, or the reason |
| "Lag unknown" in healthy regions, and no notice of revoked keys, if one region was down | One flag, and the joined health | Both are by region |
| "unknown" for a region without a quorum | Its status had no such field | `RegionStatus.quorum_problem` and `NodeStatus.region`, also in `meshfl status` |
| 217 members for a cluster of 101, and ended clusters | The legend showed groups, which are named after clusters | The legend says "group", and the table names each cluster's |
| The first region as unreachable, also in `meshfl status`, if one of two gateways was dead | A silent URL counts under the first region, which was then not searched | Each region without a responding node is searched |
| A time axis without a zone | | The labels name it |

**Tests.** `tests/operations/test_dashboard_regions.py`, `tests/regions/test_region_poller.py`, `test_regional_health.py` beside it, and `tests/operations/test_live_forecasts.py`.

**Cost.** Through a gateway, the map no longer colors the devices of the one border node that answered.
