# A failed search showed the previous device

**Found by.** An independent test in a browser.

**Symptom.** While the server was down, the previous device's line stayed under the new identifier.

**Cause.** The request's error was not handled.

**Fix.** A search clears the selection first, shows its error, and ignores the response to an earlier search.

**Cost.** None.

**Test.** `test_search_without_a_server_shows_no_other_device` in tests/operations/test_dashboard_changes.py.
