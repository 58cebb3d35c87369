"""The weather file of a fleet directory. A node parses it in a child process, which is this module.

So a node never loads PyArrow for it, and keeps only the zones of its own devices.
"""

import subprocess
import sys
from collections.abc import Collection
from pathlib import Path

from msgspec import msgpack

from meshfl.errors import InputError, MeshflError
from meshfl.readings.file_errors import ContentError, is_system_error
from meshfl.readings.identifiers import normalize_identifier
from meshfl.weather.wire.messages import MAX_ZONE_LENGTH, Issue

WEATHER_FILE_NAMES = ("weather.parquet", "weather.csv")
ZONE_LENGTH_PROBLEM = f"has over {MAX_ZONE_LENGTH} characters; shorten it"

# A message, and whether a system call failed, so that the same file may be readable later.
_Failure = tuple[str, bool]


def find_weather_file(fleet_path: Path) -> Path | None:
    paths = [fleet_path / name for name in WEATHER_FILE_NAMES if (fleet_path / name).exists()]
    if len(paths) > 1:
        raise InputError(f"{fleet_path} has both {' and '.join(WEATHER_FILE_NAMES)}; remove one")
    return paths[0] if paths else None


def normalize_zone(text: str, location: str) -> str:
    if len(zone := normalize_identifier(text)) > MAX_ZONE_LENGTH:
        raise ContentError(location, f"the weather_zone {zone[:80]!r}", ZONE_LENGTH_PROBLEM)
    return zone


def read_zones_in_subprocess(path: Path, zones: Collection[str]) -> dict[str, list[Issue]]:
    child = subprocess.run(
        [sys.executable, "-P", "-m", __name__, str(path)],
        input=msgpack.encode(list(zones)),
        stdout=subprocess.PIPE,
    )
    if child.returncode:
        raise MeshflError(f"the reader of {path} exited with {child.returncode}")
    reply: dict[str, list[Issue]] | _Failure = msgpack.decode(
        child.stdout, type=dict[str, list[Issue]] | _Failure
    )
    if isinstance(reply, tuple):
        message, is_transient = reply
        raise MeshflError(f"cannot read {path}: {message}") if is_transient else InputError(message)
    return reply


def _read_zones(path: Path, zones: Collection[str]) -> dict[str, list[Issue]] | _Failure:
    try:
        from meshfl.readings.weather_file import read_weather_file

        return read_weather_file(path, zones=zones)
    except ImportError:
        return f"this bundle has no PyArrow to read {path}; use `meshfl fleet weather`", False
    except (InputError, OSError) as error:
        return str(error), is_system_error(error)


if __name__ == "__main__":
    _zones = msgpack.decode(sys.stdin.buffer.read(), type=set[str])
    sys.stdout.buffer.write(msgpack.encode(_read_zones(Path(sys.argv[1]), _zones)))
