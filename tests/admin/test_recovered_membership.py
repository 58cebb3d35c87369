"""The clusters of a frozen cluster's members after `meshfl recover`."""

from unittest.mock import Mock

import pytest
from pyroaring import BitMap

from meshfl.admin.recovery import build_first_epoch
from meshfl.clustering.assignment import assign_cluster
from meshfl.clustering.partition import decode_partition, plan_partition
from meshfl.membership.generation_plan import restrict_member_table
from meshfl.membership.member_entries import Attendance, plan_members
from meshfl.membership.membership import Membership
from meshfl.protocol.index_sets import encode_indexes
from meshfl.protocol.policy import Policy
from meshfl.protocol.records import ClusterEntry, Version, build_epoch
from meshfl.protocol.settings import FleetSettings
from tests.clustering.point_clouds import draw_groups, summarize_fleet


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_frozen_cluster_keeps_a_drifted_member(is_lost):
    partition = plan_partition(summarize_fleet(draw_groups(100, 100)), None)
    cluster_ids, [signature] = decode_partition(partition).cluster_ids, draw_groups(0, 0, 1)
    frozen_id, is_outlier = assign_cluster(partition, signature, None)
    assert is_outlier
    frozen_index = cluster_ids.index(frozen_id)
    roster = BitMap(range(int(is_lost), 200))
    table = restrict_member_table(bytes([frozen_index, 1 - frozen_index] * 100), roster)
    entries = tuple(
        ClusterEntry(Version(cluster_id), table.count(index), answered_count=table.count(index))
        for index, cluster_id in enumerate(cluster_ids)
    )
    policy = Policy(freeze_exceptions=(frozen_id,))
    epoch = build_epoch(5, roster, partition, entries, policy=policy, member_table=table)
    membership = Membership(0, None, epoch)
    membership.set_signature(signature)
    membership.apply_rule(epoch)
    assert membership.cluster_id == frozen_id
    answered_counts = {index: entry.member_count for index, entry in enumerate(entries)}
    joiners = {frozen_index: BitMap([0])} if is_lost else {}
    attendance = Attendance(BitMap(range(200)), roster, answered_counts, joiners)
    entries, table = plan_members(epoch, attendance, policy)
    epoch = build_epoch(6, range(200), partition, entries, policy=policy, member_table=table)
    membership.apply_rule(epoch)
    assert membership.get_recorded_cluster(epoch) == frozen_id
    assert entries[frozen_index].max_member_count == 100
    assert membership.choose_target(epoch) is None


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_provisional_member_of_a_frozen_cluster_still_follows_its_signature(is_lost):
    signatures = draw_groups(100, 100)
    partition = plan_partition(summarize_fleet(signatures), None)
    default_id, other_id = decode_partition(partition).cluster_ids
    signature = next(s for s in signatures if assign_cluster(partition, s, None)[0] == other_id)
    entries = (
        ClusterEntry(Version(default_id), 100, provisional=encode_indexes([0])),
        ClusterEntry(Version(other_id), 100),
    )
    policy, table = Policy(freeze_exceptions=(default_id,)), bytes([0, 1] * 100)
    previous = build_epoch(5, range(200), partition, entries, policy=policy, member_table=table)
    node = Mock(**{"config.settings": FleetSettings(fleet_id="a")})
    operator = Mock(**{"registry.generations": [], "registry.nodes": [node]})
    generation = Mock(fleet_id="a", first_epoch=9)
    voters = {"node-0": list(range(int(is_lost), 200))}
    epoch, _, clusters = build_first_epoch(operator, generation, previous, policy, [], voters)
    membership = Membership(0, None, epoch)
    membership.set_signature(signature)
    membership.apply_rule(epoch)
    assert membership.choose_target(epoch) == clusters[1].cluster_id
