"""A proposer whose node cannot load the fleet's model steps down."""

import pytest

from meshfl.protocol.policy import SetSettings
from meshfl.simulator.light_fleet import LightFleet
from tests.rounds.support import run_to_round
from tests.support.simulated_fleet import start_simulation


def raise_import_error(settings):
    raise ImportError(f"no module for {settings.model}")


def find_proposer_nodes(simulation):
    return [node for node, host in simulation.get_hosts().items() if host.get_proposers()]


def change_model(simulation, faulty_nodes):
    for node in faulty_nodes:
        simulation.get_hosts()[node]._reconfiguration._load_workload = raise_import_error
    simulation.issue_directive(0, SetSettings((("model", "custom:Model"),)))


@pytest.mark.parametrize("nodes_per_domain", [1, 5])
def test_the_other_nodes_train_the_new_model(nodes_per_domain):
    with start_simulation(LightFleet(100, 5, 1, nodes_per_domain=nodes_per_domain)) as simulation:
        run_to_round(simulation, 3)
        [faulty_node] = find_proposer_nodes(simulation)
        change_model(simulation, [faulty_node])
        simulation.run_for(5)
        faulty_indexes = simulation.plan.placement.node_ranges[faulty_node]
        for index, status in simulation.get_statuses().items():
            if index not in faulty_indexes:
                assert status.state == "training"
                assert status.serving.cluster_id.startswith("m1-")


def test_the_proposer_stays_if_no_node_has_the_model():
    with start_simulation(LightFleet(100, 5, 1)) as simulation:
        run_to_round(simulation, 3)
        proposer_nodes = find_proposer_nodes(simulation)
        change_model(simulation, range(5))
        assert not simulation.run_until(
            lambda: find_proposer_nodes(simulation) != proposer_nodes, 10
        )
