"""Posts real readings step by step, and checks every forecast against the bound of serving.md.

READINGS is a directory with readings.parquet. One model trains on the first 80% of all devices.
The script prints the error and the interval's coverage by length of history, and the highest
ratios of a forecast to its device's past peak. It exits 1 if a value is outside the bound.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from meshfl.learning.arrays import stack_shifts
from meshfl.learning.workload import ForecastWorkload
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.buffer import load_buffer
from meshfl.readings.sources import FileSource, find_step_range
from meshfl.readings.tables import open_named_columns

TRAIN_FRACTION = 0.8
# 1.8 times a reading that was rounded up.
MAX_PEAK_RATIO = 1.8 * (1 + 2**-8)
DEVICES_PER_TASK = 68


def create_workload(path, settings, device_ids, train_fraction):
    timing = {"step_seconds": settings.step_seconds, "time_zone": settings.time_zone}
    buffer = load_buffer(path, dict(enumerate(device_ids)), train_fraction=train_fraction, **timing)
    return buffer, ForecastWorkload(settings, buffer)


def train_model(path, settings, device_ids, round_count):
    _, workload = create_workload(path, settings, device_ids, TRAIN_FRACTION)
    model, aggregation, devices = None, workload.aggregation, range(len(device_ids))
    for round_number in range(1, round_count + 1):
        updates = workload.compute_updates(devices, model, round_number, len(devices))
        total = aggregation.merge_updates(list(filter(None, updates)))
        model = aggregation.build_candidate(model, total)
    return model


def replay_devices(path, settings, model, steps, device_ids):
    """Return per device the scores [period, score], the peak ratio and the violation count."""
    histories = FileSource(path).load_series(device_ids, settings.step_seconds)
    stop = steps.stop + settings.horizon
    loads = np.array([history.copy_range(steps.start, stop).values for history in histories])
    buffer, workload = create_workload(path / "absent", settings, device_ids, 1)
    forecasts = np.full((4, len(loads), settings.horizon, len(steps)), np.nan, np.float32)
    for column, step in enumerate(steps):
        devices = np.flatnonzero(np.isfinite(loads[:, column])).tolist()
        for device in devices:
            buffer.add_readings(device, [step * settings.step_seconds], [loads[device, column]])
        for device, f in zip(devices, workload.compute_forecasts(devices, model), strict=True):
            forecasts[:, device, :, column] = f.load_kw, f.median_kw, f.lower_kw, f.upper_kw
    readings = np.nan_to_num(loads[:, : len(steps)])
    peaks = np.maximum.accumulate(readings.clip(0), axis=1)
    troughs = np.minimum.accumulate(readings.clip(None, 0), axis=1)
    highest, lowest = forecasts.max(axis=(0, 2)), forecasts.min(axis=(0, 2))
    is_outside = (highest > MAX_PEAK_RATIO * peaks) | (lowest < MAX_PEAK_RATIO * troughs)
    ratios = np.nanmax(highest / np.maximum(peaks, 1e-9), axis=1)
    targets = stack_shifts(loads[:, 1:], settings.horizon)
    scales = np.nanmean(np.abs(loads), axis=1)
    scores = [
        compute_scores(forecasts[..., columns], targets[..., columns], scales)
        for columns in list_periods(settings, steps).values()
    ]
    return np.transpose(scores, (2, 0, 1)), ratios, is_outside.sum(axis=1)


def list_periods(settings, steps):
    day_steps, split = 86_400 // settings.step_seconds, int(TRAIN_FRACTION * len(steps))
    return {
        "days 1 and 2": slice(2 * day_steps),
        "days 3 to 10": slice(2 * day_steps, 10 * day_steps),
        "day 11 to 80%": slice(10 * day_steps, split),
        "last 20%": slice(split, None),
    }


def compute_scores(forecasts, targets, scales):
    """Return [MAE of the median or RMSE of the mean or coverage, device]; NaN for a load of 0."""
    mean, median, lower, upper = np.ma.masked_invalid(forecasts - targets)
    scales, axes = np.ma.masked_equal(scales, 0), (1, 2)
    coverage = ((lower <= 0) & (upper >= 0)).mean(axes)
    scores = np.abs(median).mean(axes), np.sqrt((mean**2).mean(axes)), coverage * scales
    return [(score / scales).filled(np.nan) for score in scores]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", metavar="READINGS", type=Path)
    parser.add_argument("--time-zone", default="UTC")
    parser.add_argument("--horizon", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--device-stride", type=int, default=1, help="replay every Nth device")
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    threadpool_limits(1)
    source = FileSource(options.path)
    table, columns = open_named_columns(options.path / "readings.parquet", "device_id")
    device_ids = sorted(table.read_columns(columns)[0].unique().to_pylist())
    settings = FleetSettings(
        fleet_id="",
        step_seconds=source.infer_step_and_zone()[0],
        time_zone=options.time_zone,
        horizon=options.horizon,
    )
    steps = find_step_range(source, settings.step_seconds)
    model = train_model(options.path, settings, device_ids, options.rounds)
    device_ids = device_ids[:: options.device_stride]
    task_count = max(-(-len(device_ids) // DEVICES_PER_TASK), options.workers)
    tasks = [task.tolist() for task in np.array_split(device_ids, task_count) if len(task)]
    with ProcessPoolExecutor(options.workers) as executor:
        results = executor.map(partial(replay_devices, options.path, settings, model, steps), tasks)
        scores, ratios, violation_counts = map(np.concatenate, zip(*results, strict=True))
    for name, row in zip(list_periods(settings, steps), np.nanmean(scores, axis=0), strict=True):
        print(f"{name}: MAE {row[0]:.4f}, RMSE of load_kw {row[1]:.4f}, coverage {row[2]:.2%}")
    worst = [f"{device_ids[row]} {ratios[row]:.2f}" for row in np.argsort(-ratios)[:3]]
    print(f"highest multiples of the past peak: {', '.join(worst)}")
    device_count = np.count_nonzero(violation_counts)
    print(f"outside the bound: {violation_counts.sum()} forecasts of {device_count} devices")
    sys.exit(int(device_count > 0))


if __name__ == "__main__":
    main()
