"""The network forecasts from readings without their step, which then applies while it lasts.

For example, 100 kW were transferred to a feeder a day ago. The network gets those readings less
100 kW. Its forecast for the next hour is raised by nearly that, and that for the next day by less.
"""

from typing import NamedTuple

import numpy as np

from meshfl.learning.analog.durations import compute_survival
from meshfl.learning.analog.mixture import compute_mixture_quantiles
from meshfl.learning.analog.network import MEAN, MEDIAN
from meshfl.learning.analog.windows import Indexes
from meshfl.learning.arrays import Floats
from meshfl.learning.offset_steps import find_offset_step
from meshfl.learning.window import MIN_SCALE_KW


class LoadStep(NamedTuple):
    """The load of the newest `age` steps is the usual one plus `offset_kw`."""

    offset_kw: float
    age: int


def remove_load_steps(
    values: Floats, origins: Indexes, day_steps: int
) -> tuple[Floats, dict[int, LoadStep]]:
    """Return `values`, [row, step] in kW, without their steps, and by row those that still last."""
    result, steps = values, {}
    for row, stop in enumerate((origins + 1).tolist()):
        if offset_step := find_offset_step(values[row, :stop], day_steps):
            result = values.copy() if result is values else result
            result[row, offset_step.start : offset_step.stop] -= offset_step.offset_kw
            if offset_step.stop == stop:
                steps[row] = LoadStep(offset_step.offset_kw, stop - offset_step.start)
    return result, steps


def apply_load_step(loads: Floats, step: LoadStep, day_steps: int) -> None:
    """Edit `loads`, [output, lead]: a forecast from the readings without `step`."""
    step_hours = 24 / day_steps
    lead_hours = (np.arange(loads.shape[1]) + 0.5) * step_hours
    survivals = compute_survival(step.age * step_hours, lead_hours, is_outage=False)
    weights = np.column_stack([survivals, 1 - survivals]).astype(np.float32)
    # [output, lead, lasting or ended]
    outcomes = np.stack([loads + step.offset_kw, loads], -1)
    scale = np.abs(loads[MEAN]).mean() + MIN_SCALE_KW
    components = np.moveaxis(outcomes[MEDIAN:], 0, -1) / scale
    quantiles = scale * compute_mixture_quantiles(components, weights).T
    loads[MEAN], loads[MEDIAN:] = np.vecdot(outcomes[MEAN], weights), quantiles
