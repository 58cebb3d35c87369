# A late reply failed a rollback

**Found by** an independent tester's reading of the code. There is no script.

**Symptom.** In simulation with delayed replies, a retry of a failed rollback failed too, although the witnesses were
connected. A rollback also failed after one of its searches had found the model.

**Cause.** Each epoch repeats an unanswered search. The proposer stored every reply under the rollback's cluster and
version, so an empty reply replaced a found model, or outlived its rollback and decided the retry without a search.

**Fix.** A reply counts only at the policy position at which its search started, and never replaces a found model.

**Cost.** Another directive during a pending rollback repeats its search.

**Test.** `tests/simulator/test_directives.py`.
