# A surviving holder never saved its version

**Found by** a review, and shown on real nodes.

**Symptom.** A holder stopped between its vote and the commit, and the other copies of that round and the next were lost. It returned, the version gave 404, and all nodes were ready.

**Cause.** The acceptor drops its accepted record at the next commit, and the candidate did not name it. Only the round or its successor from a peer could decide it.

**Fix.** A candidate names the branch and the holders of the last 8 accepted records that make its node a holder. A later epoch whose lineage has that branch at
that number proves the commit. Another branch proves nothing, since a record that the node never saw may have the same version. `recover` applies the same proof with the
epoch that it continues, because the next generation lacks that lineage, and it can train from a head whose model is only a candidate.

**Cost.** A holder writes its chosen candidate once more, with its vote. Release 0.5.0 ignores the appended field.

**Tests.** `test_a_recovery_saves_a_candidate_that_another_disk_proves`, `test_a_later_epoch_proves_the_record_that_the_only_surviving_holder_accepted` and `test_a_later_epoch_decides_a_candidate_only_by_a_record_that_the_node_accepted`.
