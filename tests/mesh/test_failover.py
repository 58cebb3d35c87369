"""Failover on stream links, with the faults and the analysis of benchmarks/many_machines."""

import math
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.many_machines import gaps, schedule
from benchmarks.many_machines.simulate import SimulatedRun, measure_tree
from meshfl.archive.holders import has_enough_holders
from meshfl.faults.actions import SetPaused, StopNode
from meshfl.mesh.runner import MIN_TIMEOUT_SECONDS
from meshfl.mesh.succession import MIN_TREE_SECONDS, Succession
from meshfl.mesh.waves import Waves
from meshfl.protocol.history import Decide, Entry, HeadSummary, Propose, Save, WaveEnd
from meshfl.protocol.round_messages import Collect
from meshfl.protocol.round_messages import Propose as ProposeRequest
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import list_roots, remove_uplinks, set_running


def count_decisions(simulation):
    return sum(isinstance(entry.event, Decide) for entry in simulation.entries)


@pytest.mark.parametrize(("kind", "nodes"), [("freeze", [3, 20]), ("cut", range(12))])
@pytest.mark.parametrize("start_time", [1.5, None])
def test_the_tree_returns_to_its_plan_and_a_resumed_root_steps_down(kind, nodes, start_time):
    options = SimulationOptions(profile=LINK_PROFILES["datacenter"])
    with Simulation(plan_light_fleet(LightFleet(900, 30), options)) as simulation:
        run = SimulatedRun(simulation, is_verbose=False)
        if start_time is None:
            # The fault starts 1 ms after the first round that follows the warm-up is decided.
            simulation.run_until(lambda: count_decisions(simulation) == 5, 2)
            start_time = simulation.time + 0.001
        run.run_until(start_time)
        planned_hop_count = measure_tree(simulation)[1]
        result = run.run_fault(schedule.Fault(kind, start_time, 5.0, frozenset(nodes)))
        assert result["after_start"]["cluster_count"] == result["after_end"]["cluster_count"] == 2
        assert result["after_start"]["unsaved_count"] == result["after_end"]["unsaved_count"] == 0
        before, during, after = result["proposers"]
        frozen_names = {before, *(f"node-{node}" for node in nodes)}
        assert (during != before) == (kind == "freeze")
        # After a freeze, the standby hands its role to the center, and never to a resumed node.
        assert after == during or (kind == "freeze" and after not in frozen_names)
        assert result["after_end"]["root_change_count"] <= (after != during)
        assert len(list_roots(simulation)) == 1
        unplanned_links = [
            (index, device.waves.position.parent)
            for host in simulation.get_hosts().values()
            for index, device in host._devices.items()
            if device.waves.position.parent not in host.specs[index].uplinks
        ]
        # Only the path from the new root to the planned one stays reversed, and adds hops.
        assert len(unplanned_links) <= 10
        device_nodes = simulation.plan.placement.device_nodes
        added_hop_count = sum(
            parent >= 0 and device_nodes[index] != device_nodes[parent]
            for index, parent in unplanned_links
        )
        assert measure_tree(simulation)[1] <= planned_hop_count + added_hop_count
        assert kind == "freeze" or measure_tree(simulation)[1] <= planned_hop_count + 2


def test_a_freeze_of_the_root_typically_adds_at_most_two_hops_between_machines():
    added_hop_counts = []
    for seed in range(5):
        options = SimulationOptions(seed, LINK_PROFILES["datacenter"])
        with Simulation(plan_light_fleet(LightFleet(900, 30), options)) as simulation:
            run = SimulatedRun(simulation, is_verbose=False)
            run.run_until(1.5)
            planned_hop_count = measure_tree(simulation)[1]
            run.run_fault(schedule.Fault("freeze", 1.5, 5.0, frozenset([3, 20])))
            added_hop_counts.append(measure_tree(simulation)[1] - planned_hop_count)
    assert np.median(added_hop_counts) <= 2


def test_a_cluster_without_a_new_version_counts_as_never_recovered():
    heads = tuple(HeadSummary(name, 3, 0, 0, "", "", "") for name in ("a", "b"))
    events = {
        1.0: Propose(2, "", "", (), "", heads),
        2.5: Save("a", 2, 1, "", ()),
        2.6: Save("b", 2, 1, "", ()),
        3.0: Propose(3, "", "", (), "", heads),
        4.0: Save("a", 3, 2, "", ()),
    }
    timeline = gaps.Timeline(Entry(time, "node-0", [0], event) for time, event in events.items())
    assert timeline.measure_recovery(2.0, 10.0, "ab") == {"a": 2.0, "b": math.inf}
    assert timeline.measure_rounds(10.0)["p99_seconds"] == 7.4


def test_members_behind_an_absent_node_do_not_count_toward_a_majority():
    member_counts = [Counter(a=1, b=2), Counter(), Counter(a=1, b=1), Counter(a=1, b=1)]
    line = np.array([(0, 1), (1, 2), (2, 3)])
    assert gaps.list_majority_clusters(member_counts, line, {1}) == {"a"}


def test_a_root_at_the_edge_hands_its_role_to_the_center():
    plan = plan_light_fleet(LightFleet(900, 9, round_interval_seconds=2))
    with Simulation(plan) as simulation:
        simulation.run_for(1.5)
        planned_height = measure_tree(simulation)[0]
        devices = [d for host in simulation.get_hosts().values() for d in host._devices.values()]
        deepest = max(devices, key=lambda device: device.waves.position.level)
        deepest.tree.become_root(9)
        simulation.run_for(4)
        assert list_roots(simulation) == [deepest.port.index]
        assert measure_tree(simulation)[0] > 1.3 * planned_height
        simulation.run_for(8)
        assert measure_tree(simulation)[0] < 1.3 * planned_height


def start_fleet(device_count, node_count):
    fleet = LightFleet(device_count, node_count, round_interval_seconds=0.2)
    return Simulation(
        plan_light_fleet(fleet, SimulationOptions(profile=LINK_PROFILES["datacenter"]))
    )


def get_devices(simulation):
    hosts = simulation.get_hosts().values()
    return {index: device for host in hosts for index, device in host._devices.items()}


def list_waves(simulation, root, start_time=0.0):
    entries = (e for e in simulation.entries if e.devices == [root] and e.time > start_time)
    return [entry.event for entry in entries if isinstance(entry.event, WaveEnd)]


def test_a_subtree_that_counts_twice_does_not_move_a_central_root():
    with start_fleet(900, 36) as simulation:
        simulation.run_for(MIN_TREE_SECONDS + 0.5)
        devices, [root] = get_devices(simulation), list_roots(simulation)
        device = devices[root]
        # Each relay of the longest path counts the same excess.
        while children := device.waves.children:
            child = max(children, key=lambda index: children[index].height)
            children[child] = replace(
                children[child], device_count=children[child].device_count + 9000
            )
            device = devices[child]
        device = devices[root]
        succession = Succession(device.port, device.waves, device.tree)
        succession.plan_succession(0, device.get_head().number, 25)
        simulation.run_for(1)
        assert list_roots(simulation) == [root]


def test_a_fleet_without_faults_keeps_its_first_tree():
    with start_fleet(900, 4) as simulation:
        simulation.run_for(0.5)
        root = get_devices(simulation)[list_roots(simulation)[0]]
        tree_id = root.waves.position.tree_id
        assert simulation.run_until(lambda: root.get_head().number > 12, 10)
        assert root.waves.position.tree_id == tree_id


def test_the_standby_replaces_a_frozen_root():
    with start_fleet(1600, 16) as simulation:
        simulation.run_for(1.5)
        devices, nodes = get_devices(simulation), simulation.plan.placement.device_nodes
        [root] = list_roots(simulation)
        [standby] = [index for index, device in devices.items() if device.tree.is_standby()]
        assert nodes[standby] != nodes[root]
        simulation.apply_action(SetPaused(int(nodes[root]), True))
        simulation.run_for(2.5)
        assert set(list_roots(simulation)) == {root, standby}
        kinds = [wave.kind for wave in list_waves(simulation, standby)]
        assert kinds[0] == "collect" and "propose" in kinds


def test_the_other_orphans_of_a_crashed_root_node_wait_for_the_standby():
    with start_fleet(6400, 4) as simulation:
        simulation.run_for(3)
        devices, [root] = get_devices(simulation), list_roots(simulation)
        waits = {index: device.tree.get_succession_seconds() for index, device in devices.items()}
        [standby] = [index for index, seconds in waits.items() if seconds == 0]
        wait_seconds = max(filter(None, waits.values()))
        term, node = devices[root].tree.term, int(simulation.plan.placement.device_nodes[root])
        simulation.apply_action(StopNode(node, "crash"))
        start_time, decision_count = simulation.time, count_decisions(simulation)
        simulation.run_for(0.9 * wait_seconds)
        assert list_roots(simulation) == [standby]
        assert devices[standby].tree.term > term
        assert simulation.run_until(lambda: count_decisions(simulation) > decision_count, 3)
        assert "census" not in [wave.kind for wave in list_waves(simulation, standby, start_time)]


def test_at_level_1_only_the_standby_gets_a_transfer():
    """Release 0.5.0 takes every transfer with an epoch for the standby's role."""
    options = SimulationOptions(profile=LINK_PROFILES["datacenter"], first_level=1)
    fleet = LightFleet(1600, 16, round_interval_seconds=0.2)
    with Simulation(plan_light_fleet(fleet, options)) as simulation:
        simulation.run_for(1.5)
        transfers = [device.tree.succession for device in get_devices(simulation).values()]
        assert {transfer.wait_milliseconds for transfer in transfers if transfer} == {0}
        root_node = simulation.plan.placement.device_nodes[list_roots(simulation)[0]]
        simulation.apply_action(StopNode(int(root_node), "crash"))
        decision_count = count_decisions(simulation)
        assert simulation.run_until(lambda: count_decisions(simulation) > decision_count, 2)


def test_the_orphans_elect_a_root_if_the_standby_fails_too():
    with start_fleet(1600, 16) as simulation:
        simulation.run_for(1.5)
        devices, nodes = get_devices(simulation), simulation.plan.placement.device_nodes
        [standby] = [index for index, device in devices.items() if device.tree.is_standby()]
        for index in (*list_roots(simulation), standby):
            simulation.apply_action(StopNode(int(nodes[index]), "crash"))
        decision_count = count_decisions(simulation)
        assert simulation.run_until(lambda: count_decisions(simulation) > decision_count, 2)


def test_a_child_that_moved_in_a_dead_tree_does_not_lead_its_former_parent_back():
    with start_fleet(900, 4) as simulation:
        simulation.run_for(1.5)
        devices, [root] = get_devices(simulation), list_roots(simulation)
        parent = next(d for d in devices.values() if d.port.index != root and d.waves.children)
        child, old_tree_id = next(iter(parent.waves.children)), parent.waves.position.tree_id
        beacon = replace(devices[child].tree._build_beacon(), parent=root)
        parent.tree.become_root(0)
        parent.tree.handle_beacon(child, beacon)
        assert parent.waves.position.tree_id != old_tree_id


def test_the_successor_of_a_dead_root_takes_no_census():
    with start_fleet(900, 4) as simulation:
        simulation.run_for(1.5)
        set_running(simulation, list_roots(simulation)[0], False)
        simulation.run_for(1)
        [successor] = list_roots(simulation)
        kinds = [wave.kind for wave in list_waves(simulation, successor)]
        assert "census" not in kinds[: kinds.index("propose")]


def move_root_to_edge(simulation):
    """Return the path from the planned root to the new one."""
    simulation.run_for(1)
    devices, path = get_devices(simulation), list_roots(simulation)
    root = max(devices, key=lambda index: devices[index].waves.position.level)
    devices[root].tree.take_over_root()
    simulation.run_for(1)
    while path[-1] != root:
        path.append(devices[path[-1]].waves.position.parent)
    return path


def test_a_running_root_yields_to_an_orphan_with_a_majority(monkeypatch):
    monkeypatch.setattr("meshfl.mesh.reparenting.Reparenting._may_detour", lambda _: False)
    with start_fleet(900, 4) as simulation:
        path = move_root_to_edge(simulation)
        set_running(simulation, path[-4], False)
        simulation.run_for(2)
        [root] = list_roots(simulation)
        assert root != path[-1]
        assert "propose" in [wave.kind for wave in list_waves(simulation, root, 2)]


def test_a_new_root_retries_a_validation_without_enough_holders(monkeypatch):
    with start_fleet(300, 3) as simulation:
        simulation.run_for(1.5)
        set_running(simulation, list_roots(simulation)[0], False)
        start_time, outcomes = simulation.time, [False, False]
        monkeypatch.setattr(
            "meshfl.rounds.selection.has_enough_holders",
            lambda *arguments: outcomes.pop() if outcomes else has_enough_holders(*arguments),
        )
        simulation.run_for(2)
        events = [entry.event for entry in simulation.entries if entry.time > start_time]
        proposals = [event for event in events if isinstance(event, Propose)]
        assert proposals and not outcomes
        assert all(head.version == event.epoch for event in proposals for head in event.heads)


def test_a_death_on_a_reversed_path_causes_no_election():
    with start_fleet(900, 1) as simulation:
        path = move_root_to_edge(simulation)
        start_time, root = simulation.time, path[-1]
        for index in path[1:-1:2]:
            set_running(simulation, index, False)
            simulation.run_for(0.5)
        entries = (entry for entry in simulation.entries if entry.time > start_time)
        assert {e.devices[0] for e in entries if isinstance(e.event, WaveEnd)} == {root}


@pytest.mark.parametrize("kind", [Collect, ProposeRequest])
def test_a_probe_ends_the_wait_for_a_lost_reply(kind, monkeypatch):
    with start_fleet(300, 3) as simulation:
        simulation.run_for(4)
        [root], handle_reply = list_roots(simulation), Waves.handle_reply
        root_waves, lost_wave_ids = get_devices(simulation)[root].waves, set()

        def lose_replies_of_one_wave(waves, source, reply):
            is_target = waves is root_waves and type(waves.content.request) is kind
            if is_target and reply.answer and lost_wave_ids <= {reply.wave_id}:
                lost_wave_ids.add(reply.wave_id)
            else:
                handle_reply(waves, source, reply)

        monkeypatch.setattr(Waves, "handle_reply", lose_replies_of_one_wave)
        simulation.run_for(3)
        waves = list_waves(simulation, root, 4)
        assert lost_wave_ids and waves[-1].tree_size == 300
        assert max(wave.duration_seconds for wave in waves) < MIN_TIMEOUT_SECONDS / 2


def test_a_probe_frees_the_votes_that_the_relays_above_a_silent_device_hold(monkeypatch):
    # No batch is full, so each relay holds all of its votes until its last child replies.
    monkeypatch.setattr("meshfl.device.tasks.voting.MIN_VOTE_BATCH", 1)
    monkeypatch.setattr("meshfl.device.tasks.voting.VOTE_BATCH_COUNT", 1)
    with start_fleet(300, 3) as simulation:
        simulation.run_for(4)
        devices, [root] = get_devices(simulation), list_roots(simulation)
        relays = {devices[child].waves for child in devices[root].waves.children}
        handle_reply = Waves.handle_reply

        def lose_last_replies(waves, source, reply):
            is_proposal = waves in relays and type(waves.content.request) is ProposeRequest
            if is_proposal and waves.pending == {source} and reply.is_final:
                reply = replace(reply, is_final=False)
            handle_reply(waves, source, reply)

        monkeypatch.setattr(Waves, "handle_reply", lose_last_replies)
        simulation.run_for(3)
        proposals = [wave for wave in list_waves(simulation, root, 4) if wave.kind == "propose"]
        assert len(proposals) >= 2
        assert max(wave.duration_seconds for wave in proposals) < MIN_TIMEOUT_SECONDS


def test_without_a_plan_an_orphan_returns_to_a_neighbor_with_a_lower_index(monkeypatch):
    remove_uplinks(monkeypatch)
    with start_fleet(200, 4) as simulation:
        simulation.run_for(8)
        index = 149
        device = get_devices(simulation)[index]
        lower_indexes = [neighbor for neighbor in device.tree.links if neighbor < index]
        for neighbor in lower_indexes:
            set_running(simulation, neighbor, False)
        simulation.run_for(2)
        assert device.waves.position.parent > index
        for neighbor in lower_indexes:
            set_running(simulation, neighbor, True)
        simulation.run_for(4)
        assert device.waves.position.parent in lower_indexes
