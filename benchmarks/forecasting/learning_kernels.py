"""CPU time and message sizes of the learning kernels on one core, and rounding in long sums."""

import argparse
import tempfile
import time
import timeit
from functools import partial, reduce
from itertools import count
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_info, threadpool_limits

from meshfl.learning.codec import decode_update, encode_sum
from meshfl.learning.refined import find_adapter_round
from meshfl.learning.workload import ForecastWorkload
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.buffer import load_buffer
from meshfl.readings.sources import open_source
from meshfl.synthetic.generator import generate_fleet

DEVICE_COUNT = 400


def print_time(label: str, function, item_count: int = 1, call_count: int = 1) -> None:
    seconds = timeit.repeat(function, timer=time.process_time, number=call_count, repeat=25)
    low, median, high = np.percentile(seconds, [0, 50, 100]) / item_count / call_count * 1e6
    print(f"{label}: {median:.1f} microseconds ({low:.1f} to {high:.1f})")


def print_rounding(workload: ForecastWorkload, updates: list[bytes]) -> None:
    """Merge single devices one at a time into a sum of 400,000, and compare with float64."""
    aggregation = workload.aggregation
    added = np.sum([decode_update(update) for update in updates], axis=0, dtype=np.float64)
    large = encode_sum((added * 1000).astype(np.float32), updates[0])
    merged = reduce(
        lambda total, update: aggregation.merge_updates([total, update]), updates, large
    )
    exact = decode_update(large) + added
    error = np.linalg.norm((decode_update(merged) - exact)[1:])
    print(
        f"rounding after {len(updates)} merges: {error / np.linalg.norm(added[1:]):.1e} of the "
        f"added updates, {error / np.linalg.norm(exact[1:]):.1e} of the sum"
    )
    sums = merged, encode_sum(exact.astype(np.float32), large)
    models = [aggregation.build_candidate(None, total) for total in sums]
    losses = np.mean(workload.score_models(range(64), models), axis=0)
    print(f"validation loss: {losses[0]:.7f} merged, {losses[1]:.7f} exact")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="analog")
    parser.add_argument("--horizon", type=int, default=4)
    parser.add_argument("--train-fraction", type=float, default=0.8)
    arguments = parser.parse_args()
    threadpool_limits(1)
    print("BLAS kernel:", threadpool_info()[0].get("architecture"))
    with tempfile.TemporaryDirectory() as directory:
        fleet = generate_fleet(Path(directory, "fleet"), DEVICE_COUNT, scenario="uniform")
        timing = {"step_seconds": fleet.step_seconds, "time_zone": fleet.time_zone}
        settings = FleetSettings(fleet_id="benchmark", **timing, **vars(arguments))
        devices = dict(enumerate(fleet.device_ids))
        buffer = load_buffer(fleet.path, devices, train_fraction=arguments.train_fraction, **timing)
        buffer.load_histories(devices)
        source = open_source(fleet.path)
    workload = ForecastWorkload(settings, buffer)
    aggregation = workload.aggregation
    first_updates = workload.compute_updates(list(devices), None, 1)
    total = aggregation.merge_updates(first_updates)
    model = aggregation.build_candidate(None, total)
    pair = workload.compute_updates([0, 1], model, 2)
    print(f"bytes: updates {len(first_updates[0])} then {len(pair[0])}, model {len(model)}")
    batch = range(workload.batch_size)
    print_time("recipe", lambda: source.load_series(fleet.device_ids, 900), DEVICE_COUNT)
    print_time("signature", partial(workload.compute_signatures, batch), len(batch))
    print_time("signature, one device", partial(workload.compute_signatures, [0]))
    for member_count in (16, 16_384):
        update = partial(workload.compute_updates, member_count=member_count)
        label = f"update in a cluster of {member_count}"
        print_time(f"first {label}", partial(update, batch, None, 1), len(batch))
        print_time(f"later {label}", partial(update, batch, model, 2), len(batch))
        print_time(f"later {label}, one device", partial(update, [0], model, 2))
    print_time("score, one device", lambda: workload.score_models([0], [model]))
    print_time("merge of two", lambda: aggregation.merge_updates(pair), call_count=1000)
    print_time("candidate", lambda: aggregation.build_candidate(None, total))
    number = (
        find_adapter_round(aggregation.decode_model(model)) if "analog" in settings.model else 4
    )
    total = aggregation.merge_updates(workload.compute_updates(batch, model, number))
    served = aggregation.build_candidate(model, total)
    print_time("gradient of the network", lambda: workload.compute_updates([0], served, number))
    print_time("score of two networks", lambda: workload.score_models([0], [model, served]))
    new_devices, listed = count(), range(48)
    print_time("first forecast", lambda: workload.compute_forecast(next(new_devices), served))
    print_time("later forecast", lambda: workload.compute_forecast(0, served))
    print_time(
        "later forecast, batched", lambda: workload.compute_forecasts(listed, served), len(listed)
    )
    print_rounding(workload, first_updates)


if __name__ == "__main__":
    main()
