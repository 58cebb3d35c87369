# The reader process of a killed node logged a traceback

**Found by** the logs of a fault test.

**Cause.** The child decoded an empty request, or wrote its reply to a closed pipe. The manual calls a traceback a bug.

**Fix.** It ends silently in both cases.

**Test.** `test_the_reader_of_a_killed_node_logs_nothing`.
