# The origin led after the clock was set back by about an hour

**Found by.** A review of the remaining cases of [clock-behind-post.md](clock-behind-post.md).

**Symptom.** After a correction by 30 to 75 minutes, new posts were not the origin until the clock had caught
up.

**Cause.** A correction needed a reading over an hour ahead, and the stored bound on the clock had a resolution
of an hour.

**Fix.** Any logged reading after both the clock and the post suffices. The resolution is a minute.

**Cost.** A post writes the clock's row up to once a minute instead of once an hour, in the same commit.

**Test.** `test_the_origin_follows_a_small_clock_correction` in `tests/node/test_reading_writer.py`.
