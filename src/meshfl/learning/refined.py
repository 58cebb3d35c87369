"""The default model, `analog`: the linear stages as an expert, and an adapter of the network.

The linear stages give a cluster an accurate model in its first round. A gradient of the network
costs about 100 of their updates, so only some rounds train the adapter, and in each only a sample
of the cluster contributes. The gradient then replaces the statistics of the output layer:

    blend, autocovariances | 1 if the device is in the sample | its clipped gradient

The output layer's statistics are most of a linear update, and one new reading hardly changes them.
So most other rounds send only the first part of that update.
"""

from collections.abc import Sequence

import numpy as np

from meshfl.learning import baseline
from meshfl.learning.adaptation.adapter import ADAPTER_SIZE, apply_adapter, compute_network_digest
from meshfl.learning.adaptation.objectives import stage_adapter_gradient, stage_network_losses
from meshfl.learning.arrays import Floats
from meshfl.learning.codec import ADAPTER_PREFIX, Parameters
from meshfl.learning.forecaster import Forecaster
from meshfl.learning.linear import PROFILE_INTERVAL_ROUNDS, LinearModel, is_initial_model
from meshfl.learning.regression import clip_rows
from meshfl.learning.stages import Stages, run_stages
from meshfl.learning.window import LoadWindow, draw_private_noise
from meshfl.protocol.caches import ROUND_CACHES
from meshfl.protocol.records import HOLDER_COUNT
from meshfl.protocol.settings import FleetSettings

# The adapter trains once between two profiles, and not before the linear stages have settled. Twice
# the steps with half the contributors are no more accurate, and double the cost of validation.
FIRST_ROUND, INTERVAL_ROUNDS = 4, PROFILE_INTERVAL_ROUNDS
# The output layer trains in each round up to FIRST_ROUND, and then at this interval, which includes
# the rounds with a profile (journal/cluster-training.md).
OUTPUT_INTERVAL_ROUNDS = 4
# The expected number of contributors. The trainer rounds `member_count` down, so up to twice as
# many take part. Twice as many again gain 0.1% (journal/cluster-training.md).
CONTRIBUTOR_COUNT = 10

# The stored adapter counts this unit in int8, which bounds each coordinate to a quarter.
ADAPTER_UNIT = np.float32(1 / 512)
LEARNING_RATE = 2.0
# The mean of correct contributions rarely exceeds this norm, so a false one moves no further.
MAX_GRADIENT_NORM = 0.4
# The rate falls with the square root of the steps, to a floor at which it follows the seasons.
HALF_RATE_STEP_COUNT, MAX_STEP_COUNT = 24, 60
# Relative to the rate. Without a pull toward the shipped parameters, noise would add up for ever.
WEIGHT_DECAY = 0.03
# This many contributors take half a step, since their mean is noisier.
HALF_STEP_CONTRIBUTOR_COUNT = 12
# Bounds the effect of one member's rare peak on a validation, which refuses far smaller losses.
MAX_LOSS_CHANGE = 0.2
# A network takes 47 kB, and building it a tenth of the time of a single forecast.
_MAX_CACHED_NETWORKS = 8
_STEP_TENSOR = f"{ADAPTER_PREFIX}steps"


@ROUND_CACHES.cache_results(_MAX_CACHED_NETWORKS)
def _build_network(coordinates: bytes) -> Parameters:
    """`coordinates` holds float32. Callers share the result, and must not write to it."""
    return apply_adapter(np.frombuffer(coordinates, np.float32))


class RefinedLinearModel(LinearModel):
    def __init__(self, settings: FleetSettings) -> None:
        super().__init__(settings)
        # A release with other shipped files resets this tensor, instead of misreading it.
        self.adapter_name = f"{ADAPTER_PREFIX}{compute_network_digest()}"

    def create_parameters(self) -> Parameters:
        adapter = {
            self.adapter_name: np.zeros(ADAPTER_SIZE, np.int8),
            _STEP_TENSOR: np.zeros(1, np.int8),
        }
        return {**super().create_parameters(), **adapter}

    def build_network_parameters(self, parameters: Parameters) -> Parameters:
        return _build_network((parameters[self.adapter_name] * ADAPTER_UNIT).tobytes())

    def compute_updates(
        self, parameters: Parameters, window: LoadWindow, round_number: int
    ) -> Floats:
        """Train the linear stages only, on which predict_loads depends."""
        return super().compute_minibatch_updates(parameters, window, round_number, 1)

    def compute_minibatch_updates(
        self, parameters: Parameters, window: LoadWindow, round_number: int, member_count: int
    ) -> Floats:
        stages = self.stage_minibatch_updates(parameters, window, round_number, member_count)
        return run_stages(stages)

    def stage_minibatch_updates(
        self, parameters: Parameters, window: LoadWindow, round_number: int, member_count: int
    ) -> Stages[Floats]:
        trains_adapter = (round_number - find_adapter_round(parameters)) % INTERVAL_ROUNDS == 0
        trains_output = round_number <= FIRST_ROUND or round_number % OUTPUT_INTERVAL_ROUNDS == 1
        if is_initial_model(parameters) or (trains_output and not trains_adapter):
            return super().compute_minibatch_updates(parameters, window, round_number, member_count)
        moments = self._compute_moment_statistics(parameters, window, round_number, member_count)
        if not trains_adapter:
            return moments
        updates = np.zeros((len(moments), self._count_adapter_values(parameters)), np.float32)
        updates[:, : moments.shape[1]] = moments
        _, is_contributor, gradients = self._split_adapter_update(parameters, updates)
        secrets = np.column_stack([window.loads, np.full(len(moments), round_number, np.float32)])
        # Three bytes give a uniform number below 1.
        draws = (draw_private_noise(secrets, 3) + 1) * 127.5 @ 256.0 ** np.arange(-3, 0)
        for row in np.flatnonzero(draws * member_count < CONTRIBUTOR_COUNT).tolist():
            yield
            gradient = yield from stage_adapter_gradient(
                Forecaster(self, parameters), window, row, round_number
            )
            if gradient.any():
                gradients[row], is_contributor[row] = gradient * window.signal_weights[row], 1
        return updates

    def apply_update(
        self, parameters: Parameters, mean_update: Floats, device_count: float
    ) -> Parameters:
        if len(mean_update) != self._count_adapter_values(parameters):
            return self._apply_linear_update(parameters, mean_update, device_count)
        moments, fraction, gradient = self._split_adapter_update(parameters, mean_update)
        parameters = self._apply_linear_update(parameters, moments, device_count)
        count = round(fraction.item() * device_count)
        if count < min(HOLDER_COUNT, device_count):
            return parameters
        gradient = clip_rows(gradient[None] / fraction, MAX_GRADIENT_NORM)[0]
        step_count = int(np.clip(parameters[_STEP_TENSOR].item(), 0, MAX_STEP_COUNT))
        rate = LEARNING_RATE / (1 + 3 * step_count / HALF_RATE_STEP_COUNT) ** 0.5
        rate *= count / (count + HALF_STEP_CONTRIBUTOR_COUNT)
        adapter = parameters[self.adapter_name] * np.float32(1 - rate * WEIGHT_DECAY)
        adapter = np.clip(adapter - rate * gradient / ADAPTER_UNIT, -127, 127)
        return {**parameters, self.adapter_name: adapter, _STEP_TENSOR: np.array([step_count + 1])}

    def score_candidates(self, candidates: Sequence[Parameters], window: LoadWindow) -> Floats:
        return run_stages(self.stage_candidate_scores(candidates, window))

    def stage_candidate_scores(
        self, candidates: Sequence[Parameters], window: LoadWindow
    ) -> Stages[Floats]:
        """Raise each loss by the share that its adapter adds to the first model's served error.

        Only differences between models decide anything, so equal adapters cost no forecast.
        """
        losses = super().score_candidates(candidates, window)
        keys = [parameters[self.adapter_name].tobytes() for parameters in candidates]
        distinct = dict(zip(keys, candidates, strict=True))
        if len(distinct) > 1:
            networks = list(map(self.build_network_parameters, distinct.values()))
            columns = list(map(list(distinct).index, keys))
            for row in range(len(losses)):
                yield
                errors = yield from stage_network_losses(
                    Forecaster(self, candidates[0]), networks, window, row
                )
                # A few origins can all be easy, which would magnify any change.
                changes = (errors[columns] - errors[0]) / max(errors[0], losses[row, 0] / 2)
                losses[row] += losses[row, 0] * changes.clip(-MAX_LOSS_CHANGE, MAX_LOSS_CHANGE)
        return losses

    def _apply_linear_update(
        self, parameters: Parameters, mean_update: Floats, device_count: float
    ) -> Parameters:
        sizes = self._list_stage_sizes(parameters)
        if len(mean_update) == sum(sizes[:2]):
            # Statistics of zero leave the output layer as it is.
            mean_update = np.pad(mean_update, (0, sum(sizes[2:])))
        return {**parameters, **super().apply_update(parameters, mean_update, device_count)}

    def _count_adapter_values(self, parameters: Parameters) -> int:
        """Return the size that identifies the update of a round that trains the adapter."""
        sizes = self._list_stage_sizes(parameters)
        count = sum(sizes[:2]) + 1 + ADAPTER_SIZE
        profile_size = baseline.count_profile_statistics(self._slot_count)
        return count + (count - sum(sizes) in (0, profile_size))

    def _split_adapter_update(self, parameters: Parameters, updates: Floats) -> list[Floats]:
        sizes = sum(self._list_stage_sizes(parameters)[:2]), 1, ADAPTER_SIZE
        return np.split(updates, np.cumsum(sizes), axis=-1)[:-1]


def find_adapter_round(parameters: Parameters) -> int:
    """Return the first round that trains the adapter; every INTERVAL_ROUNDS-th later one does too.

    It depends on the profile's peak, so that clusters take turns and no round waits for all.
    """
    return FIRST_ROUND + int(parameters["profile"].argmax()) % (INTERVAL_ROUNDS - FIRST_ROUND + 1)
