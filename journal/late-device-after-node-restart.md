# One device of 400,000 waited 5 rounds

**Open.** Found by a run of 100 rounds on 32 nodes under churn, at 1100209, with a load average of about
60 on 32 cores. A node was killed in the partition's epoch, and restarted 30 s later. One of its 12,500
devices had no version up to epoch 10. All 800 versions were saved.

**Cause.** Unknown, because the run kept no histories. The proposer changed twice in the 15 s after that
restart. A [late join retry](late-join-retry.md) gives the same symptom, and was not yet fixed.

**Attempt.** A run of 20 rounds with the same seed and fault, under less load, had no wait over 2
rounds. So no test shows it.
