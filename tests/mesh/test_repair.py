import math
from unittest.mock import Mock

import pytest

from meshfl.mesh.field_tree import FieldTree
from meshfl.mesh.repair import Repair
from meshfl.mesh.waves import Waves
from meshfl.protocol.mesh_messages import Beacon, PathReply, PathRequest
from meshfl.protocol.settings import DeviceSpec


def build_beacon(tree_id, term):
    return Beacon(tree_id, term, 0, 10.0, 9, 0, 1, 0, 1, 0, 0, (), is_pending=False)


def test_round_trips_of_an_orphan_whose_neighbors_all_refuse():
    port = Mock()
    waves = Waves(port, hop_seconds=0.02)
    waves.position.enter_tree(tree_id=1, parent=99, level=5.0)
    waves.position.drop_parent()
    repair = Repair(port, waves, Mock(), tree_id=1, on_finished=Mock(), may_detour=Mock())
    repair.search_parent(list(range(20)))
    asked, round_trip_count = [], 0
    while requests := [call.args for call in port.send.call_args_list[len(asked) :]]:
        round_trip_count += 1
        for candidate, request in requests:
            asked.append(candidate)
            repair.handle_reply(candidate, PathReply(1, request.level_limit, 6.0, True))
    assert asked == list(range(20))
    assert round_trip_count == 4


def test_a_repeated_path_request_is_forwarded_once_per_repair_time():
    port, parent, child = Mock(), 1, 2
    waves = Waves(port, hop_seconds=0.065)
    waves.position.enter_tree(tree_id=1, parent=parent, level=5.0)
    repair = Repair(port, waves, Mock(), tree_id=1, on_finished=Mock(), may_detour=Mock())
    request, forward_counts = PathRequest(tree_id=1, level_limit=3.0), []
    for repair_count in (0, 0.2, 0.9, 1, 1.9):
        port.get_time.return_value = repair_count * waves.get_repair_seconds()
        repair.handle_request(child, request)
        forward_counts.append(port.send.call_count)
    assert forward_counts == [1, 1, 1, 2, 2]
    port.send.assert_called_with(parent, request)
    repair.handle_reply(parent, PathReply(tree_id=1, level_limit=3.0, level=2.0))
    assert list(port.multicast.call_args.args[0]) == [child]


def test_an_orphan_of_a_dead_roots_tree_does_not_lead_a_leaf_back_during_the_election():
    port, parent, orphan = Mock(has_field_links=True, index=0), 1, 2
    port.compute_link_cost.return_value, port.get_time.return_value = None, 0.0
    spec = DeviceSpec(0, "leaf", (parent, orphan), 5, uplinks=(parent,))
    waves = Waves(port, hop_seconds=0.065)
    listener = Mock(get_head=lambda: Mock(number=0, roster=range(3)))
    tree = FieldTree(port, waves, listener, spec, boot_nonce=1000)
    tree.start(spec.neighbors)
    tree.handle_beacon(parent, build_beacon(tree_id=1, term=1))
    tree.handle_beacon(parent, build_beacon(tree_id=2, term=0))
    tree.handle_beacon(orphan, build_beacon(tree_id=1, term=1))
    assert waves.position.tree_id == 2
    port.send.assert_called_with(orphan, PathRequest(tree_id=1, level_limit=0.0))


@pytest.mark.parametrize("has_parent_resumed", [False, True])
def test_a_path_that_arrives_after_the_search_is_taken_while_the_parent_stalls(has_parent_resumed):
    port, on_finished, parent, candidate = Mock(get_time=lambda: 0.0), Mock(), 1, 2
    port.get_silence_seconds.return_value = math.inf
    waves = Waves(port, hop_seconds=0.065)
    waves.position.enter_tree(tree_id=1, parent=parent, level=5.0)
    repair = Repair(port, waves, Mock(), 1, on_finished, may_detour=lambda: False)
    repair.search_parent([candidate])
    port.call_later.call_args.args[1]()
    on_finished.assert_called_once_with(None)
    if has_parent_resumed:
        repair.end_search()
    repair.handle_reply(candidate, PathReply(tree_id=1, level_limit=5.0, level=4.0))
    on_finished.assert_called_with(None if has_parent_resumed else candidate)


def test_a_device_that_enters_a_tree_during_its_verification_answers_the_inviting_child():
    """The former child's waves await that beacon."""
    port, parent, former_child = Mock(has_field_links=True, index=0), 1, 2
    port.compute_link_cost.return_value, port.get_time.return_value = None, 0.0
    spec = DeviceSpec(0, "relay", (parent, former_child), 5, uplinks=(parent,))
    listener = Mock(get_head=lambda: Mock(number=0, roster=range(3)))
    tree = FieldTree(port, Waves(port, hop_seconds=0.065), listener, spec, boot_nonce=1000)
    tree.start(spec.neighbors)
    tree.handle_beacon(parent, build_beacon(tree_id=1, term=0))
    tree.handle_beacon(former_child, build_beacon(tree_id=2, term=1))
    port.send.assert_called_with(former_child, PathRequest(tree_id=2, level_limit=0.0))
    tree.handle_beacon(parent, build_beacon(tree_id=2, term=1))
    targets, beacon = port.multicast.call_args.args
    assert (list(targets), beacon.tree_id) == ([former_child], 2)
