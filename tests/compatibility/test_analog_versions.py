"""Versions of `analog` from every shipped network still open, serve and train."""

import numpy as np
import pytest
from safetensors.numpy import load_file

from meshfl.learning.codec import ADAPTER_PREFIX
from tests.compatibility.analog_versions import (
    DEVICES,
    VERSION_DIRECTORY,
    create_fixed_workload,
    forecast_outputs,
    get_current_path,
)
from tests.learning.support import train_network


def test_the_shipped_network_has_a_stored_version_and_still_serves_it_alike():
    path = get_current_path()
    assert path.exists(), "a shipped file changed; see tests/compatibility/analog_versions.py"
    actual = forecast_outputs(create_fixed_workload(), path.read_bytes())
    np.testing.assert_allclose(actual, np.load(path.with_suffix(".npy")), rtol=2e-3)


@pytest.mark.parametrize(
    "path", sorted(VERSION_DIRECTORY.glob("*.safetensors")), ids=lambda path: path.stem
)
def test_a_stored_version_opens_serves_and_trains(path):
    workload, model = create_fixed_workload(), path.read_bytes()
    parameters = workload.aggregation.decode_model(model)
    for name, tensor in load_file(path).items():
        if path == get_current_path() or not name.startswith(ADAPTER_PREFIX):
            np.testing.assert_array_equal(parameters[name], tensor)
    for version in model, train_network(workload, DEVICES, model):
        actual = forecast_outputs(workload, version)
        np.testing.assert_allclose(actual, np.load(path.with_suffix(".npy")), rtol=0.1)
