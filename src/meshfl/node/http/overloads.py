"""Selects the likely overloads among the forecasts of a listing."""

from dataclasses import dataclass

from msgspec import Struct

from meshfl.client.schema import DEFAULT_MIN_PROBABILITY, Forecast, Overload, Probability
from meshfl.learning.peaks import Peak


class OverloadQuery(Struct):
    min_probability: Probability = DEFAULT_MIN_PROBABILITY


@dataclass
class OverloadSelector:
    min_probability: float
    # As in schema.NodeOverloads, for the forecasts so far.
    assessed_count: int = 0
    stale_count: int = 0

    def select_overloads(self, forecasts: list[tuple[Forecast, Peak]]) -> list[Overload]:
        overloads = []
        for forecast, peak in forecasts:
            if (probability := forecast.overload_probability) is None:
                continue
            self.assessed_count += 1
            self.stale_count += forecast.stale
            if probability >= self.min_probability:
                overloads.append(_describe_overload(forecast, peak, probability))
        return overloads


def _describe_overload(forecast: Forecast, peak: Peak, probability: float) -> Overload:
    rating_kw = forecast.rating_kw
    assert rating_kw is not None
    # A likely overload in one direction outranks a larger but unlikely one in the other.
    is_export = (-peak.trough_median_kw > rating_kw, -peak.trough_lower_kw) > (
        peak.median_kw > rating_kw,
        peak.upper_kw,
    )
    is_excluded = abs(peak.unusual_kw) > rating_kw >= max(peak.upper_kw, -peak.trough_lower_kw)
    if is_excluded:
        # Only the newest reading shows this overload, which is under way.
        is_export = peak.unusual_kw < 0
    bounds_kw = [-kw for kw in forecast.lower_kw] if is_export else forecast.upper_kw
    peak_time = forecast.timestamps[bounds_kw.index(max(bounds_kw))]
    steps = zip(forecast.timestamps, forecast.lower_kw, forecast.upper_kw, strict=True)
    onsets = (time for time, lower_kw, upper_kw in steps if max(-lower_kw, upper_kw) > rating_kw)
    return Overload(
        device_id=forecast.device_id,
        overload_probability=probability,
        rating_kw=rating_kw,
        peak_kw=peak.trough_median_kw if is_export else peak.median_kw,
        peak_upper_kw=peak.trough_lower_kw if is_export else peak.upper_kw,
        direction="export" if is_export else "import",
        timestamp=peak_time,
        origin=forecast.origin,
        stale=forecast.stale,
        stale_reason=forecast.stale_reason,
        onset=forecast.timestamps[0] if is_excluded else next(onsets, peak_time),
    )
