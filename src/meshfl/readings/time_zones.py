"""Time zone lookup, and inference of a zone from the offsets of timestamps."""

from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError, available_timezones

from meshfl.errors import InputError

# Many zones share their rules. These names are preferred over their equivalents.
_PREFERRED_ZONES = (
    "UTC",
    *(f"Etc/GMT{hours:+d}" for hours in range(-14, 13) if hours),
    *("Europe/Berlin", "Europe/London", "Europe/Athens", "Asia/Kolkata"),
    *("America/New_York", "America/Chicago", "America/Denver", "America/Los_Angeles"),
    *("Australia/Sydney", "Australia/Adelaide", "Pacific/Auckland"),
)


def load_zone(name: str) -> ZoneInfo:
    try:
        return ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, OSError):
        raise InputError(
            f"unknown time zone {name!r}; use an IANA name such as Europe/Zurich or UTC"
        ) from None


def format_timestamp(timestamp: float) -> str:
    return datetime.fromtimestamp(timestamp, UTC).isoformat()


def get_offset_seconds(zone: ZoneInfo, timestamp: float) -> int:
    offset = datetime.fromtimestamp(timestamp, zone).utcoffset()
    return int(offset.total_seconds()) if offset else 0


def infer_zone(samples: Iterable[datetime]) -> str:
    """Return a zone with each sample's offset at its instant: a fixed offset if one fits.

    Return "UTC" if no zone explains all of `samples`.
    """
    distinct = {(sample.date(), sample.utcoffset()): sample for sample in samples}.values()
    for name in _iterate_zone_names():
        zone = ZoneInfo(name)
        if all(sample.astimezone(zone).utcoffset() == sample.utcoffset() for sample in distinct):
            return name
    return "UTC"


def _iterate_zone_names() -> Iterator[str]:
    yield from _PREFERRED_ZONES
    yield from sorted(available_timezones() - {"localtime"})
