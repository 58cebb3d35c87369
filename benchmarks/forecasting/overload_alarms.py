"""Coverage of the served peaks, and recall and precision of overload alarms, on held-out origins.

    python benchmarks/forecasting/overload_alarms.py FLEET --horizon 96

The forecasts are those of served_accuracy.py. A device's rating is a quantile of its
daily peaks of absolute load in the training range. An overload is any absolute load above the
rating within the horizon. Origins with a gap in their horizon are omitted.
"""

import argparse
import sys
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.forecasting.forecast_accuracy import TRAIN_FRACTION, load_workload
from benchmarks.forecasting.served_accuracy import OriginSample, simulate_models
from meshfl.learning.calendar import count_slots
from meshfl.readings.fleet import open_fleet

PROBABILITY_BINS = [0, 0.1, 0.3, 0.5, 0.7, 0.9, 1.01]


def compute_ratings(sample, quantile, train_fraction):
    """Return the rating of each origin's device."""
    slot_count = count_slots(sample.fleet.step_seconds)
    day_count = sample.fleet.get_train_step_count(train_fraction) // slot_count
    days = np.abs(sample.loads[:, : day_count * slot_count]).reshape(-1, day_count, slot_count)
    return np.nanquantile(np.fmax.reduce(days, axis=2), quantile, axis=1)[sample.rows]


def print_coverage(forecasts, peaks):
    estimates = {
        "peak_kw": [f.peak.median_kw for f in forecasts],
        "peak_upper_kw": [f.peak.upper_kw for f in forecasts],
        "highest upper_kw": [max(f.upper_kw) for f in forecasts],
    }
    shares = (f"{name} {np.mean(peaks <= values):.1%}" for name, values in estimates.items())
    print(f"  peaks covered by: {', '.join(shares)}")


def print_alarms(forecasts, ratings, is_overload):
    pairs = zip(forecasts, ratings, strict=True)
    probabilities = np.array([f.peak.compute_overload_probability(kw) for f, kw in pairs])
    alarms = {
        "load_kw": np.abs([f.load_kw for f in forecasts]).max(axis=1) > ratings,
        "upper_kw, lower_kw": np.abs([f.upper_kw + f.lower_kw for f in forecasts]).max(1) > ratings,
        **{f"probability >= {p}": probabilities >= p for p in (0.5, 0.3, 0.1)},
    }
    print(f"  {is_overload.sum()} overloads at {len(ratings)} origins")
    for name, is_alarm in alarms.items():
        hit_count = np.sum(is_alarm & is_overload)
        recall, precision = (
            hit_count / max(is_overload.sum(), 1),
            hit_count / max(is_alarm.sum(), 1),
        )
        print(f"  alarm by {name}: recall {recall:.0%}, precision {precision:.0%}")
    bins = np.digitize(probabilities, PROBABILITY_BINS)
    shares = (
        f"{probabilities[bins == b].mean():.2f}: {is_overload[bins == b].mean():.2f}"
        for b in np.unique(bins)
    )
    print(f"  share of overloads by mean probability: {', '.join(shares)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", type=open_fleet, metavar="FLEET")
    parser.add_argument("--horizon", type=int, default=96)
    parser.add_argument("--rounds", type=int, default=40)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--model", default="analog")
    parser.add_argument("--rating-quantile", type=float, default=0.9)
    parser.add_argument("--train-fraction", type=float, default=TRAIN_FRACTION)
    arguments = parser.parse_args()
    fleet, train_fraction = arguments.fleet, arguments.train_fraction
    sample = OriginSample(fleet, train_fraction)
    with threadpool_limits(1):
        settings, _ = load_workload(fleet, horizon=arguments.horizon, model=arguments.model)
        settings = replace(settings, train_fraction=train_fraction)
        models = simulate_models(fleet, settings, arguments.rounds, arguments.seed)
        forecasts = sample.list_forecasts(settings, models)
    actual = sample.get_actual_loads(arguments.horizon)
    (origins,) = np.isfinite(actual).all(axis=1).nonzero()
    forecasts, actual = [forecasts[origin] for origin in origins], actual[origins]
    ratings = compute_ratings(sample, arguments.rating_quantile, train_fraction)[origins]
    print_coverage(forecasts, actual.max(axis=1))
    print_alarms(forecasts, ratings, np.abs(actual).max(axis=1) > ratings)


if __name__ == "__main__":
    main()
