"""The names of boots, and the quorum of voters without one."""

import pytest

from meshfl.consensus.boots import merge_claims, plan_boots
from meshfl.consensus.events import Poll
from meshfl.consensus.quorum import VoterStatus, count_votes, encode_vote, merge_vote_sets
from meshfl.consensus.replica import ReplicaCore
from meshfl.protocol.boots import NamedBoot, NodeBoot
from meshfl.protocol.durable import DurableState
from meshfl.protocol.records import build_epoch, open_bundle
from meshfl.protocol.round_messages import MAX_CLAIM_COUNT, BootClaim

LARGE_HEAD = build_epoch(1, range(1024), nonce=2)


def boot_replica(index, device_count=1):
    boot = NodeBoot(index, nonce=7, device_count=device_count)
    replica = ReplicaCore(index, DurableState(LARGE_HEAD, is_empty=False), boot=boot)
    replica.add_marker(1)
    replica.assign_cluster(None)
    replica.complete_write(replica.start_write())
    return replica


def test_a_delayed_claim_does_not_displace_a_later_boot():
    recorded = {(3, 0): NamedBoot(nonce=8, epoch_number=6)}
    delayed, current = (BootClaim(3, 0, 7, 1, head_epoch) for head_epoch in (5, 6))
    assert plan_boots(recorded, [delayed], 5, 9) == recorded
    assert plan_boots(recorded, merge_claims([current], [delayed]), 5, 9) == {(3, 0): (7, 9)}


def test_a_replaced_key_does_not_displace_its_successor():
    boots = plan_boots({(3, 20): NamedBoot(8, 6)}, [BootClaim(3, 0, 7, 1, 6)], 5, 9)
    assert boots[3, 20] == (8, 6)


def test_the_claims_of_small_nodes_neither_fill_the_roster_nor_evict_a_large_node():
    small = [BootClaim(node, 0, 7, 1, 1) for node in range(1, 2 * MAX_CLAIM_COUNT)]
    claims = merge_claims([BootClaim(0, 0, 7, 100, 1)], small)
    assert len(claims) == MAX_CLAIM_COUNT
    assert plan_boots({}, claims, 1124, 2).keys() == {(0, 0)}


def test_a_roster_keeps_both_boots_and_incarnations():
    boots = {(3, 20): NamedBoot(1 << 61, 2)}
    child = build_epoch(2, range(9), parent=LARGE_HEAD, incarnations={4: 20}, boots=boots)
    opened = open_bundle(child.build_successor_bundle(LARGE_HEAD), LARGE_HEAD)
    assert (opened.incarnations, opened.boots) == ({4: 20}, boots)


def test_only_a_node_with_over_a_256th_of_the_roster_needs_a_name():
    small, large = boot_replica(0, device_count=4), boot_replica(0, device_count=5)
    assert (small.status, small.build_claim(1)) == (VoterStatus.CONFIRMED, None)
    assert large.status is VoterStatus.UNCONFIRMED and large.build_claim(1)


def test_two_majorities_of_unnamed_voters_share_over_a_128th_of_the_roster():
    votes = [boot_replica(index).answer_request(Poll(1)).vote.voters for index in range(517)]
    assert count_votes(merge_vote_sets(votes), LARGE_HEAD.roster).has_quorum()
    tally = count_votes(merge_vote_sets(votes[1:]), LARGE_HEAD.roster)
    assert not tally.has_quorum() and tally.get_shortfall() == (516, 517)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the margin covers 8 of 1,024 devices"
)
def test_many_copies_of_unnamed_nodes_give_only_one_side_a_quorum():
    sides = range(517), range(1024 - 517, 1024)
    votes = ([boot_replica(i).answer_request(Poll(1)).vote.voters for i in side] for side in sides)
    assert not all(count_votes(merge_vote_sets(v), LARGE_HEAD.roster).has_quorum() for v in votes)


@pytest.mark.parametrize("status", [VoterStatus.CONFIRMED, VoterStatus.VOUCHED])
@pytest.mark.parametrize(
    ("named_count", "unnamed_count", "expected"),
    [(513, 0, True), (513, 1, True), (512, 4, False), (512, 5, True)],
)
def test_named_voters_count_in_full(status, named_count, unnamed_count, expected):
    indexes = range(named_count + unnamed_count)
    votes = [encode_vote(index, status, is_unnamed=index >= named_count) for index in indexes]
    tally = count_votes(merge_vote_sets(votes), LARGE_HEAD.roster)
    assert (tally.has_quorum(), tally.absent_neighbor_count) == (expected, 0)
