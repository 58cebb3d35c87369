# One node's hung model delayed every round of the fleet

**Found by** an independent test of custom models on five real nodes.

**Cause.** Later jobs stayed queued behind the hung thread, so each collect wave waited for that node until its timeout, which grew with every expiry.

**Fix.** While a thread is past its timeout, the node's updates and scores fail at once, as if the model had raised an exception.

**Cost.** The update of a call that takes over 60 s never counts. Before, it did if the wave was still open.

**Test.** `test_jobs_fail_at_once_while_a_thread_is_past_its_timeout`.
