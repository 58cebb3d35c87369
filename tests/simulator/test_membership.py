"""The roster and the member counts fall only against evidence."""

from msgspec.structs import replace

from meshfl.faults.actions import ReplaceDevice
from meshfl.membership.member_entries import plan_members
from meshfl.protocol.history import Choose
from meshfl.protocol.policy import SetSettings
from meshfl.simulator.light_fleet import LightFleet
from meshfl.simulator.minorities import MinorityCheck
from tests.support.simulated_fleet import (
    check_promises,
    collect_entries,
    cut_off_nodes,
    find_smallest_cluster,
    get_cluster_entry,
    get_newest_epoch,
    group_members,
    remove_labels,
    set_running,
    start_simulation,
)

HOUR = 3600


def test_an_absent_cluster_survives_a_repartition():
    with start_simulation(LightFleet(200, 4, 5, drift_epoch=12)) as simulation:
        simulation.run_for(2.5)
        cluster_id, members = find_smallest_cluster(simulation)
        set_running(simulation, members, False)
        simulation.run_for(2)
        before = get_cluster_entry(simulation, cluster_id)
        partition = get_newest_epoch(simulation).partition
        simulation.run_for(12)
        assert get_newest_epoch(simulation).partition != partition
        after = get_cluster_entry(simulation, cluster_id)
        assert (after.head, after.member_count) == (before.head, len(members))
        set_running(simulation, members, True)
        simulation.run_for(5)
        assert get_cluster_entry(simulation, cluster_id).head.round > before.head.round
    check_promises(simulation)


def test_a_minority_of_a_cluster_pauses_until_the_others_are_revoked():
    fleet = LightFleet(120, 4, 3, round_interval_seconds=HOUR)
    with start_simulation(fleet) as simulation:
        simulation.run_for(100)
        cluster_id, members = find_smallest_cluster(simulation)
        before = get_cluster_entry(simulation, cluster_id)
        set_running(simulation, members[4:], False)
        assert len(collect_entries(simulation, 24 * HOUR)) >= 24
        after = get_cluster_entry(simulation, cluster_id)
        assert (after.head, after.member_count) == (before.head, len(members))
        assert "replace or revoke" in simulation.get_statuses()[members[0]].reason

        # In each later epoch, more devices of other clusters are silent than this one has members.
        hosts = simulation.get_hosts().values()
        proposers = [index for host in hosts for index in host.get_proposers()]
        others = [index for index in range(120) if index not in members + proposers]
        for index in members[4:]:
            simulation.revoke_device(index)
        for offset in range(6):
            set_running(simulation, others[offset::12], False)
            simulation.run_for(HOUR)
            set_running(simulation, others[offset + 1 :: 12], False)
            set_running(simulation, others[offset::12], True)
        after = get_cluster_entry(simulation, cluster_id)
        assert after.member_count == 4 and after.head.round > before.head.round
        assert len(get_newest_epoch(simulation).roster) == 120 - len(members[4:])


def test_no_sequence_of_cuts_lets_a_minority_of_the_fleet_train():
    with start_simulation(LightFleet(45, 9, 1, round_interval_seconds=HOUR)) as simulation:
        simulation.run_for(100)
        for side_size, majority in ((6, range(6)), (4, range(4, 9)), (3, range(3, 9))):
            cut_off_nodes(simulation, range(side_size))
            deciders = {entry.devices[0] for entry in collect_entries(simulation, 8 * HOUR)}
            nodes = set(simulation.plan.placement.get_nodes(list(deciders)).tolist())
            assert nodes and nodes <= set(majority)
        assert len(get_newest_epoch(simulation).roster) == 45
    check_promises(simulation)


def test_devices_that_are_enrolled_during_a_cut_take_no_seats():
    with start_simulation(LightFleet(45, 9, 1)) as simulation:
        check = MinorityCheck(simulation)
        simulation.run_for(3)
        cut_off_nodes(simulation, range(6))
        for site in range(15, 30):
            simulation.enroll_device(site)
        simulation.run_for(20)
        assert len(get_newest_epoch(simulation).roster) == 60
        # 25 of the 60 devices would be a majority of the former 45 seats.
        cut_off_nodes(simulation, [2, 3, 4])
        simulation.run_for(15)
        minority = {*range(10, 25), *range(45, 55)}
        statuses = simulation.get_statuses()
        assert {index for index in statuses if statuses[index].state == "paused"} == minority
    assert not check.violations
    check_promises(simulation)


def test_members_that_are_enrolled_while_others_are_absent_add_to_the_count():
    with start_simulation(LightFleet(120, 4, 3)) as simulation:
        simulation.run_for(3)
        cluster_id, members = find_smallest_cluster(simulation)
        absent = members[: len(members) // 3]
        set_running(simulation, absent, False)
        enrolled = [simulation.enroll_device(site) for site in absent]
        simulation.run_for(8)
        assert get_cluster_entry(simulation, cluster_id).member_count == len(members + enrolled)
        set_running(simulation, members[-len(absent) - 1 :], False)
        simulation.run_for(2)
        head = get_cluster_entry(simulation, cluster_id).head
        assert collect_entries(simulation, 10)
        assert get_cluster_entry(simulation, cluster_id).head == head


def test_members_that_missed_the_bootstrap_are_counted_although_others_are_absent():
    with start_simulation(LightFleet(100, 4, 1)) as simulation:
        late, early = list(range(80, 100)), list(range(60, 80))
        set_running(simulation, late, False)
        simulation.run_for(15)
        assert sum(e.member_count for e in get_newest_epoch(simulation).record.clusters) == 80
        set_running(simulation, early, False)
        set_running(simulation, late, True)
        simulation.run_for(15)
        assert sum(e.member_count for e in get_newest_epoch(simulation).record.clusters) == 100
    check_promises(simulation)


def test_a_fleet_whose_devices_are_all_replaced_keeps_its_size_and_trains():
    with start_simulation(LightFleet(40, 8, 1, territory="line", mean_degree=8)) as simulation:
        simulation.run_for(3)
        for site in range(40):
            simulation.apply_action(ReplaceDevice(site))
            assert collect_entries(simulation, 3)
        epoch = get_newest_epoch(simulation)
        assert set(epoch.roster) == set(range(40, 80))
        assert sum(entry.member_count for entry in epoch.record.clusters) == 40
    check_promises(simulation)


def test_the_minority_check_finds_counts_that_follow_silence(monkeypatch):
    monkeypatch.setattr(
        "meshfl.consensus.roster.update_roster", lambda roster, heard, _: heard or roster
    )
    with start_simulation(LightFleet(200, 4, 5, drift_epoch=12)) as simulation:
        check = MinorityCheck(simulation)
        simulation.run_for(2.5)
        _, members = find_smallest_cluster(simulation)
        set_running(simulation, members[3:], False)
        simulation.run_for(3)
        set_running(simulation, members, False)
        simulation.run_for(12)
    assert check.violations.keys() == {
        "fleet_minority",
        "cluster_minority",
        "deleted_cluster",
        "undercount",
    }


def seed_counts_that_follow_silence(monkeypatch):
    def count_answers(head, *arguments):
        entries, table = plan_members(head, *arguments)
        return tuple(
            replace(entry, member_count=entry.answered_count, previous_count=former.member_count)
            for entry, former in zip(entries, head.record.clusters, strict=True)
        ), table

    monkeypatch.setattr("meshfl.membership.planner.plan_members", count_answers)


def test_the_minority_check_follows_absent_members_through_a_rename(monkeypatch):
    with start_simulation(LightFleet(100, 4, 2)) as simulation:
        check = MinorityCheck(simulation)
        simulation.run_for(2.5)
        cluster_id, members = find_smallest_cluster(simulation)
        set_running(simulation, members[3:], False)
        simulation.issue_directive(0, SetSettings((("horizon", 8),)))
        simulation.run_for(4)
        assert cluster_id not in get_newest_epoch(simulation).cluster_indexes
        assert not check.violations
        seed_counts_that_follow_silence(monkeypatch)
        simulation.run_for(4)
    assert check.violations.keys() == {"cluster_minority", "undercount"}


def test_the_minority_check_makes_no_allowance_for_moves_that_were_counted(monkeypatch):
    # Without a repartition, the drifting devices move into an existing cluster.
    monkeypatch.setattr("meshfl.membership.drift.may_repartition", lambda *_: False)
    with start_simulation(LightFleet(200, 4, 5, drift_epoch=5)) as simulation:
        check = MinorityCheck(simulation)
        simulation.run_for(0.9)
        initial_entries = get_newest_epoch(simulation).record.clusters
        simulation.run_for(10)
        clusters = group_members(simulation)
        grown = max(
            initial_entries, key=lambda e: len(clusters[e.head.cluster_id]) / e.member_count
        )
        members = clusters[grown.head.cluster_id]
        assert len(members) > grown.member_count + 2 and not check.violations
        seed_counts_that_follow_silence(monkeypatch)
        set_running(simulation, members[: len(members) // 2 + 1], False)
        simulation.run_for(8)
    assert check.violations.keys() == {"cluster_minority", "undercount"}


def test_an_unlabeled_member_that_missed_a_repartition_reports_its_last_epoch_as_a_member(
    monkeypatch,
):
    with start_simulation(LightFleet(200, 20, 2, drift_epoch=8)) as simulation:
        simulation.run_for(2.5)
        host = simulation.get_hosts()[0]
        assert simulation.run_until(lambda: host.newest_epoch.number >= 8, 60)
        cut_off_nodes(simulation, [0])
        remove_labels(simulation, monkeypatch, range(10))
        simulation.run_for(12)
        cut_off_nodes(simulation, [])
        waiting = []
        for _ in range(60):
            simulation.run_for(0.05)
            waiting += [s for s in simulation.get_statuses().values() if s.state == "recovering"]
        assert {status.state for status in simulation.get_statuses().values()} == {"training"}
    assert waiting
    for status in waiting:
        assert "missed a repartition" in status.reason
        assert status.epoch >= status.serving.version
        assert status.cluster_id == status.serving.cluster_id


def test_a_directive_passes_a_node_whose_devices_are_all_revoked():
    with start_simulation(LightFleet(10, 5, 1)) as simulation:
        simulation.run_for(3)
        for index in simulation.plan.placement.node_ranges[4]:
            simulation.revoke_device(index)
        simulation.issue_directive(0, SetSettings((("gossip_steps", 2),)))
        simulation.run_for(10)
        assert get_newest_epoch(simulation).record.policy.change_count == 1


def test_the_minority_check_counts_devices_that_chose_a_cluster_and_never_committed_it(monkeypatch):
    with start_simulation(LightFleet(200, 4, 3, drift_epoch=10)) as simulation:
        check = MinorityCheck(simulation)
        simulation.run_for(3)
        _, members = find_smallest_cluster(simulation)
        # The others drift to a new cluster.
        remaining = [index for index in members if index % 3]
        entries, entry_count = simulation.entries, len(simulation.entries)
        assert simulation.run_until(
            lambda: any(isinstance(entry.event, Choose) for entry in entries[entry_count:]), 60
        )
        set_running(simulation, remaining[: len(remaining) // 2 + 1], False)
        simulation.run_for(4)
        assert not check.violations
        seed_counts_that_follow_silence(monkeypatch)
        simulation.run_for(4)
    assert check.violations.keys() == {"cluster_minority", "undercount"}
