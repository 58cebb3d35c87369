"""Runs `meshfl import` on hand-made exports."""

import shlex
from datetime import datetime

import pyarrow.parquet as parquet
import pytest

from meshfl.errors import InputError
from tests.support.commands import run_command

UTC = "--time-zone UTC"
ZURICH = "--time-zone Europe/Zurich"


def run_import(*arguments):
    return run_command("import", *arguments).output


def run_import_in_kilowatts(*arguments):
    """Pass --unit kW if the import asks for it because no text names a unit."""
    try:
        return run_import(*arguments)
    except InputError as error:
        if "no header or title names the unit" not in str(error):
            raise
    return run_import(*arguments, "--unit", "kW")


def build_rows(device_id, start, interval_minutes, loads):
    first = datetime.fromisoformat(start).timestamp()
    return [
        (device_id, first + 60 * interval_minutes * index, pytest.approx(load))
        for index, load in enumerate(loads)
        if load is not None
    ]


def import_file(path, flags=""):
    """Return the imported (device_id, Unix seconds, load_kw) rows."""
    run_import_in_kilowatts(
        path, "--output", path.parent / "fleet", "--overwrite", *shlex.split(flags)
    )
    rows = parquet.read_table(path.parent / "fleet/readings.parquet").to_pylist()
    return [(row["device_id"], row["timestamp"].timestamp(), row["load_kw"]) for row in rows]


def import_csv(directory, text, flags=""):
    (directory / "export.csv").write_text(text, "utf-8")
    return import_file(directory / "export.csv", flags)
