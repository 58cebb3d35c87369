"""tags.json: the tagged samples of a generated fleet, which `meshfl audit` searches for."""

from pathlib import Path

import msgspec

from meshfl.errors import InputError

TAGS_FILE_NAME = "tags.json"
TAGS_FORMAT_VERSION = 1
TAG_LENGTH = 16


class Tag(msgspec.Struct, frozen=True):
    """A run of consecutive readings that hold independent random float32 values."""

    device_id: str
    # Unix seconds of the first reading.
    timestamp: int
    load_kw: list[float]


class _TagFile(msgspec.Struct):
    format_version: int
    tags: list[Tag]


def write_tags(fleet_path: Path, tags: list[Tag]) -> None:
    content = msgspec.json.encode(_TagFile(TAGS_FORMAT_VERSION, tags))
    (fleet_path / TAGS_FILE_NAME).write_bytes(content)


def read_tags(fleet_path: Path) -> list[Tag]:
    path = fleet_path / TAGS_FILE_NAME
    try:
        content = msgspec.json.decode(path.read_bytes(), type=_TagFile)
    except (FileNotFoundError, msgspec.DecodeError) as error:
        raise InputError(
            f"cannot read {path} ({error}); create the fleet with `meshfl generate --tag-samples`"
        ) from None
    if content.format_version != TAGS_FORMAT_VERSION:
        raise InputError(f"{path} has the unknown format_version {content.format_version}")
    return content.tags
