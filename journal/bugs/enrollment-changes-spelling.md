# An identifier that was enrolled again got another spelling

**Found by** an independent check of the promises (`enroll_changes_identifier_spelling`).

**Symptom.** An identifier with a no-break space was revoked and enrolled again. Its posts got 404, and its readings
were unused.

**Cause.** A new identifier is normalized, and a revoked one counted as new.

**Fix.** It keeps its earlier spelling, unless a present device has an equivalent one. One that the fleet never had is
still normalized.

**Failed attempt.** At first any equivalent text got the revoked spelling, so that none could be corrected. An independent
test found that (`enroll_restores_revoked_spelling`). Only the exact text reuses it now.

**Cost.** After any revocation, an enrollment decodes all specs and changes once.

**Test.** `test_a_revoked_identifier_is_enrolled_again_in_its_spelling`.
