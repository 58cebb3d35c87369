"""Queries through a gateway in simulated fleets."""

from random import Random

import pytest

from benchmarks.radio.mesh_queries import list_absent_devices, measure_query
from meshfl.faults.actions import NodeConditions, SetConditions, StopNode
from meshfl.inspection.absences import decode_page
from meshfl.inspection.relay import BURST_COUNT, FIELD_LIMITS
from meshfl.inspection.wire.messages import AbsenceQuery, DeviceQuery, QueryFailure
from meshfl.mesh import recount
from meshfl.protocol.history import WaveEnd
from meshfl.protocol.levels import RELEASE
from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import (
    check_promises,
    collect_entries,
    cut_off_nodes,
    set_running,
    start_simulation,
)


def get_proposer(simulation):
    """Return its node and its index."""
    hosts = simulation.get_hosts()
    [proposer] = [(node, index) for node, host in hosts.items() for index in host.get_proposers()]
    return proposer


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("mode", ["shared-tree", "cluster-aggregators"])
def test_every_device_reports_its_own_status_during_rounds(profile, mode):
    interval_seconds = 0.05 if profile == "lan" else 20
    fleet = LightFleet(60, 3, round_interval_seconds=interval_seconds, aggregation_mode=mode)
    with start_simulation(fleet, profile) as simulation:
        simulation.run_for(3 if profile == "lan" else 200)
        for index, status in simulation.get_statuses().items():
            report = measure_query(simulation, 59 - index, DeviceQuery(index)).result
            assert report.device_id == simulation.plan.placement.device_ids[index]
            assert (report.state, report.cluster_id) == ("training", status.cluster_id)
            assert report.release == RELEASE
            [(nearest_id, nearest_distance), (_, other_distance)] = report.distances
            assert nearest_id == status.cluster_id and nearest_distance < other_distance
        assert measure_query(simulation, 0, DeviceQuery(60)).result == QueryFailure("unknown")
        assert list_absent_devices(simulation, 0)[0] == {}
        check_promises(simulation)


def test_a_new_proposer_states_only_lower_bounds():
    with start_simulation(LightFleet(100, 5)) as simulation:
        simulation.run_for(10)
        node, _ = get_proposer(simulation)
        ranges = simulation.plan.placement.node_ranges
        gateway, stopped = ranges[node - 1][:2]
        set_running(simulation, [stopped], False)
        simulation.run_for(20)
        [(index, bounds)] = list_absent_devices(simulation, gateway)[0].items()
        assert index == stopped and 18 <= bounds.min_seconds <= 20 <= bounds.max_seconds <= 22

        simulation.apply_action(StopNode(node, "power_loss"))
        # The query starts while the fleet has no proposer.
        assert measure_query(simulation, gateway, DeviceQuery(gateway + 2)).result.release
        simulation.run_for(20)
        absent, _ = list_absent_devices(simulation, gateway)
        assert absent.keys() == {stopped, *ranges[node]}
        assert absent[stopped].max_seconds is None and absent[stopped].min_seconds <= 30

        set_running(simulation, [stopped], True)
        simulation.run_for(5)
        assert list_absent_devices(simulation, gateway)[0].keys() == set(ranges[node])


def test_a_device_with_a_full_disk_is_shown_and_is_not_absent():
    with start_simulation(LightFleet(100, 5)) as simulation:
        simulation.run_for(10)
        node, proposer = get_proposer(simulation)
        node = (node + 1) % 5
        simulation.apply_action(SetConditions(node, NodeConditions(is_disk_full=True)))
        simulation.run_for(10)
        for index in simulation.plan.placement.node_ranges[node]:
            assert (
                "disk is full" in measure_query(simulation, proposer, DeviceQuery(index))[0].reason
            )
            assert list_absent_devices(simulation, proposer)[0] == {}
            simulation.run_for(0.13)


def test_a_minority_answers_for_its_side_and_says_that_it_has_no_quorum():
    with start_simulation(LightFleet(100, 5)) as simulation:
        simulation.run_for(10)
        cut_off_nodes(simulation, {0})
        simulation.run_for(30)
        absent, [page] = list_absent_devices(simulation, 0)
        assert list(absent) == list(range(20, 100)) and not page.result.has_quorum
        assert "no quorum" in measure_query(simulation, 0, DeviceQuery(19)).result.reason
        assert measure_query(simulation, 0, DeviceQuery(50)).result.cause == "absent"


def test_a_flood_of_queries_costs_no_round_and_no_vote_on_radio():
    fleet = LightFleet(150, 1, round_interval_seconds=30)
    with start_simulation(fleet, "wisun-150") as simulation:
        simulation.run_for(150)
        waves, random = [], Random(0)
        for _ in range(30):
            for _ in range(50):
                results = simulation.start_query(0, DeviceQuery(random.randrange(150)))
            waves += [entry.event for entry in collect_entries(simulation, 5, WaveEnd)]
        assert [wave.reply_count for wave in waves if wave.kind == "collect"] == [150] * 5
        assert not any(wave.timed_out for wave in waves)
        assert 50 < len(results) <= BURST_COUNT + 150 * FIELD_LIMITS.requests_per_second


def test_a_query_among_2_000_devices_on_radio_takes_one_path():
    fleet = LightFleet(2000, 1, round_interval_seconds=900)
    with start_simulation(fleet, "wisun-150") as simulation:
        simulation.run_for(500)
        indexes = Random(0).sample(range(1, 2000), 10)
        for index in indexes:
            result, seconds, byte_count = measure_query(simulation, 0, DeviceQuery(index))
            assert result.device_id == simulation.plan.placement.device_ids[index]
            # One packet to each device would be over 200 kB.
            assert seconds < 15 and byte_count < 40_000

        set_running(simulation, indexes, False)
        result, seconds, _ = measure_query(simulation, 0, DeviceQuery(indexes[0]))
        assert (result.cause, result.link[1]) == ("link_down", indexes[0]) and seconds < 30
        stop_time = simulation.time - seconds
        simulation.run_for(900)
        absent, [page] = list_absent_devices(simulation, 0)
        assert absent.keys() == set(indexes) and page.byte_count < 20_000
        for bounds in absent.values():
            assert bounds.min_seconds <= simulation.time - stop_time <= bounds.max_seconds


def start_idle_radio_fleet(seed):
    return start_simulation(LightFleet(60, 60, 1, round_interval_seconds=900), "wisun-150", seed)


def list_devices(simulation):
    """Return the root, and all devices by index."""
    devices = (host.find_current_device() for host in simulation.get_hosts().values())
    by_index = {device.port.index: device for device in devices}
    return by_index[get_proposer(simulation)[1]], by_index


def stop_device(simulation, index):
    simulation.apply_action(StopNode(simulation.plan.placement.device_nodes[index], "power_loss"))


@pytest.mark.parametrize("seed", range(6))
def test_a_query_between_rounds_reaches_a_device_whose_relay_has_died(seed):
    with start_idle_radio_fleet(seed) as simulation:
        simulation.run_for(300)
        root, devices = list_devices(simulation)
        relay = max(root.waves.children, key=lambda index: len(devices[index].waves.children))
        child = min(devices[relay].waves.children)
        stop_device(simulation, relay)
        simulation.run_for(30)
        report = measure_query(simulation, root.port.index, DeviceQuery(child)).result
        assert report.device_id == simulation.plan.placement.device_ids[child]
        failure = measure_query(simulation, root.port.index, DeviceQuery(relay)).result
        assert failure.cause == "absent"
        simulation.run_for(900)
        check_promises(simulation)


def test_recounts_are_limited_to_a_burst_and_one_per_round_interval():
    budget, start_times = recount.Recount(15), []
    for now in range(0, 3600, 10):
        if budget.try_start(now):
            start_times.append(now)
            assert budget.is_running(now + 1) and not budget.try_start(now + 1)
            budget.add_wave(now + 5, has_grown=False, is_last=True)
            assert not budget.is_running(now + 6)
    assert start_times == [0, 70, 900, 1800, 2700]


def test_a_root_that_was_cut_off_between_rounds_lists_the_other_side():
    with start_idle_radio_fleet(0) as simulation:
        simulation.run_for(300)
        node, index = get_proposer(simulation)
        cut_off_nodes(simulation, [node])
        page = measure_query(simulation, index, AbsenceQuery(0)).result
        assert len(decode_page(page)) == 59 and not page.has_quorum


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_cut", [False, True])
def test_a_query_for_a_new_wave_shows_a_cut_between_rounds(seed, is_cut):
    """The cut leaves the root with its children, so no link of the root fails."""
    with start_idle_radio_fleet(seed) as simulation:
        simulation.run_for(300)
        root, devices = list_devices(simulation)
        indexes = [root.port.index, *root.waves.children]
        if is_cut:
            for index in devices.keys() - indexes:
                stop_device(simulation, index)
        start = len(simulation.entries)
        page = measure_query(simulation, indexes[-1], AbsenceQuery(0, max_age_seconds=0)).result
        assert page.has_majority != is_cut
        if not is_cut:
            simulation.run_for(60)
            assert sum(type(entry.event) is WaveEnd for entry in simulation.entries[start:]) == 1


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("is_root_stopped", [False, True])
def test_a_repair_during_the_census_is_no_missing_majority(seed, is_root_stopped):
    """The first wave after the death of the root or of its largest relay counts few devices."""
    with start_idle_radio_fleet(seed) as simulation:
        simulation.run_for(300)
        root, devices = list_devices(simulation)
        relay = max(root.waves.children, key=lambda i: devices[i].waves.measure_subtree()[0])
        stopped, gateway = (root.port.index, relay)[:: 1 if is_root_stopped else -1]
        stop_device(simulation, stopped)
        page = measure_query(simulation, gateway, AbsenceQuery(0, max_age_seconds=0)).result
        assert page.has_majority


def test_the_list_of_an_idle_root_with_all_links_starts_no_wave():
    with start_idle_radio_fleet(0) as simulation:
        simulation.run_for(300)
        start = len(simulation.entries)
        assert list_absent_devices(simulation, get_proposer(simulation)[1])[0] == {}
        simulation.run_for(60)
        assert not any(type(entry.event) is WaveEnd for entry in simulation.entries[start:])
