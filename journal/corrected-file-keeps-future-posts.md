# Future posts stayed in use after their history file was corrected

**Found by** a review of [the fix for a slow clock](slow-clock-hides-posts.md). It has no script.

**Symptom.** A file ended 2 days ahead, and admitted posts after its end. Once it was corrected, the forecast origin stayed
at those posts, in spite of current ones.

**Cause.** Posts in the week after the file's end were usable under any clock.

**Fix.** A future post stores the end of the file that admitted it. If the file now ends earlier, such posts are set aside while a gap separates them from the present.

**Failed attempt.** Comparing the file's end with the time of the node's last post erred both ways. A slow clock with a late post and a gap was taken for a
corrected file. An independent test of forecasts found that a file corrected hours after the last post was taken for a slow clock.
Comparing only the ends then took a corrected file that had grown for the former one, as another independent test found. Requiring both signs
hid the posts of a slow clock again. So did remembering that the file once ended earlier, after one poll during a rewrite. Now the rule
for a corrected clock applies: the device's own new, current load resets the stored end.

**Cost.** One more read of the log per lookup of the usable range, for a device whose file ended within a week, and one more row per future post.

**Still open.** Posts that run without a gap through the present, or that the clock has come within about 2 hours of, are used, and
forecasts are stale. A slow clock that has passed the file's end and then stored a late post has the same file, log and clock. Setting them aside hid acknowledged
readings with `stale: false`, which is worse.

They are also used if the corrected file reaches its former end before the device posts a current load
(`test_a_corrected_file_is_remembered_without_a_post`).

**Tests.** `test_a_corrected_history_file_sets_future_posts_aside`, `test_a_slow_clock_is_not_taken_for_a_corrected_file`.
`test_future_posts_without_a_gap_are_set_aside` is an expected failure.
