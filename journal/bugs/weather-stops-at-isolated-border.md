# Weather stopped at a border device that was cut off from its region

**Found by** an independent test of the operator's commands.

**Cause.** A device sent the notice on one link to each adjacent region, and kept choosing the one that had answered.

**Fix.** A device without its region's majority answers a notice with `UNKNOWN_DISTANCE`, and the sender tries its next link. The first attempt notified every
border link: with 2,000 devices in 8 regions, that raised the mean from 8.9 to 22.1 kB a day, and the devices over 30 kB from 4% to 27% (simulated).

**Test.** `test_a_notice_crosses_a_border_until_it_reaches_a_majority`.

**Cost.** None while regions are connected. A device that has not yet noticed its cut, or that runs 0.5.0, still absorbs that notice.
