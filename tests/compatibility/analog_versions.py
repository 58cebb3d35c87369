"""Stores a version of `analog` for the shipped network, with a forecast that it serves:

    python -m tests.compatibility.analog_versions

Run this after a change of the network or the basis. It refuses to overwrite a version, so after a
change of only the inputs or the calibration, delete the version first, unless a release has it.
"""

from pathlib import Path

import numpy as np

from meshfl.learning.adaptation.adapter import compute_network_digest
from tests.learning.support import (
    create_buffer,
    create_workload,
    generate_loads,
    train_model,
    train_network,
)

VERSION_DIRECTORY = Path(__file__).with_name("analog-versions")
DEVICES = range(6)


def get_current_path():
    return VERSION_DIRECTORY / f"{compute_network_digest()}.safetensors"


def create_fixed_workload():
    return create_workload(create_buffer(generate_loads(len(DEVICES), days=8)))


def forecast_outputs(workload, model):
    forecasts = workload.compute_forecasts(DEVICES, model)
    assert {forecast.source for forecast in forecasts} == {"cluster"}
    return np.array([[f.load_kw, f.median_kw, f.lower_kw, f.upper_kw] for f in forecasts])


def main():
    workload, path = create_fixed_workload(), get_current_path()
    model = train_network(workload, DEVICES, train_model(workload, DEVICES, 3), 4)
    path.parent.mkdir(exist_ok=True)
    with path.open("xb") as file:
        file.write(model)
    np.save(path.with_suffix(".npy"), np.float32(forecast_outputs(workload, model)))


if __name__ == "__main__":
    main()
