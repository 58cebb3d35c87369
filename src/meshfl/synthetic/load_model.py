"""Synthesizes load from kinds, weather and one random stream per device.

Every operation is elementwise or a per-device matrix product of a fixed shape, so a device's
values do not depend on the other devices of a batch.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from meshfl.synthetic.kinds import Pulse
from meshfl.synthetic.scenarios import Scenario
from meshfl.synthetic.weather import DAY_STEPS, generate_weather

Floats = NDArray[np.float32]
Indexes = NDArray[np.integer]

# Length of the impulse response of the correlated noise; it divides DAY_STEPS.
_FILTER_STEPS = 32
# Odd, because sections of a congruential sequence a power of two apart are correlated.
_STREAM_DISTANCE = 0x9E3779B97F4A7C15
_STEP_HOURS = 24 / DAY_STEPS
_HOURS = np.arange(DAY_STEPS, dtype=np.float32) * _STEP_HOURS
# Variation within a kind: the standard deviation of the logarithm of each LoadKind field.
_SPREADS = {
    "base": 0.15,
    "solar": 0.2,
    "heating": 0.3,
    "cooling": 0.3,
    "noise": 0.2,
    "noise_decay_hours": 0.2,
    "cycle_hours": 0.06,
    "switching": 0.0,
    "white_noise": 0.2,
}


class DeviceStreams:
    """Disjoint sections of one PCG64 sequence, addressed by device number."""

    def __init__(self, *seed: int) -> None:
        self._generator = np.random.PCG64DXSM(seed)
        self._position = 0

    def draw_integers(self, numbers: Sequence[int], count: int) -> NDArray[np.uint16]:
        """Return the first `count` uniform 16-bit integers of each device's stream."""
        words = np.empty((len(numbers), -(-count // 4)), "<u8")
        for index, number in enumerate(numbers):
            start = number * _STREAM_DISTANCE
            self._generator.advance(start - self._position)
            self._position = start + words.shape[1]
            words[index] = self._generator.random_raw(words.shape[1])
        return words.view("<u2")[:, :count]

    def draw_uniform(self, numbers: Sequence[int], count: int) -> NDArray[np.float64]:
        return (self.draw_integers(numbers, count).astype(np.float64) + 0.5) / 65_536


class LoadModel:
    def __init__(self, scenario: Scenario, seed: int, days: int) -> None:
        self._days = days
        self._streams = DeviceStreams(seed, 2)
        self._weather = generate_weather(seed, days, scenario.weather_locality)
        # A table lookup is several times faster than Generator.standard_normal.
        half = np.random.default_rng(0).standard_normal(32_768, np.float32)
        self._normal_table = np.concatenate([half, -half])
        self._spreads = {**_SPREADS, "scale_kw": scenario.scale_spread}
        self._medians = np.array(
            [[getattr(kind, name) for name in self._spreads] for kind in scenario.kinds], np.float32
        )
        self._pulse_count = max(len(kind.pulses) for kind in scenario.kinds)
        padding = (Pulse(0, 1, 1, 0),) * self._pulse_count
        pulses = [(kind.pulses + padding)[: self._pulse_count] for kind in scenario.kinds]
        self._pulses = np.array([[pulse[:4] for pulse in row] for row in pulses], np.float32)
        weeks = np.array([[pulse.week for pulse in row] for row in pulses], np.float32)
        self._day_weights = weeks[:, :, np.arange(days) % 7].transpose(0, 2, 1).copy()

    def compute_loads(self, numbers: Sequence[int], groups: Indexes, zones: Indexes) -> Floats:
        """Return kW indexed by [device, step], starting on a Monday at midnight."""
        step_count = self._days * DAY_STEPS
        sizes = [len(self._spreads), self._pulse_count * (4 + self._days), step_count]
        integers = self._streams.draw_integers(numbers, sum(sizes) + step_count + _FILTER_STEPS)
        parameter_draws, pulse_draws, white_noise, innovations = (
            self._normal_table.take(part, mode="wrap")
            for part in np.split(integers, np.cumsum(sizes), axis=1)
        )
        spreads = np.array(list(self._spreads.values()), np.float32)
        columns = self._medians[groups] * np.exp(spreads * parameter_draws.clip(-2.5, 2.5))
        parameters = dict(zip(self._spreads, columns.T[:, :, None], strict=True))

        loads = self._compute_pulses(groups, pulse_draws)
        loads += parameters["base"]
        _add_weather(loads, parameters["heating"], self._weather.heating, zones)
        _add_weather(loads, parameters["cooling"], self._weather.cooling, zones)
        factors = _filter_noise(innovations, parameters)
        white_noise *= parameters["white_noise"]
        factors += white_noise
        factors += 1
        loads *= np.abs(factors, out=factors)
        _add_weather(loads, parameters["solar"], self._weather.solar, zones)
        loads *= parameters["scale_kw"]
        return loads

    def _compute_pulses(self, groups: Indexes, draws: Floats) -> Floats:
        draws = draws.reshape(len(groups), -1, self._pulse_count).clip(-2.5, 2.5)
        center, duration, ramp, amplitude = self._pulses[groups].transpose(2, 0, 1)[..., None]
        jitter = draws[:, :4].transpose(1, 0, 2)[..., None]
        offset = _HOURS - center - 0.35 * jitter[0]
        distance = np.abs(offset - 24 * np.rint(offset / 24))
        half_width = duration / 2 + 0.08 * np.sqrt(duration) * jitter[1]
        edges = np.tanh((half_width - distance) / (ramp * np.exp(0.2 * jitter[2])))
        shapes = (1 + edges) * (amplitude / 2 * np.exp(0.15 * jitter[3]))
        day_weights = self._day_weights[groups] * (1 + 0.08 * draws[:, 4:])
        loads: Floats = (day_weights @ shapes).reshape(len(groups), -1)
        return loads


def _add_weather(loads: Floats, weights: Floats, driver: Floats, zones: Indexes) -> None:
    if weights.any():
        term = driver[zones]
        term *= weights
        loads += term


def _filter_noise(innovations: Floats, parameters: dict[str, Floats]) -> Floats:
    """Convolve with each device's damped cosine, as products with blocks of a Toeplitz matrix."""
    device_count, lags = len(innovations), _HOURS[:_FILTER_STEPS]
    response = np.exp(-lags / parameters["noise_decay_hours"])
    response *= np.cos(2 * np.pi * lags / parameters["cycle_hours"])
    padded = np.zeros((device_count, 3 * _FILTER_STEPS), np.float32)
    padded[:, _FILTER_STEPS:-_FILTER_STEPS] = response / np.linalg.norm(response, axis=1)[:, None]
    # With a whole row as one element, the copy needs no inner loop.
    shape, row_type = (device_count, 2 * _FILTER_STEPS + 1), f"V{_FILTER_STEPS * padded.itemsize}"
    windows = np.ndarray(shape, row_type, padded.data, strides=padded.strides)
    toeplitz = windows[:, :0:-1, None].copy().view(np.float32)
    blocks = innovations.reshape(device_count, -1, _FILTER_STEPS)
    filtered = blocks[:, :-1] @ toeplitz[:, :_FILTER_STEPS]
    filtered += blocks[:, 1:] @ toeplitz[:, _FILTER_STEPS:]
    noise: Floats = filtered.reshape(device_count, -1)
    rows = np.flatnonzero(parameters["switching"])
    noise[rows] += parameters["switching"][rows] * (np.tanh(6 * noise[rows]) - noise[rows])
    noise *= parameters["noise"]
    return noise
