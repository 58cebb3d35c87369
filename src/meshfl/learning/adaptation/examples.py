"""A device's examples for the analog network, drawn from its own history with a secret seed.

Equal readings give equal examples, so that repeating a round reveals nothing new. One new reading
changes all origins, events and weights.
"""

import hashlib
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.analog.cluster_expert import ModelForecasts, select_model_forecasts
from meshfl.learning.analog.examples import Examples, build_examples, draw_episodes, draw_examples
from meshfl.learning.analog.forecast import MODEL_ORIGIN_COUNT
from meshfl.learning.analog.windows import Indexes
from meshfl.learning.arrays import Floats
from meshfl.learning.forecaster import Forecaster
from meshfl.learning.window import SECRET_WEIGHT_RANGE, LoadWindow, build_window
from meshfl.readings.series import SeriesBatch

# This share of the readings precedes any origin, which then has analogs.
MIN_PAST_FRACTION = 0.25
# An example needs 0.3 MB of temporary arrays, so more would raise a one-device node's peak memory.
CHUNK_SIZE = 6


class ExampleSampler:
    """Samples one `row` of a window. Loads are in units of that device's scale."""

    def __init__(self, expert: Forecaster, window: LoadWindow, row: int, seed: int) -> None:
        self._expert, self._horizon, settings = expert, window.horizon, expert.model.settings
        key = hashlib.sha256(window.loads[row].tobytes()).digest()
        self._random = np.random.default_rng([int.from_bytes(key), seed])
        self._is_reading = window.observed[row] > 0
        values = np.where(self._is_reading, window.loads[row, None], np.float32(np.nan))
        timing = window.calendar.first_step, settings.step_seconds, settings.time_zone
        self._history = SeriesBatch(values, *timing, settings.holidays)

    def draw_origins(self, is_allowed: NDArray[np.bool_], count: int) -> Indexes:
        """Draw one origin from each of `count` equal parts of the history; none if it is empty."""
        has_past = self._is_reading.cumsum() > MIN_PAST_FRACTION * self._is_reading.sum()
        steps = np.flatnonzero((is_allowed & self._is_reading & has_past)[:-1])
        fractions = (np.arange(count) + self._random.random(count)) / count
        return steps.take((fractions * len(steps)).astype(np.intp)) if len(steps) else steps

    def iterate_clean_examples(self, origins: Indexes) -> Iterator[Examples]:
        """Yield examples of the unchanged readings, CHUNK_SIZE at a time."""
        future, past = self._predict_origins(origins)
        for start in range(0, len(origins), CHUNK_SIZE):
            chunk = slice(start, start + CHUNK_SIZE)
            rows = np.zeros_like(origins[chunk])
            episodes = draw_episodes(
                self._history, rows, origins[chunk], self._horizon, self._random, 0
            )
            leads = np.take_along_axis(future[chunk], episodes.lead_indexes, 1)
            yield build_examples(episodes, ModelForecasts(leads, past[chunk]))

    def draw_event_examples(self, origins: Indexes) -> Examples:
        """Return examples with injected events. Each distinct origin costs a pass of the expert."""
        rows, predict_model = np.zeros_like(origins), self._expert.predict_expert_loads
        return draw_examples(
            self._history, rows, origins, self._horizon, self._random, 1, predict_model
        )

    def draw_secret_weights(self, count: int) -> Floats:
        return 1 + SECRET_WEIGHT_RANGE * self._random.uniform(-1, 1, count).astype(np.float32)

    def _predict_origins(self, origins: Indexes) -> ModelForecasts:
        """One pass of the expert over the history is cheaper than one for each origin."""
        window = build_window(self._history, self._horizon, is_training=False)
        columns = origins[:, None] + np.arange(1 - MODEL_ORIGIN_COUNT, 1)
        model, parameters = self._expert.model, self._expert.parameters
        forecasts = model.predict_loads(parameters, window)[0][:, columns.clip(0)]
        forecasts *= window.scales
        forecasts[:, columns < 0] = np.nan
        return select_model_forecasts(forecasts.swapaxes(0, 1))
