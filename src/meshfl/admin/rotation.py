"""Moves a running fleet to a new certificate authority.

Each step follows from the operator's files and can be repeated, so any interruption is resumed:

1. Store the successor's key beside the present one.
2. Have an epoch of the first region commit a reservation. No node can undo step 3, so two copies
   of the state directory must not both reach it.
3. In each region, the present key introduces the successor, which confirms that. From then on,
   only the successor signs, and the nodes accept certificates of both.
4. Deliver a new certificate to each node; see meshfl.admin.renewal_delivery.
5. In each region, the successor retires its predecessor.
6. Delete the former key, which marks the rotation as complete.
"""

import time
from collections.abc import Sequence
from pathlib import Path

from msgspec import msgpack
from msgspec.structs import replace

from meshfl.admin.authority import DEFAULT_VALIDITY_DAYS, Authority, encode_private_key
from meshfl.admin.change_signing import issue_change
from meshfl.admin.control import check_reservation, reserve_rotation
from meshfl.admin.delivery import Outcome
from meshfl.admin.publishing import ChangeConflictError, FleetChange, synchronize_changes
from meshfl.admin.regional_changes import RegionalChanges, open_regional_changes
from meshfl.admin.registry import (
    AUTHORITY_KEY_FILE,
    OperatorState,
    list_active_regions,
    lock_operator_directory,
    read_authorities,
    select_authority,
)
from meshfl.admin.renewal import renew_certificates
from meshfl.admin.renewal_delivery import queue_certificates
from meshfl.admin.revocation import list_nodes_with_revoked_keys
from meshfl.admin.weather import query_gateways
from meshfl.client.regions import RegionLoop, describe_regions
from meshfl.errors import InputError, MeshflError
from meshfl.node.authorities import AuthorityHistory, Retirement
from meshfl.node.authority_files import write_history
from meshfl.node.changes import AuthorityChange
from meshfl.node.config import OPERATOR_DIRECTORY
from meshfl.storage.files import PRIVATE_FILE_MODE, sync_directory, write_file


def is_rotating(state_directory: Path) -> bool:
    return len(read_authorities(state_directory)) > 1


def create_successor(state_directory: Path, urls: Sequence[str]) -> None:
    """Run step 1, unless a rotation is under way."""
    with open_regional_changes(state_directory, urls) as changes:
        _open_reached_regions(changes)
        authority, *former = read_authorities(state_directory)
        if not former:
            successor = authority.create_successor()
            _write_keys(state_directory, [successor, authority])
            _write_history(state_directory, successor.history)


def reserve_successor(
    state_directory: Path, urls: Sequence[str], wait_seconds: float, *, is_only_copy: bool = False
) -> None:
    """Run step 2, unless the successor has been introduced.

    `is_only_copy` replaces another copy's reservation. Without an epoch, it suffices that the own
    one reaches a majority, which only one side of a cut has.
    """
    if not is_rotating(state_directory):
        return
    history = read_authorities(state_directory)[0].history
    region = list_active_regions(state_directory)[0] or None
    try:
        fleet = reserve_rotation(
            state_directory,
            history,
            replaces_reservation=is_only_copy,
            urls=urls,
            wait_seconds=wait_seconds,
            region=region,
        )
    except ChangeConflictError:
        raise MeshflError(
            "another copy of the state directory has signed a conflicting change, so the rotation "
            "has not advanced; run `meshfl device publish --keep local` in the copy that is right, "
            "and rotate only from that one"
        ) from None
    if fleet is not None:
        return
    advice = "pass --only-copy if no other copy of the state directory has started a rotation"
    if is_only_copy:
        change, _ = synchronize_changes(state_directory, urls, region_name=region or "")
        if change.delivery.outcome is Outcome.SPREADING:
            return
        advice = "pass a node in contact with a majority of the voters with --url URL"
    label = f" of the {describe_regions([region])}" if region else ""
    raise MeshflError(
        f"no epoch{label} has committed the rotation's reservation within {wait_seconds:g} s, so "
        f"the old key still signs; repeat the command once there is a quorum, or {advice}"
    )


def introduce_successor(
    state_directory: Path, urls: Sequence[str], *, force: bool = False
) -> list[FleetChange]:
    """Run step 3, and queue the certificates. Return each region with its gateways."""
    with open_regional_changes(state_directory, urls) as changes:
        history = read_authorities(state_directory)[0].history
        if not history.successors:
            raise InputError("no rotation has been started; omit --resume")
        # An interruption may have left ca.crt behind.
        _write_history(state_directory, history)
        for state in (states := _open_reached_regions(changes)):
            registry = state.registry
            if history.successors[-1] not in (
                c.successor for c in registry.list_authority_changes()
            ):
                check_reservation(registry, history)
                _issue_authority_change(state, history)
                state.authority = select_authority(state_directory, registry)
                _issue_authority_change(state, history)
                state.save_registry()
        for change in changes.changes.values() if force else ():
            change.needs_majority = False
        # A node may read its new certificate from the state directory at once.
        changes.commit()
        for state in states:
            if state.registry.certified_authority < history.newest_number:
                _queue_certificates(state)
                state.registry.certified_authority = history.newest_number
                state.save_registry()
    return _check_published(changes)


def retire_predecessor(
    state_directory: Path, urls: Sequence[str], successor_number: int, *, force: bool = False
) -> None:
    """Run steps 5 and 6. Without `force`, step 5 must reach a majority of each region."""
    with open_regional_changes(state_directory, urls) as changes:
        authority, states = read_authorities(state_directory)[0], _open_reached_regions(changes)
        if authority.history.newest_number != successor_number:
            raise MeshflError("another command has started the next rotation; let that one finish")
        infos = query_gateways(state_directory, urls)[0].values()
        last_publication = max([int(time.time()), *(info.publication for info in infos)])
        retirement = Retirement(authority.history.newest_number, last_publication)
        history = authority.history.add_retirement(retirement)
        for state in states:
            if state.registry.list_authority_changes()[-1].retirement.count < retirement.count:
                _issue_authority_change(state, history)
                state.save_registry()
        for change in changes.changes.values():
            change.needs_majority = not force
    _check_published(changes)
    with lock_operator_directory(state_directory):
        _write_history(state_directory, history)
        _write_keys(state_directory, [authority])


def _open_reached_regions(changes: RegionalChanges) -> list[OperatorState]:
    """A region that missed a step would lose its border links, and a conflict would last."""
    states = changes.open_regions(changes.active_names)
    changes.required_names.update(states)
    if names := [name for name, change in changes.changes.items() if not change.gateways]:
        region = f" in the {describe_regions(names)}" if any(names) else ""
        raise MeshflError(
            f"no running node was reached{region}, so the rotation has not advanced; pass --url URL"
        )
    for gateway in (gateway for change in changes.changes.values() for gateway in change.gateways):
        if gateway.head.conflict:
            raise MeshflError(f"{gateway.client.url}: {gateway.head.conflict}")
    return list(states.values())


def _check_published(changes: RegionalChanges) -> list[FleetChange]:
    def check_region(name: str) -> None:
        if (change := changes.changes[name]).has_failed:
            problem = change.describe_problem()
            raise MeshflError(f"the rotation is incomplete, so repeat it with --resume: {problem}")

    loop = RegionLoop(changes.changes)
    loop.map_regions(check_region)
    loop.check_errors(is_undone=True)
    return list(changes.changes.values())


def _issue_authority_change(state: OperatorState, history: AuthorityHistory) -> None:
    revocations = tuple(map(msgpack.encode, state.registry.branch_revocations.values()))
    change = AuthorityChange(0, history.successors[-1], history.retirement, revocations)
    issue_change(state, lambda sequence: replace(change, sequence=sequence))


def _queue_certificates(state: OperatorState) -> None:
    revoked_names = set(list_nodes_with_revoked_keys(state.registry))
    if names := [entry.name for entry in state.entries if entry.name not in revoked_names]:
        paths = renew_certificates(state, names, DEFAULT_VALIDITY_DAYS)
        queue_certificates(state.state_directory, paths)


def _write_keys(state_directory: Path, authorities: Sequence[Authority]) -> None:
    path = state_directory / OPERATOR_DIRECTORY / AUTHORITY_KEY_FILE
    write_file(path, b"".join(encode_private_key(a.key) for a in authorities), PRIVATE_FILE_MODE)
    sync_directory(path.parent)


def _write_history(state_directory: Path, history: AuthorityHistory) -> None:
    write_history(history, state_directory / OPERATOR_DIRECTORY, state_directory)
