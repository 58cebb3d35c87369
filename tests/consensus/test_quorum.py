from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pyroaring import BitMap

from meshfl.consensus.quorum import (
    VoterStatus,
    count_votes,
    decode_vote_set,
    encode_vote,
    merge_vote_sets,
)

CONFIRMED, VOUCHED, UNCONFIRMED, EMPTY = VoterStatus


def encode_votes(statuses):
    return merge_vote_sets([encode_vote(index, status) for index, status in statuses])


@pytest.mark.parametrize(
    ("confirmed", "unconfirmed", "empty", "expected"),
    [
        (7, 0, 0, True),
        (6, 0, 0, False),
        (6, 3, 0, False),
        (6, 3, 1, True),
        (0, 10, 0, True),
        (0, 9, 0, False),
        (0, 7, 5, True),
        (0, 6, 6, False),
    ],
)
def test_quorum_in_a_roster_of_twelve(confirmed, unconfirmed, empty, expected):
    statuses = [CONFIRMED] * confirmed + [UNCONFIRMED] * unconfirmed + [EMPTY] * empty
    tally = count_votes(encode_votes(enumerate(statuses)), BitMap(range(12)))
    assert tally.has_quorum() is expected
    if not expected:
        present_count, required_count = tally.get_shortfall()
        assert present_count < required_count


def test_devices_outside_the_roster_are_present_but_do_not_vote():
    tally = count_votes(encode_votes((i, CONFIRMED) for i in range(3, 20)), BitMap(range(5)))
    assert (tally.voter_count, len(tally.present), tally.has_quorum()) == (2, 17, False)


def test_a_large_vote_set_is_exact_and_under_two_bytes_per_absent_device():
    roster = BitMap(range(100_000))
    present = roster - BitMap(Random(0).sample(range(100_000), 2000))
    encoded = merge_vote_sets([present.serialize(), encode_vote(100_005, EMPTY)])
    assert len(encoded) < 4000
    assert count_votes(encoded, roster).present == present | BitMap([100_005])


@settings(derandomize=True, max_examples=50, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 9), st.sampled_from(VoterStatus))))
def test_a_device_counts_once_at_its_weakest_status(votes):
    encoded = encode_votes(votes)
    tally = count_votes(merge_vote_sets([encoded, encoded]), BitMap(range(10)))
    statuses = dict(sorted(votes))
    assert set(tally.present) == statuses.keys()
    assert set(tally.confirmed) == {index for index in statuses if statuses[index] is CONFIRMED}
    lowest = [CONFIRMED if status is VOUCHED else status for status in statuses.values()]
    expected = tuple(map(lowest.count, (CONFIRMED, UNCONFIRMED, EMPTY)))
    assert (tally.confirmed_count, tally.unconfirmed_count, tally.empty_count) == expected


@pytest.mark.parametrize(
    ("confirmed", "unconfirmed", "empty", "expected"),
    [
        (5, 0, 0, (5, 7)),
        (4, 2, 0, (4, 7)),
        (1, 6, 2, (8, 10)),
        (0, 6, 3, (7, 10)),
        (0, 1, 0, (1, 10)),
    ],
)
def test_the_shortfall_is_that_of_the_closer_rule(confirmed, unconfirmed, empty, expected):
    statuses = [CONFIRMED] * confirmed + [UNCONFIRMED] * unconfirmed + [EMPTY] * empty
    tally = count_votes(encode_votes(enumerate(statuses)), BitMap(range(13)))
    assert tally.get_shortfall() == expected


def test_only_a_large_vote_set_has_runs_and_merges_like_any_other():
    small = merge_vote_sets([encode_vote(1, CONFIRMED), encode_vote(5, CONFIRMED)])
    large = merge_vote_sets([BitMap(range(2, 2000, 2)).serialize(), small])
    assert (decode_vote_set(small), len(small), large[0]) == (BitMap([1, 5]), 8, 0)
    merged = merge_vote_sets([large, encode_vote(7, CONFIRMED)])
    assert decode_vote_set(merged) == BitMap([1, 5, 7, *range(2, 2000, 2)])


@pytest.mark.parametrize(
    "vote_set",
    [b"\0\0", b"\0\0\x01", b"\0\0\x80", bytes(6) + b"\xff" * 8, b"\x81\0", b"\x81" + bytes(7)],
)
def test_a_malformed_vote_set_is_refused(vote_set):
    with pytest.raises(ValueError, match="malformed vote set"):
        decode_vote_set(vote_set)


@pytest.mark.parametrize(("installed_count", "required_count"), [(22, 21), (30, 23), (39, 30)])
def test_a_first_quorum_needs_most_installed_devices_and_half_of_the_roster(
    installed_count, required_count
):
    installed = BitMap(range(installed_count))
    for voter_count in (required_count - 1, required_count):
        statuses = [UNCONFIRMED] * voter_count + [EMPTY]
        tally = count_votes(encode_votes(enumerate(statuses)), BitMap(range(41)), installed)
        assert tally.get_shortfall() == (voter_count, required_count)
        assert tally.has_quorum() is (voter_count == required_count)
