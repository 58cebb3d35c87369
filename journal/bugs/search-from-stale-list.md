# A fragment that had just joined dialed all its own neighbors

**Found by.** An attribution of the handshakes in simulated cuts. Over half of the search's bytes went to neighbors in the same tree.

**Cause.** A census lists the devices that the previous wave lacked. Each device of a fragment that had joined since found all its neighbors in that list, and opened a session with each.

**Fix.** A device that is itself listed continues its former search, if it has one. Otherwise it starts none with a quorum, and without one waits half a round interval for a current list. A list of all indexes is exempt.

**Cost.** A tree whose only link to another is at such a device can find it half an interval later. See [the bytes in a cut](../cut-bytes.md).

**Test.** `test_a_device_that_a_census_with_a_quorum_lists_searches_no_neighbor` and the next three in `tests/mesh/test_field_search.py`.
