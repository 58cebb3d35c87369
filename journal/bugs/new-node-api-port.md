# A new node got an arbitrary API port

Found by an independent test of the operator's tools. Without `--api-port`, `enroll` and `replace
--address` chose a port that the sensor's software does not post to.

**Cause.** They took a port that was free on the operator's machine.

**Fix.** On a new host, a node gets the port of the node that it replaces, or else that of the first
node.

**Failed attempt.** Several new nodes on one host counted up from that port, into their mesh ports.
They now get free ports, as before.

**Test.** `test_a_loopback_first_node_does_not_take_the_remote_api_from_new_nodes` in
`tests/admin/test_stale_state.py`.
