# A recovery dropped a frozen cluster

Found by an independent test of the operator's tools (`recover_drops_frozen_cluster`,
`recover_dissolves_frozen_cluster`). With under 3
surviving members, it ended with its freeze before the lost nodes had rejoined.

**Cause.** The rule that ends a frozen cluster of under 3 members took the new roster for the whole
fleet.

**Fix.** Such a cluster stays until it has saved a version or is resumed. Meanwhile its members serve
local forecasts.

**Test.** `test_a_recovery_keeps_member_counts_and_a_frozen_cluster_without_survivors` in
`tests/admin/test_recovered_models.py`.

**Left.** If the lost members never return, the survivors serve no version until those are revoked or the cluster is resumed (`test_two_survivors_of_a_frozen_cluster_serve_after_a_recovery`, an expected failure).
Two members cannot save a version. A timeout would bring this bug back for a slow repair, and serving another cluster's model meanwhile would replace a frozen one.

**No rule keeps all promises here.** Until a lost member returns, the survivors see the same whether it will or not. They can serve one of three things:

| Served | Breaks |
|---|---|
| A version of their own cluster, or its model of round 0 | A model is proposed only after 3 members have fsynced it |
| The last version of the former generation | The served version never falls: a freeze commits its model again after each restart, and the epochs after the newest disk are lost |
| Another cluster's version, by a merge or as learners | A frozen cluster keeps its model and its members. That was this bug |

Only the operator knows whether the members will return. So `recover` now names each such cluster, with the two commands that merge it.
