# The first count named no devices

**Found by** an independent review and tests on real `dtls` nodes, and by runs with 400,000 and 4,000,000 devices.

**Symptoms.**

- After `recover` before the table was complete, 3 of 7 members trained for as long as the others were down.
- A device that restarted with another signature before epoch 1 let 4 of 8 members train.
- 4 members on blank disks counted as 8, and their complete cluster paused while devices of another were dead. At 400,000 devices, blank disks gave 440,000 members.
- At 4,000,000 devices, a count was too low without a fault.
- While its node refreshed signatures, a restarted device without a label waited up to 12 epochs for a version.

**Cause.** Epoch 1 took its counts from the survey's summary, and gave every device the label `SELF_ASSIGNED`. Until a device reported, no record could tell whether a
returning one was counted, or where. An unlabeled device was also confirmed only once it had its signature, although its disk named its cluster.

**Fix.** [A choice wave precedes every first partition](../first-choice-wave.md). A device that an earlier release left unlabeled reports at once, and needs no signature.

**Tests.** `tests/simulator/test_first_count_restarts.py`, `test_unlabeled_generations.py`, and `test_the_first_epoch_names_the_cluster_of_every_device`.

**Cost.** One more wave before a fleet's first models, and the table in epoch 1. The journal entry has the figures.
