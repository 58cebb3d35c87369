# A minority of a cluster saved its first version

**Found by** a review of the member counts, and shown on real nodes by an independent test of stalls
(`first_version_from_cluster_minority`).

**Symptom.** Of 600 devices, 220 had no history, and their nodes were killed after the first partition. A cluster saved a
version with 200 of its 440 members.

**Cause.** The first models needed a majority of an estimate from the signatures. A device without a signature joins the
largest cluster, and no estimate included it.

**Fix.** The [choice wave](death-in-partition-epoch.md) counts every device, with or without a signature, and first
models have no exception. Adding those devices to the estimate would have left its other errors.

**Cost.** That of the choice wave.

**Test.** `test_the_first_record_counts_the_devices_without_a_signature` in `tests/simulator/test_partition_counts.py`.
