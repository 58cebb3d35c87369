from dataclasses import replace

import pytest

from benchmarks.clustering import cluster_changes
from benchmarks.clustering.cluster_pipeline import build_tree, cluster_devices, score_clusters
from benchmarks.clustering.cluster_quality import STATIC_SCENARIOS, run_case
from meshfl.learning.signature import compute_signatures
from meshfl.synthetic.generator import generate_fleet


@pytest.mark.parametrize("device_count", [200, 1000])
@pytest.mark.parametrize("scenario", sorted(set(STATIC_SCENARIOS) - {"overlapping"}))
def test_separable_groups_are_found(scenario, device_count):
    score, _ = run_case(scenario, device_count, seed=7)
    assert score.is_passed, score


def test_groups_are_found_in_hourly_readings(tmp_path):
    fleet = generate_fleet(tmp_path, 400)
    batch = fleet.load_series(range(400))
    values = batch.values.reshape(400, -1, 4).mean(axis=2)
    hourly = replace(batch, values=values, first_step=batch.first_step // 4, step_seconds=3600)
    clusters = cluster_devices(build_tree(fleet), compute_signatures(hourly, 0))
    assert score_clusters(fleet.load_labels(), clusters).is_passed


@pytest.mark.parametrize(
    ("scenario", "seed"), [("named-kinds", 1), ("named-kinds", 6), ("nuisance", 3), ("dynamics", 2)]
)
def test_changed_and_new_devices_form_no_surplus_cluster(scenario, seed):
    score = cluster_changes.score_fleet(scenario, seed)
    assert score.is_passed
    assert score.cluster_count == 4
