# A failing model could refuse a horizon that was pending with it

**Found by** reading the code. It was never seen in a run.

**Outcome.** It does not occur on the present code: an epoch applies one change that needs a trial ([settings trial](../settings-trial.md)). In the simulator, with a model that fails on all 5 nodes
and a horizon pending before or after it, the policy has the horizon and lacks the model. `fleet set` compares its own values with the epoch that has applied its change, and exits with 2 if they are missing.

**Test.** `test_a_failing_model_refuses_no_horizon_that_is_pending_with_it`, in both orders.
