# One device of 400,000 waited 5 rounds

Found by a run of 100 rounds on 32 nodes under churn, at 1100209, with a load average of about
60 on 32 cores. A node was killed in the partition's epoch, and restarted 30 s later. One of its 12,500
devices had no version up to epoch 10. All 800 versions were saved.

**Failed attempt.** That run kept no histories, and 20 rounds under less load had no wait over 2 rounds.
One of three runs with all nodes on 12 busy cores then showed a wait of 7.

**Cause.** The device was off during the survey, so it needed its signature to ask for a cluster. The
restarted node computed the signatures of all its devices in order, after every message and training
job, although the others were members already. No wave waited for a signature, so back-to-back rounds
left that backlog almost no time.

**Fix.** An uncounted device's signature precedes those of members. Such a device answers a collect wave
only once it has its signature, as in a survey, so rounds cannot outrun a node with many of them either.

**Cost.** A collect wave can wait for those signatures, at most until its timeout.

**Test.** `test_a_device_on_a_busy_node_serves_within_three_rounds` in
`tests/simulator/test_signature_backlog.py`.
