# A discarded node stopped late, with a traceback

**Found by** an independent test of the operator's tools: `discarded_node_stops_with_traceback`.

**Symptom.** On `dtls`, a discarded replacement that got SIGTERM while it asked for a later term exited after 20 s, with
`ValueError: Invalid file descriptor`. Without a signal, exit code 5 took 25 s.

**Cause.** The signal handler of the startup raised `SystemExit` inside the event loop, which closed the socket before the
transport's task ended. The transport also waited 20 s to pass on its revocation, to peers that had refused its key.

**Fix.** During the request, a signal only sets a flag that ends the wait. The transport waits for its peers only if its key was
revoked while it ran.

**Cost.** None.

**Tests.** `test_a_discarded_node_stops_cleanly_while_it_asks_for_a_later_term` in `tests/operations/test_discarded_branches.py`, and
`test_transport_that_starts_revoked_does_not_wait_for_lagging_peers` in `tests/node/test_field_transport.py`.
