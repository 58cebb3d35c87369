"""Two ways to follow a step on single households sooner, and what they cost without a step.

Each design prints the median of forecast / (gain * undisturbed forecast) two hours after
a step by each gain, and the held-out error of the median over that of the product.
"""

import argparse
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import numpy as np
from threadpoolctl import threadpool_limits

from meshfl.learning import anomalies
from meshfl.learning.arrays import compute_moving_mean, stack_shifts
from meshfl.learning.calendar import count_slots
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.fleet import open_fleet
from meshfl.report.served_replay import replay_served_loads

GAINS = (3, 0.3, 10)


def forecast_as_served(settings, series, origins):
    """Return [mean or median, horizon, origin]."""
    return np.array(replay_served_loads(settings, series, origins, None))[:2, 0]


def forecast_with_narrow_band(margin, settings, series, origins):
    """Narrow the band, and scale the median day of an irregular load too."""
    values = {"BAND_MARGIN": margin, "MIN_BAND_MULTIPLE": margin, "MAX_REGULAR_DEVIATION": np.inf}
    with patch.multiple(anomalies, MAX_VISIBLE_WIDTHS=10, **values):
        return forecast_as_served(settings, series, origins)


def forecast_with_energy_test(share, settings, series, origins):
    """Scale the mean day where the last two hours are among the device's most extreme `share`."""
    loads, slot_count = series.values, count_slots(settings.step_seconds)
    days = loads[0, : origins.start // slot_count * slot_count].reshape(-1, slot_count)
    usual = np.resize(days[-28:].mean(axis=0), loads.shape)
    floor, width = 0.01 * days.mean(), slot_count // 12
    scores = compute_moving_mean(np.log((np.abs(loads) + floor) / (usual + floor)), width)[0]
    low, high = np.quantile(scores[: origins.start], [share / 2, 1 - share / 2])
    ratios = compute_moving_mean(loads, width) / (compute_moving_mean(usual, width) + floor)
    scaled = stack_shifts(usual[0, 1:], settings.horizon)[:, origins] * ratios[0, origins]
    is_extreme = (scores[origins] < low) | (scores[origins] > high)
    return np.where(is_extreme, scaled, forecast_as_served(settings, series, origins))


DESIGNS = {
    "product": forecast_as_served,
    "band margin 0.6": partial(forecast_with_narrow_band, 0.6),
    "band margin 0.3": partial(forecast_with_narrow_band, 0.3),
    "energy test, 2%": partial(forecast_with_energy_test, 0.02),
    "energy test, 20%": partial(forecast_with_energy_test, 0.2),
}


def measure_device(forecast, settings, series, origins, origin: int) -> list[float]:
    """Return the error without a step, then the ratio for each of GAINS."""
    targets = stack_shifts(series.values[0, 1:], settings.horizon)[:, origins]
    error = np.abs(forecast(settings, series, origins)[1] - targets).mean() / series.values.mean()
    results, step = [error], range(origin, origin + 1)
    undisturbed = forecast_as_served(settings, series, step)[0].sum()
    for gain in GAINS:
        values = series.values.copy()
        values[:, origin + 1 - 7200 // settings.step_seconds :] *= gain
        disturbed = forecast(settings, replace(series, values=values), step)[0].sum()
        results.append(disturbed / (gain * undisturbed + 1e-9))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", metavar="FLEET", help="households without gaps")
    fleet = open_fleet(parser.parse_args().fleet)
    threadpool_limits(1)
    settings = FleetSettings(fleet_id="", step_seconds=fleet.step_seconds)
    start = fleet.get_train_step_count(0.6)
    origins, random = range(start, start + 384), np.random.default_rng(0)
    sample = [fleet.load_series([row]) for row in range(0, len(fleet.device_ids), 6)]
    cases = [(s, int(random.choice(origins))) for s in sample if s.values[:, :start].mean() > 0]
    errors = {}
    for name, forecast in DESIGNS.items():
        results = np.array([measure_device(forecast, settings, s, origins, o) for s, o in cases])
        errors[name], ratios = results[:, 0].mean(), np.median(results[:, 1:], axis=0)
        listing = ", ".join(f"x{g} {ratio:.2f}" for g, ratio in zip(GAINS, ratios, strict=True))
        print(f"{name}: {listing}; error {errors[name] / errors['product'] - 1:+.1%}", flush=True)


if __name__ == "__main__":
    main()
