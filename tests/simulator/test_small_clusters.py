"""Clusters with few members or little history, and the surveys that change them."""

import numpy as np
import pytest

from meshfl.clustering.encoding import encode_signatures
from meshfl.protocol.policy import SetFrozen
from meshfl.simulator.light_fleet import LightFleet, LightWorkload, compute_signature_pool
from tests.clustering.point_clouds import draw_groups, draw_points
from tests.support.simulated_fleet import (
    check_promises,
    control_signatures,
    find_smallest_cluster,
    get_newest_epoch,
    group_members,
    set_running,
    start_simulation,
)


def restart_device(simulation, index):
    set_running(simulation, [index], False)
    simulation.run_for(1)
    set_running(simulation, [index], True)


def remove_history(monkeypatch, indexes):
    """Make the devices `indexes` return neither updates nor losses."""
    for name in ("compute_updates", "score_models"):
        method = getattr(LightWorkload, name)

        def omit_results(workload, devices, *arguments, method=method):
            pairs = zip(devices, method(workload, devices, *arguments), strict=True)
            return [None if device in indexes else result for device, result in pairs]

        monkeypatch.setattr(LightWorkload, name, omit_results)


@pytest.mark.parametrize("mode", ["shared-tree", "cluster-parents", "cluster-aggregators"])
@pytest.mark.parametrize("history_count", [0, 2])
def test_a_restarted_member_serves_although_too_few_have_history(history_count, mode, monkeypatch):
    with start_simulation(LightFleet(24, 4, 2, aggregation_mode=mode)) as simulation:
        simulation.run_for(4)
        _, members = find_smallest_cluster(simulation)
        remove_history(monkeypatch, members[history_count:])
        simulation.run_for(3)
        model = simulation.get_statuses()[members[0]].served_model
        restart_device(simulation, members[-1])
        simulation.run_for(6)
        statuses = [simulation.get_statuses()[index] for index in members]
        assert {status.served_model for status in statuses} == {model}
        assert "lack history" in statuses[0].reason
        monkeypatch.undo()
        simulation.run_for(3)
        assert simulation.get_statuses()[members[0]].served_model != model
    check_promises(simulation)


def test_a_cluster_without_enough_witnesses_reports_it(monkeypatch):
    with start_simulation(LightFleet(24, 4, 2)) as simulation:
        simulation.run_for(4)
        monkeypatch.setattr("meshfl.rounds.selection.has_enough_holders", lambda *_: False)
        simulation.run_for(5)
        statuses = simulation.get_statuses().values()
        assert all(s.state == "paused" and "too few witnesses" in s.reason for s in statuses)


def test_a_frozen_cluster_of_two_is_merged_once_a_member_needs_a_version():
    with start_simulation(LightFleet(24, 4, 2)) as simulation:
        simulation.run_for(4)
        simulation.issue_directive(0, SetFrozen(True))
        cluster_id, members = find_smallest_cluster(simulation)
        simulation.run_for(3)
        for index in members[2:]:
            simulation.revoke_device(index)
        simulation.run_for(6)
        assert group_members(simulation)[cluster_id] == members[:2]
        models = {s.served_model for s in simulation.get_statuses().values()}
        restart_device(simulation, members[0])
        simulation.run_for(6)
        assert {s.served_model for s in simulation.get_statuses().values()} < models
    check_promises(simulation)


def test_a_fleet_that_is_resumed_cluster_by_cluster_is_repartitioned():
    with start_simulation(LightFleet(60, 3, 2, drift_epoch=9)) as simulation:
        simulation.run_for(2)
        simulation.issue_directive(0, SetFrozen(True))
        simulation.run_for(12)
        cluster_ids = get_newest_epoch(simulation).cluster_indexes
        assert len(cluster_ids) == 2
        for cluster_id in cluster_ids:
            simulation.issue_directive(0, SetFrozen(False, cluster_id))
        simulation.run_for(8)
        assert len(group_members(simulation)) == 3
        assert {status.state for status in simulation.get_statuses().values()} == {"training"}
    check_promises(simulation)


def test_a_cluster_of_two_ends_although_a_third_signature_is_nearest_to_it(monkeypatch):
    points = np.vstack([draw_points(10, 0), draw_points(4, 1)])
    signatures = list(encode_signatures(points))
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(14, 1)) as simulation:
        simulation.run_for(4)
        # Hysteresis keeps this device in the large cluster.
        signatures[:1] = encode_signatures(0.45 * points[:1] + 0.55 * points[10])
        report_changes([0])
        simulation.run_for(4)
        assert find_smallest_cluster(simulation)[1] == [10, 11, 12, 13]
        for index in (12, 13):
            simulation.revoke_device(index)
        simulation.run_for(10)
        assert {status.state for status in simulation.get_statuses().values()} == {"training"}
    check_promises(simulation)


def test_a_cluster_without_a_model_is_merged_if_too_few_members_have_history(monkeypatch):
    signatures = list(draw_groups(10, 4))
    report_changes = control_signatures(monkeypatch, signatures)
    remove_history(monkeypatch, [12, 13])
    with start_simulation(LightFleet(14, 1)) as simulation:
        simulation.run_for(1)
        assert len(group_members(simulation)) == 2
        signatures[12:] = None, None
        report_changes([12, 13])
        simulation.run_for(6)
        assert all(status.serving for status in simulation.get_statuses().values())


def test_first_signatures_start_a_survey_although_they_are_no_outliers(monkeypatch):
    first, second, *_ = compute_signature_pool()
    signatures = [*first[:7], second[0], *[None] * 5]
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(13, 1)) as simulation:
        simulation.run_for(4)
        signatures[8:] = [second[0]] * 5
        report_changes(list(range(8, 13)))
        simulation.run_for(8)
        assert sorted(group_members(simulation).values()) == [list(range(7)), list(range(7, 13))]


@pytest.mark.parametrize("pause_seconds", [0.002, 0.02, 1.5])
def test_two_kinds_whose_signatures_arrive_in_turn_get_two_clusters(monkeypatch, pause_seconds):
    first, second, *_ = compute_signature_pool()
    signatures = [None] * 24
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(24, 1)) as simulation:
        simulation.run_for(2)
        for index, signature in enumerate([*first[:12], *second[:12]]):
            signatures[index] = signature
            report_changes([index])
            simulation.run_for(pause_seconds)
        simulation.run_for(8)
        expected = [list(range(12)), list(range(12, 24))]
        assert sorted(group_members(simulation).values()) == expected
