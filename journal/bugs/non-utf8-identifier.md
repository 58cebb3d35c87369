# An identifier that is not UTF-8 gave a traceback

**Found by** an independent test of the operator's tools: `non_utf8_argument_traceback`.

**Symptom.** `device enroll` with a Latin-1 argument ended with a `UnicodeEncodeError`.

**Cause.** Python decodes such an argument to surrogates, which MessagePack cannot encode.

**Fix.** The enrollment refuses the identifier before it writes anything.

**Cost.** None.

**Test.** `test_an_identifier_that_is_not_utf8_is_refused` in `tests/admin/test_stale_state.py`.
