import pytest

from meshfl.archive.holders import has_enough_holders, select_holders
from meshfl.archive.wire.reports import VersionHolder
from meshfl.protocol.answers import ValidationResult
from meshfl.protocol.records import ClusterEntry, Version
from meshfl.protocol.round_messages import ValidationScope
from meshfl.rounds.selection import CandidateSet
from meshfl.rounds.wire.reports import ClusterSum, Comparison


def test_non_members_add_failure_domains_but_do_not_replace_members():
    members = [VersionHolder(f"m{i}", 0, True) for i in range(5)]
    others = [VersionHolder(f"o{i}", i, False) for i in range(5)]
    assert len(select_holders(others + members)) == 5
    assert has_enough_holders(select_holders(others + members), range(5))
    assert not has_enough_holders(select_holders(others + members[:2] * 2), range(5))
    assert not has_enough_holders(select_holders(members), range(2))
    assert has_enough_holders(select_holders(members), range(1))


def test_members_in_distinct_domains_are_preferred():
    holders = [VersionHolder(f"m{i}", domain, True) for i, domain in enumerate([0, 0, 0, 1, 2])]
    assert [w.location for w in select_holders(holders)] == [0, 1, 2]


@pytest.mark.parametrize(
    ("losses", "best_loss", "expected"),
    [
        ((1.0, 0.9, 0.95), 1.0, (b"candidate", 0.9, b"head hash")),
        ((1.0, 0.9, 0.899), 1.0, (b"candidate", 0.9, b"head hash")),
        ((1.0, 0.9, 0.8), 1.0, (b"blend", 0.8, b"head hash")),
        ((1.0, 1.02, 1.5), 1.0, (b"candidate", 1.02, b"head hash")),
        ((1.0, 1.3, 1.2), 2.0, (b"head", 1.0, b"head hash")),
        ((1.0, 1.01, 1.5), 0.99, (b"candidate", 1.01, b"best hash")),
        ((1.0, 1.025, 1.5), 0.99, (b"head", 1.0, b"best hash")),
    ],
)
def test_validation_picks_the_model_to_commit(losses, best_loss, expected):
    entry = ClusterEntry(Version("c1", 2, 1, b"head hash"), 3, best_hash=b"best hash")
    total = ClusterSum(0, 3, comparison=Comparison(1.0, best_loss, None))
    candidate_set = CandidateSet(entry, total, b"head", [b"candidate", b"blend"])
    holders = tuple(VersionHolder(f"m{i}", i, True) for i in range(3))
    candidate_set.add_result(ValidationResult(0, holders, 1, losses), (0, 1, 2))
    assert candidate_set.selection == expected


@pytest.mark.parametrize("scored_count", [1, 2])
def test_a_sample_of_under_three_members_is_repeated_with_a_larger_quota(scored_count):
    entry = ClusterEntry(Version("c1", 2, 1, b"head hash"), 100)
    candidate_set = CandidateSet(entry, ClusterSum(0, 100, 0, 100), b"head", [b"candidate"])
    holders = tuple(VersionHolder(f"m{i}", i, True) for i in range(3))
    quota = candidate_set.build_group(ValidationScope.SAMPLE).quota
    small_result = ValidationResult(0, holders, scored_count, (1.0, 0.9))
    candidate_set.add_result(small_result, (0, 1, 2))
    assert candidate_set.is_open
    assert candidate_set.build_group(ValidationScope.SAMPLE).quota > quota
    candidate_set.add_result(ValidationResult(0, holders, 40, (40.0, 60.0)), (0, 1, 2))
    assert not candidate_set.is_open and candidate_set.selection.model == b"head"
    # No wider scope has more members, so this result is final.
    candidate_set.build_group(ValidationScope.MEMBERS)
    candidate_set.add_result(small_result, (0, 1, 2))
    assert not candidate_set.is_open


def build_large_candidate_set():
    entry = ClusterEntry(Version("c1", 2, 1, b"head hash"), 5000)
    return CandidateSet(entry, ClusterSum(0, 5000, 0, 5000), b"head", [b"candidate"])


def test_a_sample_that_lacks_only_holders_is_not_scored_again():
    candidate_set = build_large_candidate_set()
    holders = tuple(VersionHolder(f"m{i}", i, True) for i in range(3))
    quota = candidate_set.build_group(ValidationScope.SAMPLE).quota
    candidate_set.add_result(ValidationResult(0, holders[:2], 8, (8.0, 4.0)), (0, 1, 2))
    groups = []
    for stored_count in (2, 3):
        assert candidate_set.is_open and not candidate_set.holders
        groups.append(candidate_set.build_group(ValidationScope.SAMPLE))
        candidate_set.add_result(ValidationResult(0, holders[:stored_count], 0, ()), (0, 1, 2))
    assert [(group.quota, group.score_stride) for group in groups] == [(quota, 0), (4 * quota, 0)]
    assert not candidate_set.is_open and candidate_set.holders == holders
    assert candidate_set.selection == (b"candidate", 0.5, b"head hash")


@pytest.mark.parametrize(("scored_count", "failed_count"), [(2, 0), (3, 9)])
def test_an_inconclusive_sample_without_holders_is_scored_again(scored_count, failed_count):
    candidate_set = build_large_candidate_set()
    quota = candidate_set.build_group(ValidationScope.SAMPLE).quota
    result = ValidationResult(0, (), scored_count, (1.0, 0.9), failed_count)
    candidate_set.add_result(result, (0, 1, 2))
    group = candidate_set.build_group(ValidationScope.SAMPLE)
    assert group.quota // group.score_stride == 2 * quota
