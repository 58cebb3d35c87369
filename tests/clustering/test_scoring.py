import numpy as np
import pytest
from sklearn.metrics import adjusted_rand_score

from meshfl.report.scoring import compute_adjusted_rand_index, compute_group_recalls


@pytest.mark.parametrize("count", [0, 1, 2, 500])
@pytest.mark.parametrize("group_count", [1, 4])
def test_adjusted_rand_index_matches_scikit_learn(count, group_count):
    random = np.random.default_rng(0)
    labels = random.integers(group_count, size=count)
    clusters = labels + (random.random(count) < 0.2)
    expected = adjusted_rand_score(labels, clusters) if count else 1
    assert compute_adjusted_rand_index(labels.tolist(), clusters.tolist()) == pytest.approx(
        expected
    )


def test_absorbed_group_has_zero_recall():
    assert compute_group_recalls("aaaabbbbc", "112233313") == {"a": 1, "b": 0.75, "c": 0}
