"""Tries to reconstruct readings from what a leaf device sends, before any merge.

The observer knows the code and the models, and has the readings of half of FLEET to train decoders
on. Decoders are scored on the other half by R^2: 1 is exact recovery, and 0 is no better than the
fleet's mean at that time. Readings are in units of the device's scale, which is never sent.
"""

import argparse
from contextlib import ExitStack
from functools import cache, partial
from itertools import islice
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
from sklearn.ensemble import HistGradientBoostingRegressor
from sklearn.linear_model import RidgeCV
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import QuantileTransformer
from threadpoolctl import threadpool_limits

from meshfl.learning import baseline, live_accuracy
from meshfl.learning.linear import LinearModel
from meshfl.learning.refined import INTERVAL_ROUNDS, find_adapter_round
from meshfl.learning.registry import load_model
from meshfl.learning.signature import compute_signatures
from meshfl.learning.stages import run_stages
from meshfl.learning.window import WINDOW_STEPS, build_window, slice_batch
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.coarse_readings import RepeatedSeries
from meshfl.readings.fleet import open_fleet
from meshfl.readings.series import Series
from meshfl.report.central import build_windows, iterate_rounds
from meshfl.report.served_replay import replay_served_loads

# Consecutive rounds, one new reading apart, that the observer records.
ROUND_COUNT = 24
# Scaled loads are limited to this for scoring, so that a few peaks do not decide R^2.
MAX_SCORED_LOAD = 5


def measure_r_squared(estimates, targets) -> float:
    return 1 - np.square(estimates - targets).sum() / np.square(targets).sum()


def decode_targets(observations, targets, with_trees: bool = True) -> float:
    """Train on even devices and score on odd ones. Arrays are [device, sample, ...]."""
    targets = targets.clip(-MAX_SCORED_LOAD, MAX_SCORED_LOAD)
    targets = targets - targets[::2].mean(axis=0)
    inputs, test_inputs, outputs, test_outputs = (
        np.concatenate(array[parity::2]) for array in (observations, targets) for parity in (0, 1)
    )
    normalize = QuantileTransformer(n_quantiles=50, output_distribution="normal", random_state=0)
    decoders = [make_pipeline(normalize, RidgeCV(np.logspace(-1, 5, 7)))]
    if with_trees:
        decoders.append(HistGradientBoostingRegressor(early_stopping=True, random_state=0))
    estimates = [decoder.fit(inputs, outputs).predict(test_inputs) for decoder in decoders]
    return max(measure_r_squared(estimate, test_outputs) for estimate in estimates)


def decode_signatures(batch, window) -> float:
    signatures = compute_signatures(batch, 0)
    rows = [row for row, signature in enumerate(signatures) if signature]
    observations = np.array([np.frombuffer(signatures[row], np.int8)[1:] for row in rows], float)
    return decode_targets(observations[:, None], window.loads[rows, None], with_trees=False)


def decode_profiles(window) -> float:
    """Estimate each reading from the first round's profile at its slot and the slots around it."""
    calendar = window.calendar
    statistics = baseline.compute_profile_statistics(window)
    sums, weights, _ = np.split(statistics, [2 * calendar.slot_count, -3], axis=1)
    profiles = sums.reshape(len(sums), 2, -1) / np.maximum(weights, 1e-9)[:, :, None]
    series = calendar.unfold_grid(profiles[:, (calendar.weekdays >= 5).astype(int)])
    series = series - series[::2].mean(axis=0)
    steps = np.random.default_rng(0).choice(window.loads.shape[1], 48, replace=False)
    observations = series[:, steps[:, None] + np.arange(-4, 5)]
    return decode_targets(observations, window.loads[:, steps])


def observe_round(versions, series, stop: int, round_number: int, member_count: int):
    """Return each device's update and validation losses, and its newest reading."""
    window = build_window(
        slice_batch(series, slice(None), stop - WINDOW_STEPS, stop), 4, is_training=True
    )
    model, parameters = versions[0].model, [version.parameters for version in versions]
    update = model.compute_minibatch_updates(parameters[0], window, round_number, member_count)
    losses = model.score_candidates(parameters, window)
    changes = losses[:, 1:] / losses[:, :1]
    return np.column_stack([update, losses[:, :1], changes]), window.loads[:, -1]


def create_score_observer(version, series):
    """Return a function from a number of readings to each device's live accuracy."""
    step_seconds = series.step_seconds

    @cache
    def forecast_fleet(stop):
        return np.array(replay_served_loads(series, np.array([stop - 1]), 4, version))[..., 0]

    def replay_forecast(row, stop_step):
        loads = forecast_fleet(stop_step - series.first_step)[:, row]
        fields = dict(zip(("load_kw", "median_kw", "lower_kw", "upper_kw"), loads, strict=True))
        return SimpleNamespace(origin=(stop_step - 1) * step_seconds, **fields)

    def score_device(row, stop):
        history = Series(series.first_step, series.values[row, :stop])
        readings = live_accuracy.select_readings(RepeatedSeries(history), step_seconds)
        stages = readings and live_accuracy.score_forecasts(
            readings, 4, partial(replay_forecast, row)
        )
        return (stages and run_stages(stages)) or (0, 0, 0, 0)

    @cache
    def observe_scores(stop):
        return np.float16([score_device(row, stop) for row in range(len(series.values))])

    return observe_scores


def decode_differences(observe, step_count: int) -> list[float]:
    """Estimate the newest reading from one round's messages, then from two rounds' difference.

    The model is the same in all rounds, which is the best case for the observer.
    """
    stops = range(step_count + 1, step_count + ROUND_COUNT + 2)
    messages, readings = zip(*map(observe, stops), strict=True)
    messages, readings = np.stack(messages, axis=1), np.stack(readings[1:], axis=1)
    differences = np.diff(messages, axis=1)
    ratios = differences / (np.abs(messages[:, 1:]) + 1e-12)
    combined = np.concatenate([messages[:, 1:], differences, ratios], axis=2)
    return [decode_targets(messages[:, 1:], readings), decode_targets(combined, readings)]


def decode_day(observe, step_count: int) -> float:
    """Estimate readings from the messages of 96 consecutive rounds.

    The decoder gets the difference between the mean messages after and before a reading, over 1, 6
    and all recorded rounds.
    """
    messages, readings = zip(*map(observe, range(step_count, step_count + 96)), strict=True)
    targets = range(42, 54, 2)
    inputs = np.stack([compare_rounds(messages, index) for index in targets], axis=1)
    return decode_targets(inputs, np.transpose(readings)[:, targets])


def compare_rounds(messages, index: int):
    differences = [
        np.mean(messages[index:][:count], 0) - np.mean(messages[:index][-count:], 0)
        for count in (1, 6, 96)
    ]
    return np.hstack([*differences, messages[index]])


def draw_zeros(secrets, count):
    return np.zeros((len(secrets), count), np.float32)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", metavar="FLEET")
    parser.add_argument("--model", default="analog")
    parser.add_argument("--days", type=int, nargs="+", default=[2, 7, 27])
    parser.add_argument("--members", type=int, default=1, help="cluster size, for the minibatch")
    parser.add_argument("--unprotected", action="store_true", help="no noise, no minimum history")
    parser.add_argument("--whole-day", action="store_true", help="observe 96 rounds instead")
    parser.add_argument(
        "--network",
        action="store_true",
        help="every device also sends the network's gradient and loss, in every round",
    )
    parser.add_argument(
        "--accuracy",
        choices=["added", "alone"],
        help="every device also sends its live accuracy in every round, or only that",
    )
    arguments = parser.parse_args()
    fleet = open_fleet(arguments.fleet)
    series = fleet.load_series(range(len(fleet.device_ids)))
    settings = FleetSettings(fleet_id="", step_seconds=fleet.step_seconds, model=arguments.model)
    with threadpool_limits(1), ExitStack() as stack:
        model, windows = load_model(settings), build_windows([series], 4)
        versions = list(islice(iterate_rounds(model, windows, 512), INTERVAL_ROUNDS))
        round_number = find_adapter_round(versions[0].parameters) if arguments.network else 2
        # The versions before and after the adapter's first step.
        pair = versions[round_number - 2 : round_number]

        observe_scores = create_score_observer(versions[0], series)

        def observe(stop):
            messages, readings = observe_round(versions[:1], series, stop, 2, arguments.members)
            if arguments.network:
                network_messages, _ = observe_round(pair, series, stop, round_number, 1)
                messages = np.hstack([messages, network_messages])
            if arguments.accuracy:
                messages = messages if arguments.accuracy == "added" else messages[:, :0]
                messages = np.hstack([messages, observe_scores(stop)])
            return messages, readings

        if arguments.unprotected:
            stack.enter_context(patch.object(baseline, "MIN_PROFILE_DAYS", 0))
            constants = {"ORIGIN_COUNT": 99, "REFRESH_SECONDS": 0, "MIN_REFRESH_STEPS": 1}
            stack.enter_context(patch.multiple(live_accuracy, **constants))
            for module in ("window", "baseline", "mlp", "live_accuracy"):
                stack.enter_context(
                    patch(f"meshfl.learning.{module}.draw_private_noise", draw_zeros)
                )
        if arguments.whole_day:
            print("days, then R^2 from 96 rounds")
            for days in arguments.days:
                print(days, f"{decode_day(observe, days * 86_400 // fleet.step_seconds):.3f}")
            return
        print("days, then R^2 from: signature, profile, one update, two consecutive updates")
        if arguments.network:
            print("last column: R^2 of all readings, from one update of the network")
        for days in arguments.days:
            step_count = days * 86_400 // fleet.step_seconds
            batch = slice_batch(series, slice(None), 0, step_count)
            window = build_window(batch, 4, is_training=True)
            scores = [
                decode_signatures(batch, window) if days >= 2 else np.nan,
                decode_profiles(window) if isinstance(model, LinearModel) else np.nan,
                *decode_differences(observe, step_count),
            ]
            if arguments.network:
                observations = observe_round(pair, series, step_count, round_number, 1)[0]
                scores.append(decode_targets(observations[:, None], window.loads[:, None], False))
            print(days, *(f"{score:.3f}" for score in scores), flush=True)


if __name__ == "__main__":
    main()
