"""A device without a label is a member only where it knows that it is counted."""

import pytest
from msgspec import msgpack

from meshfl.clustering.encoding import DIMENSION
from meshfl.clustering.partition import decode_partition, plan_partition, set_estimate_epoch
from meshfl.membership.attendance import add_attendance
from meshfl.membership.membership import Membership
from meshfl.protocol.index_sets import encode_indexes
from meshfl.protocol.member_table import UNKNOWN
from meshfl.protocol.records import ClusterEntry, Version, build_epoch
from meshfl.protocol.votes import Votes
from meshfl.simulator.light_fleet import compute_signature_pool
from tests.clustering.point_clouds import summarize_fleet


@pytest.fixture(scope="module")
def partitions():
    """Two partitions with the same clusters."""
    first, second, *_ = compute_signature_pool()
    partition = plan_partition(summarize_fleet(first[:30] + second[:20]), None)
    return [set_estimate_epoch(partition, number) for number in range(2)]


def build_head(partition):
    entries = (ClusterEntry(Version(name), 25) for name in decode_partition(partition).cluster_ids)
    return build_epoch(5, range(50), partition, tuple(entries), member_table=bytes([UNKNOWN] * 50))


def start_member(partition, cluster_id):
    membership = Membership(0, cluster_id, build_head(partition))
    membership.set_signature(compute_signature_pool()[0][0])
    return membership


def commit_partition(membership, partition):
    membership.apply_rule(head := build_head(partition))
    return membership.get_counted_cluster(head)


@pytest.mark.parametrize("cluster_id", ["c1", "c2"])
def test_a_disk_from_before_the_choice_does_not_make_a_member(partitions, cluster_id):
    assert commit_partition(start_member(partitions[0], cluster_id), partitions[1]) is None


@pytest.mark.parametrize("cluster_id", ["c1", "c2"])
def test_a_disk_of_the_same_partition_makes_a_member_that_reports_its_label(partitions, cluster_id):
    membership, head = start_member(partitions[0], cluster_id), build_head(partitions[0])
    vote = add_attendance(Votes(), membership, head, is_confirmed=False)
    assert vote.members.keys() == {head.cluster_indexes[cluster_id]}
    assert commit_partition(membership, partitions[0]) == cluster_id


def test_a_partition_of_release_0_4_with_carried_devices_opens():
    landmark = bytes(DIMENSION), b"\0", b"\1"
    carried = [[bytes(8), encode_indexes([1])]]
    stored = msgpack.encode([2, "c", 2, [1], [3], b"", False, *landmark, 5, carried, []])
    assert decode_partition(stored).cluster_ids == ("c1",)
