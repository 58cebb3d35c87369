"""Reads a saved output of `meshfl device list --absent`, as text or with --json."""

import codecs
import io
import re
from pathlib import Path
from typing import NamedTuple

import msgspec

from meshfl.client.inspection import ABSENCE_LIST_TITLE
from meshfl.client.schema import AbsentDevice
from meshfl.errors import InputError

_DURATION_PATTERN = r"(?:\d+ days?, )?\d+:\d\d:\d\d"
_LINE_PATTERN = re.compile(
    r"""(?P<name>index (?P<index>\d{1,9})|.+?)(?: \(region (?P<region>'[^']*'|"[^"]*")\))?"""
    rf": absent for (?:at least|between {_DURATION_PATTERN} and) {_DURATION_PATTERN}"
)


class ListedDevice(NamedTuple):
    device_id: str
    # Set only if the list names the device by its index.
    device_index: int | None = None
    region: str = ""


def read_absence_list(path: Path) -> list[tuple[str, ListedDevice]] | None:
    """Return each device with its location in the file, or None for a file of another format."""
    if not path.is_file():
        return None
    data = path.read_bytes()
    # PowerShell redirects output as UTF-16.
    is_utf16 = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    text = data.decode("utf-16" if is_utf16 else "utf-8-sig", "replace")
    stripped_lines = map(str.strip, io.StringIO(text, newline=None))
    lines = [(number, line) for number, line in enumerate(stripped_lines, 1) if line]
    if re.match(r"\s*\[\s*[]{]", text):
        devices = [(str(path), device) for device in _decode_json(path, text)]
    elif ABSENCE_LIST_TITLE in text or ": absent for " in text:
        located = ((f"{path}, line {n}", line) for n, line in lines if not _is_remark(line))
        devices = [(location, _parse_line(location, line)) for location, line in located]
    else:
        return None
    if not devices:
        raise InputError(f"{path} lists no devices")
    return devices


def _is_remark(line: str) -> bool:
    is_remark = line.startswith((ABSENCE_LIST_TITLE, "warning: "))
    return is_remark and not _LINE_PATTERN.fullmatch(line)


def _decode_json(path: Path, text: str) -> list[ListedDevice]:
    try:
        devices = msgspec.json.decode(text, type=list[AbsentDevice])
    except msgspec.MsgspecError as error:
        raise InputError(
            f"{path} is no output of `meshfl device list --absent --json`: {error}"
        ) from None
    return [
        ListedDevice(device.device_id)
        if device.device_id
        else ListedDevice(f"index {device.index}", device.index, device.region or "")
        for device in devices
    ]


def _parse_line(location: str, line: str) -> ListedDevice:
    if (match := _LINE_PATTERN.fullmatch(line)) is None:
        raise InputError(f"{location}: got {line[:80]!r}, expected 'DEVICE_ID: absent for ...'")
    if match["index"] is None:
        return ListedDevice(match["name"])
    return ListedDevice(match["name"], int(match["index"]), (match["region"] or "")[1:-1])
