from itertools import permutations, product

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from meshfl.clustering.adoption import adopt_cluster, build_adoption_rule, plan_around_adopted
from meshfl.clustering.assignment import assign_cluster
from meshfl.clustering.centroids import compute_centroids, measure_centroid_distances
from meshfl.clustering.encoding import DIMENSION, RESOLUTION, decode_signatures, encode_signatures
from meshfl.clustering.partition import decode_partition, decode_record, plan_partition
from meshfl.clustering.renewal import plan_renewal
from meshfl.clustering.summary import merge_summaries, summarize_signature
from meshfl.groups import catalog as catalog_module
from meshfl.groups.catalog import decode_catalog, list_group_ids, merge_entries
from meshfl.groups.catalog_gossip import REFRESH_INTERVAL, CatalogGossip
from meshfl.groups.wire.messages import CENTROID_BYTES, MAX_GROUP_COUNT, CatalogEntry, CatalogOffer
from meshfl.protocol.records import ClusterEntry, Version, build_epoch
from meshfl.simulator.light_fleet import compute_signature_pool

MAX_AGE = 8


def build_entry(group_id, size_class, *coordinates, age=0):
    """A coordinate of 24 is one unit of distance from 0."""
    return CatalogEntry(group_id, size_class, bytes(coordinates).ljust(DIMENSION, b"\0"), age)


def summarize_kinds(*kinds):
    signatures = [signature for kind in kinds for signature in compute_signature_pool()[kind]]
    return merge_summaries([summarize_signature(s, str(i), 1) for i, s in enumerate(signatures)])


def build_partition(prefix, *kinds):
    record = decode_record(plan_partition(summarize_kinds(*kinds), None))
    return msgpack.encode(replace(record, prefix=prefix))


def compute_mean(kind):
    mean = decode_signatures(compute_signature_pool()[kind]).mean(axis=0)
    return mean.round().astype("i1").tobytes()


def test_the_largest_cluster_names_a_group_whatever_the_order():
    entries = [build_entry("a", 5, 0), build_entry("b", 9, 20), build_entry("c", 4, 50)]
    entries.append(build_entry("b", 12, 100, age=3))
    assert {merge_entries(order) for order in permutations(entries)} == {(entries[1], entries[2])}


def test_a_catalog_is_bounded():
    entries = (build_entry(str(point), 3, *point) for point in product((0, 30, 60), repeat=4))
    assert len(merge_entries(entries)) == MAX_GROUP_COUNT
    assert CENTROID_BYTES == DIMENSION


def test_a_centroid_is_the_mean_of_the_members_also_without_stored_shares():
    partition = build_partition("c", 0, 1)
    released = msgpack.encode(replace(decode_record(partition), shares=b""))
    means = compute_mean(0) + compute_mean(1)
    # Landmarks are truncated to whole steps, and both means are rounded.
    for encoded, max_distance in ((partition, 0.2), (released, 0.5)):
        distances = measure_centroid_distances(means, b"".join(compute_centroids(encoded)))
        assert distances.min(axis=1).max() < max_distance


class RegionLine:
    """Regions in a row, without the protocol."""

    def __init__(self, partitions):
        self.partitions, self.offer_count = partitions, 0
        self.heads = [build_epoch(0, ()) for _ in partitions]
        self.clusters, self.levels = [()] * len(partitions), [1] * len(partitions)
        self.gossips = [CatalogGossip() for _ in partitions]

    def set_member_counts(self, counts):
        self.clusters = [(ClusterEntry(Version(f"r{i}-c1"), n),) for i, n in enumerate(counts)]

    def run_epochs(self, epoch_count, is_lost=lambda count: False):
        heads = self.heads
        for _ in range(epoch_count):
            for index, (head, partition) in enumerate(zip(heads, self.partitions, strict=True)):
                catalog = self.gossips[index].plan_catalog(head, partition)
                clusters, level = self.clusters[index], self.levels[index]
                heads[index] = build_epoch(
                    head.number + 1, (), partition, clusters, head, catalog=catalog, level=level
                )
            for index, head in enumerate(heads):
                neighbors = [str(i) for i in (index - 1, index + 1) if 0 <= i < len(heads)]
                for name, offer in self.gossips[index].build_offers(head, neighbors):
                    self.offer_count += 1
                    if not is_lost(self.offer_count):
                        self.gossips[int(name)].receive_offer(str(index), offer, heads[int(name)])

    def list_groups(self):
        return [set(list_group_ids(head.partition, head.record.catalog)) for head in self.heads]


@pytest.mark.parametrize(("lost_stride", "epoch_count"), [(None, 8), (3, 24)])
def test_regions_agree_and_then_send_one_offer_per_interval(lost_stride, epoch_count):
    line = RegionLine([build_partition(f"r{index}-c", 0, 1) for index in range(8)])
    line.run_epochs(epoch_count, lambda count: lost_stride and count % lost_stride == 0)
    assert line.list_groups() == [{"r0-c1", "r0-c2"}] * 8
    line.run_epochs(REFRESH_INTERVAL)
    line.offer_count = 0
    line.run_epochs(2 * REFRESH_INTERVAL)
    assert line.offer_count == 2 * 2 * 7


def test_an_entry_expires_only_after_its_cluster_has_ended(monkeypatch):
    monkeypatch.setattr(catalog_module, "MAX_AGE", MAX_AGE)
    line = RegionLine([build_partition(f"r{index}-c", 0) for index in range(3)])
    line.run_epochs((MAX_AGE + 2) * REFRESH_INTERVAL)
    assert line.list_groups() == [{"r0-c1"}] * 3
    line.partitions[0] = build_partition("new-c", 1)
    line.run_epochs((MAX_AGE + 2) * REFRESH_INTERVAL)
    assert line.list_groups() == [{"new-c1"}, {"r1-c1"}, {"r1-c1"}]
    assert b"r0-c1" not in line.heads[0].record.catalog


def test_a_cluster_that_has_grown_since_its_survey_names_its_group():
    partitions = [build_partition(prefix, 0) for prefix in ("east-c", "west-c")]
    [surveyed_count] = decode_partition(partitions[1]).member_counts
    entry = ClusterEntry(Version("west-c1"), 4 * surveyed_count)
    head, gossip = build_epoch(1, (), partitions[1], (entry,)), CatalogGossip()
    east = build_epoch(1, (), partitions[0], ())
    offered = decode_catalog(CatalogGossip().plan_catalog(east, east.partition))
    gossip.receive_offer("east", CatalogOffer(offered, False), head)
    assert list_group_ids(head.partition, gossip.plan_catalog(head, head.partition)) == ("west-c1",)


@pytest.mark.parametrize(
    ("counts", "level", "expected_id"),
    [
        ((16, 30), 2, "west-c1"),
        ((30, 16), 2, "east-c1"),
        ((1030, 1100), 2, "west-c1"),
        ((1030, 1035), 2, "east-c1"),
        ((16, 30), 1, "east-c1"),
    ],
)
def test_the_larger_of_two_similar_clusters_names_their_group(counts, level, expected_id):
    """At level 1, every proposer must agree with one of release 0.5, which knows no counts."""
    heads = []
    for prefix, count in zip(("east-c", "west-c"), counts, strict=True):
        entry = ClusterEntry(Version(f"{prefix}1"), count)
        heads.append(build_epoch(1, (), build_partition(prefix, 0), (entry,), level=level))
    for own, other in permutations(heads):
        gossip = CatalogGossip()
        offered = decode_catalog(CatalogGossip().plan_catalog(other, other.partition))
        gossip.receive_offer("other", CatalogOffer(offered, False), own)
        catalog = gossip.plan_catalog(own, own.partition)
        assert list_group_ids(own.partition, catalog) == (expected_id,)


def build_sized_line(member_counts, levels):
    line = RegionLine([build_partition(f"r{index}-c", 0) for index in range(len(levels))])
    line.levels = levels
    line.set_member_counts(member_counts)
    line.heads = [
        build_epoch(0, (), partition, clusters, level=level)
        for partition, clusters, level in zip(line.partitions, line.clusters, levels, strict=True)
    ]
    return line


KNOWN_ISSUE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="docs/reference/known-issues.md"
)


@pytest.mark.parametrize("member_count", [17, pytest.param(9, marks=KNOWN_ISSUE)])
def test_regions_agree_after_the_naming_cluster_has_shrunk(member_count):
    line = build_sized_line([30, 20, 21], [2] * 3)
    line.run_epochs(REFRESH_INTERVAL)
    line.set_member_counts([member_count, 20, 21])
    line.run_epochs(3 * REFRESH_INTERVAL)
    assert len(set().union(*line.list_groups())) == 1


@pytest.mark.parametrize("prefix", ["r0-m4-", "r0-g6417d5ff-"])
@pytest.mark.parametrize("member_count", [30, 17, pytest.param(9, marks=KNOWN_ISSUE)])
def test_no_group_keeps_the_former_identifier_of_a_renamed_cluster(prefix, member_count):
    line = build_sized_line([30, 20, 21, 22], [2] * 4)
    line.run_epochs(REFRESH_INTERVAL + 3)
    line.partitions[0] = build_partition(prefix, 0)
    line.clusters[0] = (ClusterEntry(Version(f"{prefix}1"), member_count),)
    line.heads[0] = build_epoch(
        line.heads[0].number + 1,
        (),
        line.partitions[0],
        line.clusters[0],
        line.heads[0],
        catalog=line.heads[0].record.catalog,
        level=2,
    )
    line.run_epochs(6 * REFRESH_INTERVAL)
    for _ in range(REFRESH_INTERVAL):
        line.run_epochs(1)
        assert line.list_groups() in ([{f"{prefix}1"}] * 4, [{"r3-c1"}] * 4)


def test_regions_at_different_levels_settle_and_agree_once_all_have_level_2():
    line = build_sized_line([20, 21, 22, 23], [2, 1, 2, 2])
    line.run_epochs(3 * REFRESH_INTERVAL)
    groups = line.list_groups()
    for _ in range(2 * REFRESH_INTERVAL):
        line.run_epochs(1)
        assert line.list_groups() == groups
    line.levels = [2] * 4
    line.run_epochs(3 * REFRESH_INTERVAL)
    assert line.list_groups() == [{"r3-c1"}] * 4


def test_only_the_devices_of_an_adopted_kind_choose_its_cluster():
    partition, pool = build_partition("c", 0, 1), compute_signature_pool()
    rule = build_adoption_rule(partition, compute_mean(2) + compute_mean(3))
    choices = [set(map(rule.choose_centroid, pool[kind])) for kind in range(4)]
    assert choices == [{None}, {None}, {0}, {1}]
    adopted = adopt_cluster(partition, compute_mean(3), 5)
    for signature in pool[0] + pool[1]:
        assert assign_cluster(adopted, signature, None) == assign_cluster(
            partition, signature, None
        )
    assert {assign_cluster(adopted, signature, None)[0] for signature in pool[3]} == {"c3"}


def test_an_adopted_cluster_outlasts_surveys_until_one_finds_its_kind():
    adopted = adopt_cluster(build_partition("c", 0, 1), compute_mean(3), 5)
    assert plan_around_adopted(summarize_kinds(0, 1), adopted, [0] * 3, []) is None
    changed = plan_around_adopted(summarize_kinds(0, 1, 2), adopted, [0] * 3, [])
    assert sorted(decode_partition(changed).cluster_ids) == ["c1", "c2", "c3", "c4"]
    assert assign_cluster(changed, compute_signature_pool()[3][0], None)[0] == "c3"
    found = plan_around_adopted(summarize_kinds(0, 1, 2, 3), changed, [0] * 4, [])
    assert sorted(decode_partition(found).cluster_ids) == ["c1", "c2", "c4", "c5"]
    assert decode_record(found).adopted_numbers == ()


@pytest.mark.parametrize(("shift", "is_renewed"), [(0.2, False), (0.8, True)])
def test_a_partition_that_still_fits_is_renewed_once_a_centroid_has_moved(shift, is_renewed):
    partition, pool = build_partition("c", 0, 1), compute_signature_pool()
    points = decode_signatures(pool[0] + pool[1]) / RESOLUTION
    points[: len(pool[0]), 0] += shift
    signatures = enumerate(encode_signatures(points))
    summary = merge_summaries([summarize_signature(s, str(i), 1) for i, s in signatures])
    assert plan_around_adopted(summary, partition, [0, 0], []) is None
    renewed = plan_renewal(summary, partition, [0, 0], [])
    assert (renewed is not None) == is_renewed
    if renewed:
        assert sorted(decode_partition(renewed).cluster_ids) == ["c1", "c2"]
        assert plan_renewal(summary, renewed, [0, 0], []) is None
