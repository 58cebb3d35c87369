"""Builds hand-made fleet directories."""

from datetime import datetime
from zoneinfo import ZoneInfo

from meshfl.readings.buffer import load_buffer

# Monday, 2024-01-01T00:00:00Z.
START = 1_704_067_200
DAY = 86_400


def format_rows(timestamps, loads, zone="UTC"):
    return "".join(
        f"{datetime.fromtimestamp(timestamp, ZoneInfo(zone)).isoformat()},{load}\n"
        for timestamp, load in zip(timestamps, loads, strict=True)
    )


def format_series(loads, start=START, interval=900, zone="UTC"):
    return format_rows(range(start, start + interval * len(loads), interval), loads, zone)


def write_fleet(path, rows_by_device):
    (path / "readings").mkdir(parents=True)
    (path / "devices.csv").write_text("\n".join(["device_id", *rows_by_device]))
    (path / "links.csv").write_text("source,target\n")
    for device_id, rows in rows_by_device.items():
        (path / "readings" / f"{device_id}.csv").write_text("timestamp,load_kw\n" + rows)
    return path


def open_buffer(path, device_ids, **options):
    defaults = {"train_fraction": 1, "step_seconds": 900, "time_zone": "UTC"}
    return load_buffer(path, dict(enumerate(device_ids)), **defaults | options)


def get_window(buffer, device=0):
    """Return the Unix time of the window's first step, and its values."""
    ((_, batch),) = buffer.get_batches([device])
    return batch.first_step * batch.step_seconds, batch.values[0]
