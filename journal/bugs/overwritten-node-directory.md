# An enrollment overwrote another node's key

**Found by** an independent test of the operator's tools: `stale_enrollment_overwrites_node_key`.

**Symptom.** With a restored `operator/` and a stopped fleet, `device enroll` replaced the key, token and configuration
of node-3.

**Cause.** The registry chose the next node number, and nothing checked the directory.

**Fix.** A command that would write into a directory with any content is refused before it changes a file.

**Cost.** After an interrupted enrollment, the operator removes its directories. The command cannot tell them from those
of a deployed node.

**Test.** `test_an_enrollment_overwrites_no_node_directory` in `tests/admin/test_stale_state.py`.
