"""Selects the analogs, and describes how the loads before each one match the newest loads."""

from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from meshfl.learning.analog.history import History, take_columns
from meshfl.learning.analog.reductions import (
    average_spans,
    compute_mean,
    compute_median,
    fill_missing,
    stack_features,
    sum_spans,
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
_MAX_DIFFERENCE = np.float32(3)
_MAX_FACTOR = np.float32(1e4)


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


def select_analogs(history: History) -> Analogs:
    windows, spans = history.windows, history.spans
    origin, day_steps, period = windows.origin_column, windows.day_steps, spans[-1]
    rows = np.arange(len(history.loads))[:, None]
    columns = np.empty((len(rows), ANALOG_COUNT), np.intp)
    columns[:, :DAILY_ANALOG_COUNT] = origin - day_steps * np.arange(1, DAILY_ANALOG_COUNT + 1)
    columns[:, DAILY_ANALOG_COUNT:] = _find_neighbors(history)
    past_scaled, past = (
        sliding_window_view(loads, period, axis=1)[rows, columns + 1 - period]
        for loads in (history.scaled_loads, history.loads)
    )
    future = sliding_window_view(history.loads, day_steps, axis=1)[rows, columns + 1]
    recent_scaled, recent = (
        loads[:, None, origin + 1 - period : origin + 1]
        for loads in (history.scaled_loads, history.loads)
    )

    differences, ratios = recent_scaled - past_scaled, recent_scaled / past_scaled
    ratios[np.abs(ratios) > _MAX_FACTOR] = np.nan
    shifts = [differences[..., -1]]
    shifts += [compute_median(differences[..., -span:]) for span in (3, *spans[3:])]
    factors = [compute_median(ratios[..., -span:]) for span in (3, *spans[3:])]
    shifts = [fill_missing(shift) for shift in shifts]
    factors = [fill_missing(factor, np.float32(1)) for factor in factors]

    errors = recent - past
    counts = sum_spans((errors == errors).astype(np.float32), spans)

    def encode_errors(estimates: Floats, first_span: int) -> Floats:
        sums = sum_spans(np.fmax(np.abs(recent - estimates), 0), spans[first_span:])
        return np.moveaxis(history.encode_magnitude(sums / counts[..., first_span:]), -1, 0)

    adjusted_pasts = [past_scaled + shifts[index][..., None] for index in (1, 3)]
    adjusted_pasts += [past_scaled * factors[index][..., None] for index in (0, 2)]
    mean_errors = sum_spans(fill_missing(errors), spans) / counts
    ages = ((origin - columns) / day_steps).astype(np.float32)
    overlaps = np.divide(counts[..., -1], period)
    raw_errors = encode_errors(past, 0)
    adjusted_errors = [encode_errors(np.arcsinh(loads), 2) for loads in adjusted_pasts]
    daily_errors = (
        raw_errors[2],
        raw_errors[4],
        *(e[1 + i % 2] for i, e in enumerate(adjusted_errors)),
    )
    best_errors = np.fmin.reduce(np.stack(daily_errors, 1)[..., :DAILY_ANALOG_COUNT], -1)
    best_errors = np.column_stack([best_errors, np.fmin.reduce(raw_errors[2], -1)])
    features = [
        *raw_errors,
        history.encode_magnitude(compute_mean(np.abs(errors[..., -9:]))),
        *np.moveaxis(history.encode_difference(mean_errors), -1, 0),
        *np.concatenate(adjusted_errors),
        history.encode_magnitude(compute_median(np.abs(errors))),
        history.encode_difference(compute_mean(future) - compute_mean(recent)),
        history.encode_magnitude(compute_mean(np.abs(np.diff(past)))),
        history.encode_magnitude(compute_mean(np.abs(past[..., -day_steps:] - future))),
        history.encode_magnitude(average_spans(np.abs(np.diff(past[..., -5:])), (4,))[..., 0]),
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


def _find_neighbors(history: History) -> Indexes:
    """Return the columns whose preceding loads are closest to the newest ones."""
    loads, day_steps = history.past_loads, history.windows.day_steps
    start, stop = history.spans[-1] - 1, loads.shape[1] - _MIN_NEIGHBOR_AGE
    # Among equally close moments, prefer newer ones and those at a similar time of day.
    ages = (loads.shape[1] - 1 - np.arange(start, stop)) / day_steps
    penalties = 0.01 * ages + 0.3 * np.abs(np.sin(np.pi * ages))
    distances = history.units[:, None] * penalties.astype(np.float32)
    buffer = np.empty_like(distances)
    for lag, weight in enumerate(_NEIGHBOR_LAG_WEIGHTS):
        newest = loads[:, -1 - lag, None]
        np.subtract(loads[:, start - lag : stop - lag], newest, out=buffer)
        np.fmin(np.abs(buffer, out=buffer), _MAX_DIFFERENCE, out=buffer)
        buffer *= weight
        distances += buffer
    distances[np.isnan(loads[:, start:stop])] = np.inf
    return start + np.argpartition(distances, NEIGHBOR_COUNT)[:, :NEIGHBOR_COUNT]
