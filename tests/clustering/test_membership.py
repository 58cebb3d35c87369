"""A device without a label is a member only where it knows that it is counted."""

import pytest
from msgspec import msgpack
from pyroaring import BitMap

from meshfl.clustering.encoding import DIMENSION
from meshfl.clustering.partition import decode_partition, plan_partition, rename_clusters
from meshfl.membership.membership import Membership
from meshfl.membership.partition_ids import (
    add_carried_devices,
    compute_partition_id,
    set_partition_nonce,
)
from meshfl.protocol.member_table import UNKNOWN
from meshfl.protocol.records import ClusterEntry, Version, build_epoch, compute_hash
from meshfl.simulator.light_fleet import compute_signature_pool
from tests.clustering.point_clouds import summarize_fleet


@pytest.fixture(scope="module")
def partitions():
    """Three partitions with the same clusters. The first has no nonce, as in release 0.3.0."""
    first, second, *_ = compute_signature_pool()
    partition = plan_partition(summarize_fleet(first[:30] + second[:20]), None)
    return [set_partition_nonce(partition, nonce) for nonce in range(3)]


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
def test_a_member_stays_counted_through_a_rename_and_partitions_that_carry_it(
    partitions, cluster_id
):
    newest = partitions[0]
    for partition in partitions[1:]:
        renamed = rename_clusters(newest, "new-c")
        membership = start_member(partitions[0], cluster_id)
        assert commit_partition(membership, renamed) == f"new-{cluster_id}"
        newest = add_carried_devices(partition, renamed, BitMap([0]))
    assert commit_partition(start_member(partitions[0], cluster_id), newest) == cluster_id


def test_a_choice_holds_although_the_signature_changes_before_the_commit(partitions):
    membership = start_member(partitions[0], None)
    chosen_index = membership.choose_cluster(build_head(partitions[0]), partitions[1])
    membership.set_signature(compute_signature_pool()[1][0])
    assert membership.choose_cluster(build_head(partitions[0]), partitions[2]) != chosen_index
    assert commit_partition(membership, partitions[1])
    assert membership.cluster_index == chosen_index


def test_a_choice_that_did_not_reach_the_proposer_does_not_make_a_member(partitions):
    membership = start_member(partitions[0], None)
    membership.choose_cluster(build_head(partitions[0]), partitions[1])
    carrying = add_carried_devices(partitions[1], partitions[0], BitMap([0]))
    assert commit_partition(membership, carrying) is None


def test_a_partition_of_release_0_4_keeps_its_identifier():
    landmark = bytes(DIMENSION), b"\0", b"\1"
    stored = msgpack.encode([2, "", 2, [1], [3], b"", False, *landmark, 5, [], []])
    expected = compute_hash(stored)[:8]
    assert compute_partition_id(stored) == expected
    assert compute_partition_id(set_partition_nonce(stored, 5, epoch=7)) == expected
