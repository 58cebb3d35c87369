"""Names devices in the results of mesh queries, which know only their indexes."""

from collections.abc import Sequence
from datetime import timedelta
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from meshfl.client.schema import AbsentDevice, DeviceLookup

# For the census that a query starts if the proposer's list is outdated.
CENSUS_TIMEOUT_SECONDS = 300
CENSUS_POLL_SECONDS = 3.0
ABSENCE_LIST_TITLE = "Voters that missed the proposer's last wave"


class DeviceNames(NamedTuple):
    """The identifiers of a state directory."""

    fleet_id: str
    # By index; None for a revoked device.
    device_ids: Sequence[str | None]

    def get_identifier(self, index: int) -> str | None:
        return self.device_ids[index] if 0 <= index < len(self.device_ids) else None


class AbsenceList(Struct, frozen=True):
    devices: list[AbsentDevice]
    # The time since the wave that they missed.
    age_seconds: int
    # If False, the listed devices may be running on the other side of a cut.
    has_quorum: bool
    # Each names regions that could not be asked, and the cause.
    gaps: list[str] = []


def describe_absence(device: AbsentDevice) -> str:
    minimum = timedelta(seconds=device.min_absent_seconds)
    if device.max_absent_seconds is None:
        return f"at least {minimum}"
    return f"between {minimum} and {timedelta(seconds=device.max_absent_seconds)}"


def complete_reason(lookup: DeviceLookup, names: DeviceNames) -> DeviceLookup:
    """Add the duration of the absence, or the ends of the link that is down, to `reason`."""
    if lookup.absence is not None:
        details = f"absent for {describe_absence(lookup.absence)}"
    elif lookup.link is not None:
        ends = (names.get_identifier(index) or f"index {index}" for index in lookup.link)
        details = "from " + " to ".join(ends)
    else:
        return lookup
    return replace(lookup, reason=f"{lookup.reason} ({details})")
