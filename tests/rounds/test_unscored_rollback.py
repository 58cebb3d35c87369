import pytest

from meshfl.protocol.policy import Rollback
from meshfl.simulator.light_fleet import LightFleet, LightWorkload
from tests.rounds.support import list_saves, run_to_round
from tests.support.simulated_fleet import get_newest_epoch, start_simulation


@pytest.mark.parametrize("mode", ["shared-tree", "cluster-aggregators"])
def test_a_rollback_commits_although_no_member_has_the_history_to_score_it(monkeypatch, mode):
    with start_simulation(LightFleet(20, 4, 1, aggregation_mode=mode)) as simulation:
        run_to_round(simulation, 4)
        [save] = list_saves(simulation, 1)
        for name in ("compute_updates", "score_models"):
            monkeypatch.setattr(LightWorkload, name, lambda _, devices, *__: [None] * len(devices))
        simulation.issue_directive(0, Rollback(save.cluster_id, save.version))
        simulation.run_for(5)
        [rollback] = get_newest_epoch(simulation).record.policy.rollbacks
        assert rollback.state == "committed"
        statuses = simulation.get_statuses().values()
        assert {status.serving.model_hash.hex() for status in statuses} == {save.model_hash}
