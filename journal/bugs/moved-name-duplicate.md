# The copy at the configured address halted

**Found by** an independent test of field links: `moved_node_refused_for_old_copy`.

**Symptom.** After a host name moved to a copy of a running node, the copy was refused and the old process stayed.

**Cause.** Any dialed session counted as ending at the configured address, however long ago the name was resolved.

**Fix.** The detector resolves the name before its verdict, on every transport. If that fails or matches neither
session, it refuses nobody and dials again.

**Cost.** Two resolutions per detected duplicate.

**Test.** `test_a_dialed_node_is_refused_once_its_name_resolves_to_a_copy` in `tests/node/test_field_transport.py`.
