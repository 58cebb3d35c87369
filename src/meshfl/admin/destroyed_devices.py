"""`meshfl recover --destroyed`: ends a pause without a quorum, through running nodes.

A region's *statement* is two signed changes: the revocation of the listed devices, and a
StartGeneration; see meshfl.consensus.generations. A revocation is final, so nothing is signed
unless the proposer's last wave shows that the statement ends the pause. A run signs only what the
registry lacks, so an interrupted one is completed by the next.
"""

import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from enum import Enum
from functools import partial
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace
from pyroaring import BitMap

from meshfl.admin.absence_files import ListedDevice
from meshfl.admin.change_signing import issue_change
from meshfl.admin.control import POLL_SECONDS
from meshfl.admin.device_files import open_listed_devices
from meshfl.admin.fleet_index import FleetIndex
from meshfl.admin.publishing import FleetChange
from meshfl.admin.recovery import choose_first_epoch
from meshfl.admin.regional_changes import RegionalChanges, open_regional_changes
from meshfl.admin.regional_life_cycle import revoke_devices
from meshfl.admin.registry import select_regions
from meshfl.admin.settings import DEFAULT_WAIT_SECONDS
from meshfl.client.fleet import FleetClient
from meshfl.client.inspection import CENSUS_TIMEOUT_SECONDS
from meshfl.client.node import NodeError
from meshfl.client.regions import RegionLoop
from meshfl.client.status import format_names
from meshfl.consensus.quorum import count_required_survivors
from meshfl.errors import FieldError, InputError, MeshflError
from meshfl.node.changes import PolicyChange
from meshfl.protocol.policy import StartGeneration, find_first_epoch


class Action(Enum):
    RESUME = "resume"
    # An epoch has already removed all listed devices.
    NONE = "none"
    # The region has a quorum, so `meshfl device revoke` suffices.
    SKIP = "skip"


class RegionStatement(Struct, frozen=True):
    region: str | None
    action: Action
    # The listed devices that are not revoked yet.
    device_ids: list[str]
    roster_size: int
    # The voters that are neither listed nor revoked, and those of them that answer.
    survivor_count: int
    present_count: int
    # The time since the wave that counted them.
    age_seconds: int
    # No epoch of the new generation is lower. 0 unless the action is RESUME.
    first_epoch: int = 0
    # An epoch of the new generation, if a gateway had one in time.
    epoch: int | None = None


def declare_destroyed(
    state_directory: Path,
    path: Path,
    *,
    urls: Sequence[str] = (),
    region: str | None = None,
    dry_run: bool = False,
    wait_seconds: float = DEFAULT_WAIT_SECONDS,
    report_plan: Callable[[RegionStatement], None] = lambda statement: None,
) -> list[RegionStatement]:
    """Resume each region that has devices in the file `path`, or only `region`."""
    with open_regional_changes(state_directory, urls, publishes=not dry_run) as changes:
        with open_listed_devices(path) as devices:
            groups = _group_devices(changes, devices)
        names = [name for name in select_regions(state_directory, region) if name in groups]
        if not names:
            raise InputError(f"{path} lists no device of the region {region!r}")
        changes.open_regions(names)
        loop = RegionLoop(names)
        statements = loop.map_regions(
            lambda name: _plan_statement(changes.changes[name], groups[name]), is_concurrent=True
        )
        loop.check_errors(is_undone=True)
        if all(statement.action is Action.SKIP for statement in statements.values()):
            raise InputError(
                "the proposer has a quorum, so nothing was changed; remove the devices with "
                "`meshfl device revoke --from FILE`, which also lets their clusters train again"
            )
        for statement in statements.values():
            report_plan(statement)
        resumed = {n: s for n, s in statements.items() if s.action is Action.RESUME and not dry_run}
        changes.required_names.update(resumed)
        for name, statement in resumed.items():
            _sign_statement(changes, name, statement)
    deadline, loop = time.monotonic() + wait_seconds, RegionLoop(resumed)
    statements |= loop.map_regions(
        lambda name: _wait_for_generation(changes.changes[name], resumed[name], deadline)
    )
    loop.check_errors()
    return list(statements.values())


def _group_devices(
    changes: RegionalChanges, devices: Sequence[ListedDevice]
) -> dict[str, list[str]]:
    """Return, for each region with a listed device, those that are not revoked."""
    groups: dict[str, list[str]] = defaultdict(list)
    # Another copy of the state directory may have enrolled a device that is listed by its index.
    indexed_names = {name for _, index, name in devices if index is not None}
    changes.open_regions(indexed_names.intersection(changes.region_names))
    known_ids = {name: changes.list_device_ids(name) for name in changes.region_names}
    device_ids = [device.device_id for device in devices if device.device_index is None]
    for device_id, index, name in devices:
        if index is None:
            continue
        if index not in range(len(known_ids.get(name, ()))):
            message = f"the state directory knows no device with {device_id}"
            raise FieldError(message, "device_id", device_id)
        groups[name] += filter(None, [known_ids[name][index]])
    fleets: dict[str, FleetIndex] = {}

    def get_fleet(name: str) -> FleetIndex:
        if name not in fleets:
            fleets[name] = FleetIndex(changes.get_registry(name))
        return fleets[name]

    for name, group in changes.group_devices(device_ids).items():
        if group:
            changes.open_region(name)
        for device_id in group:
            try:
                index = get_fleet(name).find_device(device_id)
            except FieldError:
                owners = (n for n in changes.region_names if get_fleet(n).is_revoked(device_id))
                if (owner := next(owners, None)) is None:
                    raise
                groups.setdefault(owner, [])
            else:
                groups[name].append(changes.list_device_ids(name)[index] or device_id)
    return groups


def _plan_statement(change: FleetChange, device_ids: Sequence[str]) -> RegionStatement:
    """Raise InputError unless the devices are absent, and the others are enough."""
    if not change.gateways:
        raise MeshflError("no running node was reached, so nothing was changed; pass --url URL")
    registry, client = change.state.registry, _create_client(change)
    absences, fleet = client.list_absent_devices(), client.get_fleet()
    if not fleet.clusters:
        raise InputError(
            f"the gateway is at epoch {fleet.epoch} and knows no clusters, so nothing was changed; "
            "pass another node with --url URL, or start a new fleet with `meshfl fleet start`"
        )
    log, indexes = registry.build_change_log(), FleetIndex(registry).devices
    device_ids = sorted(indexes.keys() & device_ids)
    absent = BitMap(device.index for device in absences.devices)
    destroyed = BitMap(indexes[device_id] for device_id in device_ids) | log.revoked_devices
    statement = RegionStatement(
        registry.region.name or None,
        Action.NONE,
        device_ids,
        fleet.roster_size,
        fleet.roster_size - len(absent & destroyed),
        fleet.roster_size - len(absent),
        absences.age_seconds,
    )
    if names := [repr(device_id) for device_id in device_ids if indexes[device_id] not in absent]:
        raise InputError(
            f"{format_names(names)} answered the proposer's last wave, or never became a voter, so "
            "nothing was changed; list only devices that `meshfl device list --absent` names"
        )
    if fleet.epoch < (first_epoch := find_first_epoch(log.directives)) and not device_ids:
        return replace(statement, action=Action.RESUME, first_epoch=first_epoch)
    # After the first epoch of a generation, the last wave may still list the revoked devices.
    is_published = change.gateways[0].head.change_count >= len(registry.changes)
    has_revoked_voters = fleet.revoked_voter_count if is_published else absent & destroyed
    if absences.has_quorum or not (device_ids or has_revoked_voters):
        return replace(statement, action=Action.SKIP) if device_ids else statement
    if fleet.epoch >= first_epoch:
        first_epoch = choose_first_epoch(registry, fleet.epoch)
    _check_survivors(statement)
    return replace(statement, action=Action.RESUME, first_epoch=first_epoch)


def _check_survivors(statement: RegionStatement) -> None:
    roster_size, present_count = statement.roster_size, statement.present_count
    if statement.age_seconds > CENSUS_TIMEOUT_SECONDS:
        raise MeshflError(
            f"the proposer's last wave ended {statement.age_seconds} s ago, and devices may have "
            "returned since, so nothing was changed; repeat the command"
        )
    if 2 * present_count <= roster_size:
        raise InputError(
            f"only {present_count:,} of {roster_size:,} voters answer, and the survivors must "
            "exceed half of them, so nothing was changed; reconnect more devices, ask a gateway on "
            "the other side of a cut, or stop the nodes and run `meshfl recover` on their disks"
        )
    required_count = count_required_survivors(statement.survivor_count)
    if present_count < required_count:
        raise InputError(
            f"only {present_count:,} of the {statement.survivor_count:,} voters that are not "
            f"listed answer, and {required_count:,} must, so nothing was changed; reconnect more "
            "devices, or list more of those that `meshfl device list --absent` names"
        )


def _sign_statement(changes: RegionalChanges, name: str, statement: RegionStatement) -> None:
    state = changes.open_region(name)
    if statement.device_ids:
        # The routes through these devices are gone already.
        revoke_devices(changes, statement.device_ids, force=True)
    if find_first_epoch(state.registry.build_change_log().directives) < statement.first_epoch:
        issue_change(state, partial(PolicyChange, directive=StartGeneration(statement.first_epoch)))
        state.save_registry()


def _wait_for_generation(
    change: FleetChange, statement: RegionStatement, deadline: float
) -> RegionStatement:
    if not change.published_urls:
        raise MeshflError(
            "the statement is signed and may take effect, but no node confirmed that it is "
            "stored; repeat the command"
        )
    client = _create_client(change)
    while True:
        # The statement is stored, so it takes effect although a gateway restarts meanwhile.
        with suppress(NodeError):
            if (epoch := client.get_fleet().epoch) >= statement.first_epoch:
                return replace(statement, epoch=epoch)
        if time.monotonic() >= deadline:
            return statement
        time.sleep(POLL_SECONDS)


def _create_client(change: FleetChange) -> FleetClient:
    return FleetClient([gateway.client for gateway in change.gateways])
