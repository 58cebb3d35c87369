"""A step that multiplies an irregular load, which the network takes for appliances that run.

For example, a household of 0.1 to 3 kW has its base load and its refrigerator's cycle at three
times their size for two hours.

The evidence is a log-likelihood ratio under the distribution of the device's earlier readings.
Those are correlated, so it must also far exceed the same ratio at any earlier time.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.analog.reductions import compute_median
from meshfl.learning.arrays import Floats

# A step covers at most this many days and a third of the history. The network follows older ones.
_MAX_AGE_DAYS = 9
# The earlier readings that a distribution needs, and the readings that a step needs.
_MIN_REFERENCE_COUNT, _MIN_READING_COUNT = 400, 6
# Zeros count as this load.
_MIN_LOAD_KW = np.float32(1e-4)
# A load is irregular if its change over a day is this multiple of its deviation from its mean.
_MIN_IRREGULARITY = 0.75
# A distribution is a smoothed histogram of log(load), with a floor for loads that it has not seen.
_BIN_WIDTH, _BIN_COUNT, _MIN_DENSITY = 0.04, 512, 1e-4
_KERNEL = np.array([1, 6, 15, 20, 15, 6, 1]) / 64
# In bins: gains of 1.6 to 20, and their reciprocals.
_SHIFTS = np.concatenate([-np.arange(12, 76), np.arange(12, 76)])
# In nats, over no step and over an added constant load.
_MIN_EVIDENCE = 6
_MIN_RECORD_RATIO = 2
# A step has ended if the newest readings contradict it by this many nats.
_MAX_CONTRADICTION = 3
# Divided by the gain, a step's readings reach this share of the median day's peak.
_MIN_PEAK_SHARE = 0.75
# An added load moves one of these quantiles of the earlier readings to the step's lower quartile.
_OFFSET_LEVELS = np.linspace(0.025, 0.775, 16)


class GainStep(NamedTuple):
    gain: float
    # The number of newest steps that it covers.
    age: int


def find_gain_step(readings: Floats, day_steps: int) -> GainStep | None:
    """`readings` is [step] in kW, up to the origin."""
    readings = readings[np.argmax(readings == readings) :]
    max_age, is_reading = min(_MAX_AGE_DAYS * day_steps, len(readings) // 3), readings == readings
    is_reference = is_reading[:-max_age]
    if max_age < day_steps or is_reference.sum() < _MIN_REFERENCE_COUNT or (readings < 0).any():
        return None
    logs = np.log(np.maximum(readings, _MIN_LOAD_KW))
    reference = logs[:-max_age][is_reference]
    center = reference.mean()
    changes = np.abs(logs[day_steps:-max_age] - logs[: -max_age - day_steps])
    changes = changes[changes == changes]
    if changes.sum() <= _MIN_IRREGULARITY * len(changes) * np.abs(reference - center).mean():
        return None
    bins = _find_bins(logs - center)
    densities = _estimate_log_densities(bins[:-max_age][is_reference])

    def sum_evidence(shifts: NDArray[np.intp], steps: slice) -> Floats:
        """Return [shift, age - 1]: the evidence in the newest readings of `steps`."""
        ratios = densities.take(bins[steps] - shifts[:, None], mode="clip") - densities[bins[steps]]
        return np.asarray((ratios * is_reading[steps])[:, ::-1].cumsum(1))

    # The newest readings rule out most gains, and all of them after the end of a step.
    newest_evidence = sum_evidence(_SHIFTS, slice(-_MIN_READING_COUNT, None))
    if not len(shifts := _SHIFTS[newest_evidence.min(1) > -_MAX_CONTRADICTION]):
        return None
    evidence = sum_evidence(shifts, slice(-max_age, None))
    index, last = divmod(int(evidence.argmax()), evidence.shape[1])
    age, best = last + 1, evidence[index, last]
    step_bins = bins[-age:][is_reading[-age:]]
    if best < _MIN_EVIDENCE or evidence[index, :age].min() < -_MAX_CONTRADICTION:
        return None
    # An older step has no onset in the newest days.
    if len(step_bins) < _MIN_READING_COUNT or age > max_age - day_steps / 4:
        return None
    (earlier,) = sum_evidence(shifts[index, None], slice(-age))
    if best < _MIN_RECORD_RATIO * (earlier[age:] - earlier[:-age]).max(initial=0):
        return None
    # A higher base load alone does not show that a scheduled load, such as a heater, is multiplied.
    gain = float(np.exp(_BIN_WIDTH * shifts[index]))
    days = readings[(len(readings) - max_age) % day_steps : -max_age]
    hour_count = math.gcd(day_steps, 24)
    hours = days.reshape(-1, hour_count, day_steps // hour_count).swapaxes(0, 1)
    usual_peak_kw = np.nanmax(compute_median(hours.reshape(hour_count, -1)))
    if np.nanmax(readings[-age:]) / gain < _MIN_PEAK_SHARE * usual_peak_kw:
        return None
    former = readings[:-max_age][is_reference]
    offsets = np.nanquantile(readings[-age:], 0.25) - np.quantile(former, _OFFSET_LEVELS)
    for offset_kw in offsets:
        offset_bins = _find_bins(np.log(np.maximum(former + offset_kw, _MIN_LOAD_KW)) - center)
        ratios = _estimate_log_densities(offset_bins) - densities
        if best < ratios[step_bins[::-1]].cumsum().max() + _MIN_EVIDENCE:
            return None
    return GainStep(gain, age)


def _find_bins(centered_logs: Floats) -> NDArray[np.intp]:
    """A gap gets the lowest bin."""
    positions = centered_logs / _BIN_WIDTH + _BIN_COUNT / 2
    return np.asarray(np.minimum(np.fmax(positions, 0), _BIN_COUNT - 1).astype(np.intp))


def _estimate_log_densities(bins: NDArray[np.intp]) -> Floats:
    shares = np.bincount(bins, minlength=_BIN_COUNT) / len(bins)
    return np.asarray(np.log(np.convolve(shares, _KERNEL, "same") + _MIN_DENSITY), np.float32)
