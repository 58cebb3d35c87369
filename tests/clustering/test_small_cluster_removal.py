"""Which clusters of under 3 members end after a recovery."""

import pytest
from pyroaring import BitMap

from meshfl.consensus.events import ProposeRecord
from meshfl.membership import planner
from meshfl.protocol.member_table import FORMER_MEMBER_OFFSET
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
    # Each cluster has one lost member.
    table = bytes([FORMER_MEMBER_OFFSET, FORMER_MEMBER_OFFSET + 1])
    record = ProposeRecord(frozenset(), b"partition", entries, policy, member_table=table)

    def list_kept_clusters(revoked):
        resumed_ids = {"g-0"} if was_resumed else ()
        return planner._remove_small_clusters(
            record, resumed_ids, BitMap(revoked), is_surveyed=not is_frozen, needs_version=True
        )

    assert list_kept_clusters([]) == expected
    assert list_kept_clusters([0]) == [1]


def test_a_cluster_without_a_version_ends_beside_frozen_ones_without_a_survey(monkeypatch):
    monkeypatch.setattr(planner, "keep_clusters", lambda _, indexes: indexes)
    entries = tuple(ClusterEntry(Version(f"g-{n}"), n, answered_count=n) for n in (2, 5))
    record = ProposeRecord(frozenset(), b"partition", entries, Policy(freeze_exceptions=("g-5",)))
    options = {"is_surveyed": False, "needs_version": True}
    assert planner._remove_small_clusters(record, (), BitMap(), **options) == [1]
