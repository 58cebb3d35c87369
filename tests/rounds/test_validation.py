import pytest

from meshfl.protocol.answers import ValidationResult, Witness
from meshfl.protocol.records import Version
from meshfl.rounds.candidates import CandidateSet
from meshfl.rounds.validation import has_enough_witnesses, select_witnesses


def test_non_members_add_failure_domains_but_do_not_replace_members():
    members = [Witness(f"m{i}", 0, True) for i in range(5)]
    others = [Witness(f"o{i}", i, False) for i in range(5)]
    assert len(select_witnesses(others + members)) == 5
    assert has_enough_witnesses(select_witnesses(others + members), 5)
    assert not has_enough_witnesses(select_witnesses(others + members[:2] * 2), 5)
    assert not has_enough_witnesses(select_witnesses(members), 2)
    assert has_enough_witnesses(select_witnesses(members), 1)


def test_members_in_distinct_domains_are_preferred():
    witnesses = [Witness(f"m{i}", domain, True) for i, domain in enumerate([0, 0, 0, 1, 2])]
    assert [w.failure_domain for w in select_witnesses(witnesses)] == [0, 1, 2]


@pytest.mark.parametrize(
    ("losses", "expected"),
    [
        ((1.0, 0.9, 0.95), (b"candidate", 0.9)),
        ((1.0, 0.9, 0.899), (b"candidate", 0.9)),
        ((1.0, 0.9, 0.8), (b"blend", 0.8)),
        ((1.0, 1.02, 1.5), (b"candidate", 1.02)),
        ((1.0, 1.3, 1.2), None),
    ],
)
def test_validation_picks_the_model_to_commit(losses, expected):
    candidate_set = CandidateSet(0, Version("c1", 2, 1), b"head", [b"candidate", b"blend"])
    assert candidate_set.select_model(ValidationResult(0, (), 1, losses)) == expected
