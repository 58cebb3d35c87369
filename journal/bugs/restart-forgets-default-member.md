# A restart keeps a new sensor in a frozen cluster of another kind

**Found by** an independent test of freezes: `restart_keeps_new_sensor_in_frozen_cluster`.

**Symptom.** A sensor restarted between its first signature and the next round. It stayed in the largest cluster for the whole freeze.

**Cause.** Only its memory said that it was in that cluster by default, so the next boot was an established member.

**Undone attempt.** The durable state held that flag. An independent test of clustering then found that one boot without reading files
set it for established members. Drifted ones left, which ended the frozen cluster.

**Fix.** With [locked clusters](../locked-clusters.md), the record lists a sensor without a signature as a provisional member, which may leave.

**Test.** `test_only_a_first_signature_leaves_a_frozen_cluster_after_a_restart` in `tests/simulator/test_drifting_clusters.py`.
