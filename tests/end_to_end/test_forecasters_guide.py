"""Runs the code blocks of docs/getting-started/forecasters-guide.md in their order."""

import csv
import json
import math
import os
import re
import shutil
import subprocess
import sys
import time
from datetime import UTC, datetime
from importlib.machinery import PathFinder
from pathlib import Path

import numpy as np
import pytest

from meshfl.api import MeshflError, connect_fleet
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

ROOT = Path(__file__).parents[2]
# `make install` puts pandas here, since PyArrow would otherwise import it into every command.
PANDAS_DIRECTORY = ROOT / ".venv" / "pandas"
DAY_COUNT, DEVICE_COUNT, HOUR_SECONDS = 16, 4, 3600
SUMMARY_CODE = """
import json, pathlib
pathlib.Path("summary.json").write_text(json.dumps({
    "comparison": comparison.to_dict(),
    "total_kw": total_kw.tolist(),
    "overloads": overloads.device_id.tolist(),
    "has_weather": bool(forecasts.weather_issue_time.notna().all()),
}))
"""


def write_table(path, header, rows):
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([header.split(), *rows])


def format_time(unix_seconds):
    return datetime.fromtimestamp(unix_seconds, UTC).isoformat()


def write_inputs(directory):
    """Loads are about 40 kW and rise with the cold. Return the true total of the next day."""
    random, end_time = np.random.default_rng(0), int(time.time()) // HOUR_SECONDS * HOUR_SECONDS
    hours = end_time + HOUR_SECONDS * np.arange(-24 * DAY_COUNT, 49)
    temperatures = np.interp(hours, hours[::24], random.normal(8, 5, len(hours[::24])))
    times = np.arange(hours[0], end_time + 24 * HOUR_SECONDS, 900)
    loads = 50 + 10 * np.sin(math.tau * times / 86_400) - np.interp(times, hours, temperatures)
    meter_rows = [
        (f"m{index}", format_time(when), round(load + random.normal(), 2))
        for index in range(DEVICE_COUNT)
        for when, load in zip(times[:-96].tolist(), loads.tolist(), strict=False)
    ]
    write_table(directory / "meters.csv", "device_id timestamp load_kw", meter_rows)
    device_rows = [(f"m{index}", 200 if index else 30, "north") for index in range(DEVICE_COUNT)]
    write_table(directory / "devices.csv", "device_id rating_kw weather_zone", device_rows)
    issue_times = np.minimum(hours - 30 * HOUR_SECONDS, end_time - HOUR_SECONDS)
    rows = [
        ("north", format_time(issue_time), format_time(when), round(temperature, 1))
        for issue_time, when, temperature in zip(issue_times, hours, temperatures, strict=True)
    ]
    for name, part in (("weather.csv", rows[:-49]), ("tomorrow.csv", rows[-49:])):
        write_table(directory / name, "weather_zone issue_time timestamp temperature_c", part)
    shutil.copy(ROOT / "examples/sklearn_model.py", directory)
    return DEVICE_COUNT * loads[-96:]


def is_serving(state_directory):
    try:
        return connect_fleet(state_directory).get_status().state_counts == {
            "training": DEVICE_COUNT
        }
    except MeshflError:
        return False


@pytest.mark.skipif(
    not PathFinder.find_spec("pandas", [str(PANDAS_DIRECTORY), *sys.path]),
    reason="pandas is not installed; run `make install`",
)
def test_the_guide_runs(tmp_path):
    actual_total_kw = write_inputs(tmp_path)
    text = (ROOT / "docs/getting-started/forecasters-guide.md").read_text()
    blocks = re.findall(r"^```(sh|python)\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    options, fleet_process = {"cwd": tmp_path, "env": environment}, None
    try:
        for code in (code for language, code in blocks if language == "sh"):
            if code.startswith("meshfl up"):
                fleet_process = subprocess.Popen(["bash", "-c", f"exec {code}"], **options)
                wait_until(lambda: is_serving(tmp_path / "state"))
            else:
                subprocess.run(["bash", "-ec", code], check=True, **options)
        # No command depends on a block of Python, so those run last, as one program.
        program = "".join(code for language, code in blocks if language == "python") + SUMMARY_CODE
        environment["PYTHONPATH"] = str(PANDAS_DIRECTORY)
        subprocess.run([sys.executable, "-W", "error", "-c", program], check=True, **options)
    finally:
        if fleet_process:
            fleet_process.terminate()
            fleet_process.wait(TIMEOUT_SECONDS)
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert summary["overloads"] == ["m0"]
    assert summary["has_weather"]
    np.testing.assert_allclose(summary["total_kw"], actual_total_kw, rtol=0.2)
    assert summary["comparison"].keys() == {"default", "ridge"}
    for scores in summary["comparison"].values():
        assert 0.5 < scores["mae_kw"] < 6 and scores["peak_coverage"] > 0.5
