"""A register's limit stays out of the mean of a step whose other readings are far from it."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

from meshfl.readings.averaging import StepAverager
from tests.readings.files import START, open_buffer, write_fleet

TIMESTAMPS = START + 300 * np.arange(18)


def build_loads(limit_kw):
    """Return three readings for each step, and the expected means."""
    steps = [
        [1, limit_kw, 3],
        [limit_kw, 4, 6],
        [7, limit_kw, limit_kw],
        [limit_kw, limit_kw, limit_kw],
        [limit_kw, limit_kw, 8],
        [900, 999, 1101],
    ]
    return np.ravel(steps).astype(float), [2, 5, 7, limit_kw, 8, 1000]


@pytest.mark.parametrize("limit_kw", [9999, -999, 65535, 3276.7])
@pytest.mark.parametrize("chunk_count", [1, 4, 18])
def test_a_file_has_the_same_means_in_any_chunks(limit_kw, chunk_count):
    (loads, expected), averager = build_loads(limit_kw), StepAverager(900)
    for rows in np.array_split(np.arange(18), chunk_count):
        averager.add_readings(TIMESTAMPS[rows] * 1_000_000, loads[rows])
    assert_allclose(averager.build_history().series.values, expected, rtol=1e-6)


@pytest.mark.parametrize("limit_kw", [9999, -999])
@pytest.mark.parametrize("post_count", [1, 4, 18])
@pytest.mark.parametrize("is_shuffled", [False, True])
def test_posts_have_the_same_means_in_any_order(tmp_path, limit_kw, post_count, is_shuffled):
    buffer = open_buffer(write_fleet(tmp_path, {"a": ""}), "a")
    loads, expected = build_loads(limit_kw)
    order = np.random.default_rng(0).permutation(18) if is_shuffled else np.arange(18)
    for rows in np.array_split(order, post_count):
        buffer.add_readings(0, TIMESTAMPS[rows], loads[rows])
    assert_allclose(buffer.get_window(0, 6).values, expected, rtol=0.01)


@pytest.mark.parametrize(("corrected_kw", "expected_kw"), [(30, 20), (4095, 10)])
def test_the_correction_of_a_limit_keeps_the_other_readings(tmp_path, corrected_kw, expected_kw):
    buffer = open_buffer(write_fleet(tmp_path, {"a": ""}), "a")
    for offset_seconds, load_kw in (0, 10), (300, 9999), (300, corrected_kw):
        buffer.add_readings(0, [START + offset_seconds], [load_kw])
    assert buffer.get_window(0, 1).values.tolist() == [expected_kw]
