# DTLS links stayed dead after their interface was recreated

**Found by.** An independent test of the field transport, with the script
`dtls_link_dead_after_interface_recreation`. After crossed dials and a new `wpan0`, a link stayed dead until a
restart.

**Cause.** A session keeps the interface index of its dial. A node never dialed an IP address twice, assuming that
the path would be the same. After crossed dials, both ends followed that rule.

**Fix.** An address with a zone is no fixed path, so an unanswered session is dialed again, as for a host name.

**Cost.** On link-local addresses, each probe of a dead neighbor starts a handshake, also at the end that had
dialed it.

**Test.** `test_a_dialed_session_is_replaced_once_its_interface_is_recreated` in `tests/node/test_link_local.py`.
