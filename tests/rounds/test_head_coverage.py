"""Readiness accounts for a cluster's last round, also if only absent witnesses hold it."""

import numpy as np
import pytest

from meshfl.archive.certification import Certifier
from meshfl.archive.cluster_ending import MAX_DEFERRED_EPOCH_COUNT
from meshfl.clustering.encoding import encode_signatures
from meshfl.faults.actions import SetCuts, SetDeviceRunning, StartNode, StopNode
from meshfl.protocol.policy import SetSettings
from meshfl.simulator.light_fleet import LightFleet
from tests.clustering.point_clouds import draw_groups, draw_points
from tests.rounds.support import (
    find_nodes,
    list_held_versions,
    list_missing_copies,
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
    find_smallest_cluster,
    get_newest_epoch,
    set_running,
    start_simulation,
)

FLEET = LightFleet(13, 13, 1, mean_degree=12, round_interval_seconds=900)
NODES = frozenset(range(13))
LATE_NODE = 1


@pytest.fixture
def immediate_ending(monkeypatch):
    """A cluster ends without another certification, as it does if its members stay absent."""
    monkeypatch.setattr("meshfl.archive.cluster_ending.MAX_DEFERRED_EPOCH_COUNT", 0)


def save_head_on_new_witnesses(simulation):
    """Return the head's Save. Each earlier round has a holder that is no witness of the head."""
    simulation.apply_action(StopNode(LATE_NODE, "crash"))
    run_to_round(simulation, 3)
    simulation.run_for(20)
    simulation.apply_action(StartNode(LATE_NODE))
    assert simulation.run_until(
        lambda: LATE_NODE in find_nodes(simulation, list_saves(simulation, 99)[-1].witnesses), 5000
    )
    simulation.run_for(20)
    *earlier_saves, head = list_saves(simulation, 99)
    assert all(set(save.witnesses) - set(head.witnesses) for save in earlier_saves)
    return head


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.usefixtures("immediate_ending")
def test_a_blank_witness_is_unready_for_a_head_that_ended_after_all_nodes_restarted(profile):
    with start_simulation(FLEET, profile) as simulation:
        head = save_head_on_new_witnesses(simulation)
        blank_node, *cut_nodes = find_nodes(simulation, head.witnesses)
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
        assert simulation.get_hosts()[blank_node].count_restoring_devices()
        simulation.apply_action(SetCuts(frozenset()))
        for node in NODES:
            run_until_ready(simulation, node)
    assert list_missing_copies(simulation, [head]) == []


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("kept_index", range(3))
@pytest.mark.usefixtures("immediate_ending")
def test_a_node_is_unready_while_the_last_witness_of_the_head_is_cut_off(profile, kept_index):
    with start_simulation(FLEET, profile) as simulation:
        revoked_ids = list(save_head_on_new_witnesses(simulation).witnesses)
        [kept_node] = find_nodes(simulation, [revoked_ids.pop(kept_index)])
        cut_off_nodes(simulation, {kept_node})
        revoke_devices(simulation, revoked_ids)
        hosts = {n: h for n, h in simulation.get_hosts().items() if h.specs and n != kept_node}
        # The epoch that ends a cluster does not certify its head again.
        simulation.issue_directive(max(hosts), SetSettings((("horizon", 8),)))
        assert not simulation.run_until(
            lambda: not any(host.count_restoring_devices() for host in hosts.values()), 3000
        )
        simulation.apply_action(SetCuts(frozenset()))
        for node in hosts:
            run_until_ready(simulation, node)


def test_an_uncertified_head_does_not_delay_readiness_by_a_round_interval(monkeypatch):
    with start_simulation(FLEET) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(20)
        simulation.apply_action(StopNode(12, "crash"))
        with monkeypatch.context() as patch:
            patch.setattr(Certifier, "certify_heads", lambda *arguments: arguments[-1]())
            simulation.run_for(900)
        revoke_devices(simulation, [simulation.plan.placement.device_ids[11]])
        for node in range(11):
            run_until_ready(simulation, node, timeout_seconds=60)
        simulation.run_for(200)
        assert 4 < list_saves(simulation, 99)[-1].round < 9


def commit_uncertified_heads(simulation, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(Certifier, "certify_heads", lambda *arguments: arguments[-1]())
        number = get_newest_epoch(simulation).number
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number > number, 1000)
        simulation.run_for(60)
    return [entry.head for entry in get_newest_epoch(simulation).record.clusters]


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("has_blackout", [False, True])
def test_a_head_is_certified_before_a_new_horizon_ends_it(monkeypatch, profile, has_blackout):
    with start_simulation(FLEET, profile) as simulation:
        simulation.run_for(200)
        simulation.apply_action(StopNode(12, "crash"))
        [head] = commit_uncertified_heads(simulation, monkeypatch)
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
    assert simulation.run_until(
        lambda: not simulation.get_hosts()[0].count_restoring_devices(), 2000
    )


def test_a_head_is_certified_before_a_merge_ends_it(monkeypatch):
    signatures = list(draw_groups(15, 15))
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(30, 1, round_interval_seconds=900)) as simulation:
        simulation.run_for(200)
        set_running(simulation, [14], False)
        signatures[:] = encode_signatures(draw_points(30, 2))
        report_changes(list(range(30)))
        assert len(commit_uncertified_heads(simulation, monkeypatch)) == 2
        simulation.run_for(2000)
        assert len(get_newest_epoch(simulation).record.clusters) == 1
        wipe_and_restore_device(simulation, 28)
    check_promises(simulation)


@pytest.mark.parametrize("exhausts_deferral", [False, True])
def test_corrected_identifiers_defer_the_end_of_an_uncertified_head(monkeypatch, exhausts_deferral):
    points = np.vstack([draw_points(9, 0, deviation=0.02), draw_points(31, 1, deviation=0.02)])
    signatures = list(encode_signatures(points))
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(40, 1, round_interval_seconds=900)) as simulation:
        simulation.run_for(200)
        cluster_id, _ = find_smallest_cluster(simulation)
        set_running(simulation, [39], False)
        # Devices 9 to 15 form a group nearer to the small cluster's landmarks, so the plan keeps
        # both identifiers. That cluster's members choose the other group, which ends it.
        points[:9, :2] += (-1.1, 1.1)
        points[9:, :2] += (0.9, -0.9)
        points[:, 2] += 2
        points[9:16, :3] += (0.2, -0.2, -4)
        signatures[:] = encode_signatures(points)
        report_changes(list(range(39)))
        heads = commit_uncertified_heads(simulation, monkeypatch)
        [head] = [head for head in heads if head.cluster_id == cluster_id]
        if exhausts_deferral:
            monkeypatch.setattr("meshfl.archive.cluster_ending.has_round", lambda *_: False)
        simulation.run_for(5000)
        wipe_and_restore_device(simulation, 28)
        deferred_count = MAX_DEFERRED_EPOCH_COUNT if exhausts_deferral else 1
        final_rounds = dict(get_newest_epoch(simulation).record.final_rounds)
        assert final_rounds == {cluster_id: head.round + deferred_count}
    check_promises(simulation)


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_a_new_horizon_applies_after_the_deferral_limit(monkeypatch, profile):
    with start_simulation(FLEET, profile) as simulation:
        simulation.run_for(200)
        monkeypatch.setattr("meshfl.archive.cluster_ending.has_round", lambda *_: False)
        [entry] = get_newest_epoch(simulation).record.clusters
        simulation.issue_directive(0, SetSettings((("horizon", 8),)))
        simulation.run_for(300)
        final_rounds = dict(get_newest_epoch(simulation).record.final_rounds)
        assert final_rounds == {entry.head.cluster_id: entry.head.round + MAX_DEFERRED_EPOCH_COUNT}
    check_promises(simulation)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one wave must hear all voters")
@pytest.mark.usefixtures("immediate_ending")
def test_a_round_counts_as_lost_once_each_voter_has_answered(monkeypatch):
    with start_simulation(FLEET) as simulation:
        simulation.run_for(200)
        simulation.apply_action(StopNode(12, "crash"))
        commit_uncertified_heads(simulation, monkeypatch)
        simulation.issue_directive(0, SetSettings((("horizon", 8),)))
        simulation.run_for(1000)
        simulation.apply_action(StopNode(11, "crash"))
        simulation.apply_action(StartNode(12, "empty"))
        simulation.run_for(1)
        run_until_ready(simulation, 12)
