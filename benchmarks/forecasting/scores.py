"""Scores the stored forecasts of suites, and prints them as Markdown tables.

An episode's score is 1 + (MAE - oracle MAE) / unit. The unit is the oracle's MAE without the event,
times any gain over 1, plus 1% of the load. A score of 2 thus means about twice the oracle's error.
"""

from pathlib import Path

import numpy as np

from benchmarks.forecasting.events import EVENTS, UNCHANGED_EVENTS, UNTRAINED_EVENTS
from benchmarks.forecasting.suites import ORIGINS_PER_EPISODE, read_forecasts, read_suite

ERROR_FLOOR = 0.01
MAX_AVERAGED_SCORE = 10
BAD_SCORE = 3
QUANTILE_LEVELS = np.array([0.5, 0.1, 0.9])[:, None]
MEAN, MEDIAN, LOWER, UPPER = range(4)


def score_episodes(directory: Path, name: str, oracle_name: str, horizon: str) -> np.ndarray:
    cases = read_suite(directory).cases
    shape = len(cases), ORIGINS_PER_EPISODE, 4, -1
    forecasts, oracles = (
        read_forecasts(directory, *run, horizon).reshape(shape)[:, :, MEDIAN]
        for run in ((name, "events"), (oracle_name, "oracle"))
    )
    if not np.isfinite(forecasts).all():
        raise ValueError(f"run {name!r} has a median that is not finite")
    scores = []
    for case, forecast, oracle in zip(cases, forecasts, oracles, strict=True):
        episode = case.episode
        targets = case.origins[:, None] + np.arange(1, forecast.shape[-1] + 1)
        loads, gains = episode.true_loads[targets], np.abs(episode.gains[targets])
        clean_errors = np.abs(oracle - episode.baseline[targets])
        size = max(episode.scale, np.nanmean(np.abs(loads)))
        unit = np.nanmean(np.maximum(gains, 1) * clean_errors) + ERROR_FLOOR * size
        scores.append(1 + np.nanmean(np.abs(forecast - loads) - gains * clean_errors) / unit)
    return np.array(scores)


def score_clean_origins(directory: Path, name: str, horizon: str) -> dict[str, float]:
    """Errors are relative to each meter's scale. `total bias` weights the meters by their load."""
    suite, forecasts = read_suite(directory), read_forecasts(directory, name, "clean", horizon)
    rows, columns = suite.clean_origins.T
    targets = columns[:, None] + np.arange(1, forecasts.shape[-1] + 1)
    loads, scales = suite.meters.loads[rows[:, None], targets], suite.meters.scales[rows, None]
    errors = (loads[:, None] - forecasts) / scales[:, None]
    is_covered = (errors[:, LOWER] >= 0) & (errors[:, UPPER] <= 0)
    return {
        "MAE": np.nanmean(np.abs(errors[:, MEDIAN])),
        "pinball": np.nanmean(errors[:, MEDIAN:] * (QUANTILE_LEVELS - (errors[:, MEDIAN:] < 0))),
        "RMSE": np.sqrt(np.nanmean(errors[:, MEAN] ** 2)),
        "coverage": is_covered.sum() / np.isfinite(loads).sum(),
        "bias": -np.nanmean(errors[:, MEAN]) / np.nanmean(np.abs(loads) / scales),
        "total bias": np.nanmean(forecasts[:, MEAN] - loads) / np.nanmean(np.abs(loads)),
    }


def print_table(header: list[str], rows: list[list[str]]) -> None:
    widths = [max(map(len, column)) for column in zip(header, *rows, strict=True)]
    for cells in (header, ["-" * width for width in widths], *rows):
        print("|", " | ".join(map(str.ljust, cells, widths)), "|")
    print()


def report_events(
    directories: list[Path], names: list[str], oracle_name: str, horizons: list[str]
) -> None:
    """A cell has the mean score, the share of scores over BAD_SCORE and the highest score."""
    events, suites = np.array(
        [(case.event, path.name) for path in directories for case in read_suite(path).cases]
    ).T
    is_untrained = np.isin(events, UNTRAINED_EVENTS)
    is_trained = ~is_untrained & ~np.isin(events, UNCHANGED_EVENTS)
    groups = {"trained kinds": is_trained, "untrained kinds": is_untrained}
    groups |= {event: events == event for event in EVENTS}
    groups |= {f"trained, {path.name}": is_trained & (suites == path.name) for path in directories}
    columns = {
        f"{name}, {horizon}": np.concatenate(
            [score_episodes(path, name, oracle_name, horizon) for path in directories]
        )
        for horizon in horizons
        for name in names
    }

    def format_scores(scores: np.ndarray) -> str:
        mean = np.minimum(scores, MAX_AVERAGED_SCORE).mean()
        return f"{mean:.2f} {(scores > BAD_SCORE).mean():5.1%} {scores.max():.0f}"

    rows = [
        [group, *(format_scores(scores[mask]) for scores in columns.values())]
        for group, mask in groups.items()
    ]
    print_table([f"Mean, over {BAD_SCORE}, worst", *columns], rows)


def report_clean(directories: list[Path], names: list[str], horizons: list[str]) -> None:
    """The errors of all but the first of `names` are ratios to the first's."""

    def format_figure(key: str, name: str, runs: dict[str, dict[str, float]]) -> str:
        if key not in ("MAE", "pinball", "RMSE"):
            return f"{runs[name][key]:.1%}"
        if name == names[0]:
            return f"{runs[name][key]:.4f}"
        return f"{runs[name][key] / runs[names[0]][key]:.3f}"

    rows = []
    for path in directories:
        runs = [{n: score_clean_origins(path, n, horizon) for n in names} for horizon in horizons]
        keys = list(runs[0][names[0]])
        for name in names:
            cells = [" / ".join(format_figure(key, name, run) for run in runs) for key in keys]
            rows.append([path.name, name, *cells])
    print_table([f"Clean, {' / '.join(horizons)}", "Run", *keys], rows)
