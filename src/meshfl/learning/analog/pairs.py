"""What followed each analog at each lead. Arrays are [row, lead, analog] unless noted."""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from meshfl.learning.analog.analogs import FACTOR_COUNT, SHIFT_COUNT, Analogs
from meshfl.learning.analog.experts import SameDays
from meshfl.learning.analog.history import History, clip_scaled_loads, take_columns
from meshfl.learning.analog.reductions import compute_quantiles, fill_missing
from meshfl.learning.analog.windows import Indexes
from meshfl.learning.arrays import Floats

FORM_COUNT = 2 + SHIFT_COUNT + FACTOR_COUNT
PAIR_FEATURE_COUNT = 17


class Pairs(NamedTuple):
    # The columns of the targets, [row, lead, 1], and of the analogs' counterparts.
    targets: Indexes
    columns: Indexes
    # [row, lead, 1]: the steps from each target back to the newest past step at its time of day.
    day_lags: Indexes
    # The compressed loads at `columns`, and whether their day has the type of the target's.
    loads: Floats
    is_same_type: NDArray[np.bool_]


def select_pairs(history: History, analogs: Analogs, leads: Indexes) -> Pairs:
    windows, leads = history.windows, leads[..., None]
    targets, columns = windows.origin_column + leads, analogs.columns[:, None] + leads
    return Pairs(
        targets,
        columns,
        -(-leads // windows.day_steps) * windows.day_steps,
        take_columns(history.loads, columns),
        take_columns(windows.is_rest_day, columns) == take_columns(windows.is_rest_day, targets),
    )


def build_forms(history: History, analogs: Analogs, pairs: Pairs) -> Floats:
    """Return [row, lead, form, analog]. Where a load is missing, its forms are the newest load."""
    loads, own_previous, previous = (
        take_columns(history.scaled_loads, columns)[:, :, None]
        for columns in (
            pairs.columns,
            pairs.targets - pairs.day_lags,
            pairs.columns - pairs.day_lags,
        )
    )
    # This shift differs by time of day, as that of a new solar plant does.
    day_shifts = fill_missing(own_previous - previous)
    shifts, factors = analogs.shifts[:, None], analogs.factors[:, None]
    forms = np.concatenate([loads, loads + day_shifts, loads + shifts, loads * factors], 2)
    np.arcsinh(clip_scaled_loads(forms), out=forms)
    np.copyto(forms, history.newest[..., None, None], where=loads != loads)
    return forms


def describe_pairs(
    history: History, analogs: Analogs, pairs: Pairs, same_days: SameDays, regression: Floats
) -> list[ArrayLike]:
    """Return the pair features. `regression` is a forecast, [row, lead]."""
    loads, columns, weekdays = pairs.loads, pairs.columns, history.windows.weekdays
    before, after, previous, own_previous = (
        take_columns(history.loads, indexes)
        for indexes in (
            columns - 1,
            columns + 1,
            columns - pairs.day_lags,
            pairs.targets - pairs.day_lags,
        )
    )
    newest_day = history.past_loads[:, -history.spans[-1] :]
    low, high = compute_quantiles(newest_day, [0.03, 0.97])[..., None, None]
    deviations = history.encode_difference(loads - same_days.typical[..., None])
    previous_errors = history.encode_difference(own_previous - previous)

    def encode_distance(forecasts: Floats) -> Floats:
        return history.encode_magnitude(np.abs(loads - forecasts[..., None]))

    return [
        pairs.is_same_type,
        take_columns(weekdays, columns) == take_columns(weekdays, pairs.targets),
        same_days.recencies,
        encode_distance(same_days.newest),
        deviations,
        np.abs(deviations),
        history.encode_difference(loads - history.newest[..., None]),
        history.encode_difference(loads - take_columns(history.loads, analogs.columns)[:, None]),
        encode_distance(same_days.recent),
        encode_distance(regression),
        history.encode_difference((before + after) / 2 - loads),
        history.encode_difference(loads - previous),
        previous_errors,
        np.abs(previous_errors),
        history.encode_difference(loads - loads.clip(low, high)),
        (loads == before) | (loads == after),
        loads != loads,
    ]
