# A busy node counted as unavailable after 5 s

**Found by** runs of `test_one_gateway_operates_a_ring_of_regions_while_one_is_killed` on oversubscribed cores, and by `status` at full size, which
called 5 of 40 busy nodes unavailable.

**Cause.** One timeout of 5 s served two questions: whether the machine is there, and how long it may compute.

**Fix.** By default a connection may take 5 s and a response 30 s, which is also how long a request is repeated after an overload. An explicit
timeout still limits both. The dashboard polls, and keeps 5 s.

**Rejected.** Sending the request again after each 5 s. On TCP the first request is still queued, so a repetition only adds work to a busy node, and
a response that takes 6 s would never arrive.

**Cost.** A stopped process whose kernel still accepts connections costs a command 30 s instead of 5. A dead machine still costs 5 s.

**Test.** `test_a_busy_node_may_respond_after_the_connection_timeout`.
