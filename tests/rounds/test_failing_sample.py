from itertools import combinations

import pytest

from meshfl.simulator.light_fleet import LightFleet
from tests.rounds.support import run_to_round
from tests.rounds.test_missing_model import change_model
from tests.support.simulated_fleet import start_simulation


@pytest.mark.parametrize("faulty_nodes", list(combinations(range(7), 2)), ids=str)
def test_exceptions_on_the_members_nearest_to_the_root_stall_no_cluster(faulty_nodes):
    with start_simulation(LightFleet(70, 7, 1, round_interval_seconds=1)) as simulation:
        run_to_round(simulation, 3)
        change_model(simulation, faulty_nodes)
        simulation.run_for(8)
        for index, status in simulation.get_statuses().items():
            if simulation.plan.placement.device_nodes[index] not in faulty_nodes:
                assert (status.state, status.reason) == ("training", None)
                assert status.serving.cluster_id.startswith("m1-")
