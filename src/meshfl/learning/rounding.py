"""A forecast sees only the interval in which a reading lies, so it can reveal no more than that.

For example, 50 kW becomes 50.12 kW, the middle of 50 to 50.25. For a new sensor it becomes
49.91 kW, the middle of 48 to 52, as do 48, 49 and 51 kW.
"""

import numpy as np

from meshfl.learning.arrays import Floats
from meshfl.readings.series import MAX_PLAUSIBLE_LOAD_KW

# The sign, the exponent and 7 fraction bits give an interval of 0.4% to 0.8%. The other bits are
# set to a pattern near the middle, which no round number has.
_KEPT_BITS = np.uint32(0xFFFF0000)
_FILL_BITS = np.uint32(0x00007A5B)
# Each coarse interval holds this many whole numbers of kW.
_COARSE_INTERVAL_KW = 4
# A load of a few kW keeps 2 significant bits instead, so it grows by at most this factor.
MAX_COARSE_RATIO = 1.25


def round_readings(values: Floats) -> Floats:
    """Keep 8 significant bits of each reading. Faults become NaN."""
    bits = np.asarray(values, np.float32).view(np.uint32) & _KEPT_BITS
    bits |= _FILL_BITS
    rounded, magnitudes = bits.view(np.float32), np.abs(values)
    rounded[magnitudes < 1e-30] = 0
    rounded[magnitudes > MAX_PLAUSIBLE_LOAD_KW] = np.nan
    return rounded


def round_coarsely(rounded: Floats) -> Floats:
    """Widen the intervals of round_readings to _COARSE_INTERVAL_KW, or to 2 significant bits."""
    _, exponents = np.frexp(rounded)
    powers = np.ldexp(np.float32(1), exponents)
    widths = np.clip(np.float32(_COARSE_INTERVAL_KW), powers / 256, powers / 4)
    fill = np.float32(_FILL_BITS / 0x10000)
    return np.asarray((np.trunc(rounded / widths) + np.sign(rounded) * fill) * widths)
