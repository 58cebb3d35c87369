# A freeze right after a new horizon was dropped, or kept no model

**Found by** an independent review of the code, and reproduced on 3 real nodes by publishing both changes
during a partition. There is no script.

**Symptom.** After `fleet set horizon=6` and `fleet freeze --cluster c1`, both changes counted as applied, but the cluster
trained on as `m2-1`. After `fleet freeze` instead, it stayed at round 0, and its devices served local forecasts.

**Cause.** The freeze named the cluster by the identifier that the first change ended, so the next epoch removed it. A
freeze of the fleet applied before the new chains had their first round.

**Fix.** The proposer finds a directive's cluster by its number, which a rename keeps; `recover` already did so. It defers
a freeze, and all later directives, until the restarted clusters have a model. Letting a frozen cluster train its first
model was rejected, since its `model_hash` would change while it is frozen. The delay ends after 3 epochs, or a model that
no node can import would block the change that undoes it.

**Cost.** Such a freeze takes effect up to 4 epochs later. They run back to back.

**Test.** `tests/simulator/test_directives.py`.
