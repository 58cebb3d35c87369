"""Writes the zero-shot medians of Chronos-2, which has 120M parameters, for served_accuracy.py.

    pip install torch==2.13.0 chronos-forecasting .
    python benchmarks/peers/chronos_peer.py FLEET chronos.npy

Chronos-2 forecasts a day from a sample of held-out origins, with the history that a device sees.
"""

import argparse
import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.forecasting.served_accuracy import OriginSample
from meshfl.learning.calendar import count_slots
from meshfl.learning.window import WINDOW_STEPS
from meshfl.readings.fleet import open_fleet

MODEL_NAME = "amazon/chronos-2"
BATCH_SIZE = 8


def forecast_medians(contexts, lead_count: int, arguments: argparse.Namespace):
    import torch
    from chronos import Chronos2Pipeline

    torch.set_num_threads(arguments.threads)
    pipeline = Chronos2Pipeline.from_pretrained(MODEL_NAME, dtype=getattr(torch, arguments.dtype))
    quantiles, _ = pipeline.predict_quantiles(contexts, lead_count, [0.5], batch_size=BATCH_SIZE)
    return np.array([forecast.numpy().ravel() for forecast in quantiles])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", type=open_fleet, metavar="FLEET")
    parser.add_argument("output", type=Path, help="a .npy file")
    parser.add_argument("--origins", type=int, default=2000)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--dtype", choices=["float32", "bfloat16"], default="float32")
    arguments = parser.parse_args()
    sample = OriginSample(arguments.fleet)
    contexts = [sample.get_history(index)[-WINDOW_STEPS:] for index in range(arguments.origins)]
    lead_count = count_slots(arguments.fleet.step_seconds)
    np.save(arguments.output, forecast_medians(contexts, lead_count, arguments))


if __name__ == "__main__":
    main()
