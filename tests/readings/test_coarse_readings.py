import numpy as np

from meshfl.readings.coarse_readings import find_coarse_rows, repeat_readings
from meshfl.readings.series import Series


def test_the_screen_skips_no_row_whose_readings_are_repeated():
    random, outcomes = np.random.default_rng(0), set()
    for _ in range(2000):
        values = np.ones(random.choice([3, 5, 12, 40, 700]), np.float32)
        start, stop = np.sort(random.integers(len(values) + 1, size=2))
        values[start:stop][np.arange(stop - start) % random.choice([1, 2, 4]) > 0] = np.nan
        values[random.random(len(values)) < random.choice([0, 0.01, 0.5])] = np.nan
        is_repeated = repeat_readings(Series(960, values), 900).is_repeat is not None
        batch = np.array([np.ones_like(values), values, values[::-1]])
        outcomes.add((1 in find_coarse_rows(batch), is_repeated))
    assert outcomes == {(False, False), (True, False), (True, True)}


def test_the_screen_skips_rows_with_scattered_gaps():
    values = np.where(np.random.default_rng(0).random((50, 2688)) < 0.05, np.nan, 1)
    assert find_coarse_rows(values.astype(np.float32)) == []
