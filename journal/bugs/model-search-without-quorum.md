# A reconnected device stayed behind while there was no quorum

**Found by.** An independent test of the core, with `reconnected_device_lags_without_quorum`.

**Symptom.** After a heal without a quorum, devices served a model 12 rounds older than that of connected members of their cluster.

**Cause.** A device asks only its path to the root. A new root has only the models of its former subtree, and gets the
others from a collect wave, which needs a quorum.

**Fix.** After a census without a quorum, the root sends a `ModelSearch` for each head's model that it has refused. It enters the
subtrees with members, and stops at a device that has the model. Each relay passes one copy up, and the root pushes it to the members.

**Rejected.** A lookup in the archives. The holders are near the former proposer, and can be lost with it.

**Cost.** A new message, so protocol level 2. A search sends the model at most once up and once down each link.

**Test.** `tests/rounds/test_model_search.py`.
