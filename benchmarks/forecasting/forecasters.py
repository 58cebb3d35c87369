"""Functions from histories to [history, output, lead]. The outputs are those of scores.py."""

from pathlib import Path

import numpy as np
from safetensors.numpy import load_file

from benchmarks.forecasting.meters import Meters
from benchmarks.forecasting.suites import History
from meshfl.learning.workload import ForecastWorkload
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.buffer import ReadingBuffer
from meshfl.readings.series import Series, SeriesBatch


class HistorySource:
    def __init__(self, first_step: int, histories: list[History]) -> None:
        self._first_step = first_step
        self._histories = histories

    def load_series(self, device_ids, step_seconds: int) -> list[Series]:
        return [self._build_series(*self._histories[int(name)]) for name in device_ids]

    def _build_series(self, start: int, values: np.ndarray) -> Series:
        gap_steps = int(np.isfinite(values).argmax())
        return Series(self._first_step + start + gap_steps, np.array(values[gap_steps:], "float32"))


def create_workload(meters: Meters, histories: list[History], **options) -> ForecastWorkload:
    timing = {"step_seconds": meters.step_seconds, "time_zone": meters.time_zone}
    devices = {index: str(index) for index in range(len(histories))}
    source = HistorySource(meters.first_step, histories)
    buffer = ReadingBuffer(source, devices, train_fraction=1, **timing)
    return ForecastWorkload(FleetSettings(fleet_id="benchmark", **timing, **options), buffer)


def train_model(meters: Meters, round_count: int, **options) -> bytes | None:
    """Train all meters as one cluster, on the training range."""
    histories = [History(0, loads[: meters.train_step_count]) for loads in meters.loads]
    workload, model = create_workload(meters, histories, **options), None
    aggregation, devices = workload.aggregation, range(len(histories))
    for round_number in range(1, round_count + 1):
        updates = workload.compute_updates(devices, model, round_number, len(devices))
        total = aggregation.merge_updates(list(filter(None, updates)))
        model = aggregation.build_candidate(model, total)
    return model


def create_served_forecaster(meters: Meters, round_count: int, **options):
    """Forecast as a node does. With `round_count` 0, that is the local fallback."""
    model = train_model(meters, round_count, **options)

    def forecast_histories(histories: list[History]) -> np.ndarray:
        workload = create_workload(meters, histories, **options)
        forecasts = workload.compute_forecasts(range(len(histories)), model)
        return np.array([[f.load_kw, f.median_kw, f.lower_kw, f.upper_kw] for f in forecasts])

    return forecast_histories


def create_network_forecaster(meters: Meters, parameter_path: Path, horizon: int):
    """Forecast with the network alone, from a parameter file."""
    # Release 0.4.0 lacks these modules, and must be able to run the rest of this package.
    from meshfl.learning.analog.forecast import forecast_loads
    from meshfl.learning.forecaster import bound_loads
    from meshfl.learning.rounding import round_readings

    parameters = {name: np.float32(tensor) for name, tensor in load_file(parameter_path).items()}

    def forecast_histories(histories: list[History]) -> np.ndarray:
        values = np.full((len(histories), meters.loads.shape[1]), np.nan, np.float32)
        for row, history in enumerate(histories):
            values[row, history.start :][: len(history.values)] = history.values
        origins = np.array([history.start + len(history.values) - 1 for history in histories])
        values = round_readings(values)
        batch = SeriesBatch(values, meters.first_step, meters.step_seconds, meters.time_zone)
        loads = forecast_loads(parameters, batch, horizon, origins=origins)
        return bound_loads(loads, values).swapaxes(0, 1)

    return forecast_histories
