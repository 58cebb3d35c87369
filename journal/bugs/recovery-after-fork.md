# A recovery brought superseded versions back

**Found by** an independent test of the operator's tools: `recover_lists_superseded_versions`.

**Symptom.** After a resolved fork and a full `recover`, about 14 version names had two models.

**Cause.** The conversion kept all versions, and dropped the rival record that had hidden the superseded ones. It also
continued whichever chain had the highest number, which is that of the old disks.

**Fix.** `recover` compares all heads and rivals, and continues the chain that won, or else that of the named
directories. It refuses an undecided fork otherwise. The generation records that chain's lineage, so an interrupted run
and a later `--rejoin` discard the same versions, also from a disk that never met the other chain.

**Cost.** One lineage per generation in the state directory.

**Test.** `tests/admin/test_forked_recovery.py`.
