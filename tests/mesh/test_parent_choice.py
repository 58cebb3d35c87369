"""Link costs, and the parents that a device on field links prefers."""

from unittest.mock import Mock

import pytest

from meshfl.mesh.field_neighbors import FieldNeighbors
from meshfl.mesh.field_tree import FieldTree
from meshfl.mesh.link_quality import HALF_LIFE_SECONDS, HOP_COST, RETRY_COST, LinkQuality
from meshfl.mesh.monitor import FIELD_REPAIR_SECONDS
from meshfl.mesh.repair import Repair
from meshfl.mesh.reparenting import Reparenting
from meshfl.mesh.waves import Waves
from meshfl.protocol.mesh_messages import Beacon, PathRequest, Reply
from meshfl.protocol.settings import DeviceSpec

UPLINK, BACKUP, OTHER = 1, 2, 3
TREE_ID = 7
PARENT_PATH_COST = 20 * HOP_COST


def attach_device(parent, link_costs):
    port = Mock(has_field_links=True, compute_link_cost=link_costs.get, get_time=lambda: 0.0)
    waves = Waves(port, hop_seconds=0.065)
    waves.position.enter_tree(TREE_ID, parent, level=21.0)
    spec = DeviceSpec(0, "d0", (UPLINK, BACKUP, OTHER), 9, uplinks=(UPLINK, BACKUP))
    neighbors = FieldNeighbors(spec, waves, port)
    neighbors.links.update(dict.fromkeys(spec.neighbors))
    neighbors.record_path_cost(parent, PARENT_PATH_COST)
    return port, waves, neighbors


def test_retries_and_stalls_raise_the_link_cost_until_they_decay():
    quality = LinkQuality(now=0.0)
    quality.packet_count, quality.retry_count = 100, 5
    assert quality.compute_cost(0.0) == HOP_COST
    quality.retry_count = 50
    lossy_cost = quality.compute_cost(0.0)
    quality.stall_count = 1
    assert 3 * HOP_COST < lossy_cost == quality.compute_cost(0.0) - RETRY_COST
    assert quality.compute_cost(12 * HALF_LIFE_SECONDS) == HOP_COST


@pytest.mark.parametrize(
    ("parent", "link_costs", "expected"),
    [
        (UPLINK, {UPLINK: HOP_COST}, []),
        (UPLINK, {UPLINK: RETRY_COST}, [BACKUP, OTHER]),
        (OTHER, {OTHER: HOP_COST}, [UPLINK]),
        (BACKUP, {BACKUP: HOP_COST, UPLINK: RETRY_COST}, []),
    ],
)
def test_measured_costs_override_the_plan(parent, link_costs, expected):
    _, _, neighbors = attach_device(parent, link_costs)
    assert neighbors.list_better_parents(()) == expected


def test_a_long_path_outweighs_a_good_link():
    _, _, neighbors = attach_device(UPLINK, {UPLINK: RETRY_COST, BACKUP: HOP_COST})
    neighbors.record_path_cost(BACKUP, PARENT_PATH_COST + RETRY_COST)
    assert neighbors.list_better_parents(()) == [OTHER]


@pytest.mark.parametrize(("margin", "is_accepted"), [(0, True), (-1, False)])
def test_a_candidate_refuses_a_move_that_would_raise_the_path_cost(margin, is_accepted):
    port, waves, neighbors = attach_device(UPLINK, {UPLINK: HOP_COST})
    path_cost = PARENT_PATH_COST + HOP_COST
    request = PathRequest(TREE_ID, level_limit=30.0, load=3, max_path_cost=path_cost + margin)
    Repair(port, waves, neighbors, TREE_ID, Mock(), Mock()).handle_request(OTHER, request)
    _, reply = port.send.call_args.args
    assert (reply.level < reply.level_limit, reply.path_cost) == (is_accepted, path_cost)


@pytest.mark.parametrize(
    ("stall_count", "device_count", "term", "takes_over"),
    [(2, 90, 1, True), (1, 90, 1, False), (2, 60, 1, False), (2, 90, 0, False)],
)
def test_the_center_replaces_a_root_whose_link_keeps_stalling(
    stall_count, device_count, term, takes_over
):
    port, waves, neighbors = attach_device(UPLINK, {UPLINK: HOP_COST + stall_count * RETRY_COST})
    waves.children[OTHER] = Reply(0, True, device_count, 5, 0, ())
    tree = Mock(term=term, get_roster_size=lambda: 100)
    Reparenting(port, waves, neighbors, tree).handle_parent_stall(is_stalled=True)
    assert tree.take_over_root.called == takes_over
    assert port.send.called != takes_over


@pytest.mark.parametrize("round_seconds", [5, 900])
@pytest.mark.parametrize(("stall_count", "is_damped"), [(1, False), (2, True)])
def test_a_poor_link_that_returns_is_used_only_after_a_search_of_at_most_one_round(
    stall_count, is_damped, round_seconds
):
    def build_beacon(tree_id):
        return Beacon(tree_id, 0, 0, 5.0, OTHER, 0, 1, 0, 1, 0, 0, (), False, 0, PARENT_PATH_COST)

    port = Mock(has_field_links=True, index=0, get_time=lambda: 0.0)
    port.compute_link_cost.return_value = HOP_COST + stall_count * RETRY_COST
    waves = Waves(port, hop_seconds=0.065)
    listener = Mock(get_head=lambda: Mock(number=1, roster=range(100)))
    listener.get_round_interval.return_value = round_seconds
    tree = FieldTree(
        port, waves, listener, DeviceSpec(0, "d0", (UPLINK,), 9, uplinks=(UPLINK,)), 100
    )
    tree.start([UPLINK])
    tree.handle_beacon(UPLINK, build_beacon(TREE_ID))
    tree.handle_link_down(UPLINK)
    tree.handle_link_up(UPLINK)
    assert isinstance(port.send.call_args.args[1], PathRequest) != is_damped
    tree.become_root(0)
    port.get_time = lambda: 2.0
    tree.handle_beacon(UPLINK, build_beacon(TREE_ID + 1))
    assert waves.position.is_root == is_damped
    if is_damped:
        delay_seconds, repeat_beacon = port.call_later.call_args.args
        assert 2.0 + delay_seconds == min(round_seconds, FIELD_REPAIR_SECONDS)
        port.get_time, port.send = lambda: 2.0 + delay_seconds, Mock()
        repeat_beacon()
        assert port.send.call_args.args[0] == UPLINK
        tree.handle_beacon(UPLINK, build_beacon(TREE_ID + 1))
    assert waves.position.parent == UPLINK
