"""Samples of a link's loss, the parents that they lead to, and what a restart keeps of links."""

from dataclasses import replace

import numpy as np
import pytest

from meshfl.faults.actions import SetDeviceRunning, StartNode, StopNode
from meshfl.mesh.link_quality import HOP_COST, LOSSY_COST
from meshfl.mesh.links import LinkEvent, Links
from meshfl.simulator.channel import LinkQualities, list_directed_links
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import plan_fleet, wait_until_served
from tests.mesh.test_links import LinkedPair, create_used_pair


def sample_link(pair):
    pair.links[0].sample_link(1, pair.now)
    pair.run_for(20)
    return pair.links[0].compute_cost(1, pair.now)


def test_a_link_is_sampled_once_and_delivers_no_message():
    pair = LinkedPair()
    assert sample_link(pair) == HOP_COST
    packet_count = pair.packet_count
    assert sample_link(pair) == HOP_COST
    assert pair.received == [[LinkEvent.SAMPLED], []]
    assert pair.packet_count == packet_count <= 20


@pytest.mark.parametrize(("loss", "lossy_counts"), [(0.01, range(10)), (0.2, range(90, 101))])
def test_a_sample_tells_lossy_links_from_good_ones(loss, lossy_counts):
    costs = [sample_link(LinkedPair(seed, loss)) or LOSSY_COST for seed in range(100)]
    assert sum(cost >= LOSSY_COST for cost in costs) in lossy_counts


def test_the_sample_of_a_dead_link_ends_with_the_link():
    pair = LinkedPair()
    pair.blocked_senders.add(1)
    pair.links[0].sample_link(1, pair.now)
    pair.run_for(60)
    assert pair.received[0] == [LinkEvent.DOWN]
    assert pair.links[0].compute_cost(1, pair.now) is None


def plan_lossy_uplink():
    """Return a plan, and a relay with backups whose first uplink loses 60% of the long frames."""
    plan = plan_fleet(60)
    uplinks = plan.placement.uplinks
    relay = next(i for i in range(60) if i in uplinks[:, 0] and uplinks[i, 2] >= 0)
    is_lossy = np.isin(list_directed_links(plan.placement), (relay, uplinks[relay, 0])).all(axis=0)
    qualities = LinkQualities(0.6 * is_lossy, np.zeros(len(is_lossy)))
    return replace(plan, link_qualities=qualities), relay, int(uplinks[relay, 0])


def get_device(simulation, index):
    node = int(simulation.plan.placement.device_nodes[index])
    return simulation.get_hosts()[node].get_device(index)


def test_a_relay_leaves_a_lossy_uplink_in_the_first_round_and_avoids_it_after_a_blackout():
    plan, relay, uplink = plan_lossy_uplink()
    with Simulation(plan) as simulation:
        wait_until_served(simulation, 1, 300)
        assert get_device(simulation, relay).waves.position.parent not in (uplink, -1)
        wait_until_served(simulation, 3, 300)
        for action in (lambda node: StopNode(node, "power_loss"), StartNode):
            for node in range(5):
                simulation.apply_action(action(node))
            simulation.run_for(0.1)
        device = get_device(simulation, relay)
        parent = device.waves.position.parent
        assert parent != uplink and device.port.is_link_sampled(parent)

        node = int(plan.placement.device_nodes[relay])
        simulation.apply_action(SetDeviceRunning(node, relay, is_running=False))
        simulation.apply_action(SetDeviceRunning(node, relay, is_running=True, wipe=True))
        simulation.run_for(0.3)
        assert get_device(simulation, relay).waves.position.parent == uplink


@pytest.mark.parametrize("is_surveyed", [False, True])
def test_surveyed_uplinks_are_not_sampled(monkeypatch, is_surveyed):
    plan, receive_echo, echoes = plan_fleet(20), Links._receive_echo, []
    monkeypatch.setattr(
        Links, "_receive_echo", lambda *args, **kwargs: echoes.append(receive_echo(*args, **kwargs))
    )
    placement = replace(plan.placement, is_surveyed=is_surveyed)
    with Simulation(replace(plan, placement=placement)) as simulation:
        wait_until_served(simulation, 1, 300)
    assert bool(echoes) != is_surveyed


def test_a_stalled_link_does_not_resume_while_it_works_in_one_direction_only():
    pair = create_used_pair()
    pair.blocked_senders.add(0)
    pair.links[0].watch_link(1, 1.0, pair.now)
    pair.run_for(4.5)
    pair.send_message(1, b"one way")
    pair.run_for(0.5)
    assert pair.received[0] == [LinkEvent.STALLED, b"one way"]
    pair.blocked_senders.clear()
    pair.run_for(5)
    assert pair.received[0][2:] == [LinkEvent.RESUMED]


@pytest.mark.parametrize("is_wiped", [False, True])
def test_a_restarted_device_contacts_only_its_former_tree_links_unless_its_disk_is_blank(is_wiped):
    plan = plan_fleet(60)
    relay = int(plan.placement.uplinks[:, 0].max())
    node = int(plan.placement.device_nodes[relay])
    with Simulation(plan) as simulation:
        wait_until_served(simulation, 3, 300)
        simulation.run_for(30)
        tree_links = set(get_device(simulation, relay).tree.list_tree_links())
        simulation.apply_action(SetDeviceRunning(node, relay, is_running=False))
        simulation.apply_action(SetDeviceRunning(node, relay, is_running=True, wipe=is_wiped))
        simulation.run_for(120)
        port, neighbors = get_device(simulation, relay).port, plan.placement.get_neighbors(relay)
        heard = {neighbor for neighbor in neighbors if port.get_silence_seconds(neighbor) < 120}
    assert 1 < len(tree_links) < len(neighbors)
    assert heard == (set(neighbors) if is_wiped else tree_links)
