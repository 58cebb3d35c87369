# The dashboard kept the nodes of its start

**Found by.** An independent test in a browser.

**Symptom.** A revoked node raised a false alarm. An enrolled one never appeared, and its death raised none.

**Cause.** nodes.json was read once.

**Fix.** Each poll checks whether the file has been replaced, and then reads it again.

**Cost.** One `stat` per poll.

**Test.** `test_page_follows_a_revoked_and_an_enrolled_node_over_tls` in tests/operations/test_dashboard_changes.py.
