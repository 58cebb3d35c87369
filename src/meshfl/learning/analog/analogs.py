"""Selects the analogs, and describes how the loads before each one match the newest loads."""

from functools import cache
from typing import NamedTuple

import numpy as np

from meshfl.learning.analog.history import History, take_columns
from meshfl.learning.analog.reductions import (
    compute_mean,
    compute_median,
    fill_missing,
    move_last_axis,
    stack_features,
)
from meshfl.learning.analog.windows import MIN_HISTORY_DAYS, Indexes
from meshfl.learning.arrays import Floats

# The first analogs are the origin's time on the preceding days. The others are nearest neighbors.
DAILY_ANALOG_COUNT = MIN_HISTORY_DAYS
NEIGHBOR_COUNT = 20
ANALOG_COUNT = DAILY_ANALOG_COUNT + NEIGHBOR_COUNT
ANALOG_FEATURE_COUNT = 38
SHIFT_COUNT, FACTOR_COUNT = 4, 3
_NEIGHBOR_LAG_WEIGHTS = 0.8 ** np.arange(12, dtype=np.float32)
# A neighbor has at least this many later steps.
_MIN_NEIGHBOR_AGE = 4
# A gap counts as this difference of compressed loads, which exceeds most others.
_MAX_DIFFERENCE, _GAP_LOAD = np.float32(3), np.float32(100)
_MAX_FACTOR = np.float32(1e4)
# The longest span is compared at this many of its steps.
_SAMPLE_COUNT = 32
# The neighbors are searched in the groups of columns that have the closest members.
_GROUP_SIZE = 16


class Analogs(NamedTuple):
    # [row, analog]
    columns: Indexes
    # [row, feature, analog]
    features: Floats
    # [row, analog]: the share of the preceding steps at which both loads exist.
    overlaps: Floats
    # [row, span, analog]: what maps the analog's scaled loads to the newest, over several spans.
    shifts: Floats
    factors: Floats
    # [row, feature]: how well the best analogs match, which is poorly after a change of load.
    best_errors: Floats


def select_analogs(history: History, neighbors: Indexes) -> Analogs:
    """`neighbors` is the result of find_neighbors."""
    windows, spans = history.windows, history.spans
    origin, day_steps = windows.origin_column, windows.day_steps
    rows = np.arange(len(history.loads))[:, None]
    columns = np.empty((len(rows), ANALOG_COUNT), np.intp)
    columns[:, :DAILY_ANALOG_COUNT] = origin - day_steps * np.arange(1, DAILY_ANALOG_COUNT + 1)
    columns[:, DAILY_ANALOG_COUNT:] = neighbors
    lags, span_matrix = _sample_lags(spans)
    day, short = slice(len(lags) - spans[3]), slice(-spans[3], None)
    indexes = (history.loads.shape[1] * rows + columns)[..., None] - lags
    past_scaled, past = (
        loads.take(indexes, mode="wrap") for loads in (history.scaled_loads, history.loads)
    )
    future, previous = (
        history.loads.take(indexes[..., day] + n, mode="wrap") for n in (day_steps, -1)
    )
    recent_scaled, recent = (
        loads.take(origin - lags, 1)[:, None] for loads in (history.scaled_loads, history.loads)
    )

    differences, ratios = recent_scaled - past_scaled, recent_scaled / past_scaled
    ratios[np.abs(ratios) > _MAX_FACTOR] = np.nan
    parts = slice(-3, None), short, day
    shifts = [differences[..., -1], *(compute_median(differences[..., part]) for part in parts)]
    shifts = [fill_missing(shift) for shift in shifts]
    factors = [fill_missing(compute_median(ratios[..., part]), np.float32(1)) for part in parts]

    errors = recent - past
    is_pair = (errors == errors).astype(np.float32)
    counts = is_pair @ span_matrix
    filled_past, filled_recent = fill_missing(past_scaled), fill_missing(recent)

    def encode_errors(estimates: Floats, first_span: int) -> Floats:
        """Overwrite `estimates`, which has no gaps."""
        estimates -= filled_recent
        estimates *= is_pair
        sums = np.abs(estimates, out=estimates) @ span_matrix[:, first_span:]
        return move_last_axis(history.encode_magnitude(sums / counts[..., first_span:]))

    adjusted_pasts = [filled_past + shifts[index][..., None] for index in (1, 3)]
    adjusted_pasts += [filled_past * factors[index][..., None] for index in (0, 2)]
    mean_errors = fill_missing(errors) @ span_matrix / counts
    ages = ((origin - columns) / day_steps).astype(np.float32)
    overlaps = counts[..., -1] / span_matrix[:, -1].sum()
    raw_errors = encode_errors(fill_missing(past), 0)
    adjusted_errors = [encode_errors(np.arcsinh(loads, out=loads), 2) for loads in adjusted_pasts]
    daily_errors = (
        raw_errors[2],
        raw_errors[4],
        *(e[1 + i % 2] for i, e in enumerate(adjusted_errors)),
    )
    best_errors = np.fmin.reduce(np.stack(daily_errors, 1)[..., :DAILY_ANALOG_COUNT], -1)
    best_errors = np.column_stack([best_errors, np.fmin.reduce(raw_errors[2], -1)])
    features = [
        *raw_errors,
        history.encode_magnitude(compute_mean(np.abs(errors[..., -min(spans[3], 9) :]))),
        *move_last_axis(history.encode_difference(mean_errors)),
        *np.concatenate(adjusted_errors),
        history.encode_magnitude(compute_median(np.abs(errors[..., day]))),
        history.encode_difference(compute_mean(future) - compute_mean(recent[..., day])),
        history.encode_magnitude(compute_mean(np.abs(past[..., day] - previous))),
        history.encode_magnitude(compute_mean(np.abs(past[..., day] - future))),
        history.encode_magnitude(compute_mean(np.abs(np.diff(past[..., -5:])))),
        *(np.arcsinh(factors[index] - 1) for index in (0, 2)),
        np.log(ages) - 1.5,
        ages / 14 - 1,
        np.cos(np.float32(2 * np.pi) * ages),
        np.arange(ANALOG_COUNT) < DAILY_ANALOG_COUNT,
        take_columns(windows.is_rest_day, columns) == windows.is_rest_day[:, origin, None],
        take_columns(windows.is_holiday, columns),
        overlaps,
        counts[..., 0],
    ]
    return Analogs(
        columns,
        stack_features(features, columns.shape, 1),
        overlaps,
        np.stack(shifts, 1),
        np.stack(factors, 1),
        best_errors,
    )


@cache
def _sample_lags(spans: tuple[int, ...]) -> tuple[Indexes, Floats]:
    """Return a sample of the longest span's lags, then all of the next span's, both descending.

    Also return [lag, span]: the number of that span's steps for which the lag stands.
    """
    # A stride that is no whole number meets every phase of an hourly cycle.
    sample = np.linspace(spans[4] - 1, 0, min(spans[4], _SAMPLE_COUNT)).round().astype(np.intp)
    lags = np.concatenate([sample, np.arange(spans[3])[::-1]])
    weights = (lags[:, None] < spans).astype(np.float32)
    # The sample stands only for the older steps, so that it does not magnify a new fault.
    is_older = sample >= spans[3]
    weights[: len(sample)] = 0
    weights[: len(sample), -1] = is_older * (spans[4] - spans[3]) / is_older.sum()
    return lags, weights


def find_neighbors(history: History) -> Indexes:
    """Return the columns whose preceding loads are closest to the newest ones."""
    loads, day_steps = history.past_loads, history.windows.day_steps
    start, stop = history.spans[-1] - 1, loads.shape[1] - _MIN_NEIGHBOR_AGE
    # Among equally close moments, prefer newer ones and those at a similar time of day.
    ages = (loads.shape[1] - 1 - np.arange(start, stop)) / day_steps
    penalties = 0.01 * ages + 0.3 * np.abs(np.sin(np.pi * ages))
    group_count = max(-(-len(ages) // _GROUP_SIZE), NEIGHBOR_COUNT + 1)
    padded = np.full((len(loads), _GROUP_SIZE * group_count), np.inf, np.float32)
    distances = history.units[:, None] * penalties.astype(np.float32)
    buffer = np.empty_like(distances)
    # A gap differs from every load, and from a gap among the newest, by over _MAX_DIFFERENCE.
    filled = fill_missing(loads, _GAP_LOAD)
    newest = fill_missing(loads[:, : -len(_NEIGHBOR_LAG_WEIGHTS) - 1 : -1], -_GAP_LOAD)
    for lag, weight in enumerate(_NEIGHBOR_LAG_WEIGHTS):
        np.subtract(filled[:, start - lag : stop - lag], newest[:, lag, None], out=buffer)
        np.abs(buffer, out=buffer).clip(0, _MAX_DIFFERENCE, out=buffer)
        buffer *= weight
        distances += buffer
    distances[np.isnan(loads[:, start:stop])] = np.finfo(np.float32).max
    padded[:, : len(ages)] = distances
    minimums = padded.reshape(len(loads), _GROUP_SIZE, group_count).min(1)
    groups = np.argpartition(minimums, NEIGHBOR_COUNT)[:, :NEIGHBOR_COUNT, None]
    members = (groups + group_count * np.arange(_GROUP_SIZE)).reshape(len(loads), -1)
    closest = np.argpartition(take_columns(padded, members), NEIGHBOR_COUNT)[:, :NEIGHBOR_COUNT]
    return start + take_columns(members, closest)
