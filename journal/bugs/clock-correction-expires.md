# A real clock correction expired

**Found by** an independent test of the clients (`real_clock_correction_expires`). Release 0.3.0 passes.

**Symptom.** A sensor that uploads every few hours had its origin moved two days ahead again, 130 minutes after a correction.

**Cause.** A correction expired unless a second post confirmed it, to limit [a late load's harm](clock-behind-post.md).

**Fix.** The expiry is deleted. Any timeout fails for a sensor that uploads less often. Rows with an expiry time still open.

**Cost.** The effect of such a late load again lasts until the clock is right, as in 0.3.0.

**Test.** `test_a_clock_correction_outlasts_an_outage` in `tests/node/test_reading_writer.py`.
