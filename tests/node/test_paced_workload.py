from types import SimpleNamespace

import numpy as np

from meshfl.learning.workload import ForecastWorkload
from meshfl.node import paced_workload
from meshfl.protocol.settings import FleetSettings
from tests.learning.support import create_buffer, generate_loads


def test_paced_batches_stay_short_when_few_devices_are_expensive(monkeypatch):
    device_seconds = np.random.default_rng(0).choice([0.02, 0.0001], 3000, p=[1 / 8, 7 / 8])
    batch_seconds = []

    def compute_updates(self, devices, *_):
        batch_seconds.append(device_seconds[devices].sum())

    monkeypatch.setattr(ForecastWorkload, "compute_updates", compute_updates)
    clock = SimpleNamespace(monotonic=lambda: sum(batch_seconds))
    monkeypatch.setattr(paced_workload, "time", clock)
    buffer = create_buffer(generate_loads(1))
    workload = paced_workload.PacedWorkload(FleetSettings(fleet_id="test"), buffer)
    workload.compute_forecast(0, None)
    stop_index = 0
    while stop_index < 2900:
        start_index, stop_index = stop_index, stop_index + workload.batch_size
        workload.compute_updates(range(start_index, stop_index), None, 4)
    assert np.percentile(batch_seconds, 95) < 0.05


def test_a_signature_is_computed_again_only_after_its_readings_change(monkeypatch):
    buffer = create_buffer(generate_loads(2))
    workload = paced_workload.PacedWorkload(FleetSettings(fleet_id="test"), buffer)
    expected = workload.compute_signatures([0, 1])
    monkeypatch.setattr(
        ForecastWorkload, "compute_signatures", lambda self, devices: [b"new"] * len(devices)
    )
    assert workload.compute_signatures([1, 0]) == expected[::-1]
    buffer.add_readings(0, [(buffer.get_window(0).end_step - 10) * buffer.step_seconds], [50.0])
    assert workload.compute_signatures([0, 1]) == [b"new", expected[1]]


def test_pacing_lasts_into_the_round_after_a_forecast(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr(paced_workload, "time", clock)
    settings = FleetSettings(fleet_id="test", round_interval_seconds=900)
    workload = paced_workload.PacedWorkload(settings, create_buffer(generate_loads(1)))
    workload.compute_forecast(0, None)
    for now, expected in ((900.0, True), (1000.0, False)):
        clock.monotonic = lambda now=now: now
        assert workload.is_pacing() is expected


def test_batches_grow_only_during_a_backlog_of_signatures(monkeypatch):
    monkeypatch.setattr(
        ForecastWorkload, "compute_signatures", lambda self, devices: [None] * len(devices)
    )
    buffer = create_buffer(generate_loads(1))
    workload = paced_workload.PacedWorkload(FleetSettings(fleet_id="test"), buffer)
    full_size = workload.batch_size
    large_size = paced_workload.SIGNATURE_BATCH_FACTOR * full_size

    def run_batch(device_count):
        workload.compute_signatures(range(device_count))
        return workload.batch_size

    assert [run_batch(full_size), run_batch(large_size)] == [large_size, large_size]
    assert run_batch(large_size - 1) == full_size
    assert run_batch(full_size) == large_size
    workload.compute_forecast(0, None)
    assert run_batch(full_size) == full_size
