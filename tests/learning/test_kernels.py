import numpy as np
import pytest
from scipy.linalg import toeplitz

from meshfl.learning.arrays import select_order_statistics
from meshfl.learning.toeplitz import solve_toeplitz
from meshfl.learning.variograms import compute_variograms


def test_order_statistics_equal_those_of_a_float_sort():
    series = np.random.default_rng(0).standard_normal((3, 40), np.float32)
    series[0, :6] = np.nan, np.inf, -np.inf, 0.0, -0.0, -1e-42
    ranks = np.tile(np.arange(40), (3, 1))
    np.testing.assert_array_equal(select_order_statistics(series, ranks), np.sort(series))


def test_toeplitz_solution_equals_the_dense_one():
    random = np.random.default_rng(0)
    first_rows, right_sides = random.normal(size=(2, 6)), random.normal(size=(2, 3, 6))
    expected = np.linalg.solve([toeplitz(row) for row in first_rows], right_sides.mT).mT
    np.testing.assert_allclose(solve_toeplitz(first_rows, right_sides), expected)


@pytest.mark.parametrize("step_count", [3, 24, 200])
def test_variograms_equal_the_sums_over_all_pairs(step_count):
    random = np.random.default_rng(0)
    gap_fractions = np.array([[0], [1], [0.05], [0.5], [1]])
    mask = (random.random((5, step_count)) >= gap_fractions).astype(np.float32)
    series = mask * random.standard_normal(mask.shape, np.float32)
    variances, variograms = compute_variograms(series, mask, 24)
    expected_variances = (series**2).sum(axis=1) / np.maximum(mask.sum(axis=1), 1)
    np.testing.assert_allclose(variances[:, 0], expected_variances, rtol=1e-5)
    assert not variograms[:, 0].any()
    for lag in range(1, 24):
        pairs = mask[:, lag:] * mask[:, :-lag]
        squares = pairs * (series[:, lag:] - series[:, :-lag]) ** 2
        expected = squares.sum(axis=1) / 2 / np.maximum(pairs.sum(axis=1), 1)
        np.testing.assert_allclose(variograms[:, lag], expected, atol=1e-4)
