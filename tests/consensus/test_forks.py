from itertools import combinations
from random import Random
from unittest.mock import patch

import pytest
from pyroaring import BitMap

from meshfl.consensus.events import ProposeRecord, Rival, StartPrepare, VotesReceived
from meshfl.consensus.forks import ForkState, assess_fork, is_conflicting
from meshfl.consensus.proposer import Proposer
from meshfl.consensus.quorum import NO_DEVICES, VoterStatus, encode_vote, merge_vote_sets
from meshfl.protocol.bundles import build_delta_bundle
from meshfl.protocol.lineage import MAX_SEGMENT_COUNT, MIN_TRUNCATED_COUNT
from meshfl.protocol.records import NO_BALLOT, build_epoch
from meshfl.protocol.votes import Votes

FIRST = build_epoch(0, range(4))
# Shortens the list of proposers to its length in release 0.3.
TRUNCATED_LINEAGE = patch("meshfl.protocol.lineage.MAX_SEGMENT_COUNT", MIN_TRUNCATED_COUNT)


def extend_chain(head, count, nonce, roster=range(4), gap_length=0, **options):
    for _ in range(count):
        number = head.number + 1 + gap_length
        head = build_epoch(number, roster, parent=head, nonce=nonce, **options)
    return head


def measure_delta(head):
    child = extend_chain(head, 1, nonce=1, continues_segment=True)
    return len(build_delta_bundle(child, head).record)


def create_record(proposer, head, voters, nonce, rival=None):
    """Return the record that `proposer` creates, or None without a quorum."""
    request = proposer.step(StartPrepare(head, NO_BALLOT, nonce, rival=rival)).request
    vote_set = merge_vote_sets([encode_vote(index, VoterStatus.CONFIRMED) for index in voters])
    if proposer.step(VotesReceived(request, Votes(vote_set))).next_number is None:
        return None
    return proposer.step(ProposeRecord(head.roster)).proposed


@pytest.mark.parametrize("seed", range(10))
def test_two_records_conflict_exactly_if_neither_is_an_ancestor_of_the_other(seed):
    random, ancestors, continued = Random(seed), {FIRST: {FIRST}}, {FIRST}
    for nonce in range(60):
        parent = random.choice(list(ancestors)[-4:])
        continues_segment = parent not in continued and random.random() < 0.8
        gap_length = random.choice([0] * 9 + [random.randrange(9)])
        child = extend_chain(
            parent, 1, nonce, gap_length=gap_length, continues_segment=continues_segment
        )
        continued.add(parent)
        ancestors[child] = ancestors[parent] | {child}
    for first, second in combinations(ancestors, 2):
        common = ancestors[first] & ancestors[second]
        is_expected = not common & {first, second}
        assert is_conflicting(first, second) == is_conflicting(second, first) == is_expected
        if is_expected:
            number = first.record.lineage.find_common_number(second.record.lineage)
            assert number == max(epoch.number for epoch in common)


@TRUNCATED_LINEAGE
def test_forks_by_old_disks_are_found_after_any_number_of_proposers():
    backup = extend_chain(FIRST, 5, nonce=1)
    head = extend_chain(backup, 3, nonce=1, gap_length=1000)
    head = extend_chain(head, 10 * MIN_TRUNCATED_COUNT, nonce=1)
    assert is_conflicting(head, extend_chain(FIRST, 3, nonce=2))
    assert is_conflicting(head, extend_chain(backup, 1, nonce=2, gap_length=1000))
    assert not is_conflicting(head, backup)


@TRUNCATED_LINEAGE
def test_a_full_lineage_adds_few_bytes_to_a_delta():
    head = extend_chain(FIRST, 2 * MIN_TRUNCATED_COUNT, nonce=1, gap_length=700_000)
    assert len(head.encoded_record) < 900 + 11 * MIN_TRUNCATED_COUNT
    assert measure_delta(head) <= measure_delta(extend_chain(FIRST, 1, nonce=1)) + 16


def test_only_a_majority_of_both_rosters_resolves_a_fork():
    grown = extend_chain(FIRST, 9, nonce=1, roster=range(17))
    district = extend_chain(FIRST, 50, nonce=2)
    assert create_record(Proposer(), district, range(4), 3, Rival(grown, NO_DEVICES)) is None
    resolution = create_record(Proposer(), grown, range(4, 13), 3, Rival(district, NO_DEVICES))
    assert assess_fork(grown, district, NO_DEVICES) is ForkState.UNRESOLVED
    district = extend_chain(district, 5, nonce=2)
    assert assess_fork(resolution, district, NO_DEVICES) is ForkState.CONTINUING
    assert assess_fork(district, resolution, NO_DEVICES) is ForkState.HALTED


def test_a_resolution_halts_no_chain_with_twice_its_voters_unless_they_are_revoked():
    grown = extend_chain(FIRST, 9, nonce=1, roster=range(17))
    first, second = (extend_chain(FIRST, 3, nonce) for nonce in (2, 3))
    resolution = create_record(Proposer(), first, range(4), 4, Rival(second, NO_DEVICES))
    assert assess_fork(grown, resolution, NO_DEVICES) is ForkState.UNRESOLVED
    assert assess_fork(grown, resolution, BitMap(range(7, 17))) is ForkState.HALTED


def test_a_proposers_second_record_for_one_epoch_starts_another_segment():
    proposer = Proposer()
    parent = create_record(proposer, FIRST, range(4), 1)
    abandoned = create_record(proposer, parent, range(4), 2)
    head = parent
    for nonce in range(3, 7):
        head = create_record(proposer, head, range(4), nonce)
    assert abandoned.branch_id == parent.branch_id
    assert is_conflicting(head, abandoned)
    assert not is_conflicting(head, parent)


@pytest.mark.parametrize("gap_length", [0, 1000])
@TRUNCATED_LINEAGE
def test_a_fork_by_old_disks_is_located_after_many_proposers_or_restarts(gap_length):
    snapshot = extend_chain(FIRST, 12, nonce=1)
    head = extend_chain(snapshot, 2, nonce=1)
    head = extend_chain(head, 3 * MIN_TRUNCATED_COUNT, nonce=1, gap_length=gap_length)
    forked = extend_chain(snapshot, 1, nonce=2, gap_length=1000)
    assert is_conflicting(head, forked)
    resolution = extend_chain(head, 1, nonce=1, gap_length=5000, resolution_voter_count=3)
    for winner in (head, resolution):
        assert forked.record.lineage.find_common_number(winner.record.lineage) == snapshot.number


@pytest.mark.parametrize("has_restart", [False, True])
@TRUNCATED_LINEAGE
def test_a_later_gap_is_not_taken_for_the_origin_of_a_fork_by_copies(has_restart):
    common = extend_chain(FIRST, 12, nonce=1)
    winner = extend_chain(common, 2 * MIN_TRUNCATED_COUNT + 5, nonce=1)
    winner = extend_chain(winner, 1, nonce=1, gap_length=5000, resolution_voter_count=3)
    loser = extend_chain(common, 2 * MIN_TRUNCATED_COUNT, nonce=2)
    loser = extend_chain(loser, has_restart, nonce=2, gap_length=1000)
    assert loser.record.lineage.find_common_number(winner.record.lineage) <= common.number


@pytest.mark.parametrize("loser_count", [1, 2 * MIN_TRUNCATED_COUNT])
def test_a_fork_by_copies_is_found_after_many_proposers(loser_count):
    common = extend_chain(FIRST, 12, nonce=1)
    head, loser = extend_chain(common, 1000, nonce=1), extend_chain(common, loser_count, nonce=2)
    assert is_conflicting(head, loser) and not is_conflicting(head, common)
    assert loser.record.lineage.find_common_number(head.record.lineage) == common.number


def test_a_truncated_lineage_that_grows_again_excludes_no_ancestor():
    ancestor = extend_chain(FIRST, 3, nonce=1)
    with TRUNCATED_LINEAGE:
        truncated = extend_chain(ancestor, 2 * MIN_TRUNCATED_COUNT, nonce=1)
    assert not is_conflicting(extend_chain(truncated, 5, nonce=1), ancestor)


def test_the_longest_lineage_adds_under_600_bytes_to_a_delta():
    head = extend_chain(build_epoch(700_000, range(4)), MAX_SEGMENT_COUNT + 1, nonce=1)
    assert len(head.record.lineage.proposer_segments) == MAX_SEGMENT_COUNT
    assert measure_delta(head) <= measure_delta(extend_chain(FIRST, 1, nonce=1)) + 600
