"""A register's limit stays out of the mean of a step whose other readings are far from it.

For example, the readings 20, 9999 and 22 have the mean 21, whereas 999 counts between 900 and 1100.
A step of only limits keeps its mean, and the forecaster decides whether that is an error code.
"""

import numpy as np
from numpy.typing import NDArray

REGISTER_LIMITS_KW = np.array(
    [
        *(10**digit_count - 1 for digit_count in range(3, 8)),
        *(2**bit_count - 1 for bit_count in (12, 13, 14, 15, 16, 24)),
        *(2**15, 3276.7, 6553.5),
    ],
    np.float32,
)
_MIN_LIMIT_KW = float(REGISTER_LIMITS_KW.min())
# From the mean of the other readings. As for a lone spike, that is 3 times their load.
_MAX_RELATIVE_DISTANCE = 2


def is_register_limit(load_kw: float) -> bool:
    return abs(load_kw) >= _MIN_LIMIT_KW and np.float32(abs(load_kw)) in REGISTER_LIMITS_KW


def find_register_limits(loads_kw: NDArray[np.floating]) -> NDArray[np.bool_]:
    is_limit = np.abs(loads_kw) >= _MIN_LIMIT_KW
    if is_limit.any():
        is_limit = np.isin(np.abs(loads_kw).astype(np.float32), REGISTER_LIMITS_KW)
    return np.asarray(is_limit)


def find_distant_limits(
    loads_kw: NDArray[np.floating], other_means_kw: NDArray[np.floating]
) -> NDArray[np.bool_]:
    """A mean is NaN if the step has no other reading."""
    is_distant = np.abs(loads_kw - other_means_kw) > _MAX_RELATIVE_DISTANCE * np.abs(other_means_kw)
    return np.asarray(is_distant & find_register_limits(loads_kw))


def find_averaged_readings(
    step_indexes: NDArray[np.integer], loads_kw: NDArray[np.floating], is_limit: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return the mask of the readings that enter their step's mean."""
    with np.errstate(invalid="ignore"):
        means = np.bincount(step_indexes, loads_kw * ~is_limit) / np.bincount(
            step_indexes, ~is_limit
        )
    return ~find_distant_limits(loads_kw, means[step_indexes])
