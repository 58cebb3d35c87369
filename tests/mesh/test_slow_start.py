"""A node waits for its uplinks for as long as a node of its size may take to start."""

from meshfl.faults.actions import StartNode, StopNode
from meshfl.host import supervisor
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import list_roots, plan_fleet, wait_until_served


def test_a_large_node_builds_no_tree_while_its_uplink_may_be_starting(monkeypatch):
    # Each of the two nodes stands for one of 30,000 devices.
    monkeypatch.setattr(supervisor, "MAX_START_SECONDS_PER_DEVICE", 0.1, raising=False)
    with Simulation(plan_fleet(60, 2, "lan")) as simulation:
        wait_until_served(simulation, 1, 100)
        root_node = simulation.plan.placement.device_nodes[list_roots(simulation)[0]]
        for node in range(2):
            simulation.apply_action(StopNode(node, "power_loss"))
        simulation.apply_action(StartNode(1 - int(root_node)))
        simulation.run_for(2.5)
        assert not list_roots(simulation)
        simulation.run_for(1)
        assert list_roots(simulation)
