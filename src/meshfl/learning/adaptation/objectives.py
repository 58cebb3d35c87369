"""What a device computes with the network: the gradient that it sends, and validation losses."""

import zlib
from collections.abc import Sequence

import numpy as np

from meshfl.learning.adaptation.adapter import ADAPTER_SIZE, project_gradients
from meshfl.learning.adaptation.examples import CHUNK_SIZE, ExampleSampler
from meshfl.learning.analog.examples import Examples
from meshfl.learning.analog.loss import compute_gradients
from meshfl.learning.analog.network import MEAN, Stabilizers, apply_network
from meshfl.learning.arrays import Floats
from meshfl.learning.codec import Parameters
from meshfl.learning.forecaster import Forecaster
from meshfl.learning.guard import compute_pinball_losses
from meshfl.learning.model import flatten_parameters
from meshfl.learning.window import LoadWindow

# The examples of a gradient. The events keep the network robust while it adapts to clean readings.
CLEAN_EXAMPLE_COUNT, EVENT_EXAMPLE_COUNT = 4 * CHUNK_SIZE, CHUNK_SIZE
EVENT_WEIGHT = 0.4
# Gradients are clipped to this norm, which those of smooth loads do not reach.
CLIP_NORM = 0.4
# The network's robust loss discounts peaks, which leaves the mean of a spiky load 5% too low.
BIAS_WEIGHT = 1.5
VALIDATION_EXAMPLE_COUNT = 2 * CHUNK_SIZE
# Clipping and the injected faults lower the mean, against the term of BIAS_WEIGHT. This offsets
# them (journal/second-network.md).
_STABILIZERS = Stabilizers(underestimate_factor=1.3)

# With this weight, the pinball losses of a normal error add up to its mean absolute value.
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

    def compute_loss_gradient(examples: Examples) -> Floats:
        weights = sampler.draw_secret_weights(len(examples.targets))
        return project_gradients(
            compute_gradients(network, examples, weights, None, _STABILIZERS)[1]
        )

    event_origins = sampler.draw_origins(is_allowed, 1).repeat(EVENT_EXAMPLE_COUNT)
    event_gradient = compute_loss_gradient(sampler.draw_event_examples(event_origins))
    chunks = []
    for examples in sampler.iterate_clean_examples(origins):
        weights = sampler.draw_secret_weights(len(examples.targets))
        chunks.append((compute_loss_gradient(examples), *_measure_bias(network, examples, weights)))
    clean_gradient, bias, bias_gradient = (np.mean(x, axis=0) for x in zip(*chunks, strict=True))
    return np.asarray(
        EVENT_WEIGHT * _normalize_vector(event_gradient, CLIP_NORM)
        + (1 - EVENT_WEIGHT) * _normalize_vector(clean_gradient, CLIP_NORM)
        + BIAS_WEIGHT * bias.clip(-1, 1) * _normalize_vector(bias_gradient, 1e-9),
        np.float32,
    )


def _normalize_vector(vector: Floats, min_norm: float) -> Floats:
    return vector / np.float32(max(float(np.linalg.norm(vector)), min_norm))


def _measure_bias(network: Parameters, examples: Examples, weights: Floats) -> tuple[float, Floats]:
    """Return the mean's average error, and its gradient."""
    forecasts, backward = apply_network(network, examples.inputs)
    is_target = examples.targets == examples.targets
    d_forecasts = np.zeros_like(forecasts)
    d_forecasts[..., MEAN] = is_target * np.abs(weights * examples.inputs.scales)[:, None]
    d_forecasts /= is_target.size
    bias = np.vdot(d_forecasts[..., MEAN], np.nan_to_num(forecasts[..., MEAN] - examples.targets))
    gradients = backward(d_forecasts, np.ones_like(weights), network, Stabilizers(np.inf))
    return float(bias), project_gradients(gradients)


def measure_network_losses(
    expert: Forecaster, networks: Sequence[Parameters], window: LoadWindow, row: int
) -> Floats:
    """Return one device's loss under each network, on the same validation origins."""
    # On fixed origins, an old version that was lucky there would remain the best one for long.
    seed = zlib.crc32(flatten_parameters(expert.parameters).tobytes())
    sampler = ExampleSampler(expert, window, row, seed)
    origins = sampler.draw_origins(window.get_validation_origins(), VALIDATION_EXAMPLE_COUNT)
    totals = np.zeros(len(networks), np.float32)
    for inputs, targets, *_ in sampler.iterate_clean_examples(origins):
        forecasts = np.array([apply_network(network, inputs)[0] for network in networks])
        errors = np.nan_to_num(targets[..., None] - forecasts)
        losses = compute_pinball_losses(errors).mean(axis=-1)
        totals += losses @ (np.abs(inputs.scales) * sampler.draw_secret_weights(len(targets)))
    return totals * np.float32(_PINBALL_WEIGHT / VALIDATION_EXAMPLE_COUNT)
