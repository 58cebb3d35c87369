"""The network forecasts from readings without their step, which then applies while it lasts.

For example, a household's load has tripled two hours ago. The network gets those readings divided
by three. Its forecast for the next hour is nearly tripled, and that for the next day far less.
"""

from typing import NamedTuple

import numpy as np

from meshfl.learning.analog.durations import compute_survival
from meshfl.learning.analog.mixture import compute_mixture_quantiles
from meshfl.learning.analog.network import MEAN, MEDIAN
from meshfl.learning.analog.windows import Indexes
from meshfl.learning.arrays import Floats
from meshfl.learning.gain_steps import find_gain_step
from meshfl.learning.offset_steps import find_offset_step
from meshfl.learning.window import MIN_SCALE_KW


class LoadStep(NamedTuple):
    """The load of the newest `age` steps is the usual one times `gain`, plus `offset_kw`."""

    gain: float
    offset_kw: float
    age: int


def remove_load_steps(
    values: Floats, origins: Indexes, day_steps: int
) -> tuple[Floats, dict[int, LoadStep]]:
    """Return `values`, [row, step] in kW, without their steps, and by row those that still last."""
    result, steps = values, {}
    for row, stop in enumerate((origins + 1).tolist()):
        if gain_step := find_gain_step(values[row, :stop], day_steps):
            result = values.copy() if result is values else result
            result[row, stop - gain_step.age : stop] /= gain_step.gain
            steps[row] = LoadStep(gain_step.gain, 0, gain_step.age)
        elif offset_step := find_offset_step(values[row, :stop], day_steps):
            result = values.copy() if result is values else result
            result[row, offset_step.start : offset_step.stop] -= offset_step.offset_kw
            if offset_step.stop == stop:
                steps[row] = LoadStep(1, offset_step.offset_kw, stop - offset_step.start)
    return result, steps


def apply_load_step(loads: Floats, step: LoadStep, day_steps: int) -> None:
    """Edit `loads`, [output, lead]: a forecast from the readings without `step`."""
    step_hours = 24 / day_steps
    lead_hours = (np.arange(loads.shape[1]) + 0.5) * step_hours
    survivals = compute_survival(step.age * step_hours, lead_hours, is_outage=False)
    weights = np.column_stack([survivals, 1 - survivals]).astype(np.float32)
    # [output, lead, lasting or ended]
    outcomes = np.stack([step.gain * loads + step.offset_kw, loads], -1)
    scale = np.abs(loads[MEAN]).mean() * min(step.gain, 1) + MIN_SCALE_KW
    components = np.moveaxis(outcomes[MEDIAN:], 0, -1) / scale
    quantiles = scale * compute_mixture_quantiles(components, weights).T
    if not step.offset_kw:
        # The outcomes of an irregular load overlap, and their mixture's median stays high too long.
        quantiles[0] = (loads[MEDIAN] * step.gain ** weights[:, 0]).clip(*quantiles[1:])
    loads[MEAN], loads[MEDIAN:] = np.vecdot(outcomes[MEAN], weights), quantiles
