"""A restarted device serves in time even if no reply to its marker requests ever arrives."""

import pytest

from meshfl.consensus.freshness import FreshnessRelay
from meshfl.faults.actions import StartNode, StopNode
from meshfl.node.changes import format_node_name
from meshfl.protocol.history import Decide, Serve
from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import check_promises, start_simulation


@pytest.mark.parametrize(("profile", "interval_seconds"), [("lan", 1), ("wisun-150", 900)])
def test_a_proposal_confirms_devices_without_a_return_path(monkeypatch, profile, interval_seconds):
    fleet = LightFleet(30, 6, 1, round_interval_seconds=interval_seconds)
    with start_simulation(fleet, profile) as simulation:
        simulation.run_for(4 * interval_seconds)
        monkeypatch.setattr(FreshnessRelay, "handle_reply", lambda *_: None)
        root_node = next(
            entry.node for entry in simulation.entries[::-1] if isinstance(entry.event, Decide)
        )
        node = 1 if root_node == format_node_name(0) else 0
        simulation.apply_action(StopNode(node, "crash"))
        simulation.run_for(interval_seconds)
        simulation.apply_action(StartNode(node))
        start_index = len(simulation.entries)
        simulation.run_for(6 * interval_seconds)
    waiting, epoch_count = set(simulation.plan.placement.node_ranges[node]), 0
    for entry in simulation.entries[start_index:]:
        if isinstance(entry.event, Serve):
            waiting -= set(entry.devices)
        epoch_count += bool(waiting) and isinstance(entry.event, Decide)
    assert not waiting and epoch_count <= 3
    check_promises(simulation)
