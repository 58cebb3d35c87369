"""The loop over a fleet's regions. A region that fails is named, and stops none of the others.

For example, if "south" is unreachable, `map_regions` returns the result of "north" alone, and
`check_errors` raises an error that names "south". The only region of a fleet has the empty name,
and its errors propagate unchanged.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from typing import Any, TypeVar

from msgspec.structs import asdict, replace

from meshfl.client.schema import FleetHealth, FleetInfo
from meshfl.errors import InputError, MeshflError

MAX_CONCURRENT_REGIONS = 32

Result = TypeVar("Result")


class RegionLoop:
    def __init__(self, names: Iterable[str]) -> None:
        self.names = list(names)
        self.errors: dict[str, MeshflError] = {}

    def map_regions(
        self, function: Callable[[str], Result], *, is_concurrent: bool = False
    ) -> dict[str, Result]:
        """Call `function` for each region that has not failed yet, and return the results."""
        if self.names == [""]:
            return {"": function("")}
        results = {}

        def call_function(name: str) -> None:
            try:
                results[name] = function(name)
            except MeshflError as error:
                self.errors[name] = error

        names = [name for name in self.names if name not in self.errors]
        with ThreadPoolExecutor(MAX_CONCURRENT_REGIONS) as executor:
            list(executor.map(call_function, names) if is_concurrent else map(call_function, names))
        return {name: results[name] for name in names if name in results}

    def describe_errors(self) -> list[str]:
        """Return one line for each distinct error."""
        names_by_text = defaultdict(list)
        for name in filter(self.errors.__contains__, self.names):
            names_by_text[str(self.errors[name])].append(name)
        return [f"{describe_regions(names)}: {text}" for text, names in names_by_text.items()]

    def check_errors(self, *, is_undone: bool = False) -> None:
        """`is_undone` says that the error also cancels the command in the other regions."""
        if not self.errors:
            return
        lines = self.describe_errors()
        if len(self.errors) < len(self.names) and not is_undone:
            done_count = len(self.names) - len(self.errors)
            lines.append(
                f"the command succeeded in the other {done_count:,} of {len(self.names):,} "
                "regions; repeat it for one with --region NAME"
            )
        is_invalid = all(isinstance(error, InputError) for error in self.errors.values())
        raise (InputError if is_invalid else MeshflError)("\n".join(lines))


def describe_regions(names: Sequence[str]) -> str:
    return f"region{'s' * (len(names) > 1)} {', '.join(map(repr, names))}"


def join_fleets(fleets: Sequence[FleetInfo], region_count: int = 0) -> FleetInfo:
    """Describe several regions as one fleet. It has `health` only if all of the fleet's have.

    `region_count` omits the regions without devices. By default, all count.
    """
    if len(fleets) == 1:
        return fleets[0]
    newest = max(fleets, key=lambda fleet: fleet.epoch)
    healths = [fleet.health for fleet in fleets if fleet.health]
    region_count = region_count or len(newest.region_names)
    common_settings = set.intersection(*(set(f.changed_settings.items()) for f in fleets))
    return replace(
        newest,
        region=None,
        roster_size=sum(fleet.roster_size for fleet in fleets),
        revoked_voter_count=sum(fleet.revoked_voter_count for fleet in fleets),
        clusters=[cluster for fleet in fleets for cluster in fleet.clusters],
        cut_certificates=[cut for fleet in fleets for cut in fleet.cut_certificates],
        health=_join_healths(healths) if len(healths) == region_count else None,
        changed_settings={
            k: v for k, v in newest.changed_settings.items() if (k, v) in common_settings
        },
        change_conflict=next(filter(None, (fleet.change_conflict for fleet in fleets)), None),
        has_former_clusters=any(fleet.has_former_clusters for fleet in fleets),
        refusal=next(filter(None, (fleet.refusal for fleet in fleets)), None),
        protocol_level=min(fleet.protocol_level for fleet in fleets),
        pending_level=next(filter(None, (fleet.pending_level for fleet in fleets)), None),
        final_rounds={key: value for fleet in fleets for key, value in fleet.final_rounds.items()},
    )


def _join_healths(healths: list[FleetHealth]) -> FleetHealth:
    """Add the counts and join the lists. A ranking keeps the length that it has in one region."""
    rows = list(map(asdict, healths))
    values: dict[str, Any] = {}
    for name, first in rows[0].items():
        column = [row[name] for row in rows]
        if name in ("epoch", "age_seconds"):
            values[name] = max(column)
        elif isinstance(first, dict):
            totals: Counter[str] = Counter()
            for counts in column:
                totals.update(counts)
            values[name] = dict(totals)
        else:
            values[name] = list(chain(*column)) if isinstance(first, list) else sum(column)
    # The regions on both sides of a border may have refused one node.
    values["revoked_peers"] = sorted(set(values["revoked_peers"]))
    values["worst_devices"].sort(
        key=lambda device: (device.state == "training", -device.lag_rounds)
    )
    values["busiest_relays"].sort(key=lambda relay: -relay.bytes_per_round)
    for name in ("worst_devices", "busiest_relays"):
        del values[name][max(len(row[name]) for row in rows) :]
    return FleetHealth(**values)
