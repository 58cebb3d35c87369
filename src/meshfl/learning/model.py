"""The protocol that every forecast model implements, including `--model module:Class`."""

from abc import ABC, abstractmethod
from collections.abc import Sequence

import numpy as np

from meshfl.learning.analog.parameters import load_pretrained_parameters
from meshfl.learning.arrays import Floats
from meshfl.learning.codec import Parameters
from meshfl.learning.training import measure_losses
from meshfl.learning.window import LoadWindow
from meshfl.protocol.settings import FleetSettings


class FederatedModel(ABC):
    """The part of a model that sees no readings. The defaults are federated averaging."""

    # A device's update is scaled down to this Euclidean norm.
    max_update_norm = 1.0
    # Whether updates travel with 16 bits per value. It suits parameter deltas, and does not
    # suit statistics that enter a matrix inverse.
    quantize_updates = True
    # Whether float32 updates and sums cross field links with 24 bits per value.
    compact_updates = False

    def __init__(self, settings: FleetSettings) -> None:
        self.settings = settings

    @abstractmethod
    def create_parameters(self) -> Parameters:
        """Return the initial parameters, as a function of the settings alone."""

    def apply_update(
        self, parameters: Parameters, mean_update: Floats, device_count: float
    ) -> Parameters:
        """Return the next parameters. Raise ValueError if `mean_update` has the wrong size."""
        deltas = unflatten_parameters(mean_update, parameters)
        return {name: tensor + deltas[name] for name, tensor in parameters.items()}

    def blend_parameters(self, own: Parameters, donor: Parameters, fraction: float) -> Parameters:
        """Move `own` by `fraction` of the way toward another cluster's parameters."""
        return interpolate_parameters(own, donor, fraction)


class ForecastModel(FederatedModel):
    """A stateless, deterministic learning algorithm.

    Row i of every result must depend on row i of the window only.
    """

    # Number of devices for which compute_updates takes about 15 ms.
    batch_size = 16

    @abstractmethod
    def predict_loads(self, parameters: Parameters, window: LoadWindow) -> Floats:
        """Return [device, horizon, origin]: the scaled loads after each step of `window`."""

    def predict_newest_loads(
        self, parameters: Parameters, window: LoadWindow, origin_count: int
    ) -> Floats:
        """Return the last `origin_count` origins of predict_loads. Override this to save time."""
        return self.predict_loads(parameters, window)[:, :, -origin_count:]

    def build_network_parameters(self, parameters: Parameters) -> Parameters:
        """Return the parameters of the analog network that serves this version."""
        return load_pretrained_parameters()

    def score_candidates(self, candidates: Sequence[Parameters], window: LoadWindow) -> Floats:
        """Return [device, candidate]: validation losses, which are compared with the first."""
        losses = [measure_losses(self.predict_loads(c, window), window) for c in candidates]
        return np.stack(losses, axis=1)

    @abstractmethod
    def compute_updates(
        self, parameters: Parameters, window: LoadWindow, round_number: int
    ) -> Floats:
        """Return [device, size]: the vectors that leave the devices, to be averaged."""

    def compute_minibatch_updates(
        self, parameters: Parameters, window: LoadWindow, round_number: int, member_count: int
    ) -> Floats:
        """Return the updates in a cluster of `member_count`, which may need fewer origins each."""
        return self.compute_updates(parameters, window, round_number)

    def refine_updates(
        self,
        parameters: Parameters,
        window: LoadWindow,
        round_number: int,
        gossip_step: int,
        updates: Floats,
    ) -> Floats:
        """Continue training from `updates`, which have been averaged with a neighbor's."""
        return updates


def interpolate_parameters(start: Parameters, end: Parameters, fraction: float) -> Parameters:
    return {name: (1 - fraction) * start[name] + fraction * end[name] for name in start}


def flatten_parameters(parameters: Parameters) -> Floats:
    return np.concatenate([tensor.ravel() for tensor in parameters.values()], dtype=np.float32)


def unflatten_parameters(vectors: Floats, template: Parameters) -> dict[str, Floats]:
    """Split the last axis of `vectors` into tensors that are shaped like those of `template`."""
    expected_size = sum(tensor.size for tensor in template.values())
    if vectors.shape[-1] != expected_size:
        raise ValueError(f"vector has {vectors.shape[-1]} values, expected {expected_size}")
    tensors, start = {}, 0
    for name, tensor in template.items():
        part = vectors[..., start : start + tensor.size]
        tensors[name] = part.reshape(*vectors.shape[:-1], *tensor.shape)
        start += tensor.size
    return tensors
