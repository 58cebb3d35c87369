"""What a device computes with the network: the gradient that it sends, and validation losses."""

import zlib
from collections.abc import Sequence

import numpy as np

from meshfl.learning.adaptation.adapter import ADAPTER_SIZE, project_gradients
from meshfl.learning.adaptation.examples import ExampleSampler
from meshfl.learning.analog.examples import Examples
from meshfl.learning.analog.loss import compute_gradients
from meshfl.learning.analog.network import MEAN, Stabilizers, apply_network
from meshfl.learning.arrays import Floats
from meshfl.learning.codec import Parameters
from meshfl.learning.forecaster import Forecaster
from meshfl.learning.model import flatten_parameters
from meshfl.learning.window import LoadWindow

# The examples of a gradient. The events keep the network robust while it adapts to clean readings.
CLEAN_EXAMPLE_COUNT = 24
EVENT_ORIGIN_COUNT, EVENTS_PER_ORIGIN = 1, 8
EVENT_WEIGHT = 0.4
# Gradients are clipped to this norm, which those of smooth loads do not reach.
CLIP_NORM = 0.4
# The network's robust loss discounts peaks, which leaves the mean of a spiky load 5% too low.
BIAS_WEIGHT = 1.5
VALIDATION_EXAMPLE_COUNT = 10

# For the mean, the median and the two bounds. With this weight, the pinball losses of a normal
# error add up to its mean absolute value.
_QUANTILE_LEVELS = np.array([0.5, 0.5, 0.1, 0.9], np.float32)
_PINBALL_WEIGHT = 0.7


def compute_adapter_gradient(
    version: Forecaster, window: LoadWindow, row: int, round_number: int
) -> Floats:
    """Return the contribution of one device, whose norm is bounded. It is 0 without any origin."""
    sampler = ExampleSampler(version, window, row, round_number)
    is_allowed = ~window.get_validation_origins()
    if not len(origins := sampler.draw_origins(is_allowed, CLEAN_EXAMPLE_COUNT)):
        return np.zeros(ADAPTER_SIZE, np.float32)
    network = version.model.build_network_parameters(version.parameters)

    def compute_direction(examples: Examples) -> Floats:
        weights = sampler.draw_secret_weights(len(examples.targets))
        gradient = project_gradients(compute_gradients(network, examples, weights)[1])
        return np.asarray(gradient / max(float(np.linalg.norm(gradient)), CLIP_NORM))

    event_origins = sampler.draw_origins(is_allowed, EVENT_ORIGIN_COUNT).repeat(EVENTS_PER_ORIGIN)
    total = EVENT_WEIGHT * compute_direction(sampler.draw_event_examples(event_origins))
    examples = sampler.draw_clean_examples(origins)
    total += (1 - EVENT_WEIGHT) * compute_direction(examples)
    weights = sampler.draw_secret_weights(len(origins))
    return total + BIAS_WEIGHT * _compute_bias_direction(network, examples, weights)


def _compute_bias_direction(network: Parameters, examples: Examples, weights: Floats) -> Floats:
    """Return the mean's average error, times the unit vector that raises the mean fastest."""
    forecasts, backward = apply_network(network, examples.inputs)
    is_target = examples.targets == examples.targets
    shares = (
        is_target * np.abs(weights * examples.inputs.scales)[:, None] / np.float32(is_target.size)
    )
    bias = np.vdot(shares, np.nan_to_num(forecasts[..., MEAN] - examples.targets)).clip(-1, 1)
    d_forecasts = np.zeros_like(forecasts)
    d_forecasts[..., MEAN] = shares
    gradients = backward(d_forecasts, np.ones_like(weights), network, Stabilizers(np.inf))
    gradient = project_gradients(gradients)
    return np.asarray(bias * gradient / (np.linalg.norm(gradient) + np.float32(1e-9)))


def measure_network_losses(
    expert: Forecaster, networks: Sequence[Parameters], window: LoadWindow, row: int
) -> Floats:
    """Return one device's loss under each network, on the same validation origins."""
    # On fixed origins, an old version that was lucky there would remain the best one for long.
    seed = zlib.crc32(flatten_parameters(expert.parameters).tobytes())
    sampler = ExampleSampler(expert, window, row, seed)
    origins = sampler.draw_origins(window.get_validation_origins(), VALIDATION_EXAMPLE_COUNT)
    if not len(origins):
        return np.zeros(len(networks), np.float32)
    inputs, targets, _ = sampler.draw_clean_examples(origins)
    forecasts = np.array([apply_network(network, inputs)[0] for network in networks])
    errors = np.nan_to_num(targets[..., None] - forecasts)
    losses = (errors * (_QUANTILE_LEVELS - (errors < 0))).sum(axis=-1).mean(axis=-1)
    weights = _PINBALL_WEIGHT * np.abs(inputs.scales) * sampler.draw_secret_weights(len(origins))
    return np.asarray(losses @ weights / len(origins), np.float32)
