# All nodes were ready while the newest version's last witness was cut off

**Found by** a review of the cause of `last_version_of_ended_cluster_is_lost`, and reproduced in the simulator.

**Symptom.** One witness of the newest version was cut off and the other two were revoked. If each earlier round had another
holder, all nodes were ready, and so allowed the replacement of the last copy.

**Cause.** A comparison did not expect the rounds of its own epoch, since they may be uncertified. One such comparison cleared a
revocation for good.

**Fix.** Unless all voters answer, a head that no node reports counts as unreachable. It never counts as lost, since it may yet be
certified. The proposer asks for another round, whose comparison sees a repeated certification.

**Cost.** One early round after an interrupted certification, if a voter is absent.

**Tests.** `test_a_node_is_unready_while_the_last_witness_of_the_head_is_cut_off` and
`test_an_uncertified_head_does_not_delay_readiness_by_a_round_interval` in `tests/rounds/test_head_coverage.py`.
