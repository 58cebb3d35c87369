# A validation sample on one faulty node

**Found by** an independent test of fleet control: `missing_model_near_proposer_fails_validation`.

**Symptom.** A model that one node of 7 could not import paused the whole fleet.

**Cause.** A validation ended without a model if most of its sample raised. The sample is the members nearest to the proposer, in every epoch.

**Fix.** Such a validation is repeated on larger samples, and then on all members. Only that result pauses the cluster.

**Cost.** At least one more validation wave per round while the sample fails.

**Test.** `test_exceptions_on_the_members_nearest_to_the_root_pause_no_cluster` in `tests/rounds/test_errors.py`.
