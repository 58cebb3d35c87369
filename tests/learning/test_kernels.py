import numpy as np
import pytest
from scipy.linalg import toeplitz

from meshfl.learning.order_statistics import find_jump_rows, select_order_statistics
from meshfl.learning.toeplitz import invert_blocks, solve_toeplitz
from meshfl.learning.variograms import compute_variograms


def test_order_statistics_equal_those_of_a_float_sort():
    series = np.random.default_rng(0).standard_normal((3, 40), np.float32)
    series[0, :6] = np.nan, np.inf, -np.inf, 0.0, -0.0, -1e-42
    ranks = np.tile(np.arange(40), (3, 1))
    np.testing.assert_array_equal(select_order_statistics(series, ranks), np.sort(series))


@pytest.mark.parametrize("step_count", [513, 1024, 2150, 2880])
@pytest.mark.parametrize("level", [0, 0.02, 0.1, 0.5, 0.9, 0.98, 1])
def test_order_statistics_of_long_rows_equal_those_of_a_sort(step_count, level):
    random = np.random.default_rng(step_count)
    series = random.standard_normal((60, step_count), np.float32)
    series[:20] += np.linspace(-30, 30, step_count) * random.random((20, 1))
    series[::4] = np.rint(series[::4])
    series[1::7, ::50] = np.inf
    series[random.random(series.shape) < random.choice([0, 0.02, 0.9, 1], (60, 1))] = np.nan
    series[::5, : step_count // 2] = np.nan
    last_ranks = np.maximum((~np.isnan(series)).sum(axis=1, keepdims=True) - 1, 0)
    ranks = np.rint(level * last_ranks).astype(np.intp)
    ranks = np.hstack([ranks, ~ranks])
    expected = np.take_along_axis(np.sort(series), ranks, axis=1)
    np.testing.assert_array_equal(select_order_statistics(series, ranks), expected)


@pytest.mark.parametrize("step_count", [2, 40, 2150])
def test_jump_screen_skips_no_minority_above_a_jump(step_count):
    random = np.random.default_rng(0)
    magnitudes = np.abs(random.normal(random.choice([0, 5], (600, 1)), 1, (600, step_count)))
    is_high = random.random(magnitudes.shape) < random.choice([0, 0.001, 0.1, 0.49, 0.7], (600, 1))
    magnitudes += is_high * random.choice([10, 30, 1000], (600, 1))
    magnitudes[random.random(magnitudes.shape) < random.choice([0, 0.5, 1], (600, 1))] = np.nan
    ordered, counts = np.sort(magnitudes), (magnitudes >= 0).sum(axis=1)
    rows, ranks = (ordered[:, 1:] / 3 > ordered[:, :-1]).nonzero()
    expected = set(rows[2 * (ranks + 1) >= counts[rows]])
    actual = set(find_jump_rows(magnitudes.astype(np.float32), 3))
    assert expected and expected <= actual and len(actual) < 1.5 * len(expected)


def test_block_inverses_equal_those_of_lapack():
    factors = np.random.default_rng(0).normal(size=(4, 2, 6, 12))
    blocks = (factors @ factors.mT).astype(np.float32)
    blocks[0, 0] -= 12 * np.eye(6)
    blocks[1, 1, 0, 0] = 0
    np.testing.assert_allclose(invert_blocks(blocks), np.linalg.inv(blocks), atol=1e-5)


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
