from collections import Counter

import pytest

from benchmarks.clustering.cluster_pipeline import assign_devices
from meshfl.clustering.carry_over import keep_clusters, plan_repartition
from meshfl.clustering.partition import decode_partition, plan_partition, rename_clusters
from meshfl.consensus.events import ProposeRecord
from meshfl.membership.membership import Membership
from meshfl.membership.planner import MembershipPlanner
from meshfl.protocol.answers import CollectAnswer
from meshfl.protocol.records import ClusterEntry, Version, build_epoch
from tests.clustering.point_clouds import draw_groups, summarize_fleet


@pytest.fixture(scope="module")
def previous():
    return plan_partition(summarize_fleet(draw_groups(300, 100, 20)), None)


def get_counts(partition):
    decoded = decode_partition(partition)
    return dict(zip(decoded.cluster_ids, decoded.member_counts, strict=True))


def build_head(partition, cluster_ids):
    """Only the members with `cluster_ids` are connected."""
    entries = tuple(
        ClusterEntry(Version(cluster_id), count, answered_count=cluster_ids.count(cluster_id))
        for cluster_id, count in get_counts(partition).items()
    )
    return build_epoch(5, range(420), partition, entries)


def list_surveyed_signatures(partition, cluster_ids, signatures):
    head, surveyed = build_head(partition, cluster_ids), []
    for cluster_id, signature in zip(cluster_ids, signatures, strict=True):
        membership = Membership(0, cluster_id, head)
        membership.set_signature(signature)
        surveyed.append(membership.enter_survey(head))
    return list(filter(None, surveyed))


def test_an_absent_cluster_is_no_reason_to_repartition(previous):
    summary = summarize_fleet(draw_groups(300, 100))
    assert plan_repartition(summary, previous, [0, 0, 20], {2}) is None
    assert plan_repartition(summary, previous, [300, 100, 20], {0, 1, 2}) is None
    cluster_ids, signatures = ["c1"] * 150 + ["c2"] * 50 + ["c3"] * 20, draw_groups(150, 50, 20)
    surveyed = list_surveyed_signatures(previous, cluster_ids, signatures)
    assert surveyed == list(signatures[200:])
    assert plan_repartition(summarize_fleet(surveyed), previous, [300, 100, 0], {0, 1}) is None


def test_a_survey_that_omits_all_signatures_causes_no_repartition(previous):
    cluster_ids = ["c1"] * 150 + ["c2"] * 50 + ["c3"] * 20
    signatures = [*draw_groups(150, 50), *[None] * 20]
    assert list_surveyed_signatures(previous, cluster_ids, signatures) == []
    head = build_head(previous, cluster_ids)
    record = ProposeRecord(head.roster, previous, head.record.clusters, head.record.policy)
    builder = MembershipPlanner()
    assert builder.plan_new_partition(head, record, CollectAnswer(), 420, ()) is None
    assert (
        plan_repartition(summarize_fleet(draw_groups(0, 0, 1)), previous, [300, 100, 19], {0, 1})
        is None
    )


@pytest.mark.parametrize("heard_count", [0, 1, 8])
def test_a_repartition_keeps_an_absent_cluster_and_silent_members(previous, heard_count):
    cluster_ids = ["c1"] * 200 + ["c2"] * 70 + ["c3"] * heard_count + ["c1"] * 50
    signatures = draw_groups(200, 70, heard_count, 50)
    summary = summarize_fleet(list_surveyed_signatures(previous, cluster_ids, signatures))
    partition = plan_repartition(summary, previous, [0, 30, 20], {2})
    expected = {"c1": 200, "c2": 100, "c3": 20, "c4": 50}
    assert get_counts(partition) == expected
    assert Counter(assign_devices(partition, draw_groups(200, 100, 20, 50))) == expected


def test_silent_members_of_a_dissolved_cluster_are_counted_in_another(previous):
    partition = plan_repartition(summarize_fleet(draw_groups(315, 100)), previous, [0, 0, 5], ())
    assert get_counts(partition).keys() == {"c1", "c2"}
    assert sum(get_counts(partition).values()) == 420


@pytest.fixture(scope="module")
def stale_partition(previous):
    """The clusters c1 and c4, then the stale clusters c2 and c3."""
    summary = summarize_fleet(draw_groups(250, 0, 0, 50))
    return plan_repartition(summary, previous, [0, 100, 20], {1, 2})


def test_a_survey_confirms_the_landmarks_of_only_the_clusters_that_it_includes(stale_partition):
    assert decode_partition(stale_partition).stale_ids == {"c2", "c3"}
    summary = summarize_fleet(draw_groups(250, 100, 0, 50))
    confirmed = plan_repartition(summary, stale_partition, [0, 0, 0, 20], {3})
    assert decode_partition(confirmed).stale_ids == {"c3"}
    assert get_counts(confirmed) == get_counts(stale_partition)
    assert plan_repartition(summary, confirmed, [0, 0, 0, 20], {3}) is None


def test_a_renamed_cluster_stays_stale(stale_partition):
    assert decode_partition(rename_clusters(stale_partition, "g-")).stale_ids == {"g-2", "g-3"}


def test_the_removal_of_another_cluster_moves_no_member_of_a_stale_one(stale_partition):
    names = get_counts(stale_partition)
    entries = tuple(ClusterEntry(Version(name), 5, answered_count=5) for name in names)
    head = build_epoch(5, range(420), stale_partition, entries)
    membership = Membership(0, "c2", head)
    membership.set_signature(draw_groups(1)[0])
    partition = keep_clusters(stale_partition, [0, 1, 2])
    rule = decode_partition(partition)
    assert rule.stale_ids == {"c2"}
    assert rule.cluster_ids[membership.choose_cluster(head, partition)] == "c2"
