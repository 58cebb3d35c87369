"""Seeded properties of the serving path, from raw readings at any interval to the forecast."""

from functools import cache

import numpy as np
import pytest

from meshfl.readings.buffer import ReadingBuffer
from meshfl.readings.log import ReadingLog
from meshfl.readings.sources import FileSource
from tests.learning.support import create_buffer, create_workload, generate_loads, train_model
from tests.readings.files import DAY, START, format_rows, write_fleet

pytestmark = pytest.mark.filterwarnings("error")

KINDS = ["timer", "charger", "solar", "feeder"]
INTERVAL_MINUTES = [1, 2, 5, 10, 15, 20, 30, 45, 60]
# 1.8 times a reading that was rounded up.
MAX_PEAK_RATIO = 1.8 * (1 + 2**-8)


def generate_readings(seed):
    """Return timestamps and loads. Any 36 consecutive seeds cover each kind at each interval."""
    random, kind = np.random.default_rng(seed), KINDS[seed % len(KINDS)]
    interval = 60 * INTERVAL_MINUTES[seed % len(INTERVAL_MINUTES)]
    day_count = random.choice([0.2, 2, 3, 8, 15, 28]) * random.uniform(1, 1.4)
    seconds = np.arange(0, int(day_count * DAY), interval)
    days, hours = seconds // DAY, seconds % DAY / 3600
    if kind == "timer":
        starts = 14 - (random.random(41) < 0.1)[days] - (days >= days[-1] - 1)
        loads = 0.1 + 4 * ((hours >= starts) & (hours < starts + 2))
    elif kind == "charger":
        starts, durations = random.integers(17, 22, 41)[days], random.integers(1, 4, 41)[days]
        loads = 0.05 + 11 * ((hours >= starts) & (hours < starts + durations))
    elif kind == "solar":
        loads = np.minimum(50 * np.cos(hours * np.pi / 12), 0) * random.uniform(0.1, 1, 41)[days]
    else:
        loads = 60 + 40 * np.sin(hours * np.pi / 12)
    # Sums of such values are exact in any order.
    loads = np.round(loads * random.normal(1, 0.02, len(loads)) * 1024) / 1024
    is_kept = random.random(len(loads)) >= random.choice([0, 0, 0.05])
    return START + seconds[is_kept], loads[is_kept]


@cache
def train_cluster_model(step_seconds, horizon):
    buffer = create_buffer(generate_loads(4, step_seconds=step_seconds), step_seconds)
    return train_model(create_workload(buffer, horizon=horizon), range(4), 5)


class Device:
    def __init__(self, path, file_readings=((), ()), step_seconds=900, horizon=4):
        self.path = write_fleet(path, {"a": format_rows(*file_readings)})
        self.log, self.step_seconds, self.horizon = ReadingLog(), step_seconds, horizon
        self.restart_node()

    def restart_node(self):
        options = {"train_fraction": 1, "step_seconds": self.step_seconds, "time_zone": "UTC"}
        self.buffer = ReadingBuffer(FileSource(self.path), {0: "a"}, log=self.log, **options)
        self.buffer.restore_windows([0])
        self.workload = create_workload(self.buffer, horizon=self.horizon)

    def compute_forecast(self):
        model = train_cluster_model(self.step_seconds, self.horizon)
        return self.workload.compute_forecast(0, model)


@pytest.mark.parametrize("seed", range(72))
def test_the_same_readings_give_the_same_forecast_on_every_path(tmp_path, seed):
    (timestamps, loads), random = generate_readings(seed), np.random.default_rng([1, seed])
    for index in random.integers(len(loads), size=random.choice([0, 0, 1, 2])):
        timestamps[index:] += random.choice([1, 10, 25, 40]) * DAY
    loads[random.random(len(loads)) < 0.01] = 999_999_999
    split = timestamps.searchsorted(random.choice(timestamps) // 3600 * 3600 - 3600)
    reference = Device(tmp_path / "file", (timestamps, loads))
    posted, resent = Device(tmp_path / "posted"), Device(tmp_path / "resent")
    mixed = Device(tmp_path / "mixed", (timestamps[:split], loads[:split]))
    corrected = Device(tmp_path / "corrected", (timestamps, loads + 40 * (timestamps % 7 == 0)))
    indexes = np.arange(len(loads))
    requests = {
        posted: np.split(indexes, indexes[-12:]),
        resent: [*np.array_split(random.permutation(indexes), 3), indexes[split:], indexes[-1:]],
        mixed: np.array_split(indexes[split:], 3),
        corrected: [indexes[:-1], indexes[-1:]],
    }
    assert (expected := reference.compute_forecast())
    for device, parts in requests.items():
        for part in filter(len, parts):
            device.buffer.add_readings(0, timestamps[part], loads[part])
            device.compute_forecast()
        for _ in range(2):
            assert device.compute_forecast() == expected, device.path.name
            assert device.workload.get_sensor_status(0) == reference.workload.get_sensor_status(0)
            device.restart_node()


@pytest.mark.parametrize("seed", range(72))
def test_every_forecast_keeps_the_bound(tmp_path, seed):
    (timestamps, loads), random = generate_readings(seed), np.random.default_rng([2, seed])
    step_seconds, horizon = random.choice([(900, 4), (900, 96), (900, 192), (3600, 24)]).tolist()
    device = Device(tmp_path, step_seconds=step_seconds, horizon=horizon)
    # A few early origins, then each half hour of the last day.
    times = [*random.choice(timestamps, 4), *range(timestamps[-1] - DAY, timestamps[-1], 1800)]
    start = 0
    for stop in np.unique(timestamps.searchsorted(times) + 1):
        device.buffer.add_readings(0, timestamps[start:stop], loads[start:stop])
        forecast, start = device.compute_forecast(), stop
        values = [*forecast.load_kw, *forecast.median_kw, *forecast.lower_kw, *forecast.upper_kw]
        assert min(values) >= MAX_PEAK_RATIO * loads[:stop].min(initial=0)
        assert max(values) <= MAX_PEAK_RATIO * loads[:stop].max(initial=0)
