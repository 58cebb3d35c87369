"""Error and CPU time of serving paths that do less: see journal/live-cycle.md.

    python experiments/serving_shortcuts.py FLEET...

Each FLEET is a fleet directory or the name of a generator scenario.
"""

import argparse
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.forecast_accuracy import (
    find_grown_rows,
    load_workload,
    open_or_generate_fleet,
    train_round,
)
from meshfl.report.batch_evaluation import load_forecaster
from meshfl.report.held_out import load_batches

DEVICE_COUNT = 192
ROUND_COUNT = 10
BATCH_SIZE = 96


def limit_steps(*names):
    users = {"WINDOW_STEPS": "learning.serving", "HISTORY_STEPS": "learning.fits"}
    return {
        f"{module}.{name}": 1344
        for name in names
        for module in (users[name], "report.served_replay")
    }


VARIANTS = {
    "default": {},
    "window of 1,344 steps": limit_steps("WINDOW_STEPS"),
    "fit on 1,344 steps": limit_steps("HISTORY_STEPS"),
    "one Newton step": {"learning.correction.NEWTON_STEP_COUNT": 1},
}


def apply_variant(replacements):
    stack = ExitStack()
    for target, value in replacements.items():
        stack.enter_context(patch(f"meshfl.{target}", value))
    return stack


def time_batches(fleet, rows, model):
    """Return the microseconds per device with fits, and without."""
    _, workload = load_workload(fleet)
    times = [time.process_time()]
    for _ in range(4):
        workload.compute_forecasts(rows, model)
        times.append(time.process_time())
    first, *later = np.diff(times) / len(rows) * 1e6
    return first, min(later)


def compare_variants(fleet):
    settings, workload = load_workload(fleet)
    rows = sorted(set(range(len(fleet.device_ids))) - find_grown_rows(fleet))[:DEVICE_COUNT]
    model = None
    for round_number in range(1, ROUND_COUNT + 1):
        model = train_round(workload, rows, model, round_number, len(rows))
    forecaster = load_forecaster(settings, "c1", model)
    batches = list(load_batches(fleet, settings, rows))
    times = {name: [] for name in VARIANTS}
    for name in [*VARIANTS] * 5:
        with apply_variant(VARIANTS[name]):
            times[name].append(time_batches(fleet, rows[:BATCH_SIZE], model))
    for name, replacements in VARIANTS.items():
        errors = {}
        with apply_variant(replacements):
            for batch in batches:
                served = batch.forecast_served_loads(settings, forecaster)
                errors |= batch.measure_errors(served.median)
        fit, batched = np.median(times[name], axis=0)
        error = np.mean(list(errors.values()))
        print(f"  {name}: error {error:.5f}, with a fit {fit:.0f} us, in a batch {batched:.0f} us")


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("fleets", nargs="+")
    threadpool_limits(1)
    with tempfile.TemporaryDirectory() as directory:
        for name in parser.parse_args().fleets:
            print(name)
            compare_variants(open_or_generate_fleet(name, directory, DEVICE_COUNT, 0))


if __name__ == "__main__":
    main()
