# A slow clock stopped using posts that it had accepted

**Found by** an independent test of [the fix for a reset clock](reset-clock-hides-posts.md)
(`slow_clock_hides_used_posts`).

**Symptom.** Once a clock that had always been behind passed the end of the history file, the origin moved back 19
hours, with `stale: false`.

**Cause.** The week after the file's end stayed usable only if the clock had been set back.

**Fix.** It stays usable for logged readings under any clock that the device has not corrected.

**Cost.** It also [kept posts in use after a file was corrected](corrected-file-keeps-future-posts.md).

**Test.** `test_a_slow_clock_keeps_using_the_posts_that_it_accepted`.
