# The checker's rules on progress had been loosened

**Found by** an independent review of the checker (`liveness_rules`, `hidden_stall`).

**Symptom.** `verify` passed a seeded bug that dropped a cluster's version for 10 epochs under churn.

| Cause | Fix |
|---|---|
| The limit of 12 epochs applied whenever the tree's size changed, which under churn is always | The proposer records the voters of the collect wave. The limit is 3 if they include the cluster's majority |
| Seed 1804 failed, as a flapping cut hid 4 of 5 members from each collect wave without changing the tree's size | The same rule passes it |
| A surplus in a partition's first count excused stalls, so the proposer's own count excused it | Only joins, revocations and repartitions of unlabeled devices do. A higher count fails as `overcount`, with or without a stall, and each excused stall is a note |
| A device that never voted could go without a version for ever | It fails after 12 committed rounds |
| `reply_count` was the tree's estimated size, 43 in a fleet of 37, so a minority could seem a majority | It counts the distinct voters or witnesses. The estimate is `tree_size` |
| A validation without enough witnesses or losses left the members reporting `training` | They report `paused` with that cause |

The review proposed to fail any count above the recount plus the silent unlabeled devices. That bound applies to stalls only:
a proposer cannot tell whose sum was lost, so it cannot always meet it in a cluster that trains.

The first form of `overcount` raised a false alarm at seed 80, where 10 devices chose a new cluster before they had committed
the parent epoch durably. The proposer now records who chose. The rule also found that a duplicated sum raised a count above the
devices in the member table (`tests/simulator/test_unreliable_delivery.py`). The table now limits every count.

Histories of earlier releases lack the voters, and keep the rule on the tree's size.

**Cost.** One more event per epoch in the proposer's history, with about 2 bytes per silent device.

**Tests.** `tests/checker/test_liveness.py`, `tests/checker/test_simulated_stalls.py`, and
`test_a_cluster_without_enough_witnesses_reports_it` in `tests/simulator/test_small_clusters.py`.
`tests/simulator/test_campaign.py` now has every seed that this journal reports as failed within the fault model.
