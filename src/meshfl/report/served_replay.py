"""Replays the serving path over many origins at once, with no reading after each origin."""

from dataclasses import replace

import numpy as np

from meshfl.learning import forecaster as pipeline
from meshfl.learning.arrays import Records, stack_records
from meshfl.learning.correction import LoadDistribution
from meshfl.learning.forecaster import Forecaster
from meshfl.learning.short_history import count_required_readings, forecast_short_history
from meshfl.learning.stages import run_stages
from meshfl.learning.window import HISTORY_STEPS, WINDOW_STEPS, slice_batch
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.series import SeriesBatch

# The replay fits the band after this many steps, about as often as a device.
_BAND_LIFETIME_STEPS = 96
# To save time, it fits the correction only after this many, or once the readings have doubled or
# their mean has moved by a tenth.
_CORRECTION_LIFETIME_STEPS = 10 * _BAND_LIFETIME_STEPS


def replay_served_loads(
    settings: FleetSettings, series: SeriesBatch, origins: range, forecaster: Forecaster | None
) -> LoadDistribution:
    """Return the forecasts in kW from the columns `origins` of `series`."""
    series = replace(series, values=pipeline.round_readings(series.values))
    shape = len(LoadDistribution._fields), len(series.values), settings.horizon, len(origins)
    loads = np.empty(shape, np.float32)
    window_steps = pipeline.limit_step_count(WINDOW_STEPS, settings)
    history_steps = pipeline.limit_step_count(HISTORY_STEPS, settings)
    corrections: dict[int, Records] = {}
    expiry_steps, units = [0] * len(series.values), np.zeros(len(series.values))
    for start in origins[::_BAND_LIFETIME_STEPS]:
        results = loads[..., start - origins.start :][..., :_BAND_LIFETIME_STEPS]
        origin_count = results.shape[-1]
        batch = slice_batch(series, slice(None), start + 1 - window_steps, start + origin_count)
        bands = {}
        for row, values in enumerate(batch.values):
            reading_count = int(np.isfinite(values[:-origin_count]).sum())
            if reading_count < count_required_readings(settings):
                results[:, row, None] = forecast_short_history(settings, values, origin_count)
                continue
            past = slice_batch(series, slice(row, row + 1), start - history_steps, start)
            history = pipeline.trim_history(past)
            bands[row] = band = pipeline.fit_band(settings, history)
            if start >= expiry_steps[row] or not np.isclose(band["unit"][0], units[row], rtol=0.1):
                units[row] = band["unit"][0]
                corrections[row] = pipeline.fit_correction(settings, history, band, forecaster)
                expiry_steps[row] = start + min(reading_count, _CORRECTION_LIFETIME_STEPS)
        if rows := list(bands):
            stages = pipeline.forecast_loads(
                settings,
                replace(batch, values=batch.values[rows]),
                stack_records(list(bands.values())),
                stack_records([corrections[row] for row in rows]),
                forecaster,
                origin_count,
            )
            results[:, rows] = run_stages(stages)
    return LoadDistribution(*loads)
