"""Readiness accounts for a cluster's last round, also if only absent witnesses hold it."""

import pytest

from meshfl.clustering.encoding import encode_signatures
from meshfl.faults.actions import SetCuts, SetDeviceRunning, SnapshotDisk, StartNode, StopNode
from meshfl.protocol.policy import SetSettings
from meshfl.simulator.light_fleet import LightFleet
from tests.clustering.point_clouds import draw_groups, draw_points
from tests.rounds.support import (
    find_nodes,
    is_fleet_ready,
    list_held_versions,
    list_missing_copies,
    list_replica_nodes,
    list_saves,
    restart_node,
    revoke_devices,
    run_to_round,
    run_until_ready,
)
from tests.support.simulated_fleet import (
    check_promises,
    control_signatures,
    cut_off_nodes,
    get_newest_epoch,
    set_running,
    start_simulation,
)

FLEET = LightFleet(13, 13, 1, mean_degree=12, round_interval_seconds=900)
NODES = frozenset(range(13))
LATE_NODE = 1


def save_head_on_new_witnesses(simulation):
    """Return the head's Save and the nodes that hold it. The first is no replica."""
    simulation.apply_action(StopNode(LATE_NODE, "crash"))
    run_to_round(simulation, 3)
    simulation.run_for(20)
    # On radio, only the proposer's nearest members hold a version, so it must be the parent.
    [root] = (node for node, host in simulation.get_hosts().items() if host.get_proposers())
    pairs = [(LATE_NODE, node) for node in NODES - {LATE_NODE, root}]
    simulation.apply_action(SetCuts(frozenset(pairs + [pair[::-1] for pair in pairs])))
    simulation.apply_action(StartNode(LATE_NODE))
    assert simulation.run_until(
        lambda: LATE_NODE in find_nodes(simulation, list_saves(simulation, 99)[-1].witnesses), 5000
    )
    simulation.apply_action(SetCuts(frozenset()))
    simulation.run_for(20)
    head, hosts = list_saves(simulation, 99)[-1], simulation.get_hosts()
    nodes = [node for node in hosts if head.round in hosts[node].archive.rounds.get("c1", ())]
    assert len(nodes) == 4 and LATE_NODE not in list_replica_nodes(simulation)
    return head, sorted(nodes, key=lambda node: node != LATE_NODE)


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_a_node_is_unready_for_a_head_that_ended_after_all_nodes_restarted(profile):
    with start_simulation(FLEET, profile) as simulation:
        head, (blank_node, *cut_nodes) = save_head_on_new_witnesses(simulation)
        other_nodes = sorted(NODES - {blank_node, *cut_nodes})
        cut_off_nodes(simulation, set(cut_nodes))
        for node in (blank_node, *other_nodes):
            simulation.apply_action(StopNode(node, "crash"))
        for node in other_nodes:
            simulation.apply_action(StartNode(node))
        simulation.run_for(1e-3)
        simulation.issue_directive(other_nodes[0], SetSettings((("horizon", 8),)))
        simulation.run_for(2000)
        simulation.apply_action(StartNode(blank_node, "empty"))
        simulation.run_for(3000)
        assert not is_fleet_ready(simulation, [blank_node, *other_nodes])
        simulation.apply_action(SetCuts(frozenset()))
        for node in NODES:
            run_until_ready(simulation, node)
    assert list_missing_copies(simulation, [head]) == []


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("kept_index", range(4))
def test_a_node_is_unready_while_the_last_copy_of_the_head_is_cut_off(profile, kept_index):
    with start_simulation(FLEET, profile) as simulation:
        _, revoked_nodes = save_head_on_new_witnesses(simulation)
        kept_node = revoked_nodes.pop(kept_index)
        hosts = simulation.get_hosts()
        revoked_ids = [spec.device_id for n in revoked_nodes for spec in hosts[n].specs.values()]
        cut_off_nodes(simulation, {kept_node})
        revoke_devices(simulation, revoked_ids)
        hosts = {n: h for n, h in simulation.get_hosts().items() if h.specs and n != kept_node}
        simulation.issue_directive(max(hosts), SetSettings((("horizon", 8),)))
        assert not simulation.run_until(
            lambda: not any(host.is_restoring() for host in hosts.values()), 3000
        )
        simulation.apply_action(SetCuts(frozenset()))
        for node in hosts:
            run_until_ready(simulation, node)


def commit_next_heads(simulation):
    number = get_newest_epoch(simulation).number
    assert simulation.run_until(lambda: get_newest_epoch(simulation).number > number, 1000)
    simulation.run_for(60)
    return [entry.head for entry in get_newest_epoch(simulation).record.clusters]


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("has_blackout", [False, True])
def test_a_head_that_a_new_horizon_ends_stays_on_three_nodes(profile, has_blackout):
    with start_simulation(FLEET, profile) as simulation:
        simulation.run_for(200)
        simulation.apply_action(StopNode(12, "crash"))
        [head] = commit_next_heads(simulation)
        for node in range(12) if has_blackout else ():
            restart_node(simulation, node)
        simulation.issue_directive(0, SetSettings((("horizon", 8),)))
        simulation.run_for(300)
        assert head.cluster_id not in get_newest_epoch(simulation).cluster_indexes
        restart_node(simulation, 11, "empty")
        for node in range(12):
            run_until_ready(simulation, node, timeout_seconds=300)
    holders = [
        n for n in NODES if (head.cluster_id, head.version) in list_held_versions(simulation, [n])
    ]
    assert len(holders) >= 3
    check_promises(simulation)


def wipe_and_restore_device(simulation, index):
    set_running(simulation, [index], False)
    simulation.apply_action(SetDeviceRunning(0, index, True, wipe=True))
    simulation.run_for(1)
    assert simulation.run_until(lambda: not simulation.get_hosts()[0].is_restoring(), 2000)


def test_a_blank_device_is_ready_after_a_merge(monkeypatch):
    signatures = list(draw_groups(15, 15))
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(30, 1, round_interval_seconds=900)) as simulation:
        simulation.run_for(200)
        set_running(simulation, [14], False)
        signatures[:] = encode_signatures(draw_points(30, 2))
        report_changes(list(range(30)))
        assert len(commit_next_heads(simulation)) == 2
        simulation.run_for(2000)
        assert len(get_newest_epoch(simulation).record.clusters) == 1
        wipe_and_restore_device(simulation, 28)
    check_promises(simulation)


def lose_all_copies(simulation):
    """Replace the disks of the first replicas at once while node 12 is down. Return their nodes."""
    simulation.run_for(200)
    simulation.apply_action(StopNode(12, "crash"))
    nodes = [node for node, host in simulation.get_hosts().items() if host.archive.rounds]
    for node in nodes:
        simulation.apply_action(SnapshotDisk(node, 1))
        restart_node(simulation, node, "empty")
    simulation.run_for(1000)
    assert not is_fleet_ready(simulation, range(12))
    return nodes


def test_a_lost_round_gets_new_copies_when_a_backup_brings_it_back():
    with start_simulation(FLEET) as simulation:
        nodes = lose_all_copies(simulation)
        simulation.apply_action(StartNode(12))
        simulation.run_for(60)
        assert is_fleet_ready(simulation, NODES)
        assert get_newest_epoch(simulation).chains["c1"].lost_rounds
        restart_node(simulation, nodes[0], "old", 1)
        for node in (nodes[0], *NODES):
            run_until_ready(simulation, node, timeout_seconds=60)
        assert not get_newest_epoch(simulation).chains["c1"].lost_rounds
    assert list_missing_copies(simulation, list_saves(simulation, 2)) == []


def test_a_round_counts_as_lost_once_each_voter_has_answered():
    with start_simulation(FLEET) as simulation:
        lose_all_copies(simulation)
        absent_node = max(NODES - {12, *list_replica_nodes(simulation)})
        simulation.apply_action(StopNode(absent_node, "crash"))
        simulation.apply_action(StartNode(12, "empty"))
        simulation.run_for(1)
        assert simulation.run_until(lambda: is_fleet_ready(simulation, NODES - {absent_node}), 3000)
