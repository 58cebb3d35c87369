"""Reads the files of `meshfl device enroll --from` and `revoke --from`."""

import re
from collections.abc import Container, Iterable
from pathlib import Path

from meshfl.admin.life_cycle import NewDevice
from meshfl.errors import InputError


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
    return [device_id for (device_id,) in _read_rows(path, ["device_id"], [])]


def read_new_devices(path: Path, existing_ids: Iterable[str | None]) -> list[NewDevice]:
    """A device may have several rows, each with further neighbors."""
    rows = _read_rows(path, ["device_id", "neighbors"], ["node", "address"])
    known_ids = {*existing_ids, *(row[0] for row in rows)}
    devices: dict[str, NewDevice] = {}
    for device_id, neighbors, node, address in rows:
        earlier = devices.get(device_id, NewDevice(device_id, []))
        device = devices[device_id] = NewDevice(
            device_id,
            [*earlier.neighbor_ids, *split_identifiers([neighbors], known_ids)],
            earlier.node_name or node or None,
            earlier.address or address or None,
        )
        if node not in ("", device.node_name) or address not in ("", device.address):
            raise InputError(f"{path}: the rows of {device_id!r} differ in node or address")
    return list(devices.values())


def _read_rows(
    path: Path, required_names: list[str], optional_names: list[str]
) -> list[tuple[str, ...]]:
    """Return the rows that are not empty. The cells of an absent optional column are empty."""
    from meshfl.readings.cells import parse_text
    from meshfl.readings.tables import open_named_columns

    table, _ = open_named_columns(path, *required_names)
    indexes = [table.find_column(name) for name in required_names + optional_names]
    present = [index for index in indexes if index is not None]
    arrays = [parse_text(array).to_pylist() for array in table.read_columns(present)]
    columns = [[""] * len(arrays[0]) if i is None else arrays[present.index(i)] for i in indexes]
    if not (rows := [row for row in zip(*columns, strict=True) if any(row)]):
        raise InputError(f"{path} lists no devices")
    return rows
