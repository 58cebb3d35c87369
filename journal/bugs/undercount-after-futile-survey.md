# A futile first survey made a count too low

**Found by** an independent fault campaign: `fault_campaign.py --defer-count --seed 914015`.

**Symptom.** A node restarted with a blank disk while the member table filled. 35 devices then committed a cluster that counted 32 (simulated).
If the node had lost its readings too, all of its unlabeled devices became members of the largest cluster: 94 where 87 were counted.

**Cause.** The node hosted the device of rank 0, which starts with a survey if it knows no partition. Its devices answered that survey, rejoined the
fleet, and took their answer for the one that epoch 1 had counted.

| Option | Result |
|---|---|
| Ignore a survey under a head without a roster | Not built. It covers blank disks, but not one at epoch 0, which failed the same test |
| Trust a survey only until the first models | Not built. Every device that misses epoch 1 would count twice: up to 12% on `feeders` |
| **The first partition names its survey's wave** | It reuses a field of release 0.4. A device keeps its last 8 answers, since a later proposer may recover an earlier record |

A [choice wave in every fleet](../first-choice-wave.md) has since replaced all three.

**Test.** `tests/simulator/test_stale_surveys.py`.
