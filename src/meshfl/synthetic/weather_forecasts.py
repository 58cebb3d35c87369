"""Forecasts of the generated weather, with errors like those of a weather service."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from meshfl.weather.issues import MAX_LEAD_HOURS

Values = Mapping[str, NDArray[np.float64]]

ISSUE_INTERVAL_HOURS = 6
# By variable: the standard deviation of the error at a lead of 12 hours, in K, as a share of the
# value and in m/s; and its correlation time in hours.
FORECAST_ERRORS = {
    "temperature_c": (1.5, 12),
    "irradiance_w_m2": (0.25, 6),
    "wind_speed_m_s": (1.2, 6),
}
# The error is this fraction of that at a lead of 0, and grows linearly.
INITIAL_ERROR_FRACTION = 0.8
# The share of the error's variance that all issues for one hour have in common.
PERSISTENT_SHARE = 0.5


def simulate_forecasts(
    values: Values, random: np.random.Generator
) -> tuple[NDArray[np.int64], dict[str, NDArray[np.float64]]]:
    """`values` is [zone, hour]. Return the hours as [issue, lead], and [zone, issue, lead].

    A forecast past the last hour is NaN.
    """
    zone_count, hour_count = next(iter(values.values())).shape
    leads = np.arange(MAX_LEAD_HOURS)
    hours = np.arange(0, hour_count, ISSUE_INTERVAL_HOURS)[:, None] + leads
    growth = INITIAL_ERROR_FRACTION + (1 - INITIAL_ERROR_FRACTION) * leads / 12
    forecasts = {}
    for name, actual in values.items():
        deviation, correlation_hours = FORECAST_ERRORS[name]
        padded = np.pad(actual, [(0, 0), (0, MAX_LEAD_HOURS)], constant_values=np.nan)
        persistent = _draw_errors(padded.shape, correlation_hours, random)[:, hours]
        own = _draw_errors((zone_count, *hours.shape), correlation_hours, random)
        errors = np.sqrt(PERSISTENT_SHARE) * persistent + np.sqrt(1 - PERSISTENT_SHARE) * own
        errors *= deviation * growth
        if name == "irradiance_w_m2":
            forecasts[name] = (padded[:, hours] * (1 + errors)).clip(0, 1400)
        else:
            minimum = 0 if name == "wind_speed_m_s" else -np.inf
            forecasts[name] = (padded[:, hours] + errors).clip(minimum)
    return hours, forecasts


def _draw_errors(
    shape: tuple[int, ...], correlation_hours: float, random: np.random.Generator
) -> NDArray[np.float64]:
    """Return a first-order autoregression along the last axis, with a variance of 1."""
    errors, decay = random.standard_normal(shape), np.exp(-1 / correlation_hours)
    for hour in range(1, shape[-1]):
        errors[..., hour] = (
            decay * errors[..., hour - 1] + np.sqrt(1 - decay**2) * errors[..., hour]
        )
    return errors
