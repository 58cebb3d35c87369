# A node with a hung model reported `training`

**Found by** an independent test of [the model's thread](long-update-blocks-node.md). One call blocked, so the node contributed no update, and neither its status nor its log said so.

**Cause.** A batch in the thread had no timeout, and a device's status knew only exceptions.

**Fix.** After 60 s, the node logs the delay once, and its devices are `paused` with that reason until the call returns or the model is replaced.

**Test.** `test_a_hung_thread_is_awaited_until_its_timeout_and_then_reported`.
