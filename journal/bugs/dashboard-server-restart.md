# An open page drew another fleet's positions

**Found by.** An independent test in a browser.

**Symptom.** After a restart of the dashboard for another fleet of the same size, the page kept the former map.

**Cause.** The page fetched positions only when the number of rows changed.

**Fix.** A snapshot names its table by a random identifier. With another one, the page fetches the positions and clears
the selection, whose row number is void too.

**Cost.** None.

**Test.** `test_open_page_draws_the_positions_of_a_restarted_server` in tests/operations/test_dashboard_changes.py.
