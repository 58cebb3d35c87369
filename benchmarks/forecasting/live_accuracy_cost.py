"""CPU time of live accuracy and of the peak on one core, and the former's total for a fleet."""

import argparse
import sys
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.forecasting.serving_cost import create_workload, train_model
from meshfl.host.accuracy import PANEL_SIZE, AccuracyPanel
from meshfl.learning.forecaster import LoadDistribution
from meshfl.learning.live_accuracy import REFRESH_SECONDS, score_forecasts, select_readings
from meshfl.learning.peaks import estimate_peaks
from meshfl.learning.stages import run_stages
from meshfl.protocol.accuracy import merge_accuracy

BATCH_SIZE = 96
REPEAT_COUNT = 3
ROUND_SECONDS = 900


def time_calls(function, values):
    """Return the median CPU seconds of `function` per element of `values`."""
    seconds = []
    for _ in range(REPEAT_COUNT):
        start_time = time.process_time()
        for value in values:
            function(value)
        seconds.append((time.process_time() - start_time) / len(values))
    return np.median(seconds)


def time_report(member_count):
    """Return the seconds that a wave spends on a device outside the panel."""
    record = SimpleNamespace(
        ancestor_count=9, clusters=[SimpleNamespace(member_count=member_count)]
    )
    head, panel = SimpleNamespace(cluster_indexes={"c1": 0}, record=record), AccuracyPanel()
    status = SimpleNamespace(serving=SimpleNamespace(cluster_id="c1"), has_own_cluster=True)
    return time_calls(
        lambda index: merge_accuracy([panel.report_device(index, status, head), b""]),
        range(member_count),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--horizon", type=int, default=4)
    parser.add_argument("--devices", type=int, default=400_000)
    parser.add_argument("--clusters", type=int, default=8)
    parser.set_defaults(model="analog", days=35)
    arguments = parser.parse_args()
    threadpool_limits(1)
    workload, buffer = create_workload(arguments)
    model = train_model(workload)

    def score_device(device):
        readings = select_readings(buffer.build_repeated_window(device), buffer.step_seconds)
        replay_forecast = partial(workload.replay_forecast, device, model=model)
        return run_stages(score_forecasts(readings, arguments.horizon, replay_forecast))

    score_seconds = time_calls(score_device, range(PANEL_SIZE))
    report_seconds = time_report(arguments.devices // arguments.clusters)
    score_count = arguments.clusters * PANEL_SIZE * ROUND_SECONDS / REFRESH_SECONDS
    print(
        f"Score: {score_seconds * 1e3:.0f} ms; wave: {report_seconds * 1e6:.1f} us per device\n"
        f"Fleet, per round: {score_count * score_seconds:.1f} s outside the round, "
        f"{arguments.devices * report_seconds:.1f} s in it"
    )
    forecasts = workload.compute_forecasts(range(BATCH_SIZE), model)
    outputs = np.float32([(f.load_kw, f.median_kw, f.lower_kw, f.upper_kw) for f in forecasts])
    loads = LoadDistribution(*outputs.swapaxes(0, 1)[..., None])
    values = np.stack([buffer.get_window(device).values[-2688:] for device in range(BATCH_SIZE)])
    seconds = time_calls(partial(estimate_peaks, loads, values), [buffer.step_seconds] * 5)
    print(f"Peak, in a batch: {seconds / BATCH_SIZE * 1e6:.0f} us per device")


if __name__ == "__main__":
    main()
