# A blank proposer did not fetch a recovered cluster's model

**Found by** an independent test of the operator's tools: `recovered_model_not_fetched_by_blank_proposer`.

**Symptom.** After `recover`, neither the proposer nor any member had a cluster's model. A frozen cluster never served a version. In the simulator, a
training one restarted from the initial parameters.

**Cause.** `recover` writes each model to the voters' disks as round 0. Only members sent a missing model, and the archives list no round 0.

**Fix.** A collect wave already names the heads whose models the proposer lacks. For round 0, any device that has the model returns it, and
another round follows at once. A search of the archives was rejected on paper, since it visits only witnesses and custodians.

**Cost.** Each such model crosses a link of the tree once more.

**Test.** `test_a_recovered_chain_starts_from_a_model_that_only_a_non_member_has` in `tests/rounds/test_head_recovery.py`.
