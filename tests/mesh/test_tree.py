"""Construction, election, repair and merging of the tree."""

from dataclasses import replace
from itertools import product

import pytest
from msgspec import structs
from pyroaring import BitMap

from meshfl.admin.placement import Placement
from meshfl.faults.actions import SetCuts
from meshfl.host.packet_exchange import PacketExchange
from meshfl.mesh.neighbors import is_absent
from meshfl.mesh.pacing import PACKET_RANGE_COUNT, choose_absent_ranges
from meshfl.protocol.frames import decode_message
from meshfl.protocol.history import WaveEnd
from meshfl.protocol.round_messages import Census, CommitNotice, ModelPush
from meshfl.protocol.settings import MAX_DEVICE_COUNT, DeviceSpec
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import (
    list_roots,
    list_sent_bytes,
    plan_fleet,
    run_to_round,
    set_running,
    wait_until,
    wait_until_served,
)

HINTS = {
    "absent": lambda spec: None,
    "empty": lambda spec: (),
    "cyclic": lambda spec: spec.neighbors[::-1][:2],
}


def count_waves(simulation, start_time):
    return sum(isinstance(e.event, WaveEnd) and e.time > start_time for e in simulation.entries)


@pytest.mark.parametrize("mean_degree", [3, 20, 100])
def test_a_fleet_opens_only_the_sessions_of_its_tree(mean_degree):
    with Simulation(plan_fleet(200, mean_degree=mean_degree)) as simulation:
        run_to_round(simulation, 3)
    assert 199 <= sum(outcome.handshake_count for outcome in simulation.outcomes.values()) <= 210


def test_a_line_of_poles_needs_no_repeated_wave():
    links = [(row, row + 1) for row in range(599)]
    with Simulation(plan_fleet(600, 60, links=links)) as simulation:
        run_to_round(simulation, 1)
    assert count_waves(simulation, 0) <= 8


@pytest.mark.parametrize(("hint", "profile"), list(product(HINTS, ("lan", "wisun-150"))))
def test_one_tree_forms_whatever_the_uplinks(monkeypatch, hint, profile):
    build_specs = Placement.build_specs

    def replace_uplinks(placement, node):
        return [
            DeviceSpec(s.index, s.device_id, s.neighbors, s.election_rank, HINTS[hint](s))
            for s in build_specs(placement, node)
        ]

    monkeypatch.setattr(Placement, "build_specs", replace_uplinks)
    with Simulation(plan_fleet(80, profile=profile, mean_degree=6)) as simulation:
        wait_until_served(simulation, 1, 2000 if hint == "cyclic" else 120)
        assert len(list_roots(simulation)) == 1


@pytest.mark.parametrize("device_count", [5, 100])
def test_a_root_that_dies_between_rounds_is_replaced_at_the_check_in(device_count):
    with Simulation(plan_fleet(device_count)) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(60)
        set_running(simulation, *list_roots(simulation), False)
        wait_until_served(simulation, 4, 900)
        assert len(list_roots(simulation)) == 1


def test_an_orphaned_line_rejoins_from_its_far_end():
    links = [(row, (row + 1) % 60) for row in range(60)]
    with Simulation(plan_fleet(60, links=links)) as simulation:
        run_to_round(simulation, 3)
        [root] = list_roots(simulation)
        set_running(simulation, simulation.plan.placement.get_neighbors(root)[0], False)
        wait_until_served(simulation, 4, 1000)
        assert list_roots(simulation) == [root]


def test_a_silent_cut_pauses_the_minority_quietly_and_its_heal_merges_the_trees():
    with Simulation(plan_fleet(100)) as simulation:
        run_to_round(simulation, 3)
        root_node = int(simulation.plan.placement.device_nodes[list_roots(simulation)[0]])
        others = set(range(5)) - {root_node}
        pairs = frozenset((*product([root_node], others), *product(others, [root_node])))
        simulation.apply_action(SetCuts(pairs))
        simulation.run_for(2000)
        states = [status.state for status in simulation.get_statuses().values()]
        assert (states.count("paused"), states.count("training")) == (20, 80)
        assert len(list_roots(simulation)) == 2
        simulation.apply_action(SetCuts(frozenset()))
        wait_until_served(simulation, 5, 600)
        wait_until(simulation, lambda: len(list_roots(simulation)) == 1, 10)


def test_with_short_rounds_a_minority_reports_its_pause_before_it_has_a_root():
    plan = plan_fleet(200)
    plan = replace(plan, settings=structs.replace(plan.settings, round_interval_seconds=20))
    with Simulation(plan) as simulation:
        wait_until_served(simulation, 4, 200)
        root_node = int(plan.placement.device_nodes[list_roots(simulation)[0]])
        minority = [0, 1] if root_node > 1 else [3, 4]
        majority = set(range(5)) - set(minority)
        simulation.apply_action(SetCuts(frozenset(product(minority, majority))))
        simulation.run_for(90)
        statuses = simulation.get_statuses()
        indexes = [index for node in minority for index in plan.placement.node_ranges[node]]
        assert {statuses[index].state for index in indexes} == {"paused"}


def test_a_fleet_without_a_quorum_backs_off_and_resumes_when_devices_return():
    links = [(row, row + step) for step in (1, 2) for row in range(100 - step)]
    with Simulation(plan_fleet(100, links=links)) as simulation:
        run_to_round(simulation, 3)
        stopped = [*range(30), *range(70, 100)]
        for index in stopped:
            set_running(simulation, index, False)
        simulation.run_for(4 * 3600)
        start_time, byte_count = simulation.time, sum(list_sent_bytes(simulation).values())
        simulation.run_for(3600)
        assert count_waves(simulation, start_time) <= 4 * len(list_roots(simulation))
        assert sum(list_sent_bytes(simulation).values()) - byte_count < 40 * 4 * 3000
        for index in stopped:
            set_running(simulation, index, True)
        wait_until_served(simulation, 4, 120)


def test_a_cluster_without_enough_members_resumes_as_soon_as_one_returns():
    with Simulation(plan_fleet(3, 3, links=[(0, 1), (1, 2), (0, 2)])) as simulation:
        run_to_round(simulation, 3)
        index = (list_roots(simulation)[0] + 1) % 3
        set_running(simulation, index, False)
        simulation.run_for(20_000)
        set_running(simulation, index, True)
        wait_until_served(simulation, 4, 60)


def test_absent_ranges_list_the_longest_gaps_and_in_time_every_other():
    assert choose_absent_ranges(BitMap([0, 1, 5]), 1) == (2, 5, 6, MAX_DEVICE_COUNT)
    present = BitMap([*range(0, 200, 2), 1000])
    choices = [choose_absent_ranges(present, sequence) for sequence in range(100)]
    assert all(199 in bounds[::2] and len(bounds) <= 2 * PACKET_RANGE_COUNT for bounds in choices)
    assert {start for bounds in choices for start in bounds[::2]} == {*range(1, 200, 2), 1001}


@pytest.mark.parametrize("prefers_neighbors", [False, True])
def test_devices_that_return_between_rounds_cost_the_root_under_one_packet_each(prefers_neighbors):
    with Simulation(plan_fleet(900)) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(30)
        [root] = list_roots(simulation)
        parents = simulation.plan.placement.uplinks[:, 0]
        leaves = sorted(set(range(900)) - set(parents))
        sent_bytes = list_sent_bytes(simulation)[root]
        [root_host] = [host for host in simulation.get_hosts().values() if root in host.specs]
        spec = root_host.specs[root]
        # The census samples 1 in `stride` devices to wake the root. Restart exactly that share,
        # since a list with a larger one starts a census on purpose.
        header = root_host._devices[root].participant.task.request.header
        stride = header.census_plan.wake_stride
        sampled = [index for index in leaves if (index + header.sequence) % stride == 0]
        others = sorted(set(leaves).difference(sampled))
        sampled_count = 20 // stride
        restarted = others[:: len(others) // 20][: 21 - sampled_count]
        restarted += sampled[:: len(sampled) // sampled_count][:sampled_count]
        neighbors = sorted(set(spec.neighbors).intersection(others).difference(restarted))
        neighbors = neighbors if prefers_neighbors else neighbors[:1]
        assert neighbors
        restarted[: len(neighbors)] = neighbors
        for index in restarted:
            set_running(simulation, index, False)
            set_running(simulation, index, True)
            simulation.run_for(15)
        assert list_sent_bytes(simulation)[root] - sent_bytes < 20 * 150


def measure_shortest_proposal(is_lossless):
    plan = plan_fleet(200, 40, links=[(row, row + 1) for row in range(199)])
    profile = plan.options.profile
    if is_lossless:
        profile = replace(profile, radio=replace(profile.radio, frame_loss=0.0))
    with Simulation(replace(plan, options=replace(plan.options, profile=profile))) as simulation:
        # Frame losses lengthen a single wave by up to a fifth.
        run_to_round(simulation, 5)
    waves = [entry.event for entry in simulation.entries if isinstance(entry.event, WaveEnd)]
    return min(wave.duration_seconds for wave in waves if wave.kind == "propose")


@pytest.mark.parametrize(("is_lossless", "max_ratio"), [(True, 0.63), (False, 0.65)])
def test_a_tall_tree_decides_a_proposal_before_its_deepest_devices_have_voted(
    monkeypatch, is_lossless, max_ratio
):
    swept_seconds = measure_shortest_proposal(is_lossless)
    monkeypatch.setattr("meshfl.device.tasks.sweep.MIN_SWEEP_HEIGHT", 200)
    # The sweep covers 62% of the line.
    assert swept_seconds < max_ratio * measure_shortest_proposal(is_lossless)


def test_a_leaf_gets_its_model_in_the_packet_of_the_commit(monkeypatch):
    plan, send_packet, packet_types = plan_fleet(40), PacketExchange._send_packet, []
    leaves = set(range(40)) - set(plan.placement.uplinks[:, 0])

    def record_packet(exchange, source, target, packet, now):
        if target in leaves and not packet.is_continued:
            packet_types.append([type(decode_message(part)) for part in packet.fragments if part])
        send_packet(exchange, source, target, packet, now)

    with Simulation(plan) as simulation:
        run_to_round(simulation, 3)
        monkeypatch.setattr(PacketExchange, "_send_packet", record_packet)
        run_to_round(simulation, 4)
    with_models = [types for types in packet_types if ModelPush in types]
    assert with_models
    # Only the census, which the root starts with the commit, may follow the notice.
    for types in with_models:
        assert types[-1:] == [CommitNotice] or types[-2:] == [CommitNotice, Census]


def test_relays_that_died_between_rounds_do_not_delay_the_next_round():
    with Simulation(plan_fleet(300)) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(60)
        parents = simulation.plan.placement.uplinks[:, 0]
        leaves = sorted(set(range(300)) - set(parents))
        for index in set(parents[parents[leaves[::25]]]) - set(list_roots(simulation)):
            set_running(simulation, index, False)
        wait_until_served(simulation, 4, 900)
    waves = [entry.event for entry in simulation.entries if isinstance(entry.event, WaveEnd)]
    *_, normal_seconds, seconds = [w.duration_seconds for w in waves if w.kind == "collect"]
    assert seconds < normal_seconds + 3


def test_a_large_minority_lists_only_absent_devices_before_a_long_pause():
    present = BitMap(index for index in range(40_000) if index % 80)
    bounds = choose_absent_ranges(present, 1, pause_seconds=900, needs_all=True)
    assert is_absent(bounds, 50_000)
    assert sum(is_absent(bounds, index) for index in present) < len(present) / 10
