"""Selects the likely overloads among the forecasts of a listing."""

from dataclasses import dataclass

from msgspec import Struct

from meshfl.client.schema import DEFAULT_MIN_PROBABILITY, Forecast, Overload, Probability


class OverloadQuery(Struct):
    min_probability: Probability = DEFAULT_MIN_PROBABILITY


@dataclass
class OverloadSelector:
    min_probability: float
    # As in schema.NodeOverloads, for the forecasts so far.
    assessed_count: int = 0
    stale_count: int = 0

    def select_overloads(self, forecasts: list[Forecast]) -> list[Overload]:
        overloads = []
        for forecast in forecasts:
            if (probability := forecast.overload_probability) is None:
                continue
            self.assessed_count += 1
            self.stale_count += forecast.stale
            if probability >= self.min_probability:
                overloads.append(_describe_overload(forecast, probability))
        return overloads


def _describe_overload(forecast: Forecast, probability: float) -> Overload:
    assert forecast.rating_kw is not None
    highest_kw, lowest_kw = max(forecast.upper_kw), min(forecast.lower_kw)
    is_export = -lowest_kw > highest_kw
    lead = forecast.lower_kw.index(lowest_kw) if is_export else forecast.upper_kw.index(highest_kw)
    return Overload(
        device_id=forecast.device_id,
        overload_probability=probability,
        rating_kw=forecast.rating_kw,
        peak_kw=forecast.peak_kw,
        peak_upper_kw=forecast.peak_upper_kw,
        direction="export" if is_export else "import",
        timestamp=forecast.timestamps[lead],
        origin=forecast.origin,
        stale=forecast.stale,
        stale_reason=forecast.stale_reason,
    )
