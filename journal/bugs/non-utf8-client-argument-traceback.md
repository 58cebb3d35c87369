# An argument that is not UTF-8 crashed the clients

Found by an independent test of the operator's tools (`non_utf8_client_argument_traceback`). `forecast`
and `export` printed a traceback.

**Cause.** An earlier fix covered only `device enroll`.

**Fix.** The entry point reports the encoding error for every command.

**Test.** `test_an_argument_that_is_not_utf8_is_an_error` in `tests/operations/test_python_api.py`.
