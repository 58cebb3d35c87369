"""Seeded events. Each injector changes an Episode in place, and sets its scored range.

The true load is `gains * baseline + offsets`. An oracle knows `gains` and `offsets`, and forecasts
`baseline` from a history without the event. Training has injectors of its own, so that this module
can keep kinds of event from it.
"""

from dataclasses import dataclass, field

import numpy as np

SCORED_DAYS = 7


def draw_log_uniform(random, minimum: float, maximum: float) -> float:
    return float(np.exp(random.uniform(np.log(minimum), np.log(maximum))))


@dataclass
class Episode:
    day_steps: int
    # The local hour of the day and the weekday of each step.
    hours: np.ndarray
    weekdays: np.ndarray
    baseline: np.ndarray
    # The index of the first affected step.
    onset: int
    # Another meter's load over the same steps.
    other_loads: np.ndarray
    readings: np.ndarray = field(init=False)
    gains: np.ndarray = field(init=False)
    offsets: np.ndarray = field(init=False)
    # Origins are scored from this index on.
    scored_start: int = field(init=False)
    # The mean absolute load before the onset.
    scale: float = field(init=False)

    def __post_init__(self) -> None:
        self.readings = self.baseline.copy()
        self.gains, self.offsets = np.ones_like(self.baseline), np.zeros_like(self.baseline)
        self.scored_start = self.onset
        self.scale = float(np.nanmean(np.abs(self.baseline[: self.onset])))

    @property
    def true_loads(self) -> np.ndarray:
        return self.gains * self.baseline + self.offsets

    @property
    def min_elapsed_steps(self) -> int:
        """The number of scored steps up to the first origin: an hour, and at least 2."""
        return max(self.day_steps // 24, 2)

    def draw_duration(self, random, minimum_hours: float, maximum_hours: float) -> int:
        hours = draw_log_uniform(random, minimum_hours, maximum_hours)
        return max(round(hours * self.day_steps / 24), 1)

    def change_load(self, gain=1.0, offset=0.0) -> None:
        """Apply `gain` and `offset`, scalars or arrays over all steps, from the onset on."""
        self.gains[self.onset :] = np.broadcast_to(gain, self.gains.shape)[self.onset :]
        self.offsets[self.onset :] = np.broadcast_to(offset, self.gains.shape)[self.onset :]
        self.readings = self.true_loads

    def replace_baseline(self, loads: np.ndarray) -> None:
        self.baseline = loads.astype(np.float32)
        self.readings[self.onset :] = self.baseline[self.onset :]

    def draw_fault(self, random, minimum_hours: float, maximum_hours: float) -> slice:
        """Return the steps of a fault from the onset. Only origins after it are scored."""
        self.scored_start = self.onset + self.draw_duration(random, minimum_hours, maximum_hours)
        return slice(self.onset, self.scored_start)

    def draw_runs(self, random, run_count: int, maximum_hours: float) -> list[slice]:
        """Return a fault from the onset, and `run_count - 1` more in the week before it."""
        runs = [self.draw_fault(random, 0.25, maximum_hours)]
        first_start = max(self.onset - 7 * self.day_steps, 0)
        for start in random.integers(first_start, self.onset, run_count - 1):
            stop = start + self.draw_duration(random, 0.25, maximum_hours)
            runs.append(slice(start, min(stop, self.scored_start)))
        return runs

    def draw_schedule(self, random, weekday_count: int, maximum_size: float) -> np.ndarray:
        """Return a noisy load that runs at fixed hours on the first `weekday_count` weekdays."""
        is_running = (self.hours - random.integers(4, 13)) % 24 < random.integers(2, 12)
        is_running &= self.weekdays < weekday_count
        size = self.scale * draw_log_uniform(random, 1, maximum_size)
        return size * is_running * random.normal(1, 0.002, len(is_running))


def inject_nothing(episode: Episode, random) -> None:
    pass


def inject_cold_start(episode: Episode, random) -> None:
    episode.baseline[: episode.onset] = episode.readings[: episode.onset] = np.nan


def inject_constant(episode: Episode, random) -> None:
    episode.change_load(offset=episode.scale * draw_log_uniform(random, 0.3, 5))


def inject_factor(episode: Episode, random) -> None:
    episode.change_load(gain=draw_log_uniform(random, 1.5, 10) ** random.choice([-1, 1]))


def inject_outage(episode: Episode, random) -> None:
    episode.change_load(gain=0)


def end_change(episode: Episode, random) -> None:
    """End the change after 1.5 to 48 hours. Unlike after a fault, origins within it are scored."""
    stop = episode.onset + max(episode.draw_duration(random, 1.5, 48), episode.min_elapsed_steps)
    episode.gains[stop:], episode.offsets[stop:] = 1, 0
    episode.readings = episode.true_loads


def inject_ending_outage(episode: Episode, random) -> None:
    inject_outage(episode, random)
    end_change(episode, random)


def inject_ending_transfer(episode: Episode, random) -> None:
    inject_constant(episode, random)
    end_change(episode, random)


def inject_overcast_day(episode: Episode, random) -> None:
    """The meter has always had a solar plant. Scoring starts at 10:00 on its first overcast day."""
    days = np.cumsum(np.diff(episode.hours, prepend=0) < 0)
    output = episode.scale * draw_log_uniform(random, 0.5, 2) * compute_daylight(episode)
    output *= random.uniform(0.65, 1, days[-1] + 1)[days]
    episode.baseline -= output
    is_overcast = days == days[episode.onset] + 1
    episode.change_load(offset=random.uniform(0.65, 0.95) * output * is_overcast)
    episode.scored_start = int((is_overcast & (episode.hours >= 10)).argmax())


def inject_ended_outage(episode: Episode, random) -> None:
    episode.readings[episode.draw_fault(random, 2, 120)] = 0


def inject_ended_transfer(episode: Episode, random) -> None:
    offset = episode.scale * draw_log_uniform(random, 0.3, 5)
    episode.readings[episode.draw_fault(random, 6, 120)] += offset


def inject_stuck_value(episode: Episode, random) -> None:
    episode.readings[episode.draw_fault(random, 3, 120)] = episode.readings[episode.onset - 1]


def inject_placeholders(episode: Episode, random) -> None:
    value = random.choice([0, -1, 1, 1]) * episode.scale * draw_log_uniform(random, 3, 10_000)
    for run in episode.draw_runs(random, random.integers(1, 7), 24):
        episode.readings[run] = value


def inject_wrong_scale(episode: Episode, random) -> None:
    factor = random.choice([0.001, 0.1, 4, 10, 100, 1000])
    if random.random() < 0.5:
        runs = [episode.draw_fault(random, 24, 120)]
    else:
        runs = episode.draw_runs(random, random.integers(1, 5), 24)
    for run in runs:
        episode.readings[run] = factor * episode.baseline[run]


def inject_lone_fault(episode: Episode, random) -> None:
    """The first origin of this episode is the faulty reading itself."""
    factor = random.choice([0, -1, 1, 1]) * draw_log_uniform(random, 20, 10_000)
    episode.readings[episode.onset] = factor * np.nanmax(np.abs(episode.baseline[: episode.onset]))
    episode.scored_start = episode.onset + 1 - episode.min_elapsed_steps


def inject_weekday_load(episode: Episode, random) -> None:
    schedule = episode.draw_schedule(random, 5, 40)
    episode.change_load(offset=schedule)
    # No forecaster can predict the first run.
    first_run = episode.onset + int((schedule[episode.onset :] > 0).argmax())
    episode.scored_start = first_run + episode.day_steps


def inject_six_day_load(episode: Episode, random) -> None:
    episode.offsets[:] = episode.draw_schedule(random, 6, 10)
    episode.readings = episode.true_loads
    # Scoring starts on a Saturday after one complete week.
    start = max(episode.onset, 7 * episode.day_steps)
    is_saturday = episode.weekdays[start:] == 5
    episode.scored_start = start + int(is_saturday.argmax())


def inject_long_gap(episode: Episode, random) -> None:
    remaining_days = (len(episode.baseline) - episode.onset) / episode.day_steps
    maximum_days = np.clip(remaining_days - SCORED_DAYS - 2, 3, 200)
    episode.readings[episode.draw_fault(random, 48, 24 * maximum_days)] = np.nan


def inject_sign_reversal(episode: Episode, random) -> None:
    episode.change_load(gain=-1)


def inject_ramp(episode: Episode, random) -> None:
    progress = (np.arange(len(episode.gains)) - episode.onset) / episode.draw_duration(
        random, 48, 168
    )
    final_gain = draw_log_uniform(random, 1.5, 4) ** random.choice([-1, 1])
    episode.change_load(gain=final_gain ** progress.clip(0, 1))


def compute_daylight(episode: Episode) -> np.ndarray:
    return np.maximum(np.cos((episode.hours - 12.5) * np.pi / 12), 0) ** 1.5


def inject_solar_plant(episode: Episode, random) -> None:
    shape = compute_daylight(episode)
    episode.change_load(offset=-episode.scale * draw_log_uniform(random, 1, 5) * shape)
    episode.scored_start = episode.onset + episode.day_steps


def inject_meter_swap(episode: Episode, random) -> None:
    episode.replace_baseline(episode.other_loads)


def inject_clock_shift(episode: Episode, random) -> None:
    shift = random.choice([-1, 1]) * episode.draw_duration(random, 1, 6)
    episode.replace_baseline(np.roll(episode.baseline, shift))


EVENTS = {
    "none": inject_nothing,
    "cold start": inject_cold_start,
    "add constant": inject_constant,
    "multiply": inject_factor,
    "outage": inject_outage,
    "after outage": inject_ended_outage,
    "after transfer": inject_ended_transfer,
    "after stuck value": inject_stuck_value,
    "after placeholders": inject_placeholders,
    "after wrong scale": inject_wrong_scale,
    "lone fault": inject_lone_fault,
    "weekday load": inject_weekday_load,
    "six-day week": inject_six_day_load,
    "after long gap": inject_long_gap,
    "sign reversal": inject_sign_reversal,
    "ramp": inject_ramp,
    "new solar plant": inject_solar_plant,
    "meter swap": inject_meter_swap,
    "clock shift": inject_clock_shift,
    "ending outage": inject_ending_outage,
    "ending transfer": inject_ending_transfer,
    "overcast day": inject_overcast_day,
}
# These measure generalization, so no model may train on them or on events that include them.
UNTRAINED_EVENTS = "ramp", "meter swap", "clock shift"
UNCHANGED_EVENTS = "none", "cold start"
