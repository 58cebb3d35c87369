"""The first count, and that of a repartition, has each device once, in the cluster it holds."""

import pytest
from msgspec.structs import replace

from meshfl.device.device import Device
from meshfl.membership.choices import apply_choices
from meshfl.membership.member_entries import count_serving_members
from meshfl.membership.table_updates import select_unlabeled
from meshfl.protocol.history import Save, WaveEnd
from meshfl.protocol.index_sets import encode_indexes
from meshfl.protocol.member_table import UNKNOWN
from meshfl.simulator.light_fleet import LightFleet, LightWorkload, compute_signature_pool
from meshfl.simulator.minorities import MinorityCheck
from tests.support.simulated_fleet import (
    check_promises,
    collect_entries,
    control_signatures,
    find_smallest_cluster,
    get_newest_epoch,
    group_members,
    set_running,
    start_simulation,
)


def get_recorded_counts(simulation):
    epoch = get_newest_epoch(simulation)
    return dict(zip(epoch.cluster_indexes, count_serving_members(epoch), strict=True))


def get_true_counts(simulation):
    return {cluster_id: len(members) for cluster_id, members in group_members(simulation).items()}


def run_until_partition(simulation, previous=b"", max_seconds=60):
    simulation.run_for(0.001)
    assert simulation.run_until(
        lambda: get_newest_epoch(simulation).partition != previous, max_seconds
    )


def is_labeled(epoch):
    return not select_unlabeled(epoch.member_table)


@pytest.mark.parametrize("epoch_number", [1, 2, 3])
def test_a_node_that_dies_in_a_first_epoch_pauses_no_cluster(epoch_number):
    with start_simulation(LightFleet(600, 5, 6)) as simulation:
        check, dead = MinorityCheck(simulation), list(range(480, 600))
        run_until_partition(simulation)
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number == epoch_number, 60)
        set_running(simulation, dead, False)
        simulation.run_for(8)
        counts = get_recorded_counts(simulation)
        assert sum(counts.values()) == 600
        assert {e.event.cluster_id for e in collect_entries(simulation, 2, Save)} == counts.keys()
        set_running(simulation, dead, True)
        simulation.run_for(5)
        assert get_true_counts(simulation) == get_recorded_counts(simulation)
        assert sum(get_true_counts(simulation).values()) == 600
    assert not check.violations
    check_promises(simulation)


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_the_first_epoch_names_the_cluster_of_every_device(profile):
    with start_simulation(LightFleet(100, 5, 3), profile) as simulation:
        run_until_partition(simulation, max_seconds=300)
        assert is_labeled(get_newest_epoch(simulation))
        simulation.run_for(3 if profile == "lan" else 120)
        assert get_true_counts(simulation) == get_recorded_counts(simulation)
    events = [entry.event for entry in simulation.entries]
    assert {e.version for e in events if isinstance(e, Save) and e.round == 1} == {2}


def test_a_device_that_restarts_after_the_first_partition_is_counted_once():
    with start_simulation(LightFleet(100, 5, 3), "wisun-150") as simulation:
        check = MinorityCheck(simulation)
        run_until_partition(simulation)
        counts = get_recorded_counts(simulation)
        for index in range(99, 0, -1):
            for is_running in (False, True):
                set_running(simulation, [index], is_running)
            simulation.run_for(0.5)
            assert get_recorded_counts(simulation) == counts
        simulation.run_for(300)
        assert is_labeled(get_newest_epoch(simulation))
        assert get_true_counts(simulation) == get_recorded_counts(simulation) == counts
    assert not check.violations
    check_promises(simulation)


def test_a_blackout_before_the_first_commit_counts_no_device_twice():
    with start_simulation(LightFleet(100, 5, 3), "wisun-150") as simulation:
        check = MinorityCheck(simulation)
        run_until_partition(simulation)
        counts = get_recorded_counts(simulation)
        set_running(simulation, list(range(100)), False)
        set_running(simulation, list(range(90)), True)
        simulation.run_for(300)
        assert get_recorded_counts(simulation) == counts
        assert sum(bool(status.serving) for status in simulation.get_statuses().values()) == 90
    assert not check.violations
    check_promises(simulation)


def test_the_first_count_includes_the_devices_without_a_signature(monkeypatch):
    compute_signatures = LightWorkload.compute_signatures

    def omit_signatures(workload, devices):
        pairs = zip(devices, compute_signatures(workload, devices), strict=True)
        return [signature if device % 3 else None for device, signature in pairs]

    monkeypatch.setattr(LightWorkload, "compute_signatures", omit_signatures)
    with start_simulation(LightFleet(90, 3, 2)) as simulation:
        run_until_partition(simulation)
        entries = get_newest_epoch(simulation).record.clusters
        simulation.run_for(3)
        assert {e.head.cluster_id: e.member_count for e in entries} == get_true_counts(simulation)
    assert encode_indexes(range(0, 90, 3)) in [entry.provisional for entry in entries]


def test_devices_that_die_after_their_choice_are_counted_once():
    with start_simulation(LightFleet(100, 5, 3)) as simulation:
        check, dead = MinorityCheck(simulation), list(range(85, 100))

        def has_chosen():
            waves = (e.event for e in simulation.entries if isinstance(e.event, WaveEnd))
            return any(wave.kind == "choice" and wave.reply_count == 100 for wave in waves)

        assert simulation.run_until(has_chosen, 60)
        set_running(simulation, dead, False)
        simulation.run_for(20)
        assert sum(get_recorded_counts(simulation).values()) == 100
        set_running(simulation, dead, True)
        simulation.run_for(8)
        assert get_recorded_counts(simulation) == get_true_counts(simulation)
    assert not check.violations
    check_promises(simulation)


def test_members_that_miss_a_repartition_stay_counted_once_while_others_remain_silent():
    with start_simulation(LightFleet(200, 4, 3, drift_epoch=10)) as simulation:
        check = MinorityCheck(simulation)
        simulation.run_for(3)
        # These keep their signatures.
        absent = [index for index in range(150, 200) if index % 3]
        set_running(simulation, absent, False)
        run_until_partition(simulation, get_newest_epoch(simulation).partition)
        counts = get_recorded_counts(simulation)
        for returning in (absent[:15], absent[15:]):
            set_running(simulation, returning, True)
            simulation.run_for(5)
            assert get_recorded_counts(simulation) == counts
        assert get_true_counts(simulation) == counts
    assert not check.violations
    check_promises(simulation)


def test_the_silent_members_of_a_merged_cluster_count_in_its_successor(monkeypatch):
    pool = compute_signature_pool()
    signatures = [*pool[0][:28], *pool[1][:4], *pool[2][:20]]
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(52, 1)) as simulation:
        check, absent = MinorityCheck(simulation), list(range(44, 52))
        simulation.run_for(4)
        assert sorted(get_recorded_counts(simulation).values()) == [4, 20, 28]
        set_running(simulation, absent, False)
        simulation.run_for(3)
        signatures[:] = [*pool[0][1:29], *pool[1][:24]]
        # Refreshed signatures make a survey due, which hears the others before they move.
        number = get_newest_epoch(simulation).number
        report_changes(list(range(28)))
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number > number, 5)
        report_changes(list(range(28, 44)))
        simulation.run_for(8)
        counts = get_recorded_counts(simulation)
        assert len(counts) == 2 and sum(counts.values()) == 52
        set_running(simulation, absent, True)
        simulation.run_for(8)
        assert get_recorded_counts(simulation) == get_true_counts(simulation)
    assert not check.violations
    check_promises(simulation)


def test_a_revocation_that_restores_a_majority_gives_a_version_within_one_interval():
    with start_simulation(LightFleet(60, 3, 2, round_interval_seconds=900)) as simulation:
        simulation.run_for(100)
        cluster_id, members = find_smallest_cluster(simulation)
        for index in members[4:]:
            simulation.revoke_device(index)
        assert cluster_id in {e.event.cluster_id for e in collect_entries(simulation, 900, Save)}
    check_promises(simulation)


def test_a_partition_of_release_0_3_with_unsurveyed_devices_gets_exact_counts(monkeypatch):
    absent = list(range(85, 100))

    def build_released_record(*arguments):
        """Release 0.3 left all devices unlabeled, and counted the surveyed ones in each cluster."""
        record = apply_choices(*arguments)
        return replace(
            record,
            clusters=tuple(
                replace(e, uncertain_count=85 - e.member_count) for e in record.clusters
            ),
            unsurveyed=encode_indexes(absent),
            member_table=bytes([UNKNOWN] * 100),
        )

    monkeypatch.setattr("meshfl.device.choice.apply_choices", build_released_record)
    pool = compute_signature_pool()
    control_signatures(monkeypatch, [*pool[1][:10], *pool[0][:90]])
    with start_simulation(LightFleet(100, 1)) as simulation:
        set_running(simulation, absent, False)
        run_until_partition(simulation)
        # The upgrade restarts all devices.
        for is_running in (False, True):
            set_running(simulation, list(range(85)), is_running)
        simulation.run_for(40)
        counts = get_recorded_counts(simulation)
        assert sorted(counts.values()) == [10, 75]
        assert {e.event.cluster_id for e in collect_entries(simulation, 2, Save)} == counts.keys()
        set_running(simulation, absent, True)
        simulation.run_for(8)
        assert get_recorded_counts(simulation) == get_true_counts(simulation)


def test_a_partition_follows_once_a_third_of_the_signatures_end_their_delay(monkeypatch):
    refresh_signature = Device.refresh_signature

    def delay_signature(device):
        device.port.call_later(
            0 if device.port.index % 3 else 300, lambda: refresh_signature(device)
        )

    monkeypatch.setattr(Device, "refresh_signature", delay_signature)
    with start_simulation(LightFleet(60, 3, round_interval_seconds=900)) as simulation:
        simulation.run_for(360)
        assert all(status.serving for status in simulation.get_statuses().values())
        assert get_recorded_counts(simulation) == get_true_counts(simulation)
    check_promises(simulation)
