"""Without a quorum, a reconnected device gets its cluster's model from the other members."""

from collections import defaultdict
from typing import get_args

import pytest

from meshfl.faults.actions import StopNode
from meshfl.protocol.settings import AggregationMode
from meshfl.simulator.light_fleet import LightFleet
from tests.rounds.support import run_to_round
from tests.support.simulated_fleet import check_promises, cut_off_nodes, start_simulation


@pytest.mark.parametrize("mode", get_args(AggregationMode))
@pytest.mark.parametrize(("profile", "interval_seconds"), [("lan", 1), ("wisun-150", 60)])
def test_a_reconnected_device_catches_up_under_a_new_root_without_a_quorum(
    profile, interval_seconds, mode
):
    fleet = LightFleet(
        120, 8, 4, mean_degree=30, round_interval_seconds=interval_seconds, aggregation_mode=mode
    )
    with start_simulation(fleet, profile, seed=1) as simulation:
        run_to_round(simulation, 3, 100 * interval_seconds)
        hosts = simulation.get_hosts()
        nodes = sorted(hosts, key=lambda node: not hosts[node].get_proposers())
        cut_off_nodes(simulation, nodes[-2:])
        simulation.run_for(12 * interval_seconds)
        for node in nodes[:4]:
            simulation.apply_action(StopNode(node, "crash"))
        simulation.run_for(8 * interval_seconds)
        cut_off_nodes(simulation, [])
        simulation.run_for(10 * interval_seconds)
        served_rounds = defaultdict(set)
        for status in simulation.get_statuses().values():
            assert status.state == "paused"
            served_rounds[status.cluster_id].add(status.serving.round)
    assert all(len(rounds) == 1 for rounds in served_rounds.values()), served_rounds
    check_promises(simulation)
