"""Writes the `--predictions` file."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats
from meshfl.learning.forecaster import LoadDistribution
from meshfl.report.held_out import HeldOutBatch

_ROW_GROUP_SIZE = 500_000
_SCHEMA = pa.schema(
    {
        "device_id": pa.string(),
        "cluster_id": pa.string(),
        "origin": pa.timestamp("us", "UTC"),
        "cluster_kw": pa.list_(pa.float32()),
        "served_kw": pa.list_(pa.float32()),
        "median_kw": pa.list_(pa.float32()),
        "lower_kw": pa.list_(pa.float32()),
        "upper_kw": pa.list_(pa.float32()),
        "actual_kw": pa.list_(pa.float32()),
        "peak_kw": pa.float32(),
        "peak_upper_kw": pa.float32(),
        "weather_issue_time": pa.timestamp("us", "UTC"),
    }
)


class PredictionWriter:
    def __init__(self, path: Path) -> None:
        self._writer = pq.ParquetWriter(path, _SCHEMA, use_dictionary=_SCHEMA.names[:3])
        self._pending: list[pa.RecordBatch] = []

    def add_rows(self, rows: pa.RecordBatch) -> None:
        self._pending.append(rows)
        if sum(map(len, self._pending)) >= _ROW_GROUP_SIZE:
            self._write_pending()

    def close(self) -> None:
        self._write_pending()
        self._writer.close()

    def _write_pending(self) -> None:
        self._writer.write_table(pa.Table.from_batches(self._pending, _SCHEMA))
        self._pending = []


def build_prediction_rows(
    batch: HeldOutBatch,
    cluster_id: str,
    cluster_kw: Floats,
    served: LoadDistribution,
    weather_issue_times: NDArray[np.object_],
) -> pa.RecordBatch:
    """Return one row per device and origin that has a reading. A gap in `actual_kw` is null."""
    devices, origins = np.nonzero(batch.has_reading)
    offsets = np.arange(len(devices) + 1, dtype=np.int32) * cluster_kw.shape[1]
    columns = [
        pa.array(batch.device_ids, pa.string()).take(devices),
        pa.repeat(cluster_id, len(devices)),
        pa.array(batch.origin_timestamps[origins] * 1_000_000, _SCHEMA.field("origin").type),
    ]
    for loads in (cluster_kw, *served, batch.get_actual_loads()):
        values = loads[devices, :, origins].ravel()
        columns.append(pa.ListArray.from_arrays(offsets, pa.array(values, mask=np.isnan(values))))
    columns += map(pa.array, batch.estimate_served_peaks(served)[:, devices, origins])
    issue_times = weather_issue_times[devices, origins]
    time_type = _SCHEMA.field("weather_issue_time").type
    columns.append(pa.array(issue_times, pa.timestamp("s", "UTC")).cast(time_type))
    return pa.record_batch(columns, schema=_SCHEMA)
