# A new node got an arbitrary or a used API port

**Found by** an independent test of the operator's tools (`enrollment_at_revoked_address_gets_arbitrary_api_port`).

**Symptom.** A node at a revoked node's address missed the fleet's port, as did all rows of a file in which two shared a
host. `--api-port` accepted a port of another node on that host.

**Cause.** One decision covered all new nodes, compared only hosts, and counted revoked nodes.

**Fix.** Each node gets the fleet's port if no node with devices uses it on that host. A used port is refused. `init
--remote-api` also names the number of loopback nodes, to which it does not apply.

**Later.** That refusal named no line of the file (`enroll_port_conflict_names_no_line`), and missed nodes on another
loopback address. Both are corrected.

**Cost.** None.

**Test.** `test_a_new_node_gets_the_api_port_of_the_fleet_wherever_it_is_free`.
