"""Reads the operator's lists of devices, as for `enroll --from`, and single enrollments."""

import re
from collections.abc import Container, Iterable, Iterator
from contextlib import contextmanager
from itertools import chain, repeat
from pathlib import Path
from typing import NamedTuple

from meshfl.admin.absence_files import ListedDevice, read_absence_list
from meshfl.admin.enrollment import NewDevice
from meshfl.errors import FieldError, InputError
from meshfl.readings.fleet_weather import normalize_zone
from meshfl.readings.identifiers import map_spellings, normalize_identifier


class _Row(NamedTuple):
    # The file and line, for error messages.
    location: str
    device_id: str
    neighbors: list[str]
    # Each further field is an optional column of an enrollment.
    node: str = ""
    address: str = ""
    region: str = ""
    weather_zone: str = ""


_OPTIONAL_COLUMNS = list(_Row._field_defaults)


def split_identifiers(texts: Iterable[str], known_ids: Container[str | None]) -> list[str]:
    """Split lists at punctuation, then at white space. A known identifier is never split."""
    for pattern in (r"\s*[,;|]\s*", r"\s+"):
        texts = [
            part
            for text in texts
            for part in ([text] if text in known_ids else re.split(pattern, text))
        ]
    return [text for text in texts if text]


def read_device_ids(path: Path) -> list[str]:
    with open_device_ids(path) as device_ids:
        return device_ids


@contextmanager
def open_device_ids(path: Path) -> Iterator[list[str]]:
    """Yield the listed identifiers. A FieldError in the block gets the location of its row."""
    with open_listed_devices(path) as devices:
        yield [device.device_id for device in devices]


@contextmanager
def open_listed_devices(path: Path) -> Iterator[list[ListedDevice]]:
    """Like open_device_ids. The file is a table, or an output of `meshfl device list --absent`."""
    if (listed := read_absence_list(path)) is None:
        rows = [row for row in _read_rows(path, ["device_id"], []) if row.device_id]
        devices = [ListedDevice(row.device_id) for row in rows]
    else:
        rows = [_Row(location, device.device_id, []) for location, device in listed]
        devices = [device for _, device in listed]
    with _locate_field_errors(rows):
        yield devices


@contextmanager
def open_new_devices(
    path: Path, existing_ids: Iterable[str | None], revoked_ids: Container[str]
) -> Iterator[list[NewDevice]]:
    """Like open_device_ids. A device may have several rows, each with further neighbors."""
    from meshfl.readings.device_columns import read_ratings

    rows = _read_rows(path, ["device_id", "neighbors"], _OPTIONAL_COLUMNS)
    rows = _resolve_identifiers(rows, existing_ids, revoked_ids)
    ratings_kw = _map_ratings(rows, read_ratings(path))
    devices: dict[str, NewDevice] = {}
    for location, device_id, neighbors, node, address, region, zone in rows:
        zone = normalize_zone(zone, location)
        earlier = devices.get(device_id, NewDevice(device_id, []))
        device = devices[device_id] = NewDevice(
            device_id,
            [*earlier.neighbor_ids, *neighbors],
            earlier.node_name or node or None,
            earlier.address or address or None,
            ratings_kw.get(device_id),
            earlier.region or region or None,
            earlier.weather_zone or zone,
        )
        if zone not in ("", device.weather_zone):
            raise InputError(f"{location}: the rows of {device_id!r} differ in weather_zone")
        if region not in ("", device.region):
            raise InputError(f"{location}: the rows of {device_id!r} differ in region")
        if node not in ("", device.node_name) or address not in ("", device.address):
            raise InputError(f"{location}: the rows of {device_id!r} differ in node or address")
    with _locate_field_errors(rows):
        yield list(devices.values())


@contextmanager
def open_ratings(path: Path) -> Iterator[dict[str, float | None]]:
    """Like open_device_ids. Only an empty cell of `rating_kw` gives None."""
    from meshfl.readings.device_columns import read_ratings
    from meshfl.readings.tables import open_named_columns

    open_named_columns(path, "device_id", "rating_kw")
    rows = _read_rows(path, ["device_id"], [])
    with _locate_field_errors(rows):
        yield _map_ratings(rows, read_ratings(path, accepts_missing_marks=False))


def resolve_new_device(
    device: NewDevice, existing_ids: Iterable[str | None], revoked_ids: Container[str]
) -> NewDevice:
    """Return `device` with its identifiers split and spelled as those of a row of a file."""
    row = _Row("", device.device_id, list(device.neighbor_ids))
    [row] = _resolve_identifiers([row], existing_ids, revoked_ids)
    return device._replace(
        device_id=row.device_id,
        neighbor_ids=row.neighbors,
        weather_zone=normalize_zone(device.weather_zone, "--weather-zone"),
    )


def _read_rows(path: Path, required_names: list[str], optional_names: list[str]) -> list[_Row]:
    """Return the rows that are not empty. The cells of an absent optional column are empty."""
    from meshfl.readings.cells import parse_text
    from meshfl.readings.tables import open_named_columns

    table, _ = open_named_columns(path, *required_names)
    names = required_names + optional_names
    indexes = [table.find_column(name) if name in names else None for name in _Row._fields[1:]]
    present = [index for index in indexes if index is not None]
    arrays = [parse_text(array).to_pylist() for array in table.read_columns(present)]
    columns = [[""] * len(arrays[0]) if i is None else arrays[present.index(i)] for i in indexes]
    rows = {number: row for number, row in enumerate(zip(*columns, strict=True), 1) if any(row)}
    if not any(columns[0]):
        raise InputError(f"{path} lists no devices")
    if table.delimiter is None:
        locations = [f"{path}, row {number}" for number in rows]
    else:
        locations = [f"{path}, line {number}" for number in table.list_line_numbers(present)]
    return [
        _Row(location, device_id, [neighbors], *optional_cells)
        for location, (device_id, neighbors, *optional_cells) in zip(
            chain(locations, repeat(str(path))), rows.values(), strict=False
        )
    ]


def _map_ratings(rows: list[_Row], column_kw: list[float | None] | None) -> dict[str, float | None]:
    """One of a device's rows suffices to give its rating."""
    ratings_kw: dict[str, float | None] = {}
    device_rows = (row for row in rows if row.device_id)
    for row, rating_kw in zip(device_rows, column_kw or (), strict=False):
        ratings_kw[row.device_id] = ratings_kw.get(row.device_id) or rating_kw
        if rating_kw not in (None, ratings_kw[row.device_id]):
            raise InputError(f"{row.location}: the rows of {row.device_id!r} differ in rating_kw")
    return ratings_kw


def _resolve_identifiers(
    rows: list[_Row], existing_ids: Iterable[str | None], revoked_ids: Container[str]
) -> list[_Row]:
    """Split the neighbors, and give equivalent identifiers the fleet's spelling or a normal one."""
    # Only the exact spelling reuses a revoked identifier, so that an enrollment can correct one.
    reused_ids = (row.device_id for row in rows if row.device_id in revoked_ids)
    spellings = map_spellings(chain(filter(None, existing_ids), reused_ids))

    def resolve_spelling(text: str) -> str:
        normalized = normalize_identifier(text)
        return spellings.get(text) or spellings.get(normalized, normalized)

    known_ids = {*spellings, *(resolve_spelling(row.device_id) for row in rows)}
    resolved = []
    for row in rows:
        neighbors = split_identifiers(map(resolve_spelling, row.neighbors), known_ids)
        device_id, *neighbor_ids = map(resolve_spelling, [row.device_id, *neighbors])
        resolved.append(row._replace(device_id=device_id, neighbors=neighbor_ids))
    return resolved


@contextmanager
def _locate_field_errors(rows: list[_Row]) -> Iterator[None]:
    try:
        yield
    except FieldError as error:
        matches = [row for row in rows if getattr(row, error.field) == error.value]
        if error.field == "device_id" and not matches:
            matches = [row for row in rows if error.value in row.neighbors]
        elif error.field == "address" and not error.value:
            hosted_ids = {row.device_id for row in rows if row.node or row.address}
            matches = [row for row in matches if row.device_id not in hosted_ids]
        if not matches:
            raise
        raise InputError(f"{matches[0].location}: {error}") from None
