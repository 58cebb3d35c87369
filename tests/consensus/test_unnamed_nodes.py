"""The quorum margin and the seals of nodes whose boots no record names."""

from itertools import product

import pytest
from pyroaring import BitMap

from meshfl.consensus.boots import build_boot
from meshfl.consensus.events import Poll
from meshfl.consensus.promises import merge_votes
from meshfl.consensus.quorum import count_required_voters, count_votes
from meshfl.consensus.replica import ReplicaCore
from meshfl.consensus.roster import select_admitted
from meshfl.protocol.boots import NamedBoot
from meshfl.protocol.durable import DurableState
from meshfl.protocol.records import build_epoch

UNNAMED_NODE = 1024
BOOTS = {(0, 0): NamedBoot(nonce=7, epoch_number=1)}


def build_head(roster_size, parent=None):
    number = parent.number + 1 if parent else 1
    return build_epoch(number, range(roster_size), parent=parent, nonce=number + 1, boots=BOOTS)


def start_node(head, node, indexes, has_field_links=False, is_confirmed=True):
    boot = build_boot(node, 7, has_field_links, BitMap(indexes))
    replicas = [ReplicaCore(i, DurableState(head, is_empty=False), boot=boot) for i in indexes]
    for replica in replicas if is_confirmed else ():
        replica.add_marker(1)
        assert replica.assign_cluster(None).needs_write
        replica.complete_write(replica.start_write())
    return replicas


def start_single_devices(head, indexes):
    return [replica for i in indexes for replica in start_node(head, UNNAMED_NODE + i, [i])]


def poll_replicas(head, replicas):
    votes = merge_votes(replica.answer_request(Poll(head.number)).vote for replica in replicas)
    return count_votes(votes.voters, head.roster)


def has_two_quorums(head, copied, others):
    """Return whether a cut that halves `others` leaves a quorum with `copied` on each side."""
    return all(poll_replicas(head, copied + others[side::2]).has_quorum() for side in (0, 1))


@pytest.mark.parametrize(("node", "has_field_links"), [(256, True), (1024, False)])
@pytest.mark.parametrize("node_size", [1, 3, 5, 61])
def test_two_copies_of_an_unnamed_node_complete_one_quorum(node, has_field_links, node_size):
    head, indexes = build_head(301), range(node_size, 301)
    copied = start_node(head, node, range(node_size), has_field_links)
    for others in start_node(head, 0, indexes), start_single_devices(head, indexes):
        assert not has_two_quorums(head, copied, others)


KNOWN_ISSUE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="docs/reference/known-issues.md"
)


@pytest.mark.parametrize("copied_count", [21, pytest.param(22, marks=KNOWN_ISSUE)])
def test_copies_of_unnamed_nodes_complete_one_quorum(copied_count):
    head = build_head(2000)
    replicas = start_single_devices(head, range(2000))
    assert not has_two_quorums(head, replicas[:copied_count], replicas[copied_count:])


def test_the_margin_grows_with_the_admitted_devices_of_a_node():
    head = build_head(101)
    grown, others = start_node(head, UNNAMED_NODE, range(100, 109)), start_node(head, 0, range(100))
    assert poll_replicas(head, grown + others[:51]).has_quorum()
    head = build_head(109, head)
    for replica in grown + others:
        replica.learn_epoch(head)
        replica.complete_write(replica.start_write())
    assert poll_replicas(head, grown + others[:51]).has_quorum()
    assert not has_two_quorums(head, grown, others)


def test_admitting_a_confirmed_device_never_costs_the_quorum():
    for roster_size in range(1, 320):
        for unnamed_count, node_size in product(range(min(9, roster_size)), repeat=2):
            count = count_required_voters(roster_size, unnamed_count, node_size)
            next_count = count_required_voters(roster_size + 1, unnamed_count + 1, node_size + 1)
            assert next_count <= count + 1


def test_a_blank_device_that_would_raise_the_margin_beyond_the_votes_is_not_admitted():
    head = build_head(100)
    replicas = start_node(head, UNNAMED_NODE, range(10)) + start_single_devices(head, range(10, 56))
    blank = start_node(head, UNNAMED_NODE, [100], is_confirmed=False)
    tally = poll_replicas(head, replicas + blank)
    assert tally.has_quorum() and 100 not in select_admitted(head.roster, tally)


def test_the_shortfall_includes_the_margin():
    head = build_head(1000)
    assert poll_replicas(head, start_single_devices(head, range(505))).get_shortfall() == (505, 506)


def test_an_unnamed_node_with_the_whole_roster_is_a_majority():
    head = build_head(9)
    assert poll_replicas(head, start_node(head, UNNAMED_NODE, range(9))).has_confirmed_majority()


def test_a_new_seal_omits_a_record_that_may_have_confirmed_an_earlier_boot():
    head = build_head(9)
    [replica] = start_node(head, UNNAMED_NODE, [0], is_confirmed=False)
    replica.apply_voucher((head.hash,))
    child = build_head(9, head)
    assert not replica.can_extend_seal(child)
    assert not replica.can_renew_voucher([head, child], confirmed_number=child.number + 1)
    assert replica.can_renew_voucher([head, child], confirmed_number=child.number)
    replica.add_marker(child.record.nonce - 1)
    assert replica.can_extend_seal(child)


@pytest.mark.parametrize(
    ("own_indexes", "needs_name"),
    [([255], True), ([256], False), (range(1020, 1024), True), (range(1024, 1028), False)],
)
def test_the_first_nodes_of_each_region_need_a_name(own_indexes, needs_name):
    assert build_boot(UNNAMED_NODE, 7, True, BitMap(), own_indexes).needs_name == needs_name
