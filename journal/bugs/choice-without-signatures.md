# The choice wave waits for slow signatures (no defect found)

**Suspected by** a review of the choice wave: an epoch restarts while a quarter of the surveyed devices have not finished their signatures.

**Result.** It restarts only for as long as they compute. A signature runs in the event loop that also votes, after a bounded number of
events, and a lack of history or an exception counts as a result. So a device cannot vote for ever without one. No code was changed.

**Test.** `test_a_partition_follows_once_a_third_of_the_signatures_end_their_delay` in `tests/simulator/test_partition_counts.py` delays them by 300 s.
