"""Inputs of the output layer. Nearly all are differences, which keeps them weakly correlated."""

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, Scalar, stack_lags
from meshfl.learning.segment import Segment

# Leads are forecast in blocks of this size. The leads of a block share one feature vector.
BLOCK_SIZE = 4
STATE_FEATURE_COUNT = 12


def count_features(horizon: int) -> int:
    return 2 * min(horizon, BLOCK_SIZE) + STATE_FEATURE_COUNT


def split_horizon(horizon: int) -> list[slice]:
    """Return blocks of equal size that cover all leads. The last may overlap its predecessor."""
    size = min(horizon, BLOCK_SIZE)
    starts = [min(start, horizon - size) for start in range(0, horizon, size)]
    return [slice(start, start + size) for start in starts]


def group_blocks(horizon: int) -> list[list[slice]]:
    """Return the blocks that share weights: blocks 0, 1, 2 to 3, 4 to 7 and so on."""
    blocks = split_horizon(horizon)
    group_count = (len(blocks) - 1).bit_length() + 1
    return [blocks[(1 << group) >> 1 : 1 << group] for group in range(group_count)]


def select_leads(values: NDArray[Scalar], blocks: list[slice]) -> NDArray[Scalar]:
    """Convert [..., horizon, origin] to [..., lead, origin]. The origins take `blocks` in turn.

    Weights that are fitted to the result suit all the blocks, at the cost of fitting one.
    """
    if len(blocks) == 1:
        return values[..., blocks[0], :]
    selected = np.empty(values[..., blocks[0], :].shape, values.dtype)
    for index, block in enumerate(blocks):
        selected[..., index :: len(blocks)] = values[..., block, index :: len(blocks)]
    return selected


class FeatureBuilder:
    """Combines two forecasts with the recent state of the load.

    `baselines` holds the baseline, [device, lead from 0, origin], and that of the leads of over a
    day if there are any. `anomalies` is the load minus the baseline, and `anomaly_forecasts` is
    [device, horizon, origin].
    """

    def __init__(
        self,
        segment: Segment,
        baselines: list[Floats],
        anomalies: Floats,
        anomaly_forecasts: Floats,
    ) -> None:
        device_count, step_count = segment.series.loads.shape
        self.anomaly_forecasts = anomaly_forecasts
        self._baselines = baselines
        self._origins = baselines[0][:, 0], anomalies
        self._slot_count = segment.window.calendar.slot_count
        shape = (device_count, count_features(segment.series.horizon), step_count)
        self._features = np.empty(shape, np.float32)
        state = self._features[:, -STATE_FEATURE_COUNT:]
        _write_state_features(state, segment, *self._origins)

    def build_features(self, blocks: list[slice]) -> Floats:
        """Return [device, feature, origin] for select_leads(blocks), valid until the next call.

        The first features are the increments from lead to lead, of the baseline and then of the
        anomaly forecast.
        """
        features = self._features
        size = blocks[0].stop - blocks[0].start
        forecasts = self._select_baseline(blocks), select_leads(self.anomaly_forecasts, blocks)
        for start, origins, leads in zip((0, size), self._origins, forecasts, strict=True):
            np.subtract(leads[:, 0], origins, out=features[:, start])
            np.subtract(leads[:, 1:], leads[:, :-1], out=features[:, start + 1 : start + size])
        return features

    def _select_baseline(self, blocks: list[slice]) -> Floats:
        # The baselines are strided views. Joining them before the selection would copy up to 2 MB.
        near, distant = self._baselines[0][:, 1:], self._baselines[-1][:, 1:]
        if len(self._baselines) == 1:
            return select_leads(near, blocks)
        is_near = np.arange(near.shape[1])[:, None] < self._slot_count
        is_near = select_leads(np.broadcast_to(is_near, near.shape[1:]), blocks)
        return np.where(is_near, select_leads(near, blocks), select_leads(distant, blocks))


def create_default_weights(horizon: int) -> Floats:
    """Return [lead, feature] weights that forecast the baseline plus the anomaly forecast."""
    size = min(horizon, BLOCK_SIZE)
    parts = [np.tri(size), np.tri(size), np.zeros((size, STATE_FEATURE_COUNT))]
    weights = np.concatenate(parts, axis=1, dtype=np.float32)
    # The last feature is a spike, which mostly does not persist.
    weights[:, -1] = -0.7
    return weights


def _write_state_features(
    state: Floats, segment: Segment, baseline: Floats, anomalies: Floats
) -> None:
    loads = segment.series.typical_loads
    lags = stack_lags(loads, 8)
    np.subtract(loads, lags[:, 1], out=state[:, 0])
    state[:, 1] = anomalies
    np.abs(anomalies, out=state[:, 2])
    # Anomalies persist longer at some times of day, as cloud cover does in the morning.
    np.multiply(anomalies[:, None], segment.layout.harmonics[segment.parts], state[:, 3:7])
    # Order statistics let a linear layer ignore short peaks, as a median forecast should.
    low, high = np.minimum(lags[:, 1], lags[:, 2]), np.maximum(lags[:, 1], lags[:, 2])
    np.subtract(np.maximum(low, np.minimum(high, loads)), loads, out=state[:, 7])
    np.subtract(lags.min(axis=1), loads, out=state[:, 8])
    np.multiply(baseline, 0.1, out=state[:, 9])
    state[:, 10] = 0.1
    np.subtract(segment.series.loads, loads, out=state[:, 11])
