"""Which clusters of under 3 members end after a recovery."""

import pytest

from meshfl.consensus.events import ProposeRecord
from meshfl.membership import planner
from meshfl.protocol.policy import Policy
from meshfl.protocol.records import ClusterEntry, Version


@pytest.mark.parametrize(
    ("member_counts", "is_frozen", "exceptions", "was_resumed", "expected"),
    [
        ((2, 5), False, (), False, [1]),
        ((2, 5), False, ("g-0",), True, None),
        ((2, 5), False, ("g-1",), False, None),
        ((2, 0), False, ("g-1",), False, None),
        ((2, 5), True, (), True, None),
        ((2, 5), True, ("g-0",), True, [1]),
        ((2, 5), True, ("g-0",), False, None),
    ],
)
@pytest.mark.parametrize("model_hash", [b"model", b""])
def test_a_recovered_cluster_ends_only_if_it_can_return_or_was_resumed(
    monkeypatch, member_counts, is_frozen, exceptions, was_resumed, expected, model_hash
):
    monkeypatch.setattr(planner, "keep_clusters", lambda _, indexes: indexes)
    entries = tuple(
        ClusterEntry(Version(f"g-{index}", model_hash=model_hash), count, answered_count=count)
        for index, count in enumerate(member_counts)
    )
    policy = Policy(is_frozen=is_frozen, freeze_exceptions=exceptions)
    record = ProposeRecord(frozenset(), b"partition", entries, policy)
    kept = planner._remove_small_clusters(
        record, {"g-0"} if was_resumed else (), is_surveyed=not is_frozen, needs_version=True
    )
    assert kept == expected
