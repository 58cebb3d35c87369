"""Keeps one copy of the operator's directory and the running fleet on one chain of changes.

A command first adopts the changes that other copies have issued, and only then signs its own.
"""

import shutil
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Literal

from meshfl.admin.gateways import GATEWAY_COUNT, Gateway, find_gateways, search_bodies
from meshfl.admin.generations import (
    GENERATIONS_FILE,
    adopt_generation,
    get_fleet_id,
    read_configs,
    read_generations,
    write_fleet_id,
)
from meshfl.admin.registry import Generation, OperatorState, open_operator_state
from meshfl.admin.replay import add_current_revocations, adopt_changes, discard_changes
from meshfl.admin.resolution import issue_resolution, restore_routes
from meshfl.admin.revocation import repeat_branch_revocations, revoke_missing_devices
from meshfl.admin.settings import write_changed_settings
from meshfl.client.enrollments import post_bodies
from meshfl.client.node import NodeError
from meshfl.errors import InputError, MeshflError, ProtocolError
from meshfl.node.branch_revocations import decode_branch_revocation, list_branch_revocations
from meshfl.node.changes import list_chain_hashes, open_change, skip_verification
from meshfl.node.enrollment_store import HOLDER_COUNT
from meshfl.node.enrollments import open_body, sign_body

KeptSide = Literal["local", "fleet"]


class ChangeConflictError(MeshflError):
    def __init__(self, cause: str) -> None:
        super().__init__(
            f"{cause}: two copies of the state directory have issued conflicting changes; discard "
            "those of this copy with `meshfl device publish --keep fleet`, or the others with "
            "`--keep local`"
        )


@dataclass
class FleetChange:
    state: OperatorState
    gateways: list[Gateway]
    # The nodes that have stored the change, after `finish_change`.
    published_urls: list[str] = field(default_factory=list)
    # The content of the registry's file, and the node.toml of each node, before the change.
    saved_registry: bytes = b""
    config_paths: set[str] = field(default_factory=set)
    # The nodes that were revoked because their enrollments could not be found.
    missing_nodes: list[str] = field(default_factory=list)

    @property
    def route_length(self) -> int:
        """The number of borders between the operator and the region's gateways."""
        return max((len(gateway.client.route) for gateway in self.gateways), default=0)


def begin_change(state: OperatorState, urls: Sequence[str] = ()) -> FleetChange:
    """Catch up. The caller then issues and saves changes."""
    saved_registry = state.registry_path.read_bytes()
    gateways = _select_generation(state, find_gateways(state, urls))
    catch_up_registry(state, gateways)
    return FleetChange(state, gateways, [], saved_registry, {e.config for e in state.entries})


def finish_change(change: FleetChange, urls: Sequence[str] = ()) -> None:
    """Publish the changes, or else undo them. If a route across borders fails, search another."""
    try:
        change.published_urls = _send_changes(change.state, change.gateways)
    except ChangeConflictError:
        undo_change(change)
        raise MeshflError(
            "another copy of the state directory has just issued a change, so this one was "
            "undone; repeat the command"
        ) from None
    if change.route_length and not change.published_urls:
        gateways = _select_generation(change.state, find_gateways(change.state, urls))
        # The first gateway may have stored the changes, so a conflict must not undo them.
        change.published_urls = _send_changes(change.state, gateways)
        change.gateways = gateways or change.gateways


def undo_change(change: FleetChange) -> None:
    """Undo what the caller of `begin_change` has saved."""
    state = change.state
    if state.registry_path.read_bytes() != change.saved_registry:
        state.restore_registry(change.saved_registry)
        for path in {entry.config for entry in state.entries} - change.config_paths:
            shutil.rmtree(Path(path).parent)


def publish_changes(state: OperatorState, urls: Sequence[str] = ()) -> list[str]:
    """Send the changes to some running nodes. Return the URLs of those that stored them all."""
    return _send_changes(state, find_gateways(state, urls))


def synchronize_changes(
    state_directory: Path,
    urls: Sequence[str] = (),
    kept_side: KeptSide | None = None,
    region_name: str = "",
    *,
    revokes_missing: bool = False,
) -> tuple[FleetChange, int]:
    """Run `meshfl device publish`. Return its result and the number of adopted changes."""
    with open_operator_state(state_directory, region_name) as state:
        gateways = _select_generation(state, find_gateways(state, urls), may_adopt=True)
        if kept_side and not gateways:
            raise MeshflError("no running node was reached, so nothing was changed; pass --url URL")
        former_changes = list(state.registry.changes)
        discarded_directories = _discard_conflict(state, gateways) if kept_side == "fleet" else []
        adopted_count = catch_up_registry(
            state, gateways, ignores_conflicts=bool(kept_side), allows_missing=revokes_missing
        )
        branches = _list_other_branches(state, gateways, former_changes) if kept_side else []
        if kept_side:
            _mark_unpublished_bodies(state, gateways)
            terms = state.registry.get_term(), *(gateway.head.term for gateway in gateways)
            issue_resolution(state, max(terms) + 1)
            for directory in filter(Path.exists, discarded_directories):
                directory.rename(directory.with_name(f"discarded-{max(terms)}-{directory.name}"))
        if adopted_count and not region_name:
            fleets = (gateway.client.get_fleet() for gateway in gateways)
            newest = max(fleets, key=lambda fleet: fleet.epoch)
            write_changed_settings(state_directory, newest.changed_settings)
        missing_nodes = [entry.name for entry in revoke_missing_devices(state)]
        if adopted_count or kept_side or missing_nodes:
            state.save_registry()
        repeat_branch_revocations(state)
        for branch in branches:
            restore_routes(state, branch)
        return FleetChange(
            state, gateways, _send_changes(state, gateways), missing_nodes=missing_nodes
        ), adopted_count


def catch_up_registry(
    state: OperatorState,
    gateways: Sequence[Gateway],
    *,
    ignores_conflicts: bool = False,
    allows_missing: bool = False,
) -> int:
    """Adopt the gateways' further changes in memory, and return their number."""
    registry = state.registry
    first_count, chain_hashes = len(registry.changes), list_chain_hashes(registry.changes)
    if gateways:
        registry.adopt_edited_settings(gateways[0].head.shared_settings)
    for gateway in gateways:
        revocations = map(decode_branch_revocation, gateway.head.branch_revocations)
        add_current_revocations(state, revocations)
        common_count = gateway.count_common_changes(chain_hashes)
        while common_count < gateway.head.change_count and _repair_change(
            state, gateway, common_count
        ):
            chain_hashes = list_chain_hashes(registry.changes)
            common_count = gateway.count_common_changes(chain_hashes)
        if common_count == gateway.head.change_count or gateway.head.term < registry.get_term():
            continue
        if common_count == len(registry.changes):
            changes = gateway.download_changes(common_count)
            find_bodies = partial(search_bodies, gateways, len(registry.nodes))
            adopt_changes(state, changes, find_bodies, allows_missing=allows_missing)
            chain_hashes = list_chain_hashes(registry.changes)
        elif ignores_conflicts:
            branch = gateway.download_changes(common_count)
            fork_hash = chain_hashes[common_count]
            add_current_revocations(state, list_branch_revocations(common_count, fork_hash, branch))
        else:
            raise ChangeConflictError(
                f"nothing was changed, because {gateway.client.url} has another change "
                f"{common_count}"
            )
    return len(registry.changes) - first_count


def _repair_change(state: OperatorState, gateway: Gateway, sequence: int) -> bool:
    """Replace a change of the registry whose signature is invalid: that is damage, no conflict."""
    changes, verify_signature = state.registry.changes, state.authority.verify_signature
    try:
        if sequence < len(changes):
            open_change(changes[sequence], verify_signature)
    except ProtocolError:
        [changes[sequence]] = gateway.client.get_changes(sequence, limit=1).changes
        open_change(changes[sequence], verify_signature)
        return True
    return False


def _discard_conflict(state: OperatorState, gateways: list[Gateway]) -> list[Path]:
    """Undo the changes that a gateway contradicts, and move that gateway to the front."""
    chain_hashes = list_chain_hashes(state.registry.changes)
    for gateway in sorted(gateways, key=lambda gateway: -gateway.head.term):
        common_count = gateway.count_common_changes(chain_hashes)
        if common_count < min(gateway.head.change_count, len(state.registry.changes)):
            gateways.insert(0, gateways.pop(gateways.index(gateway)))
            return discard_changes(state, common_count)
    raise InputError("no reached node contradicts this copy; pass one that does with --url URL")


def _mark_unpublished_bodies(state: OperatorState, gateways: Sequence[Gateway]) -> None:
    """Nodes delete the bodies of a branch that they have discarded."""
    registry, chain_hashes = state.registry, list_chain_hashes(state.registry.changes)
    common_count = min(gateway.count_common_changes(chain_hashes) for gateway in gateways)
    registry.unpublished_enrollments += (
        index
        for index, signed_body in registry.enrollments.items()
        if open_body(signed_body, skip_verification).sequence >= common_count
    )


def _list_other_branches(
    state: OperatorState, gateways: Sequence[Gateway], former_changes: Sequence[bytes]
) -> list[tuple[bytes, ...]]:
    """Return the changes that the registry lacks, of `former_changes` and of each gateway."""
    kept, chain_hashes = set(state.registry.changes), list_chain_hashes(state.registry.changes)
    downloads = (g.download_changes(g.count_common_changes(chain_hashes)) for g in gateways)
    discarded = tuple(change for change in former_changes if change not in kept)
    return list(dict.fromkeys((discarded, *map(tuple, downloads))))


def _select_generation(
    state: OperatorState, gateways: list[Gateway], *, may_adopt: bool = False
) -> list[Gateway]:
    """Return the gateways of the newest generation, which another copy may have started."""
    generations, is_first = read_generations(state), state.authority.is_created_for

    def lacks_first_epoch() -> bool:
        """Up to release 0.3, only GENERATIONS_FILE recorded the first_epoch of a recovery."""
        return generations[-1].first_epoch <= 0 and not is_first(generations[-1].fleet_id)

    for gateway in gateways:
        if gateway.head.fleet_id == generations[-1].fleet_id and lacks_first_epoch():
            epoch = max(gateway.client.get_fleet().epoch, 0)
            generations[-1] = Generation(gateway.head.fleet_id, epoch)
    for gateway in gateways:
        fleet_id = gateway.head.fleet_id
        if is_first(fleet_id) or any(known.fleet_id == fleet_id for known in generations):
            continue
        if (epoch := gateway.client.get_fleet().epoch) <= generations[-1].first_epoch:
            continue
        if lacks_first_epoch():
            raise InputError(
                f"{gateway.client.url} has the unknown fleet_id {fleet_id}, which may be older or "
                f"newer than {generations[-1].fleet_id}, so nothing was changed; pass a node of "
                f"the latter with --url URL, or copy {GENERATIONS_FILE} from the state directory "
                "that ran the last `meshfl recover`"
            )
        if not may_adopt:
            raise InputError(
                "this copy of the state directory predates a `meshfl recover`, so nothing was "
                "changed; catch up with `meshfl device publish`"
            )
        adopt_generation(state, Generation(fleet_id, epoch))
    fleet_id = generations[-1].fleet_id
    gateways = [gateway for gateway in gateways if gateway.head.fleet_id == fleet_id]
    if fleet_id != get_fleet_id(state) and not gateways:
        raise InputError(
            "operator/ predates the last `meshfl recover`, and no node of that generation was "
            "reached, so nothing was changed; pass one with --url URL, or repeat the recovery if "
            "it was interrupted"
        )
    if fleet_id != get_fleet_id(state) and may_adopt:
        write_fleet_id(state, read_configs(state), fleet_id)
    state.registry.update_settings({"fleet_id": fleet_id})
    return gateways


def _send_changes(state: OperatorState, gateways: Sequence[Gateway]) -> list[str]:
    """One node accepts the changes before any other gets them, so it orders concurrent commands.

    Raise ChangeConflictError if that node refuses them and no other can have received them.
    """
    changes, chain_hashes = state.registry.changes, list_chain_hashes(state.registry.changes)

    def upload_changes(gateway: Gateway) -> NodeError | None:
        try:
            gateway.upload_changes(changes, gateway.count_common_changes(chain_hashes))
        except NodeError as error:
            return error
        return None

    errors = list(map(upload_changes, gateways[:1]))
    if errors and errors[0] and errors[0].status == HTTPStatus.BAD_REQUEST:
        raise ChangeConflictError(f"{gateways[0].client.url} refused the changes")
    with ThreadPoolExecutor(GATEWAY_COUNT) as executor:
        errors += executor.map(upload_changes, gateways[1:])
    informed = [gateway for gateway, error in zip(gateways, errors, strict=True) if error is None]
    return [gateway.client.url for gateway in informed] if _send_bodies(state, informed) else []


def _send_bodies(state: OperatorState, gateways: Sequence[Gateway]) -> bool:
    """Post the unpublished bodies to a few gateways. Return whether any has stored them all."""
    registry, stored_count = state.registry, 0
    indexes = sorted(registry.enrollments.keys() & registry.unpublished_enrollments)
    if not indexes:
        return True
    # A node's API accepts only the newest authority.
    bodies = [open_body(registry.enrollments[index], skip_verification) for index in indexes]
    signed = [sign_body(b, b.sequence, b.chain_hash, state.authority.sign_payload) for b in bodies]
    for gateway in gateways:
        if stored_count < HOLDER_COUNT:
            with suppress(NodeError):
                post_bodies(gateway.client, signed)
                stored_count += 1
    if stored_count:
        registry.unpublished_enrollments = []
        state.save_registry()
    return stored_count > 0
