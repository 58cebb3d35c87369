"""The survivor quorum, and the records that the start of a generation supersedes."""

import pytest
from pyroaring import BitMap

from meshfl.consensus.forks import is_conflicting
from meshfl.consensus.generations import supersedes_epoch
from meshfl.consensus.next_record import find_next_record_error
from meshfl.consensus.quorum import VoterStatus, count_votes, encode_vote, merge_vote_sets
from meshfl.protocol.bundles import build_bundle, open_bundle
from meshfl.protocol.records import ClusterEntry, Version, build_epoch

FIRST_EPOCH = 10**12


@pytest.mark.parametrize(
    ("survivor_count", "full_count", "empty_count", "expected_shortfall"),
    [
        (70, 53, 0, None),
        (70, 52, 0, (52, 53)),
        (70, 52, 2, None),
        (70, 50, 20, (50, 51)),
        (51, 51, 0, None),
        (50, 50, 0, (50, 76)),
    ],
)
def test_survivors_need_half_of_the_roster_and_three_quarters_of_themselves(
    survivor_count, full_count, empty_count, expected_shortfall
):
    statuses = [VoterStatus.UNCONFIRMED] * full_count + [VoterStatus.EMPTY] * empty_count
    votes = merge_vote_sets([encode_vote(*pair) for pair in enumerate(statuses)])
    tally = count_votes(votes, BitMap(range(100)), survivors=BitMap(range(survivor_count)))
    assert not tally.has_usual_quorum()
    assert (None if tally.has_quorum() else tally.get_shortfall()) == expected_shortfall


def test_revoked_voters_are_no_survivors():
    votes = merge_vote_sets([encode_vote(index, VoterStatus.UNCONFIRMED) for index in range(3, 10)])
    assert not count_votes(votes, BitMap(range(10)), survivors=BitMap(range(7))).has_quorum()


def extend_chain(parent, nonce, number=None, cluster_id="c1", table=b"\0\0\0", **options):
    clusters = (ClusterEntry(Version(cluster_id), 3),)
    number = number or parent.number + 1
    return build_epoch(
        number, range(3), b"", clusters, parent, nonce, member_table=table, **options
    )


def test_a_generation_supersedes_the_descendants_of_its_parent_but_no_earlier_fork():
    common = extend_chain(build_epoch(0, range(3)), 1)
    parent, sibling = extend_chain(common, 2), extend_chain(common, 3)
    first = extend_chain(parent, 4, FIRST_EPOCH, "g1", starts_generation=True)
    later = extend_chain(first, 5, cluster_id="g1")
    assert first.starts_generation and not later.starts_generation
    skipped = extend_chain(parent, 6, table=b"\0\0\1")
    for epoch in (skipped, extend_chain(skipped, 7), extend_chain(parent, 8, 600_000)):
        assert supersedes_epoch(first, epoch) and not is_conflicting(epoch, later)
        assert find_next_record_error(epoch, first) is None
        assert find_next_record_error(epoch, later)
        assert open_bundle(build_bundle(later, epoch.number), epoch).hash == later.hash
    for epoch in (sibling, extend_chain(sibling, 9), extend_chain(common, 10, 600_000)):
        assert not supersedes_epoch(first, epoch) and is_conflicting(epoch, later)
        assert find_next_record_error(epoch, first)


def test_a_generation_continues_no_cluster():
    parent = extend_chain(build_epoch(0, range(3)), 1)
    first = extend_chain(parent, 2, FIRST_EPOCH, starts_generation=True)
    assert "continues cluster c1" in find_next_record_error(parent, first)
