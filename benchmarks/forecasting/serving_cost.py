"""CPU time of a batched forecast and a single forecast on one core, without HTTP."""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from meshfl.learning.workload import ForecastWorkload
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.buffer import load_buffer
from meshfl.synthetic.generator import generate_fleet

DEVICE_COUNT = 192
ROUND_COUNT = 5
REPEAT_COUNT = 9


def create_workload(arguments):
    with tempfile.TemporaryDirectory() as directory:
        fleet = generate_fleet(Path(directory, "fleet"), DEVICE_COUNT, days=arguments.days)
        timing = {"step_seconds": fleet.step_seconds, "time_zone": fleet.time_zone}
        devices = dict(enumerate(fleet.device_ids))
        buffer = load_buffer(fleet.path, devices, train_fraction=0.95, **timing)
        buffer.load_histories(devices)
    settings = FleetSettings(
        fleet_id="benchmark", **timing, model=arguments.model, horizon=arguments.horizon
    )
    return ForecastWorkload(settings, buffer), buffer


def train_model(workload):
    model, aggregation = None, workload.aggregation
    for round_number in range(1, ROUND_COUNT + 1):
        updates = workload.compute_updates(range(64), model, round_number, 64)
        model = aggregation.build_candidate(model, aggregation.merge_updates(updates))
    return model


def time_forecasts(workload, model, batch_size, device_count=DEVICE_COUNT):
    """Return the CPU microseconds per device."""
    start_time = time.process_time()
    for start in range(0, device_count, batch_size):
        workload.compute_forecasts(range(device_count)[start : start + batch_size], model)
    return (time.process_time() - start_time) / device_count * 1e6


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="analog")
    parser.add_argument("--horizon", type=int, default=4)
    parser.add_argument("--days", type=int, default=35)
    parser.add_argument("--batch-size", type=int, default=96)
    arguments = parser.parse_args()
    threadpool_limits(1)
    workload, buffer = create_workload(arguments)
    model = train_model(workload)
    for label, sizes in (("In a batch", (arguments.batch_size,)), ("Single", (1, 64))):
        times = []
        for _ in range(REPEAT_COUNT):
            buffer.reveal_steps(1)
            times.append(time_forecasts(workload, model, *sizes))
        print(f"{label}: {np.median(times):.0f} us ({min(times):.0f} to {max(times):.0f})")


if __name__ == "__main__":
    main()
