"""A field device that has a working link hears the next round."""

from itertools import combinations, pairwise
from unittest.mock import Mock

import pytest

from meshfl.faults.actions import NodeConditions, SetConditions, SetCuts, StartNode, StopNode
from meshfl.mesh.monitor import FIELD_REPAIR_SECONDS
from meshfl.mesh.repair import Repair
from meshfl.node.neighbor_contact import list_new_links
from meshfl.protocol.history import WaveEnd
from meshfl.protocol.mesh_messages import MissedWave
from meshfl.protocol.policy import SetSettings
from meshfl.protocol.settings import DeviceSpec
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import (
    list_roots,
    list_sent_bytes,
    list_served_rounds,
    plan_fleet,
    run_to_round,
    set_running,
    wait_until,
    wait_until_served,
)

GRID_LINKS = [(a, a + 4) for a in range(20)] + [(a, a + 1) for a in range(24) if a % 4 != 3]


def create_simulation(links, round_seconds=900):
    """Each device has a node of its own."""
    count = 1 + max(map(max, links))
    return Simulation(plan_fleet(count, count, links=links, round_seconds=round_seconds))


def get_node(simulation, index):
    return int(simulation.plan.placement.device_nodes[index])


def get_device_hosts(simulation):
    return {index: host for host in simulation.get_hosts().values() for index in host.specs}


def set_cut_links(simulation, links):
    pairs = {(get_node(simulation, a), get_node(simulation, b)) for a, b in links}
    simulation.apply_action(SetCuts(frozenset(pairs | {pair[::-1] for pair in pairs})))


def get_device(simulation, index):
    return get_device_hosts(simulation)[index].find_current_device()


def find_leaf(simulation):
    """Return the device with one neighbor, and that neighbor."""
    specs = (host.specs[index] for index, host in get_device_hosts(simulation).items())
    return next((spec.index, *spec.neighbors) for spec in specs if len(spec.neighbors) == 1)


def get_lag(simulation, index):
    serving = simulation.get_statuses()[index].serving
    return max(list_served_rounds(simulation)) - (serving.round if serving else 0)


def run_early_round(simulation):
    """As after a directive."""
    expected_round = max(list_served_rounds(simulation)) + 1
    for root in list_roots(simulation):
        get_device(simulation, root).proposer._pacer.request_round()
        # Makes the simulator read the host's new deadline.
        set_running(simulation, root, True)
    wait_until(simulation, lambda: expected_round in list_served_rounds(simulation), 60)
    simulation.run_for(5)


def test_the_child_of_a_crashed_relay_is_back_before_the_next_round():
    with create_simulation([*combinations(range(5), 2), (0, 5), (5, 6)]) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(30)
        leaf, relay = find_leaf(simulation)
        simulation.apply_action(StopNode(get_node(simulation, relay), "crash"))
        simulation.apply_action(StartNode(get_node(simulation, relay)))
        simulation.run_for(30)
        assert leaf in get_device(simulation, relay).waves.children
        run_early_round(simulation)
        assert get_lag(simulation, leaf) == 0


def test_a_subtree_whose_relay_stays_dead_follows_early_rounds():
    """Only the last device of the subtree has another link."""
    links = [*combinations(range(12), 2), *pairwise([*range(11, 19), 0])]
    with create_simulation(links) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(30)
        sizes = {
            index: get_device(simulation, index).waves.measure_subtree()[0]
            for index, host in get_device_hosts(simulation).items()
            if len(host.specs[index].neighbors) == 2
        }
        relay = max((index for index in sizes if sizes[index] < 8), key=sizes.get)
        assert sizes[relay] >= 4
        simulation.apply_action(StopNode(get_node(simulation, relay), "crash"))
        for _ in range(6):
            run_early_round(simulation)
            rounds = list_served_rounds(simulation)
            assert max(rounds) - min(rounds) <= 3


def test_the_child_of_a_stopping_relay_finds_a_path_through_its_own_child():
    links = [*combinations(range(12), 2), *pairwise([*range(11, 17), 0])]
    with create_simulation(links) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(30)
        [relay] = [
            index
            for index, host in get_device_hosts(simulation).items()
            if len(host.specs[index].neighbors) == 2
            and get_device(simulation, index).waves.measure_subtree()[0] == 3
        ]
        simulation.apply_action(StopNode(get_node(simulation, relay), "shutdown"))
        simulation.run_for(5)
        [root] = list_roots(simulation)
        parents = [get_device(simulation, i).waves.position.parent for i in range(17) if i != relay]
        assert relay not in parents
        run_early_round(simulation)
        assert (list_served_rounds(simulation), list_roots(simulation)) == ({4}, [root])


def test_no_planned_stop_makes_another_device_miss_an_early_round():
    with create_simulation(GRID_LINKS) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(30)
        for index in range(24):
            simulation.apply_action(StopNode(get_node(simulation, index), "shutdown"))
            simulation.run_for(15)
            run_early_round(simulation)
            assert len(list_served_rounds(simulation)) == 1
            simulation.apply_action(StartNode(get_node(simulation, index)))
            simulation.run_for(30)
            run_early_round(simulation)


@pytest.mark.parametrize("downtime_seconds", [4, 30])
def test_the_successor_of_a_stopping_root_gathers_its_other_subtrees(downtime_seconds):
    with create_simulation(GRID_LINKS) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(30)
        [root] = list_roots(simulation)
        simulation.apply_action(StopNode(get_node(simulation, root), "shutdown"))
        for step in range(600):
            if step == 10 * downtime_seconds:
                simulation.apply_action(StartNode(get_node(simulation, root)))
            simulation.run_for(0.1)
            reasons = {status.reason or "" for status in simulation.get_statuses().values()}
            assert not any("no quorum" in reason for reason in reasons)
        assert len(list_served_rounds(simulation)) == 1


def test_a_successor_whose_own_subtree_is_a_quorum_searches_before_its_first_round():
    with create_simulation(GRID_LINKS) as simulation:
        run_to_round(simulation, 3)
        # Each successor leaves the tree less balanced.
        for _ in range(5):
            simulation.run_for(60)
            expected_round = max(list_served_rounds(simulation)) + 1
            [root] = list_roots(simulation)
            entry_count = len(simulation.entries)
            simulation.apply_action(StopNode(get_node(simulation, root), "shutdown"))
            wait_until_served(simulation, expected_round, 60)
            events = [entry.event for entry in simulation.entries[entry_count:]]
            waves = [e for e in events if isinstance(e, WaveEnd) and e.kind == "collect"]
            assert waves[0].reply_count == 23
            simulation.apply_action(StartNode(get_node(simulation, root)))


@pytest.mark.parametrize("round_seconds", [10, 900])
def test_a_link_that_only_one_end_knows_is_tried_until_the_other_starts(round_seconds):
    with create_simulation([*combinations(range(5), 2), (0, 5)], round_seconds) as simulation:
        wait_until_served(simulation, 3, 100)
        leaf, relay = find_leaf(simulation)
        successor = min(set(range(6)) - {leaf, relay})
        for index in (leaf, relay):
            simulation.apply_action(StopNode(get_node(simulation, index), "crash"))
        host = get_device_hosts(simulation)[successor]
        host.changes.add_link(successor, leaf, get_device(simulation, successor).port.get_time())
        simulation.run_for(max(100, 3 * round_seconds))
        send_packet, targets = host._packets._send_packet, []

        def record_target(source, target, *arguments):
            targets.append(target)
            send_packet(source, target, *arguments)

        host._packets._send_packet = record_target
        for _ in range(3):
            targets.clear()
            wait_until(simulation, lambda: leaf in targets, round_seconds + 1)


@pytest.mark.parametrize("cut_seconds", range(1000, 1060, 15))
def test_a_device_catches_up_within_3_rounds_of_the_end_of_a_long_cut(cut_seconds):
    with create_simulation([*combinations(range(4), 2), (0, 4)], 10) as simulation:
        wait_until_served(simulation, 3, 100)
        link = find_leaf(simulation)
        set_cut_links(simulation, [link])
        simulation.run_for(cut_seconds)
        set_cut_links(simulation, [])
        wait_until(simulation, lambda: get_lag(simulation, link[0]) <= 1, 3 * 10)


def test_a_majority_that_a_cut_leaves_as_a_line_of_unused_links_trains():
    links = list(combinations(range(31), 2))
    with create_simulation(links, 20) as simulation:
        wait_until_served(simulation, 4, 300)
        line = sorted(set(range(31)) - set(list_roots(simulation)))[:16]
        cut_links = {link for link in links if set(link) & set(line)} - set(pairwise(line))
        set_cut_links(simulation, cut_links)
        # The next round may have been decided before the cut.
        expected_round = max(list_served_rounds(simulation)) + 2
        wait_until(simulation, lambda: max(list_served_rounds(simulation)) >= expected_round, 120)


def test_links_are_silent_once_the_neighbors_of_a_restarted_device_have_answered():
    with create_simulation(GRID_LINKS) as simulation:
        run_to_round(simulation, 3)
        simulation.apply_action(StopNode(get_node(simulation, 5), "shutdown"))
        simulation.run_for(5)
        simulation.apply_action(StartNode(get_node(simulation, 5)))
        # Moves to a better parent end after three quarters of the pause.
        simulation.run_for(720)
        sent_bytes = list_sent_bytes(simulation)
        simulation.run_for(120)
        assert list_sent_bytes(simulation) == sent_bytes


@pytest.mark.parametrize("is_parent_link_healed", [True, False])
@pytest.mark.parametrize(
    ("cut_seconds", "has_restart"), [(2000, False), (2050, False), (2100, False), (2000, True)]
)
def test_a_device_that_missed_a_lower_round_interval_catches_up_within_3_rounds(
    cut_seconds, has_restart, is_parent_link_healed
):
    with create_simulation([*combinations(range(5), 2), (0, 5), (1, 5)]) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(30)
        specs = (host.specs[index] for index, host in get_device_hosts(simulation).items())
        leaf = next(spec for spec in specs if len(spec.neighbors) == 2)
        parent = get_device(simulation, leaf.index).waves.position.parent
        [other] = set(leaf.neighbors) - {parent}
        set_cut_links(simulation, [(leaf.index, parent), (leaf.index, other)])
        directive = SetSettings((("round_interval_seconds", 10.0),))
        simulation.issue_directive(get_node(simulation, parent), directive)
        for index in (parent, other):
            simulation.run_for(100)
            if has_restart:
                simulation.apply_action(StopNode(get_node(simulation, index), "shutdown"))
                simulation.apply_action(StartNode(get_node(simulation, index)))
        simulation.run_for(cut_seconds - 200)
        assert get_lag(simulation, leaf.index) > 100
        set_cut_links(simulation, [(leaf.index, other if is_parent_link_healed else parent)])
        wait_until(simulation, lambda: get_lag(simulation, leaf.index) <= 1, 3 * 10)


@pytest.mark.parametrize("change", ["directive", "revocation"])
def test_a_signed_change_does_not_wait_for_a_root_that_died_in_the_pause(change):
    with create_simulation(GRID_LINKS) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(10)
        [root] = list_roots(simulation)
        simulation.apply_action(StopNode(get_node(simulation, root), "crash"))
        indexes = simulation.get_statuses()
        other = next(i for i in indexes if not get_device(simulation, i).waves.children)
        if change == "directive":
            directive = SetSettings((("gossip_steps", 2),))
            simulation.issue_directive(get_node(simulation, other), directive)
        else:
            simulation.revoke_device(other)
        wait_until_served(simulation, 4, 90)


@pytest.mark.parametrize("round_seconds", [10, 900])
def test_a_link_from_a_signed_change_is_probed_while_it_is_idle(round_seconds):
    """The neighbor loses the change with its disk. Here the change restores a provisioned link."""
    with create_simulation(list(combinations(range(6), 2)), round_seconds) as simulation:
        wait_until_served(simulation, 3, 100)
        simulation.run_for(round_seconds)
        local, neighbor, *_ = (i for i in range(6) if not get_device(simulation, i).waves.children)
        host, port = get_device_hosts(simulation)[local], get_device(simulation, local).port
        for change_link in (host.changes.remove_link, host.changes.add_link):
            change_link(local, neighbor, port.get_time())
            set_running(simulation, local, True)
            simulation.run_for(1)
        simulation.run_for(3 * round_seconds)
        for _ in range(4):
            simulation.run_for(round_seconds)
            assert port.get_silence_seconds(neighbor) < 2 * round_seconds


def test_a_restored_link_is_required_after_a_restart():
    specs = [DeviceSpec(0, "d0", (1, 2), 0)]
    provisioning = Mock(initial_device_count=3, specs=specs)
    assert list_new_links(provisioning, specs, {frozenset((2, 0))}) == [(0, 2)]


@pytest.mark.parametrize("lead_seconds", [500, 580])
def test_a_new_relay_finds_a_leaf_that_searches_at_the_provisioned_interval(lead_seconds):
    with create_simulation([*combinations(range(8), 2), (0, 8), (8, 9)]) as simulation:
        simulation.run_for(1e-3)
        leaf, relay = find_leaf(simulation)
        set_running(simulation, relay, False)
        simulation.run_for(200)
        other = min(set(range(10)) - {leaf, relay})
        directive = SetSettings((("round_interval_seconds", 10.0),))
        simulation.issue_directive(get_node(simulation, other), directive)
        simulation.run_for(lead_seconds)
        assert get_lag(simulation, leaf) > 30
        set_running(simulation, relay, True)
        simulation.run_for(1)
        wait_until(simulation, lambda: get_lag(simulation, relay) <= 1, 100)
        wait_until(simulation, lambda: get_lag(simulation, leaf) <= 1, 3 * 10)


def test_a_device_that_missed_a_second_fall_of_the_interval_catches_up_within_3_rounds():
    with create_simulation([*combinations(range(5), 2), (0, 5), (1, 5)]) as simulation:
        run_to_round(simulation, 3)
        specs = (host.specs[index] for index, host in get_device_hosts(simulation).items())
        leaf = next(spec for spec in specs if len(spec.neighbors) == 2)

        def set_round_interval(seconds):
            directive = SetSettings((("round_interval_seconds", seconds),))
            simulation.issue_directive(get_node(simulation, leaf.neighbors[0]), directive)
            simulation.run_for(60)

        set_round_interval(10.0)
        set_round_interval(900.0)
        parent = get_device(simulation, leaf.index).waves.position.parent
        set_cut_links(simulation, [(leaf.index, neighbor) for neighbor in leaf.neighbors])
        wait_until(simulation, lambda: get_lag(simulation, leaf.index) == 2, 2000)
        # A regular round commits the change. After an early one, the root would start a search.
        simulation.run_for(885)
        set_round_interval(10.0)
        simulation.run_for(1500)
        assert get_lag(simulation, leaf.index) > 100
        set_cut_links(simulation, [(leaf.index, parent)])
        wait_until(simulation, lambda: get_lag(simulation, leaf.index) <= 1, 3 * 10)


def assert_quorum_for(simulation, seconds):
    for _ in range(5 * seconds):
        simulation.run_for(0.2)
        reasons = {status.reason or "" for status in simulation.get_statuses().values()}
        assert not any("no quorum" in reason for reason in reasons)


def test_a_stopping_root_does_not_transfer_its_role_to_a_stopped_child():
    with create_simulation(GRID_LINKS) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(60)
        [root] = list_roots(simulation)
        children = get_device(simulation, root).waves.children
        successor = max(children, key=lambda child: (children[child].device_count, child))
        for index in (successor, root):
            simulation.apply_action(StopNode(get_node(simulation, index), "shutdown"))
            simulation.run_for(1)
        [new_root] = list_roots(simulation)
        assert_quorum_for(simulation, 15)
        assert get_device(simulation, new_root).waves.measure_subtree()[0] == 22


def test_the_child_of_a_stopping_relay_searches_again_after_a_broken_path(monkeypatch):
    with create_simulation(GRID_LINKS) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(60)
        positions = (get_device(simulation, index).waves.position for index in range(24))
        leaf = max(positions, key=lambda position: position.level)
        relay, build_reply = leaf.parent, Repair._build_reply
        with monkeypatch.context() as patch:
            # As if each candidate were still searching too.
            patch.setattr(
                Repair,
                "_build_reply",
                lambda repair, limit, *_, **__: build_reply(repair, limit, limit, True),
            )
            simulation.apply_action(StopNode(get_node(simulation, relay), "shutdown"))
            simulation.run_for(1.5)
        assert leaf.parent == relay
        wait_until(simulation, lambda: leaf.parent != relay, 3)


@pytest.mark.parametrize(
    ("is_departure_lost", "repair_seconds"),
    [(False, 0), (True, FIELD_REPAIR_SECONDS), (True, 0)],
)
def test_a_deep_subtree_of_a_stopping_relay_keeps_its_quorum_or_repairs_as_after_a_crash(
    monkeypatch, is_departure_lost, repair_seconds
):
    if is_departure_lost:
        monkeypatch.setattr("meshfl.mesh.tree.Tree.announce_departure", Mock())
    with create_simulation(
        [*combinations(range(12), 2), *pairwise([*range(11, 23), 0])]
    ) as simulation:
        run_to_round(simulation, 3)
        relay = next(
            index
            for index, host in get_device_hosts(simulation).items()
            if len(host.specs[index].neighbors) == 2
            and get_device(simulation, index).waves.measure_subtree()[0] == 5
        )
        [child] = get_device(simulation, relay).waves.children
        simulation.run_for(30)
        simulation.apply_action(StopNode(get_node(simulation, relay), "shutdown"))
        simulation.run_for(5)
        # Another restart of the batch requests a round in this way.
        get_device(simulation, child).waves.request_round(4)
        set_running(simulation, child, True)
        if repair_seconds:
            simulation.run_for(repair_seconds)
        assert_quorum_for(simulation, 60)
        assert len(list_roots(simulation)) == 1
        wait_until_served(simulation, 4, 900)


def test_devices_that_a_relays_death_has_cut_off_report_no_quorum_after_one_repair_time():
    with create_simulation(list(pairwise(range(12)))) as simulation:
        run_to_round(simulation, 3)
        subtrees = {i: get_device(simulation, i).waves.measure_subtree()[0] for i in range(12)}
        relay = next(index for index, count in subtrees.items() if count == 3)
        [child] = get_device(simulation, relay).waves.children
        set_running(simulation, relay, False)
        wait_until(simulation, lambda: child in list_roots(simulation), 1000)
        status = simulation.get_statuses()[child]
        assert status.state == "paused" and status.reason.startswith("electing a proposer")
        simulation.run_for(FIELD_REPAIR_SECONDS)
        assert simulation.get_statuses()[child].reason.startswith("no quorum: 2 voters present")


def test_a_relay_with_a_full_disk_searches_for_an_absent_neighbor():
    ring = list(pairwise([0, *range(6, 13), 0]))
    with create_simulation([*combinations(range(6), 2), *ring]) as simulation:
        run_to_round(simulation, 3)
        [root] = list_roots(simulation)
        waves = {index: get_device(simulation, index).waves for index in range(13)}
        neighbors = {i: host.specs[i].neighbors for i, host in get_device_hosts(simulation).items()}
        leaf = next(i for i in waves if len(neighbors[i]) == 2 and not waves[i].children)
        parent = waves[leaf].position.parent
        [relay] = set(neighbors[leaf]) - {parent}
        conditions = NodeConditions(is_disk_full=True)
        simulation.apply_action(SetConditions(get_node(simulation, relay), conditions))
        for number in range(4):
            simulation.run_for(30)
            if number == 1:
                set_running(simulation, parent, False)
            get_device(simulation, root).proposer._pacer.request_round()
            # Makes the simulator read the host's new deadline.
            set_running(simulation, root, True)
            simulation.run_for(60)
        statuses = simulation.get_statuses()
        assert statuses[leaf].serving.round >= statuses[root].serving.round - 1 >= 6


@pytest.mark.parametrize("child_count", [35, 70])
def test_a_line_of_subtrees_whose_relay_has_died_follows_early_rounds(child_count):
    """Only the first device of the line has a link to the rest of the mesh."""
    line = range(9, 9 + child_count)
    links = [*combinations(range(5), 2), (0, 5), (1, 5), *pairwise([0, 7, 8, *line])]
    links += [(6, index) for index in (*range(5), *line)]
    # These leaves keep the quorum on the root's side.
    leaves = range(line.stop, 2 * line.stop + 2)
    links += [((index + offset) % 5, index) for index in leaves for offset in (0, 1)]
    with create_simulation(links) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(5)
        specs = (host.specs[index] for index, host in get_device_hosts(simulation).items())
        relay = max(specs, key=lambda spec: len(spec.neighbors)).index
        assert relay not in list_roots(simulation)
        assert len(get_device(simulation, relay).waves.children) >= 5
        set_running(simulation, relay, False)
        for _ in range(5):
            run_early_round(simulation)
            simulation.run_for(20)
            rounds = list_served_rounds(simulation)
            assert max(rounds) - min(rounds) <= 3
        assert rounds == {8}


@pytest.mark.parametrize(("missed_epoch_count", "expected_count"), [(0, 1), (1, 4), (2, 7)])
def test_a_missed_wave_is_reported_to_more_neighbors_with_each_missed_epoch(
    monkeypatch, missed_epoch_count, expected_count
):
    """A beacon can overtake a wave, and each further neighbor costs a handshake."""
    with create_simulation(list(combinations(range(8), 2))) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(30)
        devices = (get_device(simulation, index) for index in range(8))
        leaf = next(device for device in devices if not device.waves.children)
        position, multicast = leaf.waves.position, Mock()
        head_epoch = simulation.get_statuses()[leaf.port.index].epoch + missed_epoch_count
        missed = MissedWave(position.tree_id, leaf.waves.sequence + 1, head_epoch)
        monkeypatch.setattr(type(leaf.port), "multicast", multicast)
        for _ in range(2):
            leaf.tree.handle_missed_wave(missed)
        [targets] = [call.args[0] for call in multicast.mock_calls if call.args[1] == missed]
        assert position.parent in targets and len(targets) == expected_count
