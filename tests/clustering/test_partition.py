from collections import Counter
from contextlib import suppress

import numpy as np
import pytest

from benchmarks.clustering.cluster_pipeline import assign_devices
from meshfl.clustering.assignment import assign_cluster, measure_edges
from meshfl.clustering.encoding import BLOCK_SIZES, UNCERTAINTY_INDEX, encode_signatures
from meshfl.clustering.partition import decode_partition, plan_partition, rename_clusters
from tests.clustering.point_clouds import draw_groups, draw_points, summarize_fleet

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def plan_fleet(signatures, previous=None):
    return plan_partition(summarize_fleet(signatures), previous)


def get_counts(partition):
    decoded = decode_partition(partition)
    return dict(zip(decoded.cluster_ids, decoded.member_counts, strict=True))


def draw_continuum(seed, count=600):
    points = draw_points(count, 0, seed=seed)
    points[:, 1:5] += np.random.default_rng(0).normal(0, [1.6, 1.2, 0.8, 0.5], (count, 4))
    return encode_signatures(points)


@pytest.mark.parametrize(
    "counts", [(3,), (30,), (5000,), (12, 8, 4), (5970, 30), tuple(range(40, 16, -1))]
)
def test_cluster_count_is_found(counts):
    signatures = draw_groups(*counts)
    partition = plan_fleet(signatures)
    assert sorted(decode_partition(partition).member_counts) == sorted(counts)
    assert Counter(assign_devices(partition, signatures)) == get_counts(partition)
    assert len(partition) <= 6200


def test_two_devices_give_no_partition():
    assert plan_fleet(draw_groups(2)) is None


@pytest.mark.parametrize("seed", range(20))
def test_small_fleet_clusters_have_a_spare_member(seed):
    signatures = draw_groups(*np.random.default_rng(seed).integers(1, 7, 8), seed=seed)
    partition = plan_fleet(signatures)
    actual_counts = Counter(assign_devices(partition, signatures))
    assert actual_counts == get_counts(partition)
    assert min(actual_counts.values()) >= 4
    assert plan_fleet(signatures, partition) is None


@pytest.mark.parametrize("count", [200, 5000])
def test_elongated_group_is_not_split(count):
    points = draw_points(count, 0, deviation=0.02)
    points[:, 1] += np.random.default_rng(0).uniform(-2, 2, count)
    assert get_counts(plan_fleet(encode_signatures(points))) == {"c1": count}


@pytest.mark.parametrize(("sketch_offset", "cluster_count"), [(0, 2), (1.4, 1)])
def test_only_unrelated_weather_explains_a_difference(sketch_offset, cluster_count):
    points, sides = draw_points(400, 0, deviation=0.02), np.arange(400) % 2
    points[:, 1] += 1.3 * sides
    points[:, UNCERTAINTY_INDEX] = 0.8
    signatures = encode_signatures(points, sketch_offset * sides[:, None])
    assert len(get_counts(plan_fleet(signatures))) == cluster_count


@pytest.mark.parametrize(("noisy_count", "cluster_count"), [(15, 1), (300, 2)])
def test_a_few_noisy_sensors_do_not_form_a_cluster(noisy_count, cluster_count):
    points = draw_points(1000, 0, deviation=0.02)
    dynamics_index = sum(BLOCK_SIZES[name] for name in ("daily", "weekend", "weekday"))
    points[:noisy_count, dynamics_index] += 1.2
    assert len(get_counts(plan_fleet(encode_signatures(points)))) == cluster_count


def test_heterogeneous_continuum_is_cut_once():
    partition = plan_fleet(draw_continuum(0))
    actual_counts = Counter(assign_devices(partition, draw_continuum(0)))
    assert 2 <= len(actual_counts) <= 9
    assert actual_counts == pytest.approx(get_counts(partition), rel=0.2)
    assert "heterogeneous" in {cut.verdict for cut in decode_partition(partition).certificates}
    assert plan_fleet(draw_continuum(1), partition) is None


@pytest.mark.parametrize("count", [300, 4000])
def test_clusters_of_a_continuum_do_not_depend_on_the_tree(count):
    signatures = draw_continuum(0, count)
    first, *others = (
        assign_devices(plan_partition(summarize_fleet(signatures, fan_out, seed), None), signatures)
        for seed, fan_out in enumerate([1, 3, 20])
    )
    assert len(set(first)) > 1
    assert others == [first, first]


@pytest.mark.parametrize("is_continuum", [False, True])
def test_group_that_is_too_rare_for_the_sample_is_found(is_continuum):
    common = draw_continuum(0, 8000) if is_continuum else draw_groups(5000, 3000)
    rare = encode_signatures(2.5 * draw_points(24, 9, deviation=0.03))
    partition = plan_fleet(common + rare)
    (cluster_id,) = set(assign_devices(partition, rare))
    assert cluster_id not in assign_devices(partition, common)
    assert get_counts(partition)[cluster_id] == 24


def test_large_continuum_keeps_its_partition_over_other_trees():
    partition = plan_fleet(draw_continuum(0, 4000))
    for seed in range(1, 5):
        summary = summarize_fleet(draw_continuum(seed, 4000), seed=seed)
        assert plan_partition(summary, partition) is None


def test_distant_groups_need_few_landmarks():
    assert len(plan_fleet(draw_groups(900, 600, 300))) < 500


def test_certificates_satisfy_the_cheeger_inequality():
    certificates = decode_partition(plan_fleet(draw_groups(300, 200, 100, 50))).certificates
    assert Counter(cut.verdict for cut in certificates) == {"separated": 3, "rejected": 4}
    assert sum(certificates[0].member_counts) == 650
    for cut in certificates:
        assert 0 <= cut.lower_bound <= cut.conductance <= cut.upper_bound
        assert (cut.conductance < 0.01) == (cut.verdict == "separated")


def test_moves_between_clusters_keep_the_partition():
    previous = plan_fleet(draw_groups(300, 200, 100))
    assert plan_fleet(draw_groups(150, 350, 100, seed=1), previous) is None


def test_identifiers_are_kept_and_never_reused():
    first = plan_fleet(draw_groups(300, 200, 100))
    second = plan_fleet(draw_groups(200, 400), first)
    assert get_counts(second) == {"c1": 200, "c2": 400}
    third = plan_fleet(draw_groups(200, 390, 10), second)
    assert get_counts(third) == {"c1": 200, "c2": 390, "c4": 10}


def test_cluster_with_two_members_left_is_dissolved():
    previous = plan_fleet(draw_groups(12, 9, 5))
    assert plan_fleet(draw_groups(12, 9, 3), previous) is None
    assert get_counts(plan_fleet(draw_groups(12, 9, 2), previous)).keys() == {"c1", "c2"}


def test_prefix_applies_to_present_and_future_clusters():
    renamed = rename_clusters(plan_fleet(draw_groups(30, 20)), "g7-")
    assert decode_partition(renamed).cluster_ids == ("g7-1", "g7-2")
    assert get_counts(plan_fleet(draw_groups(30, 20, 10), renamed))["g7-3"] == 10


def test_assignment_has_hysteresis_and_flags_outliers():
    partition = plan_fleet(draw_groups(300, 200))
    first, second, third = (draw_points(1, axis, deviation=0) for axis in range(3))
    near_tie, moved, novel = encode_signatures(
        np.vstack([0.47 * first + 0.53 * second, second, third])
    )
    assert assign_cluster(partition, near_tie, "c1")[0] == "c1"
    assert assign_cluster(partition, near_tie, "c2")[0] == "c2"
    for current in ("c1", "dissolved", None):
        assert assign_cluster(partition, moved, current) == ("c2", False)
    assert assign_cluster(partition, novel, None)[1]


def test_edges_within_the_cluster_carry_the_weight():
    signatures = draw_groups(30, 20)
    partition, neighbors = plan_fleet(signatures), [signatures[row] for row in (1, 40, 2)]
    cut_weight, volume, peers = measure_edges(partition, signatures[0], "c1", neighbors)
    assert list(peers) == [0, 2]
    assert sum(peers.values()) == pytest.approx(volume - cut_weight)
    assert 0 < cut_weight < 0.05 * volume
    assert measure_edges(partition, signatures[0], "c1", []) == (0, 0, {})


def test_corrupt_partition_raises_only_value_error():
    signatures = draw_groups(4, 4)
    partition = plan_fleet(signatures)
    for offset in range(len(partition)):
        with pytest.raises(ValueError, match="expected a partition"):
            decode_partition(partition[:offset])
        corrupt = partition[:offset] + b"\x7f" + partition[offset + 1 :]
        with suppress(ValueError):
            cluster_id, _ = assign_cluster(corrupt, signatures[0], "c2")
            assert cluster_id in decode_partition(corrupt).cluster_ids
