# Future posts stayed in use after their history file was corrected

**Found by** a review of [the fix for a slow clock](slow-clock-hides-posts.md). It has no script.

**Symptom.** A file ended 2 days ahead, and admitted posts after its end. Once it was corrected, the forecast origin stayed
at those posts, in spite of current ones.

**Cause.** Posts in the week after the file's end were usable under any clock.

**Fix.** A future post stores the end of the file that admitted it. If the file now ends earlier, such posts are set aside while a gap separates them from the present.

**Failed attempt.** Comparing the file's end with the time of the node's last post erred both ways. A slow clock with a late post and a gap was taken for a
corrected file. An independent test of forecasts found that a file corrected hours after the last post was taken for a slow clock.
Comparing only the ends then took a corrected file that had grown for the former one, as another independent test found. Requiring both signs
hid the posts of a slow clock again. So did remembering that the file once ended earlier, after one poll during a rewrite. A new, current
load then reset the stored end, but posts without a gap through the present stayed in use.

**One rule for clocks and files.** A new, current load now writes the same correction row in both cases, provided that the file no longer ends in the
future. The row lasts until the clock passes the week that the file admitted, and the reset is deleted.

**Cost.** One more read of the log per post, for a week after the admitting file's end. A slow clock that has passed the file's end and then gets a new
load for just its own hour now falls under [the limit for wrong clocks](clock-behind-post.md); before, posts without a gap were exempt from it.

**Limit.** The posts stay in use if the corrected file regains its former end before the device posts. Remembering the shorter file would hide the posts
of a slow clock after one poll during a rewrite.

**Tests.** `test_a_corrected_history_file_sets_future_posts_aside`, `test_future_posts_without_a_gap_are_set_aside`,
`test_a_slow_clock_is_not_taken_for_a_corrected_file`, `test_a_corrected_file_is_remembered_after_it_regains_its_end`.

**Later.** [The correction is remembered](corrected-file-regains-its-end.md).
