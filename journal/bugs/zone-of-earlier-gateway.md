# A zone of an earlier gateway did not reach its devices

**Found by** an independent test of the weather, with a device that was down. Publications through two gateways in quick succession had the same effect on running devices.

**Cause.** Routes lead only to the gateways of the newest publication. A request for a zone that they lack stayed unanswered.

**Fix.** A former gateway sets `has_former_gateway` in its notices along the routes to the present ones. Requests that are unanswered there return along those marks.
Only one device of a node marks, or else each request would visit all of them.

| Rejected | Why |
|---|---|
| The former gateway passes its zones on | 17 kB per zone at each change of the gateway |
| The state directory keeps all issues | It does not help a second copy |
| Routes for each gateway | One flood and one request per gateway and device |

**Cost.** Nothing with one gateway. Otherwise one notice per publication and one request per zone on the marked paths. Relays of 0.5.0 drop the mark.

**Left.** The marks end in the nearest region with a gateway of the newest publication. If that has gateways in several regions, the others still miss the zone;
`test_a_zone_arrives_although_each_region_has_a_later_gateway` is an expected failure.

**Test.** `test_a_returning_device_gets_the_zone_of_an_earlier_gateway` and `test_each_zone_arrives_although_three_gateways_publish_in_quick_succession`.
