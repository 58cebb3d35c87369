# A second clock correction had no effect

**Found by.** An independent test of the fix in [clock-behind-post.md](clock-behind-post.md), with
`second_clock_jump_pins_origin`.

**Symptom.** After the clock had been 30 days ahead twice, the origin stayed in the future.

**Cause.** The newest timestamp of a device's first correction rose during the second jump, and could not
fall.

**Fix.** If that timestamp is ahead of the clock, the evidence for a first correction applies again, and
lowers it.

**Cost.** None.

**Test.** `test_a_clock_can_be_corrected_repeatedly` in `tests/node/test_reading_writer.py`.
