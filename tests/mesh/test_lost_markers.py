"""A restarted device serves a version within 3 rounds although no reply to its requests arrives."""

import math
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


def restart_without_replies(monkeypatch):
    """Return the simulation, and the restarted devices' epochs until their first version."""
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
    return simulation, {first_versions.get(index, math.inf) - head_number for index in restarted}


def test_one_proposal_confirms_all_overdue_devices_on_field_links(monkeypatch):
    simulation, epoch_counts = restart_without_replies(monkeypatch)
    check_promises(simulation)
    assert epoch_counts == {2}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/known-issues.md")
def test_more_one_device_nodes_than_a_list_has_nonces_serve_within_3_rounds(monkeypatch):
    monkeypatch.setattr(freshness, "MAX_LISTED_NONCE_COUNT", RESTARTED_COUNT // 4)
    assert max(restart_without_replies(monkeypatch)[1]) <= 3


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
