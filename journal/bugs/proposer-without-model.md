# A proposer that could not load the model

**Found by** an independent test of fleet control: `missing_model_on_proposer_pauses_fleet`.

**Symptom.** After `fleet set model=...`, every cluster paused, although only the proposer's node lacked the module.

**Cause.** The root solves all clusters' models, and stepped down only for a failing disk.

**Fix.** It also steps down when its node cannot load the model. The transfer descends to the first node that can, also within one
failure domain. Reusing the transfer for failing disks was rejected on paper: if no node had the model, the role would move in every epoch.

**Cost.** One change of root. At first, the transfer [could miss a node](model-missing-on-two-nodes.md) that had the model.

**Tests.** `tests/rounds/test_missing_model.py`.
