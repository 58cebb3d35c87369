# `test_a_starved_proposer_is_replaced` failed when its shell exited

**Found by** a run of the tests as a background job.

**Symptom.** The starved node ended, and the test timed out with "Connection refused".

**Cause.** The test's nodes were in pytest's process group. The exit of the shell orphans that group, and an orphaned
group with a stopped member gets SIGHUP and SIGCONT. The test keeps a node stopped for 90% of the time. It passed under
`nohup`, and when the shell exited before the first SIGSTOP. The suspension of slow nodes has no part in it.

**Fix.** `ProcessFleet` starts each node in its own process group. The test itself is unchanged.

**Cost.** SIGKILL to pytest's process group no longer ends those nodes.

**Test.** Manual: in a new session, run the test as a job of `bash -m`, and exit that shell once a node is stopped.
