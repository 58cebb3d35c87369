"""Devices that start late, restart or miss waves on field links."""

from collections import Counter
from dataclasses import replace
from statistics import mean

import pytest

from meshfl.admin.uplinks import NO_UPLINK
from meshfl.checker.verify import verify_entries
from meshfl.device.device import Device
from meshfl.device.tasks.collect import CollectTask
from meshfl.device.tasks.voting import CensusTask
from meshfl.host.packet_exchange import PacketExchange
from meshfl.membership.join_retry import JoinRelay
from meshfl.mesh.waves import Waves
from meshfl.protocol.history import Serve, WaveEnd
from meshfl.protocol.round_messages import FreshnessReply
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import (
    list_roots,
    list_served_rounds,
    plan_fleet,
    remove_uplinks,
    run_to_round,
    set_running,
    wait_until,
    wait_until_served,
)


def list_leaves(plan):
    parents = plan.placement.uplinks[:, 0]
    return sorted(set(range(len(parents))) - set(parents))


def drop_packets(monkeypatch, is_link_failed):
    send_packet = PacketExchange._send_packet

    def send_on_other_links(exchange, source, target, *arguments):
        if not is_link_failed({source, target}):
            send_packet(exchange, source, target, *arguments)

    monkeypatch.setattr(PacketExchange, "_send_packet", send_on_other_links)


def restart_device(simulation, index):
    set_running(simulation, index, False)
    set_running(simulation, index, True)


def measure_first_round():
    with Simulation(plan_fleet(300)) as simulation:
        wait_until_served(simulation, 1, 200)
    waves = [entry for entry in simulation.entries if isinstance(entry.event, WaveEnd)]
    assert len({entry.devices[0] for entry in waves}) == 1
    return simulation.time


def test_a_fleet_without_planned_uplinks_has_one_root_and_is_almost_as_fast(monkeypatch):
    planned_seconds = measure_first_round()
    remove_uplinks(monkeypatch)
    assert measure_first_round() <= 1.5 * planned_seconds


def test_the_last_devices_of_a_rollout_do_not_wait_for_a_whole_interval():
    plan = plan_fleet(100)
    late_indexes = list_leaves(plan)[:2]
    with Simulation(plan) as simulation:
        for index in late_indexes:
            set_running(simulation, index, False)
        run_to_round(simulation, 3)
        simulation.run_for(30)
        for index in late_indexes:
            set_running(simulation, index, True)
        simulation.run_for(1)
        wait_until_served(simulation, 4, 300)


def test_two_restarts_in_a_row_each_get_an_early_round():
    plan = plan_fleet(20)
    with Simulation(plan) as simulation:
        run_to_round(simulation, 3)
        for round_number, index in enumerate(list_leaves(plan)[:2], start=4):
            simulation.run_for(5)
            restart_device(simulation, index)
            wait_until_served(simulation, round_number, 20)


def test_a_device_whose_uplink_fails_after_the_check_in_serves_that_round(monkeypatch):
    plan = plan_fleet(100)
    leaf = list_leaves(plan)[0]
    with Simulation(plan) as simulation:
        run_to_round(simulation, 3)
        *_, last = (
            e
            for e in simulation.entries
            if isinstance(e.event, WaveEnd) and e.event.kind == "collect"
        )
        simulation.run_for(last.time - last.event.duration_seconds + 895 - simulation.time)
        drop_packets(monkeypatch, lambda link: link == {leaf, plan.placement.uplinks[leaf, 0]})
        wait_until_served(simulation, 4, 40)


@pytest.mark.parametrize("is_enrolled", [False, True])
def test_a_joiner_whose_collect_answers_are_all_lost_serves_within_3_rounds(
    monkeypatch, is_enrolled
):
    plan, add_answer = plan_fleet(120), CollectTask.add_answer
    joiner = list_leaves(plan)[0]

    def add_other_answer(task, child, answer):
        if child != joiner:
            add_answer(task, child, answer)

    with Simulation(plan) as simulation:
        set_running(simulation, joiner, is_enrolled)
        run_to_round(simulation, 3)
        simulation.run_for(60)
        if is_enrolled:
            joiner = simulation.enroll_device(joiner)
        else:
            set_running(simulation, joiner, True)
        monkeypatch.setattr(CollectTask, "add_answer", add_other_answer)
        simulation.run_for(3 * 900)
    serves = [entry for entry in simulation.entries if isinstance(entry.event, Serve)]
    served_rounds = [entry.event.round for entry in serves if joiner in entry.devices]
    assert served_rounds[0] <= 6 <= served_rounds[-1] == serves[-1].event.round
    # Only a device that missed the first rounds causes an early one.
    assert served_rounds[-1] == (6 if is_enrolled else 7)
    assert verify_entries(simulation.entries, assume_complete=True).passed


# A cut during the last census is noticed at once. The new root then runs a round, another after it
# has searched for a head's model, and one more after the interval.
@pytest.mark.parametrize(
    ("seed", "idle_seconds", "max_round"), [(0, 60, 4), (8, 60, 4), (0, 0, 6), (8, 0, 6)]
)
def test_a_cluster_that_regains_its_majority_does_not_wait_for_the_interval(
    monkeypatch, seed, idle_seconds, max_round
):
    fleet = LightFleet(90, 5, group_count=2, round_interval_seconds=900)
    plan = plan_light_fleet(fleet, SimulationOptions(seed, LINK_PROFILES["wisun-150"]))
    with Simulation(plan) as simulation:
        statuses = run_to_round(simulation, 3)
        *_, (cluster_id, _) = Counter(s.serving.cluster_id for s in statuses.values()).most_common()
        isolated = {i for i, status in statuses.items() if status.serving.cluster_id == cluster_id}
        simulation.run_for(idle_seconds)
        drop_packets(monkeypatch, lambda link: len(link & isolated) == 1)
        simulation.run_for(1100 - idle_seconds)
        paused_round, newest_round = sorted(list_served_rounds(simulation))
        assert paused_round == 3 and newest_round <= max_round
        monkeypatch.undo()
        wait_until_served(simulation, 4, 400)


def test_a_fragment_soon_finds_a_bridge_that_starts_an_hour_late():
    plan = plan_fleet(30, links=[(row, row + 1) for row in range(29)])
    bridge = plan.placement.rows.tolist().index(26)
    with Simulation(plan) as simulation:
        set_running(simulation, bridge, False)
        simulation.run_for(4000)
        assert len(list_roots(simulation)) == 2
        set_running(simulation, bridge, True)
        wait_until(simulation, lambda: len(list_roots(simulation)) == 1, 200)


def test_a_fragment_searches_although_a_device_joins_it_in_each_pause():
    links = [(row, row + 1) for row in range(8)] + [(0, row) for row in range(9, 15)]
    links += [(8 if row == 15 else row - 1, row) for row in range(15, 120)]
    plan = plan_fleet(120, links=links)
    indexes = plan.placement.rows.argsort()
    bridge, late_indexes = indexes[4], indexes[9:15]
    with Simulation(plan) as simulation:
        for index in (bridge, *late_indexes):
            set_running(simulation, index, False)
        for index in late_indexes:
            simulation.run_for(700)
            set_running(simulation, index, True)
        simulation.run_for(10)
        assert len(list_roots(simulation)) == 2
        set_running(simulation, bridge, True)
        wait_until(simulation, lambda: len(list_roots(simulation)) == 1, 200)


def test_devices_do_not_stay_paused_after_one_census_has_lost_its_votes(monkeypatch):
    with Simulation(plan_fleet(40)) as simulation:
        run_to_round(simulation, 1)
        monkeypatch.setattr(CensusTask, "add_answer", lambda *_: None)

        def list_states():
            return {status.state for status in simulation.get_statuses().values()}

        wait_until(simulation, lambda: list_states() == {"paused"}, 100)
        monkeypatch.undo()
        wait_until(simulation, lambda: list_states() == {"training"}, 30)


def plan_line(device_count):
    """Return a plan in which each device reaches the next two."""
    links = [(row, row + step) for step in (1, 2) for row in range(device_count - step)]
    return plan_fleet(device_count, links=links)


def list_ancestors(plan, index):
    """Return the planned path from the parent of `index` to the root."""
    parent = int(plan.placement.uplinks[index, 0])
    return [] if parent == NO_UPLINK else [parent, *list_ancestors(plan, parent)]


def list_longest_path(plan):
    return max((list_ancestors(plan, leaf) for leaf in list_leaves(plan)), key=len)


def test_a_subtree_whose_uplink_dies_before_the_first_beacon_serves_the_first_rounds():
    plan = plan_line(160)
    with Simulation(plan) as simulation:
        # The sessions are open by then, and the root's beacon has not come this far.
        simulation.run_for(2)
        set_running(simulation, list_longest_path(plan)[3], False)
        wait_until_served(simulation, 1, 120)


def test_a_first_survey_keeps_an_answer_whose_link_fails_as_it_is_sent(monkeypatch):
    plan, take_final_answers, failed_links = plan_line(160), CollectTask.take_final_answers, []
    relay, parent = list_longest_path(plan)[-6:-4]

    def fail_link_and_answer(task):
        if task.participant.port.index == relay:
            failed_links.append({relay, parent})
        return take_final_answers(task)

    monkeypatch.setattr(CollectTask, "take_final_answers", fail_link_and_answer)
    drop_packets(monkeypatch, failed_links.__contains__)
    with Simulation(plan) as simulation:
        wait_until_served(simulation, 1, 200)
    waves = [entry.event for entry in simulation.entries if isinstance(entry.event, WaveEnd)]
    assert failed_links
    kinds = [wave.kind for wave in waves if wave.reply_count > 1]
    assert kinds[:2] == ["collect", "choice"]


def test_devices_that_lose_their_first_markers_serve_the_first_version(monkeypatch):
    plan, receive_message = plan_line(160), Device.receive_message
    leaves = list_leaves(plan)

    def drop_first_markers(device, source, message):
        is_lost = isinstance(message, FreshnessReply) and isinstance(
            device.participant.task, CollectTask
        )
        if not (is_lost and device.port.index in leaves and not device.get_head().number):
            receive_message(device, source, message)

    monkeypatch.setattr(Device, "receive_message", drop_first_markers)
    with Simulation(plan) as simulation:
        wait_until_served(simulation, 1, 200)
    serves = [entry for entry in simulation.entries if isinstance(entry.event, Serve)]
    assert sum(len(entry.devices) for entry in serves if entry.event.version == 2) == 160


def measure_retry_share(monkeypatch, seed):
    """Return the retry messages per joiner and hop. Assert that they are merged and expire."""
    plan = plan_line(160)
    plan = replace(plan, options=replace(plan.options, seed=seed))
    add_answer, forward_retry = CollectTask.add_answer, JoinRelay.forward_retry
    path, received = list_longest_path(plan), []
    joiners = [index for index in range(160) if path[14] in list_ancestors(plan, index)]

    def add_other_answer(task, child, answer):
        if child not in joiners:
            add_answer(task, child, answer)

    def record_retry(relay, retry):
        received.append(relay)
        forward_retry(relay, retry)

    monkeypatch.setattr(JoinRelay, "forward_retry", record_retry)
    with Simulation(plan) as simulation:
        for index in joiners:
            set_running(simulation, index, False)
        wait_until_served(simulation, 3, 500)
        monkeypatch.setattr(CollectTask, "add_answer", add_other_answer)
        for index in joiners:
            set_running(simulation, index, True)
        simulation.run_for(1)
        wait_until_served(simulation, 4, 3 * 900)
        # The relay that receives most is on every joiner's path.
        assert 0 < max(Counter(received).values()) < len(joiners)
        retry_share = len(received) / (len(joiners) * len(path))
        simulation.run_for(2 * 900)
        received.clear()
        set_running(simulation, path[-5], False)
        simulation.run_for(900)
    assert not received
    return retry_share


def test_retries_of_a_whole_subtree_are_merged_and_expire(monkeypatch):
    # The share differs by a tenth between seeds.
    retry_shares = []
    for seed in range(8):
        with monkeypatch.context() as seed_patch:
            retry_shares.append(measure_retry_share(seed_patch, seed))
    assert retry_shares[0] < 1 / 2 and mean(retry_shares) < 1 / 2


def test_a_child_that_was_dropped_in_a_shortened_pause_returns_in_the_next_early_round(monkeypatch):
    plan = plan_fleet(20)
    leaf, *other_leaves = list_leaves(plan)
    with Simulation(plan) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(5)
        drop_packets(monkeypatch, lambda link: leaf in link)
        restart_device(simulation, other_leaves[0])
        # The outage outlasts the link layer's first 3 probes, and the 4th is due after 600 s.
        simulation.run_for(250)
        assert list_served_rounds(simulation) == {3, 4}
        monkeypatch.undo()
        restart_device(simulation, other_leaves[1])
        wait_until_served(simulation, 5, 30)


def test_a_child_follows_early_rounds_through_an_outage_of_its_parent_link_alone(monkeypatch):
    plan = plan_fleet(20)
    leaf, *other_leaves = list_leaves(plan)
    with Simulation(plan) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(5)
        drop_packets(monkeypatch, lambda link: link == {leaf, plan.placement.uplinks[leaf, 0]})
        restart_device(simulation, other_leaves[0])
        simulation.run_for(250)
        assert list_served_rounds(simulation) == {4}
        monkeypatch.undo()
        restart_device(simulation, other_leaves[1])
        wait_until_served(simulation, 5, 30)
    waves = [entry.event for entry in simulation.entries if isinstance(entry.event, WaveEnd)]
    assert [wave.reply_count for wave in waves if wave.kind == "collect"][-2:] == [19, 20]


def test_a_device_whose_parent_has_lost_its_join_repeats_it(monkeypatch):
    plan = plan_fleet(20)
    leaf = list_leaves(plan)[0]
    with Simulation(plan) as simulation:
        set_running(simulation, leaf, False)
        run_to_round(simulation, 3)
        simulation.run_for(5)
        monkeypatch.setattr(Waves, "add_child", lambda *_, **__: None)
        set_running(simulation, leaf, True)
        simulation.run_for(10)
        monkeypatch.undo()
        wait_until_served(simulation, 4, 1000)


def test_devices_that_join_without_getting_the_last_census_wake_the_root(monkeypatch):
    plan = plan_fleet(40)
    with Simulation(plan) as simulation:
        late_indexes = list_leaves(plan)[:12]
        for index in late_indexes:
            set_running(simulation, index, False)
        simulation.run_for(1300)
        assert list_served_rounds(simulation) == {0}
        add_child = Waves.add_child
        monkeypatch.setattr(
            Waves,
            "add_child",
            lambda waves, child, beacon, sequence: add_child(waves, child, beacon, waves.sequence),
        )
        for index in late_indexes:
            set_running(simulation, index, True)
        wait_until_served(simulation, 1, 250)
