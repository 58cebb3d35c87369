# A slow failure of a trial did not refuse the change

**Found by** an independent test of the settings trial. A model's constructor raised after 55 s on 3 of a cluster's 5 members. The change applied, and that cluster got no model.

**Cause.** The collect wave timed out first, and those devices abstained. The others had a quorum, and the proposer saw no failure after its 3 retries.

**Fix.** Until the trial's timeout has passed, the proposer repeats a wave that timed out with abstainers, if a cluster lacks its majority or some trial has failed.

**Test.** `test_a_change_waits_for_the_slow_trials_of_one_cluster`.

**Cost.** An abstention does not give its cause, so a hung disk beside a cluster without a majority can delay such a change by the trial's timeout.
