# A small island lost its weather zone, or never moved

**Found by** an independent test of the operator's commands.

**Cause.** The move to another region copied only the rating. An island with a border link did not count as one, because the move could not carry that
link.

**Fix.** The move uses the regional revocation and enrollment, with the zone and all links.

**Test.** `test_an_island_with_a_border_link_moves_with_its_zone_and_links`.
