"""A small perceptron with a linear skip path, trained by local steps and federated averaging."""

from collections.abc import Iterator
from operator import attrgetter

import numpy as np

from meshfl.learning import network
from meshfl.learning.arrays import Floats, compute_moving_mean, stack_lags
from meshfl.learning.baseline import compute_baseline_terms
from meshfl.learning.codec import Parameters
from meshfl.learning.model import ForecastModel, flatten_parameters
from meshfl.learning.optimizers import get_configured_optimizer
from meshfl.learning.segment import select_whole_window
from meshfl.learning.window import LoadWindow, draw_private_noise
from meshfl.protocol.settings import FleetSettings

UNIT_COUNT = 16
LAG_COUNT = 8
# Steps per round, divided evenly among the phases before, between and after the gossip steps.
LOCAL_STEP_COUNT = 32
MINIBATCH_SIZE = 64
# Inputs are in units of the device's recent mean absolute anomaly, within this bound.
MAX_INPUT = 8.0
# After the anomaly lags and the baseline's changes: load, time of day (2) and the constant.
_TRAILING_INPUT_COUNT = 4


class MlpModel(ForecastModel):
    """Forecasts the anomaly, which is the load minus the device's seasonal baseline."""

    def __init__(self, settings: FleetSettings) -> None:
        super().__init__(settings)
        self._create_optimizer = get_configured_optimizer()
        self._input_leads = np.linspace(1, settings.horizon, min(settings.horizon, 4)).astype(int)
        self.max_update_norm = 2 * max(settings.horizon, 4) ** 0.5
        self.batch_size = max(2, 256 // (4 + settings.horizon))

    def create_parameters(self) -> Parameters:
        input_count = LAG_COUNT + len(self._input_leads) + _TRAILING_INPUT_COUNT
        generator = np.random.default_rng(self.settings.seed % 2**64)
        hidden = generator.normal(0, input_count**-0.5, (UNIT_COUNT, input_count))
        output = np.zeros((self.settings.horizon, UNIT_COUNT), np.float32)
        skip = np.zeros((self.settings.horizon, input_count), np.float32)
        # The skip path starts as an exponential decay of the newest anomaly.
        skip[:, 0] = 0.8 ** np.arange(1, self.settings.horizon + 1)
        return {"hidden": hidden.astype(np.float32), "output": output, "skip": skip}

    def predict_loads(self, parameters: Parameters, window: LoadWindow) -> Floats:
        inputs, baselines, units = self._build_inputs(window)
        anomalies = network.compute_outputs(parameters, inputs)
        return baselines + anomalies * units

    def compute_updates(
        self, parameters: Parameters, window: LoadWindow, round_number: int
    ) -> Floats:
        updates = np.zeros((len(window.loads), len(flatten_parameters(parameters))), np.float32)
        return self.refine_updates(parameters, window, round_number, 0, updates)

    def refine_updates(
        self,
        parameters: Parameters,
        window: LoadWindow,
        round_number: int,
        gossip_step: int,
        updates: Floats,
    ) -> Floats:
        phase_count = self.settings.gossip_steps + 1
        step_count = max(LOCAL_STEP_COUNT // phase_count, 1)
        first_step = (round_number * phase_count + gossip_step) * step_count
        minibatches = self._draw_minibatches(window, range(first_step, first_step + step_count))
        return network.train_deltas(
            parameters, updates, minibatches, np.sign, self._create_optimizer
        )

    def _build_inputs(self, window: LoadWindow) -> tuple[Floats, Floats, Floats]:
        """Return the inputs, the baseline at each lead and the unit, all [device, :, origin]."""
        terms = compute_baseline_terms(select_whole_window(window))
        baselines = terms.stack_leads(attrgetter("mean"), window)
        anomalies = window.loads - baselines[:, 0]
        window.fill_gaps(anomalies)
        units = compute_moving_mean(np.abs(anomalies), window.calendar.slot_count)[:, None] + 1e-3
        device_count, step_count = anomalies.shape
        parts = [
            stack_lags(anomalies, LAG_COUNT) / units,
            (baselines[:, self._input_leads] - baselines[:, :1]) / (2 * units),
            window.loads[:, None],
            window.calendar.harmonics[None, :2, :step_count].repeat(device_count, axis=0),
            np.ones_like(units),
        ]
        return np.concatenate(parts, axis=1).clip(-MAX_INPUT, MAX_INPUT), baselines[:, 1:], units

    def _draw_minibatches(
        self, window: LoadWindow, steps: range
    ) -> Iterator[tuple[Floats, Floats]]:
        """Cycle through each device's usable origins, in an order that only the device knows."""
        inputs, baselines, units = self._build_inputs(window)
        targets, is_target = window.get_targets()
        is_usable = (window.get_training_origins() * is_target[:, -1]) > 0
        order = np.argsort(draw_private_noise(window.loads, inputs.shape[2]) - 4 * is_usable)
        usable_counts = np.maximum(is_usable.sum(axis=1, keepdims=True), 1)
        positions = np.arange(steps.start * MINIBATCH_SIZE, steps.stop * MINIBATCH_SIZE)
        devices = np.arange(len(inputs))[:, None]
        origins = order[devices, positions % usable_counts]
        samples = np.concatenate([inputs, (targets - baselines) / units], axis=1)
        for minibatch in np.split(samples[devices, :, origins].mT, len(steps), axis=2):
            yield minibatch[:, : -window.horizon], minibatch[:, -window.horizon :]
