# Four wrong verdicts of `verify` on a run's final state

**Found by** independent tests of the operator's tools on real nodes.

| Symptom | Cause | Fix |
|---|---|---|
| A node that stopped 3 s before the others had a `final_lag` | Its version was compared with the last head of the run | Only the rounds proposed before its stop count |
| A device that stayed cut off passed, if its cluster had been renamed | A former identifier had a negative lag | The rounds of the successor count |
| A frozen cluster was `stuck` | Every head needed a save after the faults | The last record's frozen clusters need none |
| Complete histories were "too incomplete" for good | One generation of `recover` never had a quorum | An earlier generation without an epoch claims nothing |

**Tests.** `test_a_device_lags_only_behind_the_rounds_before_its_stop`, `test_a_device_on_a_former_chain_lags_behind_its_successor`, `test_a_frozen_cluster_is_not_stuck`, and
`test_only_the_newest_generation_is_incomplete_without_an_epoch`.

**Cost.** None.
