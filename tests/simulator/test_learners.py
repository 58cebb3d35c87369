"""The devices that join a locked cluster are learners."""

from contextlib import contextmanager

import pytest

from meshfl.membership.member_entries import count_serving_members
from meshfl.protocol.history import Save, Train
from meshfl.protocol.index_sets import decode_indexes
from meshfl.protocol.policy import SetSettings
from meshfl.simulator.light_fleet import LightFleet
from meshfl.simulator.minorities import MinorityCheck
from tests.clustering.point_clouds import draw_groups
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

MEMBERS, NEWCOMERS = list(range(36, 42)), list(range(42, 50))


class LockedFleet:
    """Two clusters. The one of MEMBERS is locked, and has NEWCOMERS of its own kind as learners."""

    def __init__(self, monkeypatch, is_frozen, absent_count=4):
        self.signatures = list(draw_groups(36, 14))
        self.report_changes = control_signatures(monkeypatch, self.signatures)
        self.is_frozen, self.absent = is_frozen, MEMBERS[-absent_count:]

    @contextmanager
    def start_simulation(self):
        with start_simulation(LightFleet(50, 1, mean_degree=20)) as simulation:
            self.simulation, minorities = simulation, MinorityCheck(simulation)
            set_running(simulation, NEWCOMERS, False)
            simulation.run_for(15)
            self.cluster_id, members = find_smallest_cluster(simulation)
            assert members == MEMBERS
            self.set_locked(True)
            self.head = self.get_entry().head
            set_running(simulation, NEWCOMERS, True)
            simulation.run_for(8)
            yield simulation
        check_promises(simulation)
        assert not minorities.violations

    def set_locked(self, is_locked):
        set_paused(self.simulation, self.cluster_id, self.absent, self.is_frozen, is_locked)

    def get_entry(self):
        return get_cluster_entry(self.simulation, self.cluster_id)

    def list_learners(self):
        return list(decode_indexes(self.get_entry().learners))

    def list_served_versions(self, indexes):
        statuses = self.simulation.get_statuses()
        return [statuses[index].serving for index in indexes]


def list_events(simulation, event_type):
    return [entry for entry in simulation.entries if isinstance(entry.event, event_type)]


@pytest.mark.parametrize("is_frozen", [False, True])
def test_learners_serve_the_head_and_train_only_after_the_lock(monkeypatch, is_frozen):
    fleet = LockedFleet(monkeypatch, is_frozen)
    with fleet.start_simulation() as simulation:
        set_running(simulation, NEWCOMERS[:1], False)
        simulation.run_for(1)
        set_running(simulation, NEWCOMERS[:1], True)
        simulation.run_for(5)
        entry = fleet.get_entry()
        assert (entry.member_count, fleet.list_learners()) == (6, NEWCOMERS)
        assert sorted(count_serving_members(get_newest_epoch(simulation))) == [14, 36]
        assert entry.head.model_hash == fleet.head.model_hash
        served_hashes = {version.model_hash for version in fleet.list_served_versions(NEWCOMERS)}
        assert served_hashes == {fleet.head.model_hash}
        assert not any(set(NEWCOMERS) & set(e.devices) for e in list_events(simulation, Train))
        newcomer_ids = {simulation.plan.placement.device_ids[index] for index in NEWCOMERS}
        assert not any(newcomer_ids & set(e.event.witnesses) for e in list_events(simulation, Save))
        fleet.set_locked(False)
        entry = fleet.get_entry()
        assert (entry.member_count, entry.answered_count, entry.learners) == (14, 14, b"")
        assert entry.head.model_hash != fleet.head.model_hash


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_learner_that_has_served_a_newer_version_serves_no_older_head(monkeypatch, is_frozen):
    fleet = LockedFleet(monkeypatch, is_frozen)
    index, own_signature = NEWCOMERS[0], fleet.signatures[NEWCOMERS[0]]
    fleet.signatures[index] = None
    with fleet.start_simulation() as simulation:
        [previous] = fleet.list_served_versions([index])
        assert previous.cluster_id != fleet.cluster_id and previous.version > fleet.head.version
        fleet.signatures[index] = own_signature
        fleet.report_changes([index])
        simulation.run_for(5)
        set_running(simulation, [index], False)
        simulation.run_for(1)
        set_running(simulation, [index], True)
        simulation.run_for(5)
        assert fleet.list_learners() == NEWCOMERS
        [served] = fleet.list_served_versions([index])
        # Only a cluster with its majority can commit its model again.
        assert served.model_hash == fleet.head.model_hash if is_frozen else served is None


def test_a_mover_keeps_no_other_learner_from_serving_the_head(monkeypatch):
    fleet = LockedFleet(monkeypatch, is_frozen=False)
    (mover, restarted), own_signature = NEWCOMERS[:2], fleet.signatures[NEWCOMERS[0]]
    fleet.signatures[mover] = None
    with fleet.start_simulation() as simulation:
        fleet.signatures[mover] = own_signature
        fleet.report_changes([mover])
        simulation.run_for(5)
        assert fleet.get_entry().learner_floor > fleet.head.version
        set_running(simulation, [mover, restarted], False)
        fleet.signatures.append(own_signature)
        enrolled = simulation.enroll_device(0)
        simulation.run_for(1)
        set_running(simulation, [mover, restarted], True)
        simulation.run_for(8)
        assert fleet.list_learners() == [*NEWCOMERS, enrolled]
        served = fleet.list_served_versions([mover, restarted, enrolled])
        assert served == [None, fleet.head, fleet.head]


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_learner_leaves_and_trains_in_another_cluster(monkeypatch, is_frozen):
    fleet = LockedFleet(monkeypatch, is_frozen)
    with fleet.start_simulation() as simulation:
        moved = MEMBERS[0], NEWCOMERS[0]
        for index in moved:
            fleet.signatures[index] = fleet.signatures[0]
        fleet.report_changes(moved)
        simulation.run_for(6)
        assert (fleet.get_entry().member_count, fleet.list_learners()) == (6, NEWCOMERS[1:])
        assert [*range(36), NEWCOMERS[0]] in map(sorted, group_members(simulation).values())
        assert any(NEWCOMERS[0] in entry.devices for entry in list_events(simulation, Train))


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("revoked_count", [4, 6])
def test_learners_replace_revoked_members(monkeypatch, is_frozen, revoked_count):
    fleet = LockedFleet(monkeypatch, is_frozen, revoked_count)
    with fleet.start_simulation() as simulation:
        set_running(simulation, fleet.absent, False)
        for index in fleet.absent:
            simulation.revoke_device(index)
        simulation.run_for(10)
        entry = fleet.get_entry()
        assert (entry.member_count, entry.learners) == (14 - revoked_count, b"")
        assert (entry.head.model_hash == fleet.head.model_hash) == is_frozen
        assert entry.head.round > fleet.head.round


def test_learners_stay_learners_through_a_change_of_the_horizon(monkeypatch):
    fleet = LockedFleet(monkeypatch, is_frozen=False)
    with fleet.start_simulation() as simulation:
        simulation.issue_directive(0, SetSettings((("horizon", 7),)))
        simulation.run_for(8)
        fleet.cluster_id = simulation.get_statuses()[MEMBERS[0]].cluster_id
        assert (fleet.get_entry().head.round, fleet.list_learners()) == (0, NEWCOMERS)


def test_a_majority_of_two_members_admits_a_third(monkeypatch):
    control_signatures(monkeypatch, list(draw_groups(5, 15)))
    with start_simulation(LightFleet(20, 1, mean_degree=12)) as simulation:
        set_running(simulation, [4], False)
        simulation.run_for(15)
        simulation.revoke_device(3)
        simulation.run_for(3)
        set_running(simulation, [2], False)
        simulation.run_for(5)
        assert simulation.get_statuses()[0].state == "paused"
        set_running(simulation, [4], True)
        simulation.run_for(8)
        assert simulation.get_statuses()[4].state == "training"
    check_promises(simulation)


def test_a_member_is_provisional_until_its_signature_selects_its_cluster(monkeypatch):
    final = list(draw_groups(24, 12))
    signatures = [None, None, *final[2:]]
    report_changes = control_signatures(monkeypatch, signatures)

    def list_members():
        entries = get_newest_epoch(simulation).record.clusters
        return sorted((e.member_count, list(decode_indexes(e.provisional))) for e in entries)

    with start_simulation(LightFleet(36, 1, mean_degree=20)) as simulation:
        simulation.run_for(4)
        assert list_members() == [(12, []), (24, [0, 1])]
        set_running(simulation, [1], False)
        signatures[30:] = draw_groups(0, 0, 6)
        report_changes(list(range(30, 36)))
        simulation.run_for(8)
        assert list_members() == [(6, []), (6, []), (24, [0, 1])]
        signatures[:2] = final[0], final[24]
        report_changes([0])
        set_running(simulation, [1], True)
        simulation.run_for(8)
        assert list_members() == [(6, []), (7, []), (23, [])]
    check_promises(simulation)


@pytest.mark.parametrize("has_signatures", [False, True])
def test_a_repartition_keeps_the_provisional_members_of_a_frozen_cluster(
    monkeypatch, has_signatures
):
    final, provisional = list(draw_groups(24, 16)), list(range(8))
    signatures = [None] * 8 + final[8:]
    signatures[36:] = final[:4]
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(40, 1, mean_degree=24)) as simulation:
        minorities = MinorityCheck(simulation)
        simulation.run_for(4)
        cluster_id = simulation.get_statuses()[0].cluster_id
        set_paused(simulation, cluster_id, [], is_frozen=True, is_paused=True)
        if has_signatures:
            signatures[:8] = final[:8]
        signatures[30:36] = draw_groups(0, 0, 6)
        report_changes([*provisional, *range(30, 36)])
        simulation.run_for(10)
        assert len(get_newest_epoch(simulation).record.clusters) == 3
        entry = get_cluster_entry(simulation, cluster_id)
        assert (entry.member_count, entry.learners) == (28, b"")
        assert list(decode_indexes(entry.provisional)) == provisional
    check_promises(simulation)
    assert not minorities.violations
