"""Readings from before a long gap count only if the load has resumed at their level.

For example, a shop of 10 to 100 kW that resumes on a Sunday with 12 kW keeps its working days. If
it resumes with 2 kW, it has another load, which only the new readings describe and bound.
"""

import numpy as np

from meshfl.learning.analog.reductions import compute_quantiles
from meshfl.learning.arrays import Floats
from meshfl.learning.forecaster import MAX_FORECAST_PEAKS
from meshfl.learning.rounding import round_coarsely, round_readings

# These quantiles of the former readings are their range. A wider one would include an outage.
_RANGE_LEVELS = 0.05, 0.95
# Fewer readings can be those of an incomplete interval, or of a meter that is starting.
_MIN_READING_COUNT = 4


def remove_former_load(values: Floats, run_step_count: int, *, is_new: bool) -> None:
    """Edit `values`, [step] in kW, whose last `run_step_count` steps follow a long gap.

    The earlier steps become gaps if their range lies beyond the bound that any later one gives.
    """
    readings = round_readings(values[None])
    # The decision reveals no more of a reading than a forecast does.
    former, resumed = np.hsplit(round_coarsely(readings) if is_new else readings, [-run_step_count])
    # Zeros are an outage, which is no evidence of another load.
    magnitudes = np.abs(resumed[np.abs(resumed) > 0])
    if len(magnitudes) < _MIN_READING_COUNT:
        return
    bound = MAX_FORECAST_PEAKS * magnitudes.max()
    # The range of a site that imports and exports includes 0, and so any low load.
    low, high = compute_quantiles(former, _RANGE_LEVELS)
    if low > bound or high < -bound:
        values[:-run_step_count] = np.nan
