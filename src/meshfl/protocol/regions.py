"""What a node is told about its region.

A region is a fleet of its own: it has its own fleet_id, device indexes, roster, log and chain of
signed changes. No wave, vote or record crosses a border. Regions share one authority, and a node's
name is unique among all of them. For example, device 7 of region "north" may have a border link to
device 7 of region "south", and their clusters are "north-c1" and "south-c1".
"""

import hashlib
import re
from collections.abc import Iterable

from msgspec import Struct

# Such a name is used as it is in cluster identifiers and file names.
PLAIN_NAME_PATTERN = re.compile(r"[A-Za-z0-9_.]{1,16}")


class Region(Struct, frozen=True):
    """The defaults describe the only region of a fleet, which has no name."""

    name: str = ""
    # Of all regions of the fleet, in the same order on every node.
    names: tuple[str, ...] = ("",)
    # The devices that `init` placed in the region; 0 for the only region.
    device_count: int = 0

    @property
    def number(self) -> int:
        return self.names.index(self.name)

    @property
    def cluster_prefix(self) -> str:
        """Starts each of the region's cluster identifiers, which makes them unique in the fleet."""
        return self.name and f"{format_region_key(self.name)}-"


ONLY_REGION = Region()


def format_region_key(name: str) -> str:
    """Return a short ASCII form of a region's `name`, without hyphens."""
    if PLAIN_NAME_PATTERN.fullmatch(name):
        return name
    stem = re.sub(r"[^A-Za-z0-9]+", "_", name)[:10]
    return f"{stem}_{hashlib.sha256(name.encode()).hexdigest()[:8]}"


def find_cluster_region(cluster_id: str, names: Iterable[str]) -> str | None:
    return next((n for n in names if cluster_id.startswith(Region(n).cluster_prefix)), None)


def format_fleet_id(first_fleet_id: str, region_name: str) -> str:
    """Return the fleet_id of a region's first generation."""
    return f"{first_fleet_id}:{format_region_key(region_name)}" if region_name else first_fleet_id


def bind_payload(region_name: str, payload: bytes) -> bytes:
    """Return the bytes that the authority signs, so that no other region accepts the signature."""
    return f"meshfl region {region_name}\0".encode() + payload if region_name else payload
