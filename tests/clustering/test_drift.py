"""Drift through the whole protocol, in the simulator with replayed readings."""

import pytest

from benchmarks.clustering.cluster_drift import DAY_COUNT, FIRST_DAY, replay_scenario
from benchmarks.clustering.cluster_pipeline import score_clusters


def run_replay(directory, scenario):
    replay = replay_scenario(directory, scenario, 60, days_per_round=3)
    assert replay.verdict.passed
    assert score_clusters(replay.labels, replay.clusters[DAY_COUNT]).rand_index == 1
    return replay


def test_steady_fleet_moves_no_device(tmp_path):
    assert run_replay(tmp_path, "nuisance").count_moves() == 0


@pytest.mark.parametrize(
    ("scenario", "added_count", "removed_count"),
    [("drift-move", 0, 0), ("drift-new-kind", 1, 0), ("drift-merge", 0, 1)],
)
def test_clusters_follow_a_change(tmp_path, scenario, added_count, removed_count):
    replay = run_replay(tmp_path, scenario)
    initial, final = set(replay.clusters[FIRST_DAY]), set(replay.clusters[DAY_COUNT])
    assert (len(final - initial), len(initial - final)) == (added_count, removed_count)
    assert replay.count_moves() > 0


def test_late_sensors_join_their_groups(tmp_path):
    replay = run_replay(tmp_path, "late-start")
    assert None in replay.clusters[FIRST_DAY]
    assert None not in replay.clusters[DAY_COUNT]
