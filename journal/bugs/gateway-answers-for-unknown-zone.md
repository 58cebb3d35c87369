# A gateway called a zone complete that it did not have

**Found by** independent tests of a store's repair and of the clients. After a lost row, or with two gateways for two zones, devices never got their past weeks.

**Cause.** `gateway_publication` counted as the completeness of every zone, so the gateway sent an empty reply that advanced each requester.

**Fix.** A gateway answers for a zone only up to the last publication that posted issues of it. Its header has the number of zones, and it is no gateway after a start
with fewer.

**Test.** `test_a_gateway_answers_only_for_the_publications_that_posted_a_zone`, `test_a_gateway_that_has_lost_a_row_fetches_its_zone_again`,
`test_an_unanswered_request_does_not_delay_the_probe_of_the_next`.

**Cost.** A request for a zone that the newest publication lacks stays pending, and a border on its path is probed once an hour. The header's row has an appended field,
which 0.5.0 ignores.
