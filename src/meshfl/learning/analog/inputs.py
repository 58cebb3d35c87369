"""Builds the scale-free inputs of the network. No input depends on a load after the origin."""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from meshfl.learning.analog.analogs import (
    DAILY_ANALOG_COUNT,
    FACTOR_COUNT,
    SHIFT_COUNT,
    Analogs,
    select_analogs,
)
from meshfl.learning.analog.autoregression import compute_baseline, forecast_series
from meshfl.learning.analog.history import (
    History,
    clip_scaled_loads,
    compress_history,
    take_columns,
)
from meshfl.learning.analog.reductions import (
    average_spans,
    compute_mean,
    compute_median,
    compute_quantiles,
    count_values,
    fill_missing,
    stack_features,
)
from meshfl.learning.analog.windows import Indexes, Windows
from meshfl.learning.arrays import Floats

FORM_COUNT = 2 + SHIFT_COUNT + FACTOR_COUNT
PAIR_FEATURE_COUNT = 17
SIMPLE_EXPERT_COUNT = 13
LEAD_FEATURE_COUNT = 63
# The cluster's model is scored on this many of the newest steps, at the first lead and at this one.
MODEL_SCORED_STEPS, MODEL_SCORED_LEAD = 20, 4


class ModelForecasts(NamedTuple):
    """The forecasts of the cluster's model in kW. NaN means that there is none."""

    # [row, lead]
    future: Floats
    # [row, 2, MODEL_SCORED_STEPS]: of the newest steps, at the two scored leads.
    past: Floats


class Inputs(NamedTuple):
    # [row, feature, analog]
    analog_features: Floats
    # [row, analog]: weights for the mean over the analogs.
    analog_weights: Floats
    # [row, lead, feature, analog]. The last feature is 1 where the analog has no load at the lead.
    pair_features: Floats
    # [row, lead, form, analog]: the compressed load after the analog. The first form is unchanged,
    # and the others are shifted or multiplied to match the newest loads.
    forms: Floats
    # [row, lead, expert]: compressed forecasts that need no parameters.
    simple_experts: Floats
    # [row, lead, feature]
    lead_features: Floats
    # [row], as in History.
    units: Floats
    scales: Floats


def select_model_forecasts(forecasts: Floats) -> ModelForecasts:
    """`forecasts` is [row, horizon, origin], and its last origin is that of the row."""
    leads = 1, min(MODEL_SCORED_LEAD, forecasts.shape[1])
    past = [forecasts[:, lead - 1, -lead - MODEL_SCORED_STEPS : -lead] for lead in leads]
    return ModelForecasts(forecasts[:, :, -1], np.stack(past, 1))


@np.errstate(invalid="ignore", divide="ignore", over="ignore")
def build_inputs(windows: Windows, leads: Indexes, model: ModelForecasts | None = None) -> Inputs:
    """`leads` is [row, lead], in columns after the origin."""
    history = compress_history(windows)
    analogs = select_analogs(history)
    origin, day_steps, spans = windows.origin_column, windows.day_steps, history.spans
    past, newest = history.past_loads, history.newest
    recent = past[:, -spans[-1] :]
    targets, analog_targets = origin + leads, analogs.columns[:, None] + leads[..., None]
    continuations = take_columns(history.loads, analog_targets)
    is_same_type = (
        take_columns(windows.is_rest_day, analog_targets)
        == take_columns(windows.is_rest_day, targets)[..., None]
    )

    quantiles = fill_missing(compute_quantiles(past, [0.005, 0.1, 0.5, 0.9, 0.995]))[..., None]
    baseline = compute_baseline(history, quantiles[2])
    profile, anomalies = take_columns(baseline, targets), past - baseline[:, : origin + 1]
    level = fill_missing(compute_median(past[:, -3 * spans[-1] :])[:, None], newest)
    anomaly_model = forecast_series(anomalies, leads, 7 * day_steps)
    level_model = forecast_series(past - level, leads, 3 * day_steps)
    regression = profile + anomaly_model.forecasts

    same_days = np.where(is_same_type, continuations, np.float32(np.nan))[..., :DAILY_ANALOG_COUNT]
    low, typical, high = compute_quantiles(same_days, [0.2, 0.5, 0.8])
    typical = fill_missing(typical, profile)
    ranks = np.cumsum(same_days == same_days, -1, np.float32)
    newest_days = np.stack([np.argmax(ranks > rank, -1) for rank in range(3)], -1)
    newest_days = np.take_along_axis(same_days, newest_days, -1)
    last_day = fill_missing(newest_days[..., 0], typical)
    recent_days = fill_missing(compute_median(newest_days), typical)
    recencies = np.zeros_like(continuations)
    recencies[..., :DAILY_ANALOG_COUNT] = 2 * (same_days == same_days) / ranks
    lagged = [fill_missing(past[:, -1 - lag, None], newest) for lag in (1, 2, 3)]
    model_loads, model_features = _describe_model(history, model)
    simple_experts = [
        newest,
        lagged[0],
        newest + (newest - lagged[1]) * (2 - 2 * np.float32(0.75) ** leads.astype(np.float32)),
        *(fill_missing(compute_median(recent[:, -span:])[:, None], newest) for span in spans[3:]),
        typical,
        recent_days,
        last_day,
        fill_missing(continuations[..., 0], typical),
        profile,
        regression,
        level + level_model.forecasts,
        fill_missing(model_loads, regression),
    ]

    before, after = (take_columns(history.loads, analog_targets + offset) for offset in (-1, 1))
    # The newest load at each lead's time of day, and the load equally long before each analog's.
    day_lags = -(-leads // day_steps) * day_steps
    previous_columns = targets - day_lags, analog_targets - day_lags[..., None]
    own_previous, analog_previous = (take_columns(history.loads, c) for c in previous_columns)
    previous_errors = history.encode_difference(own_previous[..., None] - analog_previous)
    recent_low, recent_high = compute_quantiles(recent, [0.03, 0.97])[..., None, None]
    deviations = history.encode_difference(continuations - typical[..., None])
    analog_origins = take_columns(history.loads, analogs.columns)[:, None]
    pair_features = [
        is_same_type,
        take_columns(windows.weekdays, analog_targets)
        == take_columns(windows.weekdays, targets)[..., None],
        recencies,
        history.encode_magnitude(np.abs(continuations - last_day[..., None])),
        deviations,
        np.abs(deviations),
        history.encode_difference(continuations - newest[..., None]),
        history.encode_difference(continuations - analog_origins),
        history.encode_magnitude(np.abs(continuations - recent_days[..., None])),
        history.encode_magnitude(np.abs(continuations - regression[..., None])),
        history.encode_difference((before + after) / 2 - continuations),
        history.encode_difference(continuations - analog_previous),
        previous_errors,
        np.abs(previous_errors),
        history.encode_difference(continuations - continuations.clip(recent_low, recent_high)),
        (continuations == before) | (continuations == after),
        continuations != continuations,
    ]

    correlations = anomaly_model.correlations
    lead_features = [
        *_describe_calendar(windows, leads),
        *_describe_newest_loads(history, quantiles),
        np.log1p(count_values(same_days)) - 2,
        history.encode_magnitude(high - low),
        history.encode_difference(last_day - typical),
        *history.encode_difference(anomalies[:, -2:]).T[..., None],
        *history.encode_difference(average_spans(anomalies, (*spans[3:], 3 * spans[4]))).T[
            ..., None
        ],
        *history.encode_magnitude(
            average_spans(np.abs(anomalies), (*spans[3:], 3 * spans[4], 8 * spans[4]))
        ).T[..., None],
        history.encode_magnitude(anomaly_model.deviations),
        history.encode_magnitude(level_model.deviations),
        2 * take_columns(correlations, leads),
        2 * take_columns(level_model.correlations, leads),
        *(3 * correlations[:, day_count * day_steps, None] for day_count in (1, 7)),
        2 * level_model.correlations[:, day_steps, None],
        *analogs.best_errors.T[..., None],
        model_loads == model_loads,
        *model_features,
    ]
    return Inputs(
        analog_features=analogs.features,
        analog_weights=analogs.overlaps / (analogs.overlaps.sum(1, keepdims=True) + 0.1),
        pair_features=stack_features(pair_features, continuations.shape, 2),
        forms=_build_forms(history, analogs, analog_targets, previous_columns),
        simple_experts=stack_features(simple_experts, leads.shape, 2),
        lead_features=stack_features(lead_features, leads.shape, 2),
        units=history.units,
        scales=history.scales,
    )


def _build_forms(
    history: History,
    analogs: Analogs,
    analog_targets: Indexes,
    previous_columns: tuple[Indexes, Indexes],
) -> Floats:
    loads = take_columns(history.scaled_loads, analog_targets)[:, :, None]
    own, analog = (take_columns(history.scaled_loads, columns) for columns in previous_columns)
    day_shifts = fill_missing(own[..., None] - analog)[:, :, None]
    shifts, factors = analogs.shifts[:, None], analogs.factors[:, None]
    forms = np.concatenate([loads, loads + day_shifts, loads + shifts, loads * factors], 2)
    np.arcsinh(clip_scaled_loads(forms), out=forms)
    np.copyto(forms, history.newest[..., None, None], where=loads != loads)
    return forms


def _describe_calendar(windows: Windows, leads: Indexes) -> list[ArrayLike]:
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


def _describe_newest_loads(history: History, quantiles: Floats) -> list[ArrayLike]:
    """`quantiles` is [5, row, 1], with the median in the middle."""
    past, newest, spans = history.past_loads, history.newest, history.spans
    counts = count_values(past)[:, None]
    changes = np.diff(past[:, -spans[-1] - 1 :])
    lagged = past[:, [-1, -2, -3, -5]]
    excess = lagged - lagged.clip(quantiles[1], quantiles[-2])
    return [
        np.log(history.units[:, None]) / 2 + 1,
        np.log1p(counts) / 2 - 3,
        np.log1p(history.gap_steps),
        np.arcsinh(newest),
        newest == 0,
        np.log(np.count_nonzero(past == 0, axis=1, keepdims=True) / (counts + 1) + 0.01) / 2 + 2,
        np.log1p(np.argmax(past[:, ::-1] != newest, axis=1, keepdims=True)) - 0.7,
        -np.log(
            1.1
            - np.count_nonzero(changes == 0, axis=1, keepdims=True)
            / (count_values(changes)[:, None] + 0.01)
        ),
        *history.encode_difference(changes[:, -2:]).T[..., None],
        *history.encode_magnitude(average_spans(np.abs(changes), spans[2:])).T[..., None],
        *history.encode_difference(excess).T[..., None],
        history.encode_difference(newest - quantiles[2]),
        *(history.encode_magnitude(width) for width in np.diff(quantiles, axis=0)),
    ]


def _describe_model(history: History, model: ModelForecasts | None) -> tuple[Floats, list[Floats]]:
    """Return the model's compressed forecasts, and features of its recent errors."""
    if model is None:
        missing = np.full_like(history.newest, np.nan)
        return missing, [missing] * 3
    loads = np.arcsinh(clip_scaled_loads(model.future / history.scales[:, None]))
    past = np.arcsinh(clip_scaled_loads(model.past / history.scales[:, None, None]))
    errors = history.past_loads[:, None, -MODEL_SCORED_STEPS:] - past
    magnitudes = history.encode_magnitude(compute_mean(np.abs(errors)))
    return loads, [*magnitudes.T[..., None], history.encode_difference(errors[:, 0, -1:])]
