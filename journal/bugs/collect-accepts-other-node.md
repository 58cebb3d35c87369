# `collect` accepted another node's files

**Found by** a lead of an independent test of the operator's tools, which had no script.

**Symptom.** With the configuration of node-0 and the history of node-1, it exited 0, and the archive lacked node-0's
history.

**Cause.** It compared neither the history's node nor the store's owner with the configuration.

**Fix.** Another node's name in either is an error, and nothing is written. The fleet identifier is not compared,
because `recover` changes it.

**Cost.** None.

**Test.** `test_collect_refuses_the_files_of_another_node` in `tests/launcher/test_report_command.py`.
