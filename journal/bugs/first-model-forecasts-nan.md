# A proposer whose first model forecast NaN kept its role

**Found by** an independent test of [faulty proposers](../faulty-proposer.md).

**Cause.** A failure was counted by comparing the candidate's loss with the head's. A first model has no head, and members on which no model is finite report no loss.

**Fix.** A chain's first model that fails on most members counts as an unsolved round, so the proposer steps down after two.

**Cost.** If the model's code is at fault, the role moves after 2, 4, 8, ... rounds, as for any unsolved round.

**Test.** `test_a_proposer_whose_first_model_forecasts_nan_steps_down`.
