# A record omitted new devices whose join retries arrived during its validation

**Found by** the fault campaign: `fault_campaign.py --seed 5370`, 1 of 6,000 schedules.

**Symptom.** `no_version`: 4 enrolled devices voted for epochs 7 to 10, and first served version 10.

**Cause.** They started on a blank node after epoch 7 was decided. Epoch 8 could not admit them, since the enlarged roster would have
had no quorum. A cut kept them out of epoch 9's collect wave. Their `JoinRetry` reached the root 28 ms after that wave and 90 ms before
the proposal, but the root builds the record when the collect wave ends, and did not read the retries again.

**Fix.** After the validation, the root repeats the collect wave if it has a retry that the record did not consider. It does so once per
head, so retries cannot starve an epoch. The devices now serve version 9.

**Rejected on paper.** Adding the joiners to the validated record: its 112 confirmed voters are no majority of the enlarged roster.
Exempting the round in the checker: that would loosen the rule.

**Cost.** One repair time, collect wave and validation in such an epoch; 0.5 s in this seed (simulated). As after a failed proposal, a
candidate that both validations reject counts as rejected twice.

**Not covered.** A retry still waits for the next record if it arrives after the proposal has left, during a choice wave, or on field
links, where a second collect wave costs too many bytes. The seed later broke the lag bound in the first way, so an
epoch that cannot admit a device now [lists it as a learner](../complete-member-table.md).

**Test.** `tests/rounds/test_late_join_retry.py`, and the seed in `tests/simulator/failed_seeds.txt`.
