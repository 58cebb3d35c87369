"""`meshfl fleet`: signs a directive, gives it to a running node and waits for its epoch."""

import logging
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypedDict, Unpack

from msgspec.structs import replace
from pyroaring import BitMap

from meshfl.admin.settings import (
    DEFAULT_WAIT_SECONDS,
    check_limits,
    convert_values,
    write_changed_settings,
)
from meshfl.client.fleet import FleetClient
from meshfl.client.node import NodeError
from meshfl.client.regions import RegionLoop, describe_regions, join_fleets
from meshfl.client.schema import ClusterInfo, FleetInfo
from meshfl.errors import InputError, MeshflError
from meshfl.node.config import build_first_roster
from meshfl.protocol import levels
from meshfl.protocol.directive_targets import resolve_cluster_id, resolve_directive
from meshfl.protocol.policy import (
    DEFAULT_POLICY,
    FROZEN_REFUSAL,
    Activate,
    Directive,
    Policy,
    ReserveRotation,
    Rollback,
    SetFrozen,
    SetSettings,
    StartFleet,
    restarts_training,
)
from meshfl.protocol.regions import find_cluster_region
from meshfl.readings.identifiers import resolve_identifiers

# meshfl.api imports this module, and the operator's modules would add 0.3 s to every client.
if TYPE_CHECKING:
    from meshfl.admin.publishing import FleetChange
    from meshfl.admin.registry import Registry
    from meshfl.node.authorities import AuthorityHistory

POLL_SECONDS = 0.2
_REFUSAL_REASONS = {
    "seed": "the signatures depend on it; create a new fleet with `meshfl init`",
    "train_fraction": "it applies to one run of a node; pass --train-fraction to that",
    "aggregation_mode": "devices read it when they start; edit node.toml on all nodes",
    "eviction_timeout_seconds": "it has no effect",
}

logger = logging.getLogger(__name__)


class ControlArguments(TypedDict, total=False):
    # The APIs of one or more running nodes. Default: those in nodes.json.
    urls: Sequence[str]
    # If the change is not in effect by then, the function returns None. It stays issued.
    wait_seconds: float
    # Default: all regions, or that of the cluster. The result joins their epochs.
    region: str | None
    # Gets one line for each named region in which the change is not in effect after the wait.
    report_pending: Callable[[str], None]


def set_settings(
    state_directory: Path | str, values: Mapping[str, Any], **arguments: Unpack[ControlArguments]
) -> FleetInfo | None:
    """Run `meshfl fleet set`. Return an epoch in which `values` are in effect."""
    from meshfl.learning.registry import check_new_model, load_model

    if not (values := convert_values(values)):
        raise InputError("give at least one setting, as NAME=VALUE")
    for name in sorted(values.keys() & _REFUSAL_REASONS):
        raise InputError(f"{name} cannot be set on a running fleet: {_REFUSAL_REASONS[name]}")
    check_limits(values)

    def build_directive(fleet: FleetInfo, registry: "Registry") -> Directive:
        policy = _build_policy(registry, fleet)
        old = policy.override_settings(registry.nodes[0].config.settings)
        (check_new_model if restarts_training(old, values) else load_model)(replace(old, **values))
        # A gateway that lags, or has a blank disk, does not know of every freeze.
        is_frozen = any(cluster.frozen for cluster in fleet.clusters)
        if fleet.applied_change_count < policy.change_count or not fleet.clusters:
            is_frozen = policy.has_frozen_cluster([c.cluster_id for c in fleet.clusters])
        if is_frozen and restarts_training(old, values):
            raise InputError(FROZEN_REFUSAL)
        return SetSettings(tuple(values.items()))

    def check_epoch(fleet: FleetInfo) -> None:
        if not values.items() <= fleet.changed_settings.items():
            cause = fleet.refusal or "the change was refused, or a later one has replaced it"
            raise InputError(f"epoch {fleet.epoch} lacks the new values: {cause}")

    return _issue_directive(Path(state_directory), build_directive, check_epoch, **arguments)


def set_frozen(
    state_directory: Path | str,
    is_frozen: bool,
    cluster_id: str | None = None,
    **arguments: Unpack[ControlArguments],
) -> FleetInfo | None:
    """Run `meshfl fleet freeze` or `resume`, for one cluster or for all."""

    def build_directive(fleet: FleetInfo, *_: object) -> Directive:
        if cluster_id is not None:
            _find_cluster(fleet, cluster_id)
        return SetFrozen(is_frozen, cluster_id)

    if cluster_id is not None:
        arguments = _select_cluster_region(state_directory, cluster_id, arguments)
    fleet = _issue_directive(Path(state_directory), build_directive, **arguments)
    # A resumed cluster may end in the same epoch.
    if fleet and is_frozen and cluster_id is not None:
        # A gateway that lagged may have named a cluster that no longer exists.
        find_renamed_cluster(fleet, cluster_id)
    return fleet


def roll_back_cluster(
    state_directory: Path | str,
    cluster_id: str,
    version: int,
    **arguments: Unpack[ControlArguments],
) -> FleetInfo | None:
    """Run `meshfl fleet rollback`. Raise MeshflError if no reachable device has `version`."""

    def build_directive(fleet: FleetInfo, *_: object) -> Directive:
        newest = _find_cluster(fleet, cluster_id).version
        if not 0 < version <= newest:
            raise InputError(f"{cluster_id} has no version {version}; its newest is {newest}")
        return Rollback(cluster_id, version)

    arguments = _select_cluster_region(state_directory, cluster_id, arguments)
    fleet = _issue_directive(Path(state_directory), build_directive, **arguments)
    if fleet is None:
        return None
    rollback = find_renamed_cluster(fleet, cluster_id).rollback
    if rollback is None or (rollback.state == "failed" and rollback.version == version):
        raise MeshflError(
            f"no reachable device has saved version {version} of {cluster_id}, so its model is "
            "unchanged; check the number with `meshfl export`, or reconnect its witnesses and "
            "retry; a rollback cannot reach a version from before `meshfl recover` or a change of "
            "horizon or model, which has another cluster identifier"
        )
    if rollback.version != version:
        raise MeshflError(
            f"the rollback of {cluster_id} to version {version} failed or was superseded; "
            f"another one, to version {rollback.version}, is {rollback.state}"
        )
    return fleet


def activate_level(
    state_directory: Path | str, level: int, **arguments: Unpack[ControlArguments]
) -> FleetInfo | None:
    """Run `meshfl fleet activate`. Return an epoch of `level`. The present level ends a request."""
    if level > levels.MAX_LEVEL:
        raise InputError(
            f"release {levels.RELEASE} speaks up to protocol level {levels.MAX_LEVEL}; "
            "run this command with the release that the nodes were upgraded to"
        )

    def build_directive(fleet: FleetInfo, *_: object) -> Directive:
        if not fleet.protocol_level <= level <= fleet.protocol_level + 1:
            raise InputError(
                f"the fleet is at protocol level {fleet.protocol_level}, which never falls and "
                f"rises by 1 at a time; --level {level} is not possible"
            )
        return Activate(level)

    def check_epoch(fleet: FleetInfo) -> None:
        if fleet.protocol_level != level:
            raise MeshflError(
                f"another change came first: epoch {fleet.epoch} has level {fleet.protocol_level}"
            )

    return _issue_directive(Path(state_directory), build_directive, check_epoch, **arguments)


def start_fleet(
    state_directory: Path | str, installed_ids: Iterable[str], **arguments: Unpack[ControlArguments]
) -> FleetInfo | None:
    """Run `meshfl fleet start`: begin training with only the devices `installed_ids`.

    Of several regions, it starts those that have such devices and have not started yet.
    """
    from meshfl.admin.fleet_index import FleetIndex
    from meshfl.admin.regional_changes import RegionalChanges

    region_ids = RegionalChanges(Path(state_directory), ()).group_saved_devices(installed_ids)

    def build_directive(fleet: FleetInfo, registry: "Registry") -> Directive | None:
        if registry.region.name and fleet.epoch > 0 and not arguments.get("region"):
            return None
        if fleet.epoch != 0:
            raise InputError(f"the fleet is at epoch {fleet.epoch}, and only epoch 0 needs a start")
        index = FleetIndex(registry)
        device_ids = resolve_identifiers(region_ids.get(registry.region.name, ()), index.devices)
        installed = BitMap(map(index.find_device, device_ids))
        roster = build_first_roster(registry.count_initial_devices(), registry.first_roster)
        if 2 * len(installed := installed & roster) <= len(roster):
            raise InputError(
                f"a start needs over half of the {len(roster):,} first voters, but only "
                f"{len(installed):,} are listed; install more, or use `meshfl init --installed`"
            )
        for linked in registry.build_change_log().directives.values():
            # The quorums of two different sets could share too few disks to prevent a fork.
            if (
                isinstance(earlier := linked.directive, StartFleet)
                and BitMap.deserialize(earlier.installed) != installed
            ):
                raise InputError(
                    "the fleet was already told to start with other devices; start those"
                )
        installed.run_optimize()
        return StartFleet(installed.serialize())

    return _issue_directive(Path(state_directory), build_directive, names=region_ids, **arguments)


def reserve_rotation(
    state_directory: Path,
    history: "AuthorityHistory",
    *,
    replaces_reservation: bool = False,
    **arguments: Unpack[ControlArguments],
) -> FleetInfo | None:
    """Return an epoch after which no other copy introduces a successor instead of `history`'s."""

    def build_directive(_: FleetInfo, registry: "Registry") -> Directive | None:
        if history.successors[-1] in (c.successor for c in registry.list_authority_changes()):
            return None
        if not replaces_reservation:
            check_reservation(registry, history)
        return _build_reservation(history)

    return _issue_directive(state_directory, build_directive, **arguments)


def check_reservation(registry: "Registry", history: "AuthorityHistory") -> None:
    """Raise InputError if another copy has the newest reservation for the successor's number."""
    own = _build_reservation(history)
    signed = (linked.directive for linked in registry.build_change_log().directives.values())
    reservations = [item for item in signed if isinstance(item, ReserveRotation)]
    if [own, *(r for r in reservations if r.authority_number == own.authority_number)][-1] != own:
        raise InputError(
            "another copy of the state directory has started a rotation; complete it in that "
            "copy, or pass --only-copy if that copy is lost"
        )


def _build_reservation(history: "AuthorityHistory") -> ReserveRotation:
    from meshfl.node.credentials import hash_certificate

    return ReserveRotation(history.newest_number, hash_certificate(history.certificates[-1]))


def _select_cluster_region(
    state_directory: Path | str, cluster_id: str, arguments: ControlArguments
) -> ControlArguments:
    from meshfl.admin.registry import select_regions

    names = select_regions(Path(state_directory), arguments.get("region"))
    if (name := find_cluster_region(cluster_id, names)) is None:
        raise InputError(f"no region has a cluster {cluster_id!r}; `meshfl status` lists them")
    return {**arguments, "region": name} if name else arguments


def _build_policy(registry: "Registry", fleet: FleetInfo) -> Policy:
    """Predict the policy after all directives so far. Only `fleet` shows which were refused."""
    policy, settings = DEFAULT_POLICY, registry.nodes[0].config.settings
    for sequence, linked in registry.build_change_log().directives.items():
        # The clusters are not known here. In a frozen fleet, take the resumed ones to be all.
        cluster_ids = policy.freeze_exceptions
        renamed = resolve_directive(linked, cluster_ids)
        policy = policy.apply_directive(sequence, renamed, settings, cluster_ids, 0)
        if sequence < fleet.applied_change_count:
            policy = replace(policy, settings=tuple(fleet.changed_settings.items()))
    return policy


def find_renamed_cluster(fleet: FleetInfo, cluster_id: str) -> ClusterInfo:
    """Return the cluster that a directive for `cluster_id` applies to."""
    cluster_ids = (cluster.cluster_id for cluster in fleet.clusters)
    return _find_cluster(fleet, resolve_cluster_id(cluster_id, cluster_ids))


def _find_cluster(fleet: FleetInfo, cluster_id: str) -> ClusterInfo:
    clusters = {cluster.cluster_id: cluster for cluster in fleet.clusters}
    if cluster_id not in clusters:
        raise InputError(
            f"epoch {fleet.epoch} has no cluster {cluster_id!r}; "
            f"its clusters are {', '.join(clusters) or 'not yet formed'}"
        )
    return clusters[cluster_id]


def _issue_directive(
    state_directory: Path,
    build_directive: Callable[[FleetInfo, "Registry"], Directive | None],
    check_epoch: Callable[[FleetInfo], None] = lambda fleet: None,
    *,
    names: Iterable[str] | None = None,
    urls: Sequence[str] = (),
    wait_seconds: float = DEFAULT_WAIT_SECONDS,
    region: str | None = None,
    report_pending: Callable[[str], None] = lambda line: None,
) -> FleetInfo | None:
    """Nothing is signed unless a node responds, so that no forgotten directive applies later.

    `names` are the regions to use by default. A region whose directive is None stays as it is.
    """
    from meshfl.admin.change_signing import issue_change
    from meshfl.admin.regional_changes import create_region_loop, open_regional_changes
    from meshfl.node.changes import PolicyChange

    loop = create_region_loop(state_directory, region)
    if names is not None and region is None:
        loop = RegionLoop(names)

    def reach_region(name: str) -> tuple[FleetClient, FleetInfo]:
        changes.open_region(name)
        if not (gateways := changes.changes[name].gateways):
            raise MeshflError("no running node was reached, so nothing was changed; pass --url URL")
        client = FleetClient([gateway.client for gateway in gateways])
        return client, client.get_fleet()

    def sign_directive(name: str) -> Directive | None:
        state = changes.open_region(name)
        if (directive := build_directive(reached[name][1], state.registry)) is not None:
            issue_change(state, lambda sequence: PolicyChange(sequence, directive))
            state.save_registry()
        return directive

    def note_settings(values: Mapping[str, Any]) -> None:
        # The file describes the whole fleet.
        if not loop.errors and loop.names == changes.active_names:
            write_changed_settings(state_directory, values)

    def wait_for_region(name: str) -> FleetInfo | None:
        change, (client, previous) = changes.changes[name], reached[name]
        if (directive := directives[name]) is None:
            return previous
        note_settings(dict(_build_policy(change.state.registry, previous).settings))
        if not change.published_urls:
            raise MeshflError(change.describe_problem())
        if fleet := _wait_for_directive(change, client, directive, deadline - time.monotonic()):
            note_settings(fleet.changed_settings)
            if fleet.refusal and isinstance(directive, SetSettings):
                _record_refusal(state_directory, name, fleet)
            check_epoch(fleet)
        elif name:
            report_pending(f"{describe_regions([name])}: {_describe_delay(change)}")
        return fleet

    with open_regional_changes(state_directory, urls) as changes:
        reached = loop.map_regions(reach_region, is_concurrent=True)
        directives = loop.map_regions(sign_directive)
        if any(isinstance(loop.errors.get(name), InputError) for name in reached):
            loop.check_errors(is_undone=True)
    deadline = time.monotonic() + wait_seconds
    results = list(loop.map_regions(wait_for_region).values())
    loop.check_errors()
    fleets = [fleet for fleet in results if fleet]
    return join_fleets(fleets) if fleets and len(fleets) == len(results) else None


def _record_refusal(state_directory: Path, region_name: str, fleet: FleetInfo) -> None:
    """An epoch keeps only the newest refusal, but `device publish --keep` must know each."""
    from meshfl.admin.registry import open_operator_state

    # If another command holds the lock, its InputError must not replace the cause of the refusal.
    with suppress(InputError), open_operator_state(state_directory, region_name) as state:
        state.registry.refused_changes.append(bytes.fromhex(fleet.applied_change_hash))
        state.save_registry()


def _describe_delay(change: "FleetChange") -> str:
    """Return the commonest reason for which the devices of a gateway have paused."""
    for gateway in change.gateways:
        with suppress(NodeError):
            groups = [g for g in gateway.client.get_summary().groups if g.state != "training"]
            if group := max(groups, key=lambda group: group.device_count, default=None):
                return f"not yet in effect: {group.reason or group.state}"
    return "not yet in effect"


def _wait_for_directive(
    change: "FleetChange", client: FleetClient, directive: Directive, wait_seconds: float
) -> FleetInfo | None:
    """Return an epoch that has applied the newest change of the registry, or None on timeout.

    A timeout is an error, or a warning as in FleetChange.has_failed, if no majority has the change.
    """
    from meshfl.admin.delivery import RETRY_SECONDS, Outcome, upload_changes
    from meshfl.admin.gateways import find_gateways
    from meshfl.admin.publishing import ChangeConflictError, catch_up_registry
    from meshfl.node.changes import list_chain_hashes

    state, deadline = change.state, time.monotonic() + wait_seconds
    change_count, chain_hashes = (
        len(state.registry.changes),
        list_chain_hashes(state.registry.changes),
    )
    is_isolated = change.has_failed
    while True:
        if is_isolated and time.monotonic() < deadline:
            # A border device that is in contact with its region may have become reachable.
            result = upload_changes(change.gateways[0], state.registry.changes)
            is_isolated = isinstance(result, NodeError) or not result.reaches_majority
        # The change is stored, so it takes effect although a gateway restarts meanwhile.
        with suppress(NodeError):
            fleet = client.get_fleet()
            applied_hash = bytes.fromhex(fleet.applied_change_hash)
            if applied_hash not in chain_hashes:
                # A later change is in effect, or a conflicting one.
                catch_up_registry(state, find_gateways(state, change.published_urls))
                chain_hashes = list_chain_hashes(state.registry.changes)
                if fleet.change_conflict and applied_hash not in chain_hashes:
                    raise ChangeConflictError("the change has not taken effect")
            if applied_hash in chain_hashes[change_count:] and not _is_pending(
                fleet, directive, is_newest=applied_hash == chain_hashes[change_count]
            ):
                return fleet
        if time.monotonic() >= deadline:
            if is_isolated:
                raise MeshflError(change.describe_problem())
            if change.delivery.outcome is Outcome.ISOLATED and not change.has_failed:
                name = state.registry.region.name
                label = name and f"{describe_regions([name])}: "
                logger.warning("warning: %s%s", label, change.describe_problem())
            return None
        time.sleep(RETRY_SECONDS if is_isolated else POLL_SECONDS)


def _is_pending(fleet: FleetInfo, directive: Directive, *, is_newest: bool) -> bool:
    """If `directive` is the newest change, another rollback is shown only after it has failed."""
    if isinstance(directive, Activate):
        return fleet.pending_level == directive.level
    if not isinstance(directive, Rollback):
        return False
    cluster_id = resolve_cluster_id(directive.cluster_id, (c.cluster_id for c in fleet.clusters))
    return any(
        c.rollback.state == "pending" and (c.rollback.version == directive.version or not is_newest)
        for c in fleet.clusters
        if c.cluster_id == cluster_id and c.rollback
    )
