# Revoked devices stayed on the map

**Found by.** An independent test in a browser.

**Symptom.** 29 revoked devices were drawn as unknown or unreachable.

**Cause.** Rows came from the fleet directory and from responses, and nothing removed one.

**Fix.** A device that no node lists is hidden if the operator's registry lacks it, if its own node responds, or if the
responding nodes host all voters.

**Cost.** The registry is read after each change of nodes.json.

**Test.** `test_page_follows_a_revoked_and_an_enrolled_node_over_tls` in tests/operations/test_dashboard_changes.py.
