"""A device counts once, in one cluster, whatever happens to its disk."""

import operator
from dataclasses import replace

import pytest
from msgspec import structs

from meshfl.faults.actions import SetDeviceRunning
from meshfl.membership.choices import apply_choices
from meshfl.membership.member_entries import count_serving_members
from meshfl.protocol.history import Decide, Propose, Serve
from meshfl.protocol.member_table import UNKNOWN
from meshfl.simulator.light_fleet import LightFleet, LightWorkload, compute_signature_pool
from meshfl.simulator.minorities import MinorityCheck
from tests.support.simulated_fleet import (
    check_promises,
    find_smallest_cluster,
    get_cluster_entry,
    get_newest_epoch,
    group_members,
    remove_labels,
    set_running,
    start_simulation,
)


def get_member_counts(simulation):
    entries = get_newest_epoch(simulation).record.clusters
    return {entry.head.cluster_id: entry.member_count + entry.joining_count for entry in entries}


def count_running_members(simulation):
    return {cluster_id: len(members) for cluster_id, members in group_members(simulation).items()}


def replace_disks(simulation, indexes):
    set_running(simulation, indexes, False)
    simulation.run_for(3)
    for index, node in zip(indexes, simulation.plan.placement.get_nodes(indexes), strict=True):
        simulation.apply_action(SetDeviceRunning(int(node), index, True, True))


@pytest.mark.parametrize("seed", range(3))
def test_blank_disks_count_once_while_another_node_is_down(seed):
    with start_simulation(LightFleet(200, 10, 5), seed=seed) as simulation:
        check = MinorityCheck(simulation)
        simulation.run_for(4)
        expected = count_running_members(simulation)
        set_running(simulation, list(range(180, 200)), False)
        for first_index in range(0, 180, 20):
            replace_disks(simulation, list(range(first_index, first_index + 20)))
            simulation.run_for(4)
            assert get_member_counts(simulation) == expected
    assert not check.violations
    check_promises(simulation)


def test_restarted_members_serve_before_their_signatures_are_computed(monkeypatch):
    with start_simulation(LightFleet(100, 4, 2)) as simulation:
        simulation.run_for(4)
        expected = group_members(simulation)
        set_running(simulation, list(range(100)), False)
        monkeypatch.setattr("meshfl.device.device.Device.refresh_signature", lambda _: None)
        set_running(simulation, list(range(100)), True)
        simulation.run_for(8)
        assert group_members(simulation) == expected
        assert all(status.serving for status in simulation.get_statuses().values())
    check_promises(simulation)


def test_a_revocation_lowers_the_count_at_once_while_other_devices_are_silent():
    with start_simulation(LightFleet(200, 10, 5)) as simulation:
        simulation.run_for(4)
        cluster_id, members = find_smallest_cluster(simulation)
        set_running(simulation, list(range(160, 200)), False)
        for index in members[:5]:
            simulation.revoke_device(index)
        simulation.run_for(4)
        assert get_cluster_entry(simulation, cluster_id).member_count == len(members) - 5


def test_the_table_names_each_devices_cluster_after_moves_and_a_repartition():
    with start_simulation(LightFleet(200, 4, 5, drift_epoch=8)) as simulation:
        simulation.run_for(2)
        first_partition = get_newest_epoch(simulation).partition
        simulation.run_for(25)
        epoch = get_newest_epoch(simulation)
        assert epoch.partition != first_partition and UNKNOWN not in epoch.member_table
        labels = [epoch.cluster_indexes[s.cluster_id] for s in simulation.get_statuses().values()]
        assert list(epoch.member_table) == labels


def test_an_upgrade_labels_all_connected_members_in_one_epoch(monkeypatch):
    with start_simulation(LightFleet(200, 4, 3)) as simulation:
        check = MinorityCheck(simulation)
        simulation.run_for(4)
        expected, table = get_member_counts(simulation), get_newest_epoch(simulation).member_table
        unlabeled = remove_labels(simulation, monkeypatch, range(200))
        set_running(simulation, list(range(200)), False)
        set_running(simulation, list(range(40, 200)), True)
        assert simulation.run_until(lambda: get_newest_epoch(simulation) != unlabeled, 60)
        assert get_newest_epoch(simulation).member_table == bytes([UNKNOWN] * 40) + table[40:]
        for first_index in (40, 60, 80):
            simulation.run_for(4)
            replace_disks(simulation, list(range(first_index, first_index + 20)))
            assert get_member_counts(simulation) == expected
        set_running(simulation, list(range(40)), True)
        simulation.run_for(8)
        assert get_newest_epoch(simulation).member_table == table
    assert not check.violations
    check_promises(simulation)


def test_a_fleet_on_field_links_counts_exactly_from_its_first_epoch():
    fleet = LightFleet(60, 6, 2, round_interval_seconds=300)
    with start_simulation(fleet, "wisun-150") as simulation:
        simulation.run_for(1800)
        records = [e.event for e in simulation.entries if isinstance(e.event, Propose)]
        assert not any(record.unlabeled for record in records)
        assert {sum(head.member_count for head in record.heads) for record in records} == {60}
        assert {head.round for head in records[1].heads} == {1}
        expected = count_running_members(simulation)
        set_running(simulation, list(range(50, 60)), False)
        for first_index in (0, 10, 20):
            replace_disks(simulation, list(range(first_index, first_index + 10)))
            simulation.run_for(900)
            assert get_member_counts(simulation) == expected
    check_promises(simulation)


def test_a_new_device_serves_the_version_of_its_first_epoch():
    with start_simulation(LightFleet(100, 4, 2, round_interval_seconds=10)) as simulation:
        simulation.run_for(15)
        start = len(simulation.entries)
        index = simulation.enroll_device(0)
        simulation.run_for(30)
        entries = simulation.entries[start:]
    first_epoch = next(e.event.epoch for e in entries if isinstance(e.event, Decide))
    served = [e.event.version for e in entries if isinstance(e.event, Serve) and index in e.devices]
    assert served[0] == first_epoch
    check_promises(simulation)


def test_clients_see_a_new_device_as_a_member_once_it_serves():
    with start_simulation(LightFleet(20, 4, 1, round_interval_seconds=900)) as simulation:
        simulation.run_for(100)
        for site in range(5):
            simulation.enroll_device(site)
        for seconds in (100, 1000):
            simulation.run_for(seconds)
            assert sum(bool(status.serving) for status in simulation.get_statuses().values()) == 25
            assert count_serving_members(get_newest_epoch(simulation)) == [25]


def test_clients_see_a_mover_in_its_new_cluster(monkeypatch):
    with start_simulation(LightFleet(40, 1, 2, round_interval_seconds=900)) as simulation:
        simulation.run_for(100)
        signature, movers = compute_signature_pool()[1][0], [0]
        monkeypatch.setattr(LightWorkload, "compute_signatures", lambda *_: [signature])
        monkeypatch.setattr(
            LightWorkload, "take_changed_devices", lambda _: [movers.pop()] if movers else []
        )
        initial_counts = count_running_members(simulation)
        for _ in range(3):
            simulation.run_for(900)
            epoch = get_newest_epoch(simulation)
            counts = dict(zip(epoch.cluster_indexes, count_serving_members(epoch), strict=True))
            assert counts == count_running_members(simulation)
            bounds = count_serving_members(replace(epoch, member_table=b""))
            assert all(map(operator.ge, bounds, counts.values()))
        assert counts != initial_counts


def find_violations_with_partial_drift():
    fleet = LightFleet(1200, 4, 7, drift_epoch=2, partial_drift_share=0.1)
    with start_simulation(fleet, seed=5) as simulation:
        check = MinorityCheck(simulation)
        simulation.run_for(0.001)
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number >= 6, 60)
    return check.violations


def test_no_count_is_too_low_with_signatures_between_clusters():
    assert not find_violations_with_partial_drift()


def test_the_minority_check_finds_a_first_count_that_is_one_too_low(monkeypatch):
    def lower_first_count(*arguments):
        record = apply_choices(*arguments)
        first, *others = record.clusters
        first = structs.replace(first, member_count=first.member_count - 1)
        return structs.replace(record, clusters=(first, *others))

    monkeypatch.setattr("meshfl.device.choice.apply_choices", lower_first_count)
    assert find_violations_with_partial_drift().keys() == {"undercount"}
