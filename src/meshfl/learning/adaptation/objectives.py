"""What a device computes with the network: the gradient that it sends, and validation losses."""

import zlib
from collections.abc import Sequence

import numpy as np

from meshfl.learning.adaptation.adapter import ADAPTER_SIZE, project_gradients
from meshfl.learning.adaptation.examples import CHUNK_SIZE, ExampleSampler
from meshfl.learning.analog.examples import Examples
from meshfl.learning.analog.loss import compute_gradients
from meshfl.learning.analog.network import apply_network
from meshfl.learning.arrays import Floats
from meshfl.learning.codec import Parameters
from meshfl.learning.forecaster import Forecaster
from meshfl.learning.guard import compute_pinball_losses
from meshfl.learning.model import flatten_parameters
from meshfl.learning.stages import Stages
from meshfl.learning.window import LoadWindow

# The examples of a gradient. The events keep the network robust while it adapts to clean readings.
CLEAN_EXAMPLE_COUNT, EVENT_EXAMPLE_COUNT = 4 * CHUNK_SIZE, CHUNK_SIZE
EVENT_WEIGHT = 0.4
# Gradients are clipped to this norm, which those of smooth loads do not reach.
CLIP_NORM = 0.4
VALIDATION_EXAMPLE_COUNT = 2 * CHUNK_SIZE

# With this weight, the pinball losses of a normal error add up to its mean absolute value.
_PINBALL_WEIGHT = 0.7


def stage_adapter_gradient(
    version: Forecaster, window: LoadWindow, row: int, round_number: int
) -> Stages[Floats]:
    """Return the contribution of one device, whose norm is bounded. It is 0 without any origin."""
    sampler = ExampleSampler(version, window, row, round_number)
    is_allowed = ~window.get_validation_origins()
    if not len(origins := sampler.draw_origins(is_allowed, CLEAN_EXAMPLE_COUNT)):
        return np.zeros(ADAPTER_SIZE, np.float32)
    network = version.model.build_network_parameters(version.parameters)

    def stage_loss_gradient(examples: Examples) -> Stages[Floats]:
        yield
        weights = sampler.draw_secret_weights(len(examples.targets))
        gradient = project_gradients(compute_gradients(network, examples, weights)[1])
        yield
        return gradient

    event_origins = sampler.draw_origins(is_allowed, 1).repeat(EVENT_EXAMPLE_COUNT)
    event_gradient = yield from stage_loss_gradient(sampler.draw_event_examples(event_origins))
    gradients = []
    for stages in map(stage_loss_gradient, sampler.iterate_clean_examples(origins)):
        gradients.append((yield from stages))
    clean_gradient = np.mean(gradients, axis=0)
    return np.asarray(
        EVENT_WEIGHT * _normalize_gradient(event_gradient)
        + (1 - EVENT_WEIGHT) * _normalize_gradient(clean_gradient),
        np.float32,
    )


def _normalize_gradient(gradient: Floats) -> Floats:
    return gradient / np.float32(max(float(np.linalg.norm(gradient)), CLIP_NORM))


def stage_network_losses(
    expert: Forecaster, networks: Sequence[Parameters], window: LoadWindow, row: int
) -> Stages[Floats]:
    """Return one device's loss under each network, on the same validation origins."""
    # On fixed origins, an old version that was lucky there would remain the best one for long.
    seed = zlib.crc32(flatten_parameters(expert.parameters).tobytes())
    sampler = ExampleSampler(expert, window, row, seed)
    origins = sampler.draw_origins(window.get_validation_origins(), VALIDATION_EXAMPLE_COUNT)
    totals = np.zeros(len(networks), np.float32)
    for inputs, targets, *_ in sampler.iterate_clean_examples(origins):
        yield
        forecasts = np.array([apply_network(network, inputs)[0] for network in networks])
        errors = np.nan_to_num(targets[..., None] - forecasts)
        losses = compute_pinball_losses(errors).mean(axis=-1)
        totals += losses @ (np.abs(inputs.scales) * sampler.draw_secret_weights(len(targets)))
        yield
    return totals * np.float32(_PINBALL_WEIGHT / VALIDATION_EXAMPLE_COUNT)
