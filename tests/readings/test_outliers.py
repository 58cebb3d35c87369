import numpy as np
import pytest

from meshfl.readings.outliers import describe_outliers, find_outliers


def build_run(date, day_count=0):
    """Return 15-minute timestamps from `date` on; a single one if `day_count` is 0."""
    return np.datetime64(date, "s").astype(np.int64) + 900 * np.arange(max(96 * day_count, 1))


NOW = build_run("2026-06-01")[0]


@pytest.mark.parametrize(
    ("kept", "outlying"),
    [
        (
            [("2025-04-07", 28)],
            [("2090-01-01",), ("1970-01-01",), ("1899-12-30",), ("9999-12-31",)],
        ),
        ([("2024-04-07", 28)], [("2025-04-08",), ("2023-04-20",), ("2000-01-01", 1)]),
        ([("2025-04-07", 8)], [("1970-01-01", 20)]),
        ([("2026-05-04", 28)], [("2026-06-05",)]),
        ([], [("2090-01-01",)]),
        ([("2024-04-07", 7), ("2025-04-07", 7)], []),
        ([("2013-04-07", 28), ("2026-05-31",)], []),
        ([("1997-01-01", 28)], [("1970-01-01",)]),
        ([("2030-01-01", 28)], [("2090-01-01",)]),
        ([("2026-05-20", 28)], []),
    ],
)
def test_only_outlying_runs_are_found(kept, outlying):
    runs = [build_run(*run) for run in kept + outlying]
    expected = np.repeat(np.arange(len(runs)) >= len(kept), list(map(len, runs)))
    order = np.random.default_rng(0).permutation(len(expected))
    assert (find_outliers(np.concatenate(runs)[order], now=NOW) == expected[order]).all()


def test_unset_clock_is_ignored():
    timestamps = np.concatenate([build_run("2025-04-07", 1)[:8], build_run("2090-01-01")])
    assert find_outliers(timestamps, now=60).tolist() == [False] * 8 + [True]


def test_description_has_the_count_and_the_dates():
    timestamps = np.concatenate([build_run("2090-01-01"), build_run("1970-01-01")])
    assert describe_outliers(timestamps[:1]) == "1 reading with an outlying date (2090-01-01)"
    assert describe_outliers(timestamps).endswith("dates (1970-01-01 to 2090-01-01)")
