"""The search for absent devices on field links."""

import math
from collections import Counter, defaultdict
from unittest.mock import Mock

import numpy as np
import pytest
from pyroaring import BitMap

from meshfl.device.message_checks import check_message
from meshfl.errors import ProtocolError
from meshfl.faults.actions import SetCuts
from meshfl.host.packet_exchange import PacketExchange
from meshfl.mesh.contact import MIN_BATCH_DELAY_SECONDS, NeighborContact
from meshfl.mesh.monitor import FIELD_REPAIR_SECONDS
from meshfl.mesh.neighbors import Neighbors, is_absent
from meshfl.mesh.pacing import Pacer
from meshfl.mesh.waves import Waves
from meshfl.protocol.absent_ranges import decode_absent_bounds
from meshfl.protocol.mesh_messages import CensusPlan
from meshfl.protocol.settings import MAX_DEVICE_COUNT, DeviceSpec
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import (
    list_roots,
    list_served_rounds,
    run_to_round,
    wait_until,
    wait_until_served,
)
from tests.support.simulated_fleet import cut_off_nodes, set_running, start_simulation

# By device index. No part has a quorum, and parts 0 and 1 together have one.
PARTS = [0] * 10 + [1] * 20 + [2] * 15


def create_simulation(seed, round_seconds=10):
    fleet = LightFleet(len(PARTS), 5, 1, round_interval_seconds=round_seconds)
    return Simulation(plan_light_fleet(fleet, SimulationOptions(seed, LINK_PROFILES["wisun-150"])))


def cut_mesh(simulation, monkeypatch, *, has_bridge):
    """Run 4 rounds, and then cut all links between PARTS.

    With `has_bridge`, keep the unused link of parts 0 and 1 whose ends have the most neighbors.
    """
    send_packet, used_links, cut_links = PacketExchange._send_packet, set(), set()

    def send_unless_cut(exchange, source, target, *arguments):
        link = min(source, target), max(source, target)
        used_links.add(link)
        if link not in cut_links:
            send_packet(exchange, source, target, *arguments)

    monkeypatch.setattr(PacketExchange, "_send_packet", send_unless_cut)
    wait_until_served(simulation, 4, 2000)
    hosts = simulation.get_hosts().values()
    neighbors = {index: spec.neighbors for host in hosts for index, spec in host.specs.items()}
    cut_links.update((a, b) for a in neighbors for b in neighbors[a] if PARTS[a] < PARTS[b])
    if has_bridge:
        bridges = sorted(link for link in cut_links - used_links if PARTS[link[1]] == 1)
        cut_links.remove(max(bridges, key=lambda link: sum(len(neighbors[end]) for end in link)))


@pytest.mark.parametrize("seed", [3, 6, 10])
def test_a_majority_that_only_an_unused_link_connects_trains_during_a_cut(monkeypatch, seed):
    with create_simulation(seed) as simulation:
        cut_mesh(simulation, monkeypatch, has_bridge=True)
        # The next round may have been decided before the cut.
        expected_round = max(list_served_rounds(simulation)) + 2
        wait_until(simulation, lambda: max(list_served_rounds(simulation)) >= expected_round, 120)


@pytest.mark.parametrize(("round_seconds", "pass_seconds"), [(10, 10), (60, 30)])
def test_each_outage_contacts_each_cut_link_once_per_pass(monkeypatch, round_seconds, pass_seconds):
    """A pass takes half of the round interval, but at least 10 s."""
    contact_neighbor, contact_counts = NeighborContact._contact_neighbor, Counter()
    contact_times = defaultdict(list)
    # Idle links are silent, so a part's time begins with its first lost packet. Its root notices
    # the cut with the next round, or is elected after a repair. Two passes follow the first delay.
    initial_seconds = round_seconds + FIELD_REPAIR_SECONDS + MIN_BATCH_DELAY_SECONDS
    initial_seconds += 2 * pass_seconds

    def count_contact(contact, neighbor):
        link = contact._port.index, neighbor
        contact_counts[link] += 1
        contact_times[link].append(contact._port.get_time())
        loss_time = loss_times.get(PARTS[link[0]], math.inf)
        initial_counts[link] += simulation.time <= loss_time + initial_seconds
        contact_neighbor(contact, neighbor)

    def record_loss(exchange, source, target, *arguments):
        if PARTS[source] != PARTS[target]:
            loss_times.setdefault(PARTS[source], simulation.time)
        send_packet(exchange, source, target, *arguments)

    with create_simulation(0, round_seconds=round_seconds) as simulation:
        for _ in range(2):
            wait_until_served(simulation, max(list_served_rounds(simulation)) + 2, 600)
            contact_counts.clear()
            loss_times, initial_counts = {}, Counter()
            cut_mesh(simulation, monkeypatch, has_bridge=False)
            monkeypatch.setattr(NeighborContact, "_contact_neighbor", count_contact)
            send_packet = PacketExchange._send_packet
            monkeypatch.setattr(PacketExchange, "_send_packet", record_loss)
            simulation.run_for(round_seconds)
            assert loss_times.keys() == set(PARTS)
            last_loss_time = max(loss_times.values())
            simulation.run_for(last_loss_time + initial_seconds - simulation.time)
            for link, count in (contact_counts - initial_counts).items():
                lead_seconds = last_loss_time - loss_times[PARTS[link[0]]]
                assert count <= math.ceil(lead_seconds / pass_seconds)
            contact_times.clear()
            # In exactly 480 s, contacts at both bounds could fall outside.
            simulation.run_for(481)
            monkeypatch.undo()
            specs = [s for host in simulation.get_hosts().values() for s in host.specs.values()]
            links = [(spec.index, neighbor) for spec in specs for neighbor in spec.neighbors]
            cut_links = [(a, b) for a, b in links if PARTS[a] != PARTS[b]]
            assert contact_times.keys() == set(cut_links)
            for times in contact_times.values():
                assert len(times) >= 480 // pass_seconds
                assert np.diff(times) == pytest.approx(pass_seconds, abs=0.01)
            max_count = initial_seconds // pass_seconds
            assert all(2 <= initial_counts[link] <= max_count for link in cut_links)


def list_unsearched_indexes(present, protocol_level=2, roster_size=2000):
    """Return the indexes that each census before a long pause omits, without a quorum."""
    port, runner = Mock(has_field_links=True, get_time=lambda: 0.0), Mock(abstainers=None)
    waves, plans = Waves(port, hop_seconds=0.065), []
    tree = Mock(is_transfer_target=False, get_protocol_level=lambda: protocol_level)
    pacer = Pacer(port, tree, waves, runner, 900, plans.append, Mock())
    tally = Mock(
        present=present, voter_count=len(present), roster_size=roster_size, has_quorum=lambda: False
    )
    tally.get_shortfall.return_value = len(present), roster_size // 2 + 1
    for _ in range(8):
        pacer.start_next_wave()
        waves.sequence += 1
        pacer.add_tally(tally)
    return [
        BitMap(index for index in range(roster_size) if not is_absent(bounds, index))
        for bounds in (decode_absent_bounds(plan) for plan in plans if plan.pause_seconds > 200)
    ]


def test_a_census_before_a_long_pause_lists_every_gap_of_a_fragmented_tree():
    present = BitMap(index for index in range(1500, 2000) if index % 4)
    assert list_unsearched_indexes(present) == [present] * 3


def test_a_tree_with_too_many_gaps_for_a_census_searches_all_indexes():
    assert list_unsearched_indexes(BitMap(range(0, 2000, 4)), protocol_level=1) == [BitMap()] * 3
    assert list_unsearched_indexes(BitMap(range(0, 20_000, 4)), 2, 20_000) == [BitMap()] * 3


@pytest.mark.parametrize("first_index", [0, 3])
def test_from_level_2_a_census_lists_hundreds_of_gaps_exactly(first_index):
    present = BitMap(range(first_index, 2000, 4))
    assert list_unsearched_indexes(present) == [present] * 3


def test_a_malformed_list_of_present_indexes_is_refused():
    with pytest.raises(ProtocolError, match="it has no run"):
        check_message(CensusPlan(900, 1, (), b"\0"))


def test_a_minority_with_a_long_list_of_gaps_contacts_only_absent_neighbors(monkeypatch):
    """The lower limit stands for the 256 gaps of a minority of 25,000 devices."""
    for module in ("mesh.pacing", "protocol.absent_ranges"):
        monkeypatch.setattr(f"meshfl.{module}.MAX_ABSENT_RANGES", 2)
    fleet = LightFleet(100, 10, 1, round_interval_seconds=900)
    with start_simulation(fleet, "wisun-150") as simulation:
        run_to_round(simulation, 3)
        minority = set(np.flatnonzero(simulation.plan.placement.device_nodes < 4).tolist())
        stopped = sorted(minority - set(list_roots(simulation)))[3::8]
        set_running(simulation, stopped, False)
        cut_off_nodes(simulation, set(range(4)))
        simulation.run_for(1000)
        contacted, contact_neighbor = set(), NeighborContact._contact_neighbor

        def record_contact(contact, neighbor):
            if contact._port.index in minority:
                contacted.add(neighbor)
            contact_neighbor(contact, neighbor)

        monkeypatch.setattr(NeighborContact, "_contact_neighbor", record_contact)
        simulation.run_for(1500)
        assert contacted and contacted & minority <= set(stopped)
        simulation.apply_action(SetCuts(frozenset()))
        wait_until(simulation, lambda: len(list_roots(simulation)) == 1, 450)


def create_contact():
    """Return the search of device 5 with the silent neighbors 0 to 9, its timers and contacts."""
    port = Mock(index=5, get_time=lambda: 0.0, get_silence_seconds=lambda _: math.inf)
    spec = DeviceSpec(5, "d5", (*range(5), *range(6, 10)), 5)
    neighbors, timers, contacted = Neighbors(spec, Waves(port, hop_seconds=0.065)), [], []
    neighbors.links.update(dict.fromkeys(spec.neighbors))
    port.call_later = lambda seconds, callback: timers.append((seconds, callback))
    return NeighborContact(port, neighbors, contacted.append, lambda: 900), timers, contacted


def test_a_device_that_a_census_with_a_quorum_lists_searches_no_neighbor():
    contact, timers, _ = create_contact()
    contact.search_absent((3, 10), has_quorum=True)
    assert timers == []


def test_a_listed_device_without_a_quorum_continues_its_former_search():
    contact, timers, contacted = create_contact()
    contact.search_absent((0, 2), has_quorum=False)
    contact.search_absent((3, 10), has_quorum=False)
    timers[0][1]()
    assert sorted(contacted) == [0, 1]


def test_a_listed_device_without_a_former_search_waits_one_pass_for_a_current_list():
    contact, timers, contacted = create_contact()
    contact.search_absent((3, 10), has_quorum=False)
    contact.search_absent((8, 10), has_quorum=False)
    assert [seconds for seconds, _ in timers] == [450, MIN_BATCH_DELAY_SECONDS]
    timers[1][1]()
    assert sorted(contacted) == [8, 9]


def test_a_list_of_all_indexes_starts_a_search_without_delay():
    contact, timers, _ = create_contact()
    contact.search_absent((0, MAX_DEVICE_COUNT), has_quorum=False)
    assert [seconds for seconds, _ in timers] == [MIN_BATCH_DELAY_SECONDS]
