# Under a reset clock, acknowledged posts were not used

**Found by** an independent test of the clients (`reset_clock_hides_acknowledged_posts`). Release 0.3.0 passes.

**Symptom.** With the node's clock a year behind, posts got 200, but the origin stopped an hour after the reset.

**Cause.** A clock before the end of the history file accepts posts up to a week after that end. The window used only
what the clock's earlier bound would have accepted.

**Fix.** While the clock counts as wrong, the window uses both ranges.

**Cost.** None.

**Test.** `test_posts_that_a_reset_clock_accepts_are_used` in `tests/node/test_reading_writer.py`.
