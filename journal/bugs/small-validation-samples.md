# Validation samples reached one or two members, and failed again

**Found by** a [run on 100 machines](../failover.md#validation-retries). It has no script.

**Symptom.** In 4 simulations of 100 machines with churn, a freeze and a cut, 5 of about 1,600 validations ended with the losses of one or two
members. Several samples with too few witnesses failed a second time.

**Cause.** A quota follows the member counts of the collect wave into a subtree whose members have moved. Any one loss decided, and the
second sample had the quota of the first, and so took its routes.

**Fix.** A sample in which under 3 members validated is repeated, and each repetition has 4 times the quota.

**Cost.** A second sample has up to 48 members instead of 12. A cluster in which few members have history validates on all members more often.

**Test.** `test_a_sample_of_under_three_members_is_repeated_with_a_larger_quota` in `tests/rounds/test_validation.py`.
