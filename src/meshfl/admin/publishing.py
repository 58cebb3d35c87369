"""Keeps one copy of the operator's directory and the running fleet on one chain of changes.

A command first adopts the changes that other copies have issued, and only then signs its own.
"""

import shlex
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Literal

from meshfl.admin.delivery import Delivery, Outcome, deliver_changes
from meshfl.admin.gateways import Gateway, find_gateways, repeat_on_changed_chain, search_bodies
from meshfl.admin.generations import (
    GENERATIONS_FILE,
    adopt_generation,
    get_fleet_id,
    read_configs,
    read_generations,
    write_fleet_id,
)
from meshfl.admin.registry import (
    Generation,
    OperatorState,
    OperatorTransaction,
    open_operator_state,
)
from meshfl.admin.replay import (
    add_current_revocations,
    adopt_changes,
    check_kept_rotations,
    discard_changes,
)
from meshfl.admin.resolution import (
    issue_resolution,
    list_kept_directives,
    merge_settings,
    repeat_generation,
    restore_routes,
    revoke_discarded_voters,
)
from meshfl.admin.revocation import (
    repeat_branch_revocations,
    revoke_missing_devices,
    warn_of_ignored_revocations,
)
from meshfl.admin.settings import write_changed_settings
from meshfl.client.fleet import FleetClient
from meshfl.client.node import NodeError
from meshfl.client.schema import FleetInfo
from meshfl.client.status import format_names
from meshfl.errors import InputError, MeshflError, ProtocolError
from meshfl.node.branch_revocations import (
    BranchRevocation,
    decode_branch_revocation,
    list_branch_revocations,
)
from meshfl.node.changes import list_chain_hashes, open_change, skip_verification
from meshfl.node.enrollments import open_body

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
    # The operator has named the gateways, and so expects the fleet to run.
    has_urls: bool = False
    # Whether it is a failure if only nodes without contact to a majority get the changes. By
    # default that holds across a border, where the mesh and not the operator chooses the node.
    needs_majority: bool | None = None
    # Set by `finish_change`.
    delivery: Delivery = field(default_factory=Delivery)
    # The nodes that were revoked because their enrollments could not be found.
    missing_nodes: list[str] = field(default_factory=list)

    @property
    def published_urls(self) -> list[str]:
        return self.delivery.urls

    @property
    def route_length(self) -> int:
        """The number of borders between the operator and the region's gateways."""
        return max((len(gateway.client.route) for gateway in self.gateways), default=0)

    @property
    def is_published(self) -> bool:
        """Whether all gateways had all changes when they were reached."""
        registry = self.state.registry
        counts = (gateway.head.change_count for gateway in self.gateways)
        has_changes = all(count >= len(registry.changes) for count in counts)
        return has_changes and not registry.unpublished_enrollments

    @property
    def has_failed(self) -> bool:
        """Whether the region may run without the changes, although the operator expects them there.

        Changes need no quorum, so a gateway that the operator has chosen may lack one. A region
        without devices needs no further change.
        """
        if not self.state.entries:
            return False
        match self.delivery.outcome:
            case Outcome.ISOLATED:
                return bool(self.needs_majority)
            case Outcome.UNREACHED:
                return self.has_urls
        return self.delivery.outcome is Outcome.UNCONFIRMED

    @property
    def is_delivered(self) -> bool:
        """Whether no later command needs to send the changes again."""
        return not self.state.entries or (bool(self.published_urls) and not self.has_failed)

    def describe_problem(self) -> str:
        """Return "" if the changes are spreading."""
        match self.delivery:
            case Delivery(conflict_sequence=int(sequence), error=NodeError(url=url)):
                return str(ChangeConflictError(f"{url} has another change {sequence}"))
            case Delivery(Outcome.SPREADING):
                return ""
            case Delivery(Outcome.ISOLATED):
                problem = (
                    "the change is stored only on nodes that it stops, or that have no contact "
                    "with a majority of the voters, so the other nodes may lack it"
                )
            case Delivery(Outcome.UNCONFIRMED, error=error):
                problem = (
                    "the change is signed and may take effect, but no node confirmed that it is "
                    f"stored ({error})"
                )
            case _:
                problem = (
                    "no running node was reached, so the change is signed, but the fleet does not "
                    "know it yet"
                )
        state = shlex.quote(str(self.state.state_directory))
        return f"{problem}; run: meshfl device publish --state {state} [--url URL]"


def begin_change(state: OperatorState, urls: Sequence[str] = ()) -> FleetChange:
    """Catch up. The caller then issues and saves changes."""

    def catch_up() -> FleetChange:
        gateways = _select_generation(state, find_gateways(state, urls))
        catch_up_registry(state, gateways)
        return FleetChange(state, gateways, bool(urls))

    return repeat_on_changed_chain(catch_up)


def check_node_list(state: OperatorState) -> None:
    """Raise InputError if the registry is older than nodes.json, which no backup of it has."""
    directories = {
        Path(entry.config).parent.name
        for record in state.registry.nodes
        for entry in (record.entry, *(former for _, former, _ in record.predecessors))
    }
    saved_entries = state.list_saved_entries()
    if names := [e.name for e in saved_entries if Path(e.config).parent.name not in directories]:
        raise InputError(
            f"operator/ is older than the entry of {format_names(names)} in nodes.json; catch up "
            "from a running node with `meshfl device publish`"
        )


def finish_change(change: FleetChange, urls: Sequence[str] = ()) -> None:
    """Send the changes. If a route across borders fails, search another.

    That is repeated for as long as the region's chain grows, so a long upload resumes.
    """
    state, stored_count = change.state, -1
    if change.needs_majority is None:
        change.needs_majority = change.route_length > 0
    deliver = partial(deliver_changes, state, needs_majority=change.needs_majority)
    change.delivery = deliver(change.gateways)
    while change.route_length and state.entries and change.delivery.is_interrupted:
        gateways = _select_generation(state, find_gateways(state, urls))
        if not gateways or gateways[0].head.change_count <= stored_count:
            return
        stored_count = gateways[0].head.change_count
        if (delivery := deliver(gateways)).urls:
            change.gateways, change.delivery = gateways, delivery


def publish_changes(state: OperatorState, urls: Sequence[str] = ()) -> list[str]:
    """Send the changes to some running nodes. Return the URLs of those that stored them all."""
    return deliver_changes(state, find_gateways(state, urls)).urls


def synchronize_changes(
    state_directory: Path,
    urls: Sequence[str] = (),
    kept_side: KeptSide | None = None,
    region_name: str = "",
    *,
    revokes_missing: bool = False,
) -> tuple[FleetChange, int]:
    """Run `meshfl device publish`. Return its result and the number of adopted changes."""
    arguments = state_directory, urls, kept_side, region_name, revokes_missing
    return repeat_on_changed_chain(partial(_synchronize_changes, *arguments))


def _synchronize_changes(
    state_directory: Path,
    urls: Sequence[str],
    kept_side: KeptSide | None,
    region_name: str,
    revokes_missing: bool,
) -> tuple[FleetChange, int]:
    with open_operator_state(state_directory, region_name) as state:
        gateways = _select_generation(state, find_gateways(state, urls), may_adopt=True)
        if kept_side and not gateways:
            raise MeshflError("no running node was reached, so nothing was changed; pass --url URL")
        current_gateways = [gateway for gateway in gateways if not gateway.is_previous_release]
        if kept_side and not current_gateways:
            raise MeshflError(
                "nodes of release 0.5.0 do not report all effects of a discarded branch, so "
                "nothing was changed; restart one node with this release, and pass it with --url"
            )
        state.transaction = transaction = OperatorTransaction(state_directory)
        former_changes = list(state.registry.changes)
        discarded_directories = _discard_conflict(state, gateways) if kept_side == "fleet" else []
        adopted_count = catch_up_registry(
            state, gateways, ignores_conflicts=bool(kept_side), allows_missing=revokes_missing
        )
        chains = [former_changes, *_list_fleet_branches(state, gateways)] if kept_side else []
        directives = []
        if kept_side:
            check_kept_rotations(state, chains)
            _mark_unpublished_bodies(state, gateways)
            terms = state.registry.get_term(), *(gateway.head.term for gateway in gateways)
            # A resolution is a directive that also revokes.
            heads = [gateway.head for gateway in gateways]
            encoded = {
                i for head in heads for i in (*head.branch_directives, *head.branch_revocations)
            }
            shared = list(map(decode_branch_revocation, encoded))
            fleet = _get_newest_fleet(current_gateways)
            newest = fleet if current_gateways == gateways else _get_newest_fleet(gateways)
            if newest.applied_change_hash != fleet.applied_change_hash:
                raise MeshflError(
                    "only nodes of release 0.5.0 have the newest epoch, so nothing was changed; "
                    "restart one of them with this release, and pass it with --url"
                )
            directives = list_kept_directives(state, fleet, chains, shared)
            issue_resolution(state, max(terms) + 1, directives)
            for directory in filter(Path.exists, discarded_directories):
                name = f"discarded-{max(terms)}-{directory.name}"
                transaction.stage_rename(directory, directory.with_name(name))
        if (adopted_count or kept_side) and not region_name:
            values = _get_newest_fleet(gateways).changed_settings | merge_settings(directives)
            write_changed_settings(state_directory, values)
        missing_nodes = [entry.name for entry in revoke_missing_devices(state)]
        is_list_outdated = any(gateway.head.reaches_majority for gateway in gateways) and (
            {e.config for e in state.list_saved_entries()} != {e.config for e in state.entries}
        )
        if adopted_count or kept_side or missing_nodes or is_list_outdated:
            state.save_registry()
        index_limit = max((gateway.head.voter_index_limit for gateway in gateways), default=0)
        revoke_discarded_voters(state, index_limit)
        repeat_branch_revocations(state)
        if kept_side:
            repeat_generation(state, chains)
        kept = set(state.registry.changes)
        for branch in dict.fromkeys(tuple(c for c in chain if c not in kept) for chain in chains):
            restore_routes(state, branch)
        try:
            transaction.commit()
        finally:
            transaction.abort()
        state.transaction = None
        change = FleetChange(state, gateways, bool(urls), missing_nodes=missing_nodes)
        finish_change(change, urls)
        return change, adopted_count


def _get_newest_fleet(gateways: Sequence[Gateway]) -> FleetInfo:
    return FleetClient([gateway.client for gateway in gateways]).get_fleet()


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
    if any(gateway.head.reaches_majority for gateway in gateways):
        state.unchecked_entries = None
    if gateways:
        registry.adopt_edited_settings(gateways[0].head.shared_settings)
    ignored: list[BranchRevocation] = []
    for gateway in gateways:
        revocations = map(decode_branch_revocation, gateway.head.branch_revocations)
        ignored += add_current_revocations(state, revocations)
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
            revoking = list_branch_revocations(common_count, fork_hash, branch)
            ignored += add_current_revocations(state, revoking)
        else:
            raise ChangeConflictError(
                f"nothing was changed, because {gateway.client.url} has another change "
                f"{common_count}"
            )
    warn_of_ignored_revocations(registry, ignored)
    if adopted_count := len(registry.changes) - first_count:
        # An adopted change may have given a node another directory.
        state.adopt_newer_ratings()
    return adopted_count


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


def _list_fleet_branches(state: OperatorState, gateways: Sequence[Gateway]) -> list[list[bytes]]:
    """Return the whole chain of each gateway that has changes which the registry lacks."""
    changes, chains = state.registry.changes, []
    for gateway in gateways:
        common_count = gateway.count_common_changes(list_chain_hashes(changes))
        if branch := gateway.download_changes(common_count):
            chains.append([*changes[:common_count], *branch])
    return chains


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
