# Sums over the frame limit

**Found by** an independent test of custom models: `node_crashes_on_large_model_sums`.

**Symptom.** With a model of 2 MB and 24 clusters, nodes exited with an `AssertionError` at each start.

**Cause.** One reply holds the sums of all clusters, and a message had to fit into one frame of 16 MiB.

**Fix.** On stream links, a larger message spans frames. That also covers the pushes, outcomes and restorations that hold
several models, which splitting only the sums would not. `init`, `up` and `fleet set` refuse a new model of over 2 MiB, which bounds a
message at 400 MiB. Refusing whatever could exceed one frame was rejected: the limit would be 85 kB.

**Cost.** A connection that carries such a message can buffer up to 400 MiB more at each end. Field links still carry at most 16 MiB at a time.

**Tests.** `tests/rounds/test_large_models.py`.
