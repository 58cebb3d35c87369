"""Readings from before a long gap count only if the load has resumed at their level.

For example, a shop of 10 to 100 kW that resumes on a Sunday with 12 kW keeps its working days. If
it resumes with 2 kW, it has another load, which only the new readings describe and bound.
"""

import numpy as np

from meshfl.learning.analog.reductions import compute_quantiles
from meshfl.learning.arrays import Floats
from meshfl.learning.forecaster import compute_load_limits
from meshfl.learning.rounding import round_coarsely, round_readings

# This quantile of the former magnitudes is the base load. A lower one would be that of an outage.
_BASE_LOAD_LEVEL = 0.05


def remove_former_load(values: Floats, run_step_count: int, *, is_new: bool) -> None:
    """Edit `values`, [step] in kW, whose last `run_step_count` steps follow a long gap.

    The earlier steps become gaps if their base load exceeds the bound that the later ones give.
    """
    readings = round_readings(values[None])
    # The decision reveals no more of a reading than a forecast does.
    former, resumed = np.hsplit(round_coarsely(readings) if is_new else readings, [-run_step_count])
    if compute_quantiles(np.abs(former), [_BASE_LOAD_LEVEL]) > np.max(
        np.abs(compute_load_limits(resumed))
    ):
        values[:-run_step_count] = np.nan
