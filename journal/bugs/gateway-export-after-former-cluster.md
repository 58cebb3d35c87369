# `export` through a gateway always failed once a cluster had ended

**Found by** an independent test of the gateway.

**Cause.** The rule that no epoch names a former cluster's last version was older than `final_rounds`, and still applied unless all nodes were queried.

**Fix.** A gateway that takes part in rounds compares the former clusters with the final rounds of its epoch. A version that a recovery superseded counts once a node that has it has answered a round.

**Test.** `test_a_gateway_exports_a_former_cluster_up_to_its_final_round`.
