# `publish` adopted the generation before a recovery

**Found by** an independent test of the fixes for keys and recovery: `publish_adopts_earlier_generation`.

**Symptom.** Release 0.3 had recovered the fleet, `generations.json` was missing, and a lost node ran again. `publish`
wrote that node's `fleet_id` to every `node.toml`. Later revocations reached only that node.

**Cause.** The registry's own generation got the first epoch 0, so any unknown generation with an epoch counted as
newer.

**Fix.** The first generation, which the authority's certificate names, is never newer. For a later one whose first
epoch is unknown, the epoch of one of its running nodes is used. If none is reached, the order is unknown and the
command changes nothing.

**Cost.** A copy from between two recoveries, the first by release 0.3 or earlier, cannot catch up without
`generations.json`.

**Test.** `test_publish_adopts_no_earlier_generation_without_their_list` in `tests/admin/test_stale_state.py`.
