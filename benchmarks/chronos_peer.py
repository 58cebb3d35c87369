"""Compares served forecasts with the zero-shot forecasts of Chronos-2, which has 120M parameters.

    pip install torch==2.13.0 chronos-forecasting .
    meshfl simulate FLEET --rounds 40 --predictions predictions.parquet
    python benchmarks/chronos_peer.py FLEET chronos.npy predictions.parquet

Chronos-2 forecasts a day from a sample of held-out origins, with the history that a device sees.
That takes minutes, so its medians are cached for FLEET in the given file.
"""

import argparse
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.central_lightgbm import read_lists
from benchmarks.forecast_accuracy import TRAIN_FRACTION, find_grown_rows
from meshfl.learning.calendar import count_slots
from meshfl.learning.window import WINDOW_STEPS
from meshfl.readings.fleet import open_fleet

MODEL_NAME = "amazon/chronos-2"
ORIGIN_COUNT = 2000
BATCH_SIZE = 8
BOOTSTRAP_COUNT = 1000


def sample_origins(fleet, loads, scales):
    """Return the rows and columns of held-out readings that a whole day follows."""
    is_origin = np.isfinite(loads) & (scales > 0)[:, None]
    is_origin[sorted(find_grown_rows(fleet))] = False
    is_origin[:, : fleet.get_train_step_count(TRAIN_FRACTION)] = False
    is_origin[:, -count_slots(fleet.step_seconds) :] = False
    return np.random.default_rng(0).choice(np.argwhere(is_origin), ORIGIN_COUNT, replace=False).T


def forecast_medians(loads, rows, columns, lead_count: int, arguments: argparse.Namespace):
    import torch
    from chronos import Chronos2Pipeline

    torch.set_num_threads(arguments.threads)
    contexts = [
        loads[row, : column + 1][-WINDOW_STEPS:] for row, column in zip(rows, columns, strict=True)
    ]
    pipeline = Chronos2Pipeline.from_pretrained(MODEL_NAME, dtype=getattr(torch, arguments.dtype))
    quantiles, _ = pipeline.predict_quantiles(contexts, lead_count, [0.5], batch_size=BATCH_SIZE)
    return np.array([forecast.numpy().ravel() for forecast in quantiles])


def read_served_medians(path: Path, fleet, rows, columns):
    keys = pq.read_table(path, columns=["device_id", "origin"])
    devices = pc.index_in(keys["device_id"], pa.array(fleet.device_ids)).to_numpy()
    seconds = keys["origin"].to_numpy().astype("datetime64[s]").astype(int)
    indexes = np.full((len(fleet.device_ids), fleet.step_count), len(keys))
    indexes[devices, seconds // fleet.step_seconds - fleet.first_step] = np.arange(len(keys))
    return read_lists(path, "median_kw")[indexes[rows, columns]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", metavar="FLEET")
    parser.add_argument("cache", type=Path, help="a .npy file")
    parser.add_argument("predictions", type=Path, nargs="*")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--dtype", choices=["float32", "bfloat16"], default="float32")
    arguments = parser.parse_args()
    fleet = open_fleet(arguments.fleet)
    loads = fleet.load_series(range(len(fleet.device_ids))).values
    scales = np.nanmean(np.abs(loads[:, : fleet.get_train_step_count(TRAIN_FRACTION)]), axis=1)
    rows, columns = sample_origins(fleet, loads, scales)
    lead_count = count_slots(fleet.step_seconds)
    if not arguments.cache.exists():
        medians = forecast_medians(loads, rows, columns, lead_count, arguments)
        np.save(arguments.cache, medians)
    for path in arguments.predictions:
        served = read_served_medians(path, fleet, rows, columns)[:, :lead_count]
        horizon = served.shape[1]
        actual = loads[rows[:, None], columns[:, None] + np.arange(1, horizon + 1)]
        forecasts = np.array([served, np.load(arguments.cache)[:, :horizon]])
        errors = np.nansum(np.abs(forecasts - actual), axis=2) / scales[rows] / horizon
        samples = np.random.default_rng(0).integers(len(rows), size=(BOOTSTRAP_COUNT, len(rows)))
        low, high = np.percentile(np.divide(*errors[:, samples].mean(axis=2)), [2.5, 97.5])
        served_error, peer_error = errors.mean(axis=1)
        print(
            f"horizon {horizon}: served {served_error:.4f}, Chronos-2 {peer_error:.4f}, "
            f"ratio {served_error / peer_error:.3f} (95%: {low:.3f} to {high:.3f})"
        )


if __name__ == "__main__":
    main()
