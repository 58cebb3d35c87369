# One update of the wrong length displaced those of its relays

**Found by** a review of the fix for `malformed_message_stops_relay`, which had left the wrong length open.

**Symptom.** The reported restart of the receiving device no longer occurred. But on a path without branches, one update of the
wrong length displaced the update of every relay above it.

**Cause.** A relay kept the largest single sum, and in a tie the first, which is its child's.

**Fix.** It keeps the length with the most updates, and in a tie its own.

A later review found that such an update, unlike other malformed messages, left its connection open. The receiving node now asks
its model whether it can apply an update of that size. While `fleet set` changes the model or the horizon, a correct neighbor can send
another size. So the two spare bytes of an update's header identify those settings, and only an update with the receiver's is checked.

A custom model is not asked. It need not accept the zero update that tests a size, and one device with a faulty custom model would
disconnect its whole node in each round.

**Cost.** With a custom model, a faulty relay can still displace one correct update from below. One change of settings in 65,535
keeps the tag, and can close a connection whose nodes are in different epochs.

**Tests.** `test_a_malformed_update_is_refused`, `test_only_a_node_with_the_same_model_settings_checks_the_length` and
`test_an_update_of_the_wrong_length_is_dropped_without_a_restart` in `tests/host/test_malformed_messages.py`, and
`test_an_update_of_another_size_is_left_out` in `tests/rounds/test_errors.py`.
