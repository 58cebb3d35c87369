"""A suite is a directory with seeded episodes and clean origins, and each run's forecasts."""

import pickle
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.forecasting.events import EVENTS, SCORED_DAYS, Episode, draw_log_uniform
from benchmarks.forecasting.meters import Meters

ORIGINS_PER_EPISODE = 12
HISTORY_DAY_RANGE = 3, 112
MAX_DRAW_COUNT = 1000


class History(NamedTuple):
    """Loads in kW from column `start` of the suite's meters to the origin. NaN is a gap."""

    start: int
    values: np.ndarray


@dataclass
class Case:
    event: str
    start: int
    episode: Episode
    origins: np.ndarray


@dataclass
class Suite:
    meters: Meters
    cases: list[Case]
    # [origin, 2]: the row and column in `meters.loads`.
    clean_origins: np.ndarray

    def count_leads(self, horizon: str) -> int:
        return self.meters.day_steps if horizon == "day" else int(horizon)

    def list_histories(self, part: str) -> list[History]:
        """`part` is "clean", "events", or "oracle" for the episodes without their events."""
        if part == "clean":
            loads = self.meters.loads
            return [History(0, loads[row, : column + 1]) for row, column in self.clean_origins]
        attribute = "baseline" if part == "oracle" else "readings"
        return [
            History(case.start, getattr(case.episode, attribute)[: origin + 1])
            for case in self.cases
            for origin in case.origins
        ]


def draw_case(meters: Meters, event: str, random) -> Case:
    """Draw origins log-uniformly from an hour to SCORED_DAYS after the event."""
    day_steps, step_count = meters.day_steps, meters.loads.shape[1]
    maximum_days = min(HISTORY_DAY_RANGE[1], step_count / day_steps - 14)
    for _ in range(MAX_DRAW_COUNT):
        onset = int(day_steps * draw_log_uniform(random, HISTORY_DAY_RANGE[0], maximum_days))
        start = int(random.integers(step_count - onset - 13 * day_steps))
        loads, other_loads = meters.loads[random.choice(len(meters.loads), 2, False), start:]
        if np.isnan(loads[[0, onset - 1]]).any() or not np.nanmean(np.abs(loads[:onset])) > 0:
            continue
        hours, weekdays = (times[start:] for times in meters.local_times)
        episode = Episode(day_steps, hours, weekdays, loads.copy(), onset, other_loads)
        EVENTS[event](episode, random)
        fractions = np.arange(ORIGINS_PER_EPISODE) + random.random(ORIGINS_PER_EPISODE)
        fractions[0] = 0
        shortest, longest = episode.min_elapsed_steps, SCORED_DAYS * day_steps
        elapsed = shortest * (longest / shortest) ** (fractions / ORIGINS_PER_EPISODE)
        origins = episode.scored_start - 1 + elapsed.round().astype(int)
        if (
            origins[-1] + day_steps < len(loads)
            and np.isfinite(episode.readings[origins]).all()
            and np.isfinite(episode.baseline[origins[:, None] + np.arange(2)]).all()
        ):
            return Case(event, start, episode, origins)
    raise ValueError(f"{MAX_DRAW_COUNT} draws gave no complete episode for event {event!r}")


def draw_suite(meters: Meters, episode_count: int, origin_count: int, seed: int) -> Suite:
    """Events happen at any date. Clean origins follow the training range."""
    cases = [
        draw_case(meters, event, np.random.default_rng([seed, event_index, index]))
        for event_index, event in enumerate(EVENTS)
        for index in range(episode_count)
    ]
    is_origin = np.isfinite(meters.loads)
    is_origin[:, : meters.train_step_count] = is_origin[:, -meters.day_steps :] = False
    origins = np.random.default_rng(seed).permutation(np.argwhere(is_origin))[:origin_count]
    return Suite(meters, cases, origins)


def write_suite(directory: Path, suite: Suite) -> None:
    directory.mkdir(parents=True)
    (directory / "suite.pickle").write_bytes(pickle.dumps(suite))


@cache
def read_suite(directory: Path) -> Suite:
    return pickle.loads((directory / "suite.pickle").read_bytes())


def write_forecasts(directory: Path, name: str, part: str, horizon: str, forecasts) -> None:
    np.save(directory / f"{name}-{part}-{horizon}.npy", np.float32(forecasts))


def read_forecasts(directory: Path, name: str, part: str, horizon: str) -> np.ndarray:
    """Return [history, output, lead]. Without a run at `horizon`, use the day-ahead run."""
    path = directory / f"{name}-{part}-{horizon}.npy"
    forecasts = np.load(path if path.exists() else directory / f"{name}-{part}-day.npy")
    return forecasts[..., : read_suite(directory).count_leads(horizon)]
