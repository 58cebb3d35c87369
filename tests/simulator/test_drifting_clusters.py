"""A cluster whose signatures all drift keeps its identifier, its freeze and its pause."""

from functools import partial

import numpy as np
import pytest

from meshfl.clustering.encoding import IMBALANCE_INDEX, encode_signatures
from meshfl.clustering.partition import decode_partition
from meshfl.membership.drift import DriftMonitor
from meshfl.membership.member_entries import count_serving_members
from meshfl.protocol.history import Propose
from meshfl.protocol.index_sets import decode_indexes
from meshfl.protocol.policy import SetSettings
from meshfl.simulator.light_fleet import LightFleet
from tests.clustering.point_clouds import draw_groups, draw_points
from tests.rounds.support import restart_node
from tests.support.simulated_fleet import (
    check_promises,
    control_signatures,
    find_smallest_cluster,
    get_cluster_entry,
    get_newest_epoch,
    group_members,
    set_paused,
    set_running,
    start_simulation,
)


def get_stale_ids(simulation):
    return decode_partition(get_newest_epoch(simulation).partition).stale_ids


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_frozen_or_absent_cluster_is_split_only_after_it_resumes(monkeypatch, is_frozen):
    points = np.vstack([draw_points(40, 0), draw_points(13, 1)])
    signatures = list(encode_signatures(points))
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(53, 1)) as simulation:
        simulation.run_for(4)
        cluster_id, members = find_smallest_cluster(simulation)
        pause = partial(set_paused, simulation, cluster_id, members[6:], is_frozen)
        pause(True)
        signatures[40:46] = encode_signatures(points[40:46] + draw_points(6, 2, deviation=0))
        report_changes(members[:6])
        simulation.run_for(10)
        assert group_members(simulation)[cluster_id][:6] == members[:6]
        assert get_cluster_entry(simulation, cluster_id).member_count == 13
        pause(False)
        assert members[:6] in group_members(simulation).values()
    check_promises(simulation)


def test_a_cluster_that_drifts_as_a_whole_keeps_its_identifier(monkeypatch):
    points = np.vstack([draw_points(31, 0, deviation=0.02), draw_points(9, 1, deviation=0.02)])
    signatures = list(encode_signatures(points))
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(40, 1)) as simulation:
        simulation.run_for(4)
        members, partition = group_members(simulation), get_newest_epoch(simulation).partition
        # The other cluster's landmarks are now nearer, but hysteresis keeps each member.
        points[:31, :3] += (-1.08, 1.08, 2)
        signatures[:] = encode_signatures(points)
        report_changes(list(range(31)))
        simulation.run_for(10)
        assert get_newest_epoch(simulation).partition != partition
        assert group_members(simulation) == members
    check_promises(simulation)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_locked_cluster_keeps_members_that_are_nearer_to_new_landmarks(monkeypatch, is_frozen):
    points = np.vstack([draw_points(40, 0, deviation=0.02), draw_points(13, 1, deviation=0.02)])
    signatures = list(encode_signatures(points))
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(53, 1)) as simulation:
        simulation.run_for(4)
        groups, partition = group_members(simulation), get_newest_epoch(simulation).partition
        cluster_id, members = find_smallest_cluster(simulation)
        pause = partial(set_paused, simulation, cluster_id, members[6:], is_frozen)
        pause(True)
        # The common drift exceeds the distance between the clusters.
        points[:, 2:5] += 3
        signatures[:] = encode_signatures(points)
        report_changes(list(range(53 if is_frozen else 46)))
        simulation.run_for(10)
        assert get_newest_epoch(simulation).partition != partition
        assert group_members(simulation)[cluster_id][:6] == members[:6]
        assert get_cluster_entry(simulation, cluster_id).member_count == 13
        paused_round = get_cluster_entry(simulation, cluster_id).head.round
        pause(False)
        assert group_members(simulation) == groups
        assert get_cluster_entry(simulation, cluster_id).head.round > paused_round
    check_promises(simulation)


def test_a_frozen_cluster_does_not_absorb_a_drifting_one(monkeypatch):
    points = np.vstack([draw_points(31, 0), draw_points(9, 1)])
    signatures = list(encode_signatures(points))
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(40, 1)) as simulation:
        simulation.run_for(4)
        groups = group_members(simulation)
        cluster_id, members = find_smallest_cluster(simulation)
        (frozen_id,) = groups.keys() - {cluster_id}
        set_paused(simulation, frozen_id, [], is_frozen=True, is_paused=True)
        first_round = get_cluster_entry(simulation, cluster_id).head.round
        signatures[31:] = encode_signatures(points[:9] + draw_points(9, 2, deviation=0))
        report_changes(members)
        simulation.run_for(10)
        assert group_members(simulation) == groups
        assert get_cluster_entry(simulation, cluster_id).head.round > first_round + 3
    check_promises(simulation)


def test_a_first_signature_moves_a_device_in_a_frozen_fleet(monkeypatch):
    final = list(encode_signatures(np.vstack([draw_points(31, 0), draw_points(9, 1)])))
    signatures = [*final[:39], None]
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(40, 1)) as simulation:
        simulation.run_for(4)
        cluster_id, members = find_smallest_cluster(simulation)
        set_paused(simulation, None, [], is_frozen=True, is_paused=True)
        # The device becomes a learner, so its second signature moves it back.
        for signature, learners in ((final[39], [39]), (final[0], [])):
            signatures[39] = signature
            report_changes([39])
            simulation.run_for(10)
            assert group_members(simulation)[cluster_id] == members + learners
            assert get_cluster_entry(simulation, cluster_id).member_count == len(members)
            assert sum(count_serving_members(get_newest_epoch(simulation))) == 40
    check_promises(simulation)


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("stopped_count", [0, 15])
def test_a_resumed_cluster_with_stale_landmarks_keeps_its_members(
    monkeypatch, stopped_count, is_frozen
):
    points = np.vstack([draw_points(40, 0, deviation=0.02), draw_points(13, 1, deviation=0.02)])
    signatures = list(encode_signatures(points))
    report_changes = control_signatures(monkeypatch, signatures)
    # As in a large fleet, the outliers of one cluster cause no survey.
    monkeypatch.setattr("meshfl.clustering.parameters.SURVEY_OUTLIER_SHARE", 0.5)
    monitor = DriftMonitor()
    monkeypatch.setattr("meshfl.membership.planner.DriftMonitor", lambda: monitor)
    with start_simulation(LightFleet(53, 1, mean_degree=12)) as simulation:
        simulation.run_for(4)
        cluster_id, members = find_smallest_cluster(simulation)
        groups = group_members(simulation)
        pause = partial(set_paused, simulation, cluster_id, members[6:], is_frozen)
        pause(True)
        points[:, 2:5] += 3
        signatures[:] = encode_signatures(points)
        report_changes(list(range(53 if is_frozen else 46)))
        simulation.run_for(10)
        stopped_indexes = range(40 - stopped_count, 40)
        set_running(simulation, stopped_indexes, False)
        paused_round = get_cluster_entry(simulation, cluster_id).head.round
        # A new proposer knows of no earlier survey.
        monitor.omitted_ids.clear()
        pause(False)
        assert group_members(simulation).get(cluster_id) == members
        assert get_cluster_entry(simulation, cluster_id).head.round > paused_round
        set_running(simulation, stopped_indexes, True)
        simulation.run_for(10)
        assert group_members(simulation) == groups
        assert not get_stale_ids(simulation)
    check_promises(simulation)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_members_move_again_once_a_survey_confirms_stale_landmarks(monkeypatch, is_frozen):
    signatures = list(draw_groups(40, 13))
    report_changes = control_signatures(monkeypatch, signatures)
    monitor = DriftMonitor()
    monkeypatch.setattr("meshfl.membership.planner.DriftMonitor", lambda: monitor)
    with start_simulation(LightFleet(53, 1, mean_degree=12)) as simulation:
        simulation.run_for(4)
        cluster_id, members = find_smallest_cluster(simulation)
        pause = partial(set_paused, simulation, cluster_id, members[6:], is_frozen)
        pause(True)
        signatures[:15] = encode_signatures(draw_points(15, 2))
        report_changes(list(range(15)))
        simulation.run_for(10)
        assert get_stale_ids(simulation) == {cluster_id}
        cluster_indexes = get_newest_epoch(simulation).cluster_indexes
        monitor.omitted_ids.clear()
        pause(False)
        partition = get_newest_epoch(simulation).partition
        signatures[39], signatures[40] = signatures[40], signatures[39]
        report_changes([39, 40])
        simulation.run_for(10)
        assert group_members(simulation)[cluster_id] == [39, *members[1:]]
        assert get_newest_epoch(simulation).cluster_indexes == cluster_indexes
        assert get_newest_epoch(simulation).partition == partition
        assert not monitor.is_survey_due
    check_promises(simulation)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_locked_cluster_gets_only_the_new_members_that_fit_it(monkeypatch, is_frozen):
    new_points = draw_points(12, 1) + 2 * draw_points(12, 2, deviation=0)
    signatures = [*draw_groups(50, 11), *encode_signatures(new_points)]
    control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(73, 1, mean_degree=16)) as simulation:
        set_running(simulation, range(60, 73), False)
        simulation.run_for(15)
        cluster_id, members = find_smallest_cluster(simulation)
        assert members == list(range(50, 60))
        set_paused(simulation, cluster_id, members[3:], is_frozen, is_paused=True)
        model_hash = get_cluster_entry(simulation, cluster_id).head.model_hash
        set_running(simulation, range(60, 73), True)
        simulation.run_for(15)
        entry = get_cluster_entry(simulation, cluster_id)
        assert (entry.member_count, entry.head.model_hash) == (10, model_hash)
        assert list(decode_indexes(entry.learners)) == [60]
        assert simulation.get_statuses()[60].serving == entry.head
        assert list(range(61, 73)) in group_members(simulation).values()
        assert group_members(simulation)[cluster_id] == [*members[: None if is_frozen else 3], 60]
    check_promises(simulation)


def test_sensors_without_history_take_no_absent_chain(monkeypatch):
    signatures = [*draw_groups(16, 14, 14, 14), *[None] * 16]
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(74, 1, mean_degree=40)) as simulation:
        set_running(simulation, range(58, 74), False)
        simulation.run_for(15)
        [cluster_id] = [key for key, members in group_members(simulation).items() if 0 in members]
        set_paused(simulation, cluster_id, range(3, 16), is_frozen=False, is_paused=True)
        model_hash = get_cluster_entry(simulation, cluster_id).head.model_hash
        set_running(simulation, range(58, 74), True)
        simulation.run_for(15)
        signatures[58:] = encode_signatures(
            draw_points(16, 0) + 2 * draw_points(16, 4, deviation=0)
        )
        report_changes(range(58, 74))
        simulation.run_for(15)
        assert get_cluster_entry(simulation, cluster_id).head.model_hash == model_hash
        assert list(range(58, 74)) in group_members(simulation).values()
    check_promises(simulation)


@pytest.mark.parametrize("restarts_node", [False, True])
def test_only_a_first_signature_leaves_a_frozen_cluster_after_a_restart(monkeypatch, restarts_node):
    final = list(draw_groups(31, 9))
    signatures = [*final[:38], None, None]
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(40, 1)) as simulation:
        simulation.run_for(4)
        cluster_id, members = find_smallest_cluster(simulation)
        (frozen_id,) = group_members(simulation).keys() - {cluster_id}
        # This signature confirms device 38, while device 39 stays a provisional member.
        signatures[38] = final[0]
        report_changes([38])
        simulation.run_for(5)
        set_paused(simulation, frozen_id, [], is_frozen=True, is_paused=True)
        signatures[:] = final
        if restarts_node:
            restart_node(simulation, 0)
        else:
            set_running(simulation, [38, 39], False)
            simulation.run_for(1)
            set_running(simulation, [38, 39], True)
        simulation.run_for(15)
        assert sorted(group_members(simulation)[cluster_id]) == [*members, 39]
    check_promises(simulation)


def test_a_sensor_with_an_incomplete_week_is_a_learner_although_it_is_an_outlier(monkeypatch):
    final = list(draw_groups(31, 9))
    signatures = [*final[:39], None]
    report_changes = control_signatures(monkeypatch, signatures)
    point = draw_points(1, 1) + 2 * draw_points(1, 2, deviation=0)
    # The signature of a sensor with two days of readings.
    point[:, IMBALANCE_INDEX] = 5 / 7
    [outlier] = encode_signatures(point)
    with start_simulation(LightFleet(40, 1)) as simulation:
        simulation.run_for(4)
        cluster_id, _ = find_smallest_cluster(simulation)
        set_paused(simulation, cluster_id, [], is_frozen=True, is_paused=True)
        for signature, is_member in ((outlier, True), (final[39], True), (final[0], False)):
            signatures[39] = signature
            report_changes([39])
            simulation.run_for(5)
            assert (39 in group_members(simulation)[cluster_id]) == is_member
    check_promises(simulation)


@pytest.mark.parametrize("is_late", [False, True])
def test_late_readings_keep_a_frozen_cluster(monkeypatch, is_late):
    signatures = list(draw_groups(31, 9))
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(40, 1)) as simulation:
        simulation.run_for(4)
        cluster_id, members = find_smallest_cluster(simulation)
        set_paused(simulation, cluster_id, [], is_frozen=True, is_paused=True)
        set_running(simulation, [39], False)
        signatures[39] = None if is_late else signatures[0]
        simulation.run_for(1)
        set_running(simulation, [39], True)
        simulation.run_for(5)
        signatures[39] = signatures[0]
        report_changes([39])
        simulation.run_for(10)
        assert sorted(group_members(simulation)[cluster_id]) == members


def test_a_survey_right_after_a_change_of_the_horizon_splits_a_cluster(monkeypatch):
    signatures = list(draw_groups(40))
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(40, 1)) as simulation:
        simulation.run_for(4.5)
        signatures[30:] = draw_groups(0, 10)
        report_changes(list(range(30, 40)))
        number = get_newest_epoch(simulation).number
        simulation.run_until(lambda: get_newest_epoch(simulation).number > number, 2)
        simulation.issue_directive(0, SetSettings((("horizon", 7),)))
        simulation.run_for(10)
        proposals = (e.event for e in simulation.entries if isinstance(e.event, Propose))
        assert all(head.member_count for proposal in proposals for head in proposal.heads)
        assert sorted(map(len, group_members(simulation).values())) == [10, 30]
    check_promises(simulation)
