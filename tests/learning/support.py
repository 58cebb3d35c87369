"""Builds workloads on given readings, through the buffer's public interface."""

import numpy as np

from meshfl.learning.refined import INTERVAL_ROUNDS, find_adapter_round
from meshfl.learning.workload import ForecastWorkload
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.buffer import ReadingBuffer
from meshfl.readings.series import Series

# Monday, 2024-03-18, 00:00 UTC. European clocks change 13 days later.
START_SECONDS = 1_710_720_000


class ArraySource:
    def __init__(self, loads):
        self.loads = loads

    def load_series(self, device_ids, step_seconds):
        first_step = START_SECONDS // step_seconds
        return [Series(first_step, np.float32(self.loads[int(name)])) for name in device_ids]


def generate_loads(device_count, days=14, step_seconds=900, seed=0, peak_hour=19):
    random = np.random.default_rng(seed)
    hours = np.arange(int(days * 86_400 / step_seconds)) * step_seconds / 3600
    noise = random.normal(0, 0.04, (device_count, len(hours)))
    for step in range(1, len(hours)):
        noise[:, step] += 0.8 * noise[:, step - 1]
    shape = 1 + np.exp(-0.5 * ((hours % 24 - peak_hour) / 1.5) ** 2)
    return np.float32(random.uniform(5, 50, (device_count, 1)) * (shape + noise))


def create_buffer(loads, step_seconds=900, time_zone="UTC"):
    devices = {index: str(index) for index in range(len(loads))}
    return ReadingBuffer(
        ArraySource(loads),
        devices,
        train_fraction=1,
        step_seconds=step_seconds,
        time_zone=time_zone,
    )


def create_workload(buffer, **options):
    timing = {"step_seconds": buffer.step_seconds, "time_zone": buffer.time_zone}
    return ForecastWorkload(FleetSettings(fleet_id="test", **timing, **options), buffer)


def train_model(workload, devices, round_count=1, member_count=1):
    model, aggregation = None, workload.aggregation
    for round_number in range(1, round_count + 1):
        updates = list(
            filter(None, workload.compute_updates(devices, model, round_number, member_count))
        )
        model = aggregation.build_candidate(model, aggregation.merge_updates(updates))
        assert model is not None
    return model


def compute_mean_scores(workload, devices, models):
    return np.mean(workload.score_models(devices, models), axis=0)


def list_adapter_rounds(workload, model, count=1):
    first_round = find_adapter_round(workload.aggregation.decode_model(model))
    return [first_round + index * INTERVAL_ROUNDS for index in range(count)]


def train_network(workload, devices, model, step_count=1):
    """Run only the rounds that train the adapter, in which all `devices` contribute."""
    aggregation = workload.aggregation
    for round_number in list_adapter_rounds(workload, model, step_count):
        updates = workload.compute_updates(devices, model, round_number)
        model = aggregation.build_candidate(model, aggregation.merge_updates(updates))
    return model
