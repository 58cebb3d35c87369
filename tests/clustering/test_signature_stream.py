"""A node whose NumPy draws other random numbers publishes no signature."""

import numpy as np
import pytest

from meshfl.learning import signature
from meshfl.protocol.workload import ModelUnavailableError, describe_error
from meshfl.readings.series import SeriesBatch

BATCH = SeriesBatch(np.arange(960, dtype=np.float32)[None] % 96, 0, 900, "UTC")


def test_another_random_stream_gives_an_error_that_names_numpy(monkeypatch):
    assert signature.compute_signatures(BATCH, 7) != [None]
    monkeypatch.setattr(
        signature, "_check_random_stream", signature._check_random_stream.__wrapped__
    )
    monkeypatch.setattr(
        signature, "_build_target_network", signature._build_target_network.__wrapped__
    )
    monkeypatch.setattr(
        np.random, "default_rng", lambda seed: np.random.Generator(np.random.SFC64(seed))
    )
    with pytest.raises(ModelUnavailableError) as error:
        signature.compute_signatures(BATCH, 7)
    assert f"NumPy {np.__version__} draws another target network" in describe_error(error.value)
    assert describe_error(error.value).endswith("to 2.4")
