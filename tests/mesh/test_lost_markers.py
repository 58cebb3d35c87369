"""A restarted device serves a version within 3 rounds although no reply to its requests arrives."""

from collections import defaultdict

import pytest

from meshfl.consensus import freshness
from meshfl.consensus.freshness import FreshnessRelay
from meshfl.faults.actions import StartNode, StopNode
from meshfl.protocol.history import Serve, Vote
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import list_roots, plan_fleet, run_to_round, set_running
from tests.support.simulated_fleet import check_promises, collect_entries, get_newest_epoch

DEVICE_COUNT, RESTARTED_COUNT, ROUND_SECONDS = 300, 120, 300


def test_one_proposal_confirms_all_overdue_devices_on_field_links(monkeypatch):
    with Simulation(plan_fleet(DEVICE_COUNT, round_seconds=ROUND_SECONDS)) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(30)
        # On a deep mesh, a link of the return path fails in each round.
        monkeypatch.setattr(FreshnessRelay, "handle_reply", lambda *_: None)
        [root] = list_roots(simulation)
        restarted = [index for index in range(DEVICE_COUNT) if index != root][-RESTARTED_COUNT:]
        for index in restarted:
            set_running(simulation, index, False)
            set_running(simulation, index, True)
        head_number, first_versions = get_newest_epoch(simulation).number, {}
        for entry in collect_entries(simulation, 6 * ROUND_SECONDS, Serve):
            first_versions = dict.fromkeys(entry.devices, entry.event.version) | first_versions
    check_promises(simulation)
    assert {first_versions[index] for index in restarted} == {head_number + 2}


@pytest.mark.parametrize(
    "lost_handlers", [["handle_reply"], ["handle_reply", "handle_marker_list"]]
)
def test_restarted_nodes_with_more_devices_than_a_list_has_nonces_are_confirmed(
    monkeypatch, lost_handlers
):
    with Simulation(plan_fleet(DEVICE_COUNT, 10, "lan", round_seconds=0)) as simulation:
        simulation.run_for(1)
        monkeypatch.setattr(freshness, "MAX_LISTED_NONCE_COUNT", 8)
        for name in lost_handlers:
            monkeypatch.setattr(FreshnessRelay, name, lambda *_: None)
        root_node = simulation.plan.placement.device_nodes[list_roots(simulation)[0]]
        nodes = [node for node in range(10) if node != root_node][:3]
        for node in nodes:
            simulation.apply_action(StopNode(node, "power_loss"))
        simulation.run_for(2)
        for node in nodes:
            simulation.apply_action(StartNode(node))
        epochs = defaultdict(set)
        for entry in collect_entries(simulation, 2, Vote):
            for index in entry.devices if entry.event.voter_status != "confirmed" else ():
                epochs[index].add(entry.event.epoch)
    check_promises(simulation)
    assert len(epochs) > 80
    assert max(map(len, epochs.values())) <= 1 + len(lost_handlers)
