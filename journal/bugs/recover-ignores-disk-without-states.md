# `recover` ignored the newest versions of a disk without device states

**Found by** reading [the repair of the save ledger](repair-loses-save-ledger.md), and reproduced on real nodes.

**Symptom.** A corruption had destroyed the ledger and all device states of the newest surviving disk. `recover` began the cluster at version 2, from an older disk, although the damaged one had version 4.

**Cause.** It took the head of the newest intact epoch whenever any disk had that model. The ledger plays no part.

**Not affected.** `export --data-dir` lists and writes every version of such a disk, and exits with 2 because no epoch names the last round. After the recovery, `export` finds them all on the running nodes, without `witnesses` if no surviving disk knew them as saved.

**Fix.** A saved version above that head takes precedence. Such a disk could be on the losing chain of a fork, so its salvaged head now counts like an intact one: the versions after the fork are set aside.
Before, the conversion dropped that head and kept them. If no head survives at all, nothing tells the chain.

**Cost.** None.

**Tests.** `test_a_disk_without_states_supplies_its_newer_versions`, and the repaired disk in `test_recovery_continues_one_chain_and_hides_the_other`.
