"""The forecast from a step that has only its first readings.

Their mean is noisier and older than the complete steps that the models know. The forecast from the
previous step therefore keeps most of the weight until the step is nearly complete.
"""

import numpy as np

from meshfl.learning.arrays import Floats
from meshfl.learning.forecaster import LoadDistribution


def blend_origins(loads: LoadDistribution, fractions: Floats) -> LoadDistribution:
    """Merge two consecutive origins into the later, whose step is complete by `fractions` [device].

    `loads` with a single origin is returned as it is.
    """
    if loads.median.shape[2] == 1:
        return loads
    earlier, later = np.moveaxis(np.array(loads), 3, 0)
    # The earlier forecast lacks the last target, so it continues with the later median's change.
    last = earlier[..., -1:] + later[1, :, -1:] - later[1, :, -2:][:, :1]
    ends = np.array([earlier[..., -1:], later[..., -1:]])
    last = last.clip(ends.min(axis=(0, 1)), ends.max(axis=(0, 1)))
    aligned = np.concatenate([earlier[..., 1:], last], axis=2)
    weights = fractions[:, None] ** 2
    return LoadDistribution(*((1 - weights) * aligned + weights * later)[..., None])
