# A member count included a revoked device

**Found by** an independent test of the device life cycle (`member_count_includes_revoked_device`).

**Symptom.** In the epoch that removed a revoked device, the member counts added up to one more than the roster.

**Cause.** A count was raised to the number of members that answered, and the device had answered before its revocation
reached the proposer.

**Fix.** That lower bound leaves out the devices that leave the roster. Their answers cannot be taken out of a sum, so
the epoch's version needs a majority of the count that includes them.

**Cost.** A revoked device without a label leaves the count one epoch later. If a cluster is paused, that epoch starts at once.

**Test.** `test_a_device_that_is_revoked_after_its_answer_is_not_counted` in `tests/clustering/test_member_counts.py`.
