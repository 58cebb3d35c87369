"""Features of the target's time and of the history. Each one broadcasts to [row, lead]."""

import numpy as np
from numpy.typing import ArrayLike

from meshfl.learning.analog.experts import Regressions, SameDays
from meshfl.learning.analog.history import History, take_columns
from meshfl.learning.analog.reductions import average_spans, count_values, split_columns
from meshfl.learning.analog.windows import Indexes, Windows
from meshfl.learning.arrays import Floats, count_steps


def describe_calendar(windows: Windows, leads: Indexes) -> list[ArrayLike]:
    day_steps, targets = windows.day_steps, windows.origin_column + leads
    angles = 2 * np.pi * ((windows.local_origins[:, None] + leads) % day_steps) / day_steps
    next_days = np.minimum(targets + day_steps, windows.loads.shape[1] - 1)
    return [
        np.log(leads) / 2 - 1,
        2 / leads,
        leads / day_steps,
        np.log(day_steps / 48) / 2,
        np.sin(angles),
        np.cos(angles),
        *(take_columns(windows.is_rest_day, c) for c in (targets - day_steps, targets, next_days)),
        windows.is_rest_day[:, windows.origin_column, None],
        take_columns(windows.is_holiday, targets),
    ]


def describe_newest_loads(history: History, quantiles: Floats) -> list[ArrayLike]:
    """`quantiles` is that of Regressions."""
    past, newest, spans = history.past_loads, history.newest, history.spans
    counts = count_steps(past == past)[:, None]
    changes = np.diff(past[:, -spans[-1] - 1 :])
    # Three steps in four repeat their predecessor if an hourly meter is in a 15-minute fleet.
    repeat_shares = count_steps(changes == 0) / (count_values(changes) + 0.01)
    lagged = past[:, [-1, -2, -3, -5]]
    excess = lagged - lagged.clip(quantiles[1], quantiles[-2])
    return [
        np.log(history.units[:, None]) / 2 + 1,
        np.log1p(counts) / 2 - 3,
        np.log1p(history.gap_steps),
        np.arcsinh(newest),
        newest == 0,
        np.log(count_steps(past == 0)[:, None] / (counts + 1) + 0.01) / 2 + 2,
        np.log1p(np.argmax(past[:, ::-1] != newest, axis=1, keepdims=True)) - 0.7,
        -np.log(1.1 - repeat_shares[:, None]),
        *split_columns(history.encode_difference(changes[:, -2:])),
        *split_columns(history.encode_magnitude(average_spans(np.abs(changes), spans[2:]))),
        *split_columns(history.encode_difference(excess)),
        history.encode_difference(newest - quantiles[2]),
        *(history.encode_magnitude(width) for width in np.diff(quantiles, axis=0)),
    ]


def describe_experts(
    history: History, regressions: Regressions, same_days: SameDays
) -> list[ArrayLike]:
    """Describe how regular the load is, and how far it has lately been from its baseline."""
    period = history.spans[-1]
    spans = *history.spans[3:], 3 * period, 8 * period
    anomalies = regressions.anomalies[:, -spans[-1] :]
    anomaly_model, level_model = regressions.anomaly_model, regressions.level_model
    return [
        np.log1p(same_days.counts) - 2,
        history.encode_magnitude(same_days.ranges),
        history.encode_difference(same_days.newest - same_days.typical),
        *split_columns(history.encode_difference(anomalies[:, -2:])),
        *split_columns(history.encode_difference(average_spans(anomalies, spans[:-1]))),
        *split_columns(history.encode_magnitude(average_spans(np.abs(anomalies), spans))),
        history.encode_magnitude(anomaly_model.deviations),
        history.encode_magnitude(level_model.deviations),
        2 * anomaly_model.correlations,
        2 * level_model.correlations,
        *split_columns(3 * anomaly_model.seasonal_correlations),
        2 * level_model.seasonal_correlations[:, :1],
    ]
