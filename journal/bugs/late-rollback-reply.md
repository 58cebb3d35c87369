# A late reply failed a rollback

**Found by** an independent review of the code, and reproduced on 9 real nodes at a round interval of 0. There is no script.

**Symptom.** A rollback failed while its 3 witnesses were down. After their restart, 1 of 2 retries failed too; with the
fix, 0 of 6. In simulation, a rollback also failed after one of its searches had found the model.

**Cause.** Each epoch repeats an unanswered search. The proposer stored every reply under the rollback's cluster and
version, so an empty reply replaced a found model, or outlived its rollback and decided the retry without a search.

**Fix.** A reply counts only at the policy position at which its search started, and never replaces a found model.

**Cost.** Another directive during a pending rollback repeats its search.

**Test.** `tests/simulator/test_directives.py`.
