"""What a device gains from the fleet, by the length of its history.

"served" is compared with two baselines that use the same model, rounds and serving path:
"alone" trains on the device's own readings, and "unclustered" on devices of all clusters as one.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import islice
from random import Random

import numpy as np
from joblib import delayed
from threadpoolctl import threadpool_limits

from meshfl.learning.forecaster import Forecaster
from meshfl.learning.registry import load_model
from meshfl.learning.window import find_readings
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.fleet import Fleet
from meshfl.readings.series import DAY_SECONDS
from meshfl.report.batch_evaluation import load_forecaster
from meshfl.report.central import build_windows, iterate_rounds
from meshfl.report.evaluation import count_served_origins, create_workers
from meshfl.report.held_out import HeldOutBatch, load_batches

METHODS = ("served", "alone", "unclustered")
# Upper bounds of the days of readings in the training range, by name.
HISTORY_RANGES = {
    "under 4 days": 4,
    "4 to 7 days": 7,
    "7 to 14 days": 14,
    "14 days or more": np.inf,
}
# All methods are scored on the same devices, so a few suffice for their ratios.
DEVICES_PER_RANGE = 24
# Ranges are filled from this many candidates per device of a range.
_CANDIDATE_FACTOR = 20
# "unclustered" trains on the scored devices and this many others. Each costs about 20 ms.
_UNSCORED_MEMBER_COUNT = 128
# The built-in models have converged by then.
_MAX_ROUND_COUNT = 40


def compare_by_history(
    fleet: Fleet,
    settings: FleetSettings,
    served: Mapping[int, tuple[str, bytes]],
    round_count: int,
    devices_per_range: int = DEVICES_PER_RANGE,
) -> dict[str, dict[str, float]]:
    """Return the errors of METHODS and "device_count", for each range that has a device."""
    ranges = _sample_ranges(fleet, settings, list(served), devices_per_range)
    others = [batch for members in ranges.values() for batch in members[devices_per_range:]]
    ranges = {name: members[:devices_per_range] for name, members in ranges.items()}
    batches = [batch for members in ranges.values() for batch in members]
    others = Random(0).sample(others, min(len(others), _UNSCORED_MEMBER_COUNT))
    round_count = min(round_count, _MAX_ROUND_COUNT)
    with threadpool_limits(1):
        unclustered = _train_cluster(settings, batches + others, round_count)
        replay_count = len(METHODS) * len(batches)
        origin_count = count_served_origins(replay_count)
        tasks = (
            delayed(_compare_device)(
                settings,
                batch.sample_origins(origin_count),
                served[batch.rows[0]],
                unclustered,
                round_count,
            )
            for batch in batches
        )
        workers = create_workers(replay_count * fleet.step_count, settings.horizon)
        results = iter(list(workers(tasks)))
    comparison = {}
    for name, members in ranges.items():
        if errors := list(filter(None, islice(results, len(members)))):
            means = zip(METHODS, np.mean(errors, axis=0).tolist(), strict=True)
            comparison[name] = {"device_count": len(errors), **dict(means)}
    return comparison


def _sample_ranges(
    fleet: Fleet, settings: FleetSettings, rows: list[int], devices_per_range: int
) -> dict[str, list[HeldOutBatch]]:
    """Return one-device batches by history range, in the order of HISTORY_RANGES."""
    generator = np.random.default_rng(0)
    candidates = sorted(
        generator.permutation(rows)[: _CANDIDATE_FACTOR * devices_per_range].tolist()
    )
    batches = list(load_batches(fleet, settings, candidates, candidates))
    ranges = defaultdict(list)
    for index in generator.permutation(len(batches)):
        seconds = find_readings(batches[index].training.values).sum() * fleet.step_seconds
        name = next(name for name, days in HISTORY_RANGES.items() if seconds < days * DAY_SECONDS)
        ranges[name].append(batches[index])
    return {name: ranges[name] for name in HISTORY_RANGES}


def _train_cluster(
    settings: FleetSettings, members: Sequence[HeldOutBatch], round_count: int
) -> Forecaster:
    windows = build_windows([batch.training for batch in members], settings.horizon)
    rounds = iterate_rounds(load_model(settings), windows, len(members))
    return next(islice(rounds, round_count - 1, None))


def _compare_device(
    settings: FleetSettings,
    batch: HeldOutBatch,
    head: tuple[str, bytes],
    unclustered: Forecaster,
    round_count: int,
) -> list[float]:
    """Return the errors of METHODS, or none if the device's error is undefined."""
    alone = _train_cluster(settings, [batch], round_count)
    errors: list[float] = []
    for forecaster in (load_forecaster(settings, *head), alone, unclustered):
        medians = batch.forecast_served_loads(settings, forecaster).median
        errors += batch.measure_errors(medians).values()
    return errors
