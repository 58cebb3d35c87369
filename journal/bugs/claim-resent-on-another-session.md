# A restarted node on `dtls` missed a resolution

**Found by** an independent test of the operator's tools: `restarted_node_misses_resolution_on_dtls`.

**Symptom.** A connected node that had restarted followed neither `publish --keep` nor its own later revocation, and kept running.

**Cause.** The restarted node answers a record of its previous boot's session with RESET, and the neighbor resent that record on
the newest session, whatever its kind. The revisions of claims count per session. The resent claim had a higher revision, so the
node ignored the new session's own claims, and the search for the first differing change stopped.

**Fix.** Only the link layer's datagrams are resent. Another lost record on the newest session still starts a handshake, and the new
session sends its own claim. This also covers the duplicate check, whose verdict for one boot could reach the next. `tls` and
`stream` resend nothing.

**Failed attempt.** A first test passed without the fix: while the old session exists, its resent claims announce each appended change.

**Cost.** None.

**Test.** `test_claim_of_a_reset_session_does_not_hide_later_claims` in `tests/node/test_field_transport.py`.
