# The dashboard called a cut-off device up to date

**Found by.** An independent test in a browser.

**Symptom.** Through the URL of a cut-off node, a device that was 5 rounds behind was up to date.

**Cause.** The lag was measured against the heads that this node knew.

**Fix.** The lag is exact only while a queried device follows the epochs and the fleet's health is current. Otherwise it
is unknown, or a lower bound.

**Cost.** None.

**Test.** `test_device_behind_a_cut_is_not_called_up_to_date` in tests/operations/test_dashboard_changes.py.
