# One update of the wrong length displaced those of its relays

**Found by** a review of the fix for `malformed_message_stops_relay`, which had left the wrong length open.

**Symptom.** The reported restart of the receiving device no longer occurred. But on a path without branches, one update of the
wrong length displaced the update of every relay above it.

**Cause.** A relay kept the largest single sum, and in a tie the first, which is its child's.

**Fix.** It keeps the length with the most updates, and in a tie its own.

Closing the connection was rejected on paper. A model declares no length, and the default one's varies by round. The sender is
often a relay that only forwards the update. And one device with a faulty custom model would disconnect its whole node in each round.

**Cost.** A faulty relay can still displace one correct update from below.

**Tests.** `test_an_update_of_the_wrong_length_is_dropped_without_a_restart` in `tests/host/test_malformed_messages.py`, and
`test_an_update_of_another_size_is_left_out` in `tests/rounds/test_errors.py`.
