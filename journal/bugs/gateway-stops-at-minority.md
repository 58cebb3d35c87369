# A gateway took one cut-off border device for its whole region

**Found by** an independent test of the gateway. A revocation and a freeze ended at that device, although another route led to the region's majority.

**Cause.** The search for routes, and the gateway's attempts, ended at the first answer.

**Fix.** An answer says whether its node is in contact with the majority. If not, the gateway tries the next links of that border, up to three, and the
client's search tries the other routes. The minority's answer counts once none remains, since changes need no quorum.

**Cost.** A request for a region without any majority crosses the mesh three times, and its search covers all regions first. `RegionResponse` has one more
field, which release 0.5.0 drops.

**Test.** `test_a_minority_side_answers_only_if_no_route_leads_to_the_majority` and
`test_a_response_from_a_minority_side_starts_an_attempt_on_the_next_border_link`.
