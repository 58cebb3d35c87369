# A corrected history file revived future posts when it grew

**Found by** a review of [the fix for corrected files](corrected-file-keeps-future-posts.md). A file that ended two days ahead admitted later posts, and was corrected. Two days later it reached its former end, and the origin jumped to those posts.

**Cause.** The correction was inferred from the file's present end. Remembering every shorter file had failed, because one poll during a rewrite then hid the posts of a slow clock.

**Fix.** The node stores that the file became shorter while its former end lay in the future, and clears that if the file ends in the future again. A rewritten file does so at its next poll. A corrected one regains its end only as the clock reaches it.

**Cost.** One row per such device.

**Tests.** `test_a_corrected_file_is_remembered_after_it_regains_its_end`, and `test_a_file_that_grows_under_a_slow_clock_hides_no_post` with a restart.
