"""The signed changes that end a conflict between two branches of changes."""

import logging
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any

from msgspec import msgpack

from meshfl.admin.change_signing import issue_change
from meshfl.admin.link_changes import change_link
from meshfl.admin.mesh_graph import build_mesh_graph
from meshfl.admin.registry import OperatorState
from meshfl.admin.replay import apply_change
from meshfl.admin.revocation import revoke_missing_devices
from meshfl.client.schema import ClusterInfo, FleetInfo
from meshfl.errors import MeshflError
from meshfl.node.branch_revocations import BranchRevocation
from meshfl.node.changes import (
    DeviceRevocation,
    Enrollment,
    EnrollmentRange,
    LinkChange,
    PolicyChange,
    list_chain_hashes,
    open_change,
    split_change,
)
from meshfl.protocol.directive_targets import resolve_cluster_id
from meshfl.protocol.levels import FIRST_LEVEL, RELEASE
from meshfl.protocol.policy import (
    MODEL_SETTINGS,
    TRIED_SETTINGS,
    Activate,
    Directive,
    LinkedDirective,
    ResolveConflict,
    Rollback,
    SetFrozen,
    SetSettings,
    StartGeneration,
    find_first_epoch,
    names_tried_setting,
)
from meshfl.protocol.settings import FleetSettings

logger = logging.getLogger(__name__)


def issue_resolution(state: OperatorState, term: int, directives: Sequence[Directive] = ()) -> None:
    """Sign the first change of `term`, and then `directives`. The caller saves the registry.

    Serial numbers follow the clock, so its incarnation also exceeds those of an unknown branch.
    """
    registry = state.registry
    resolution = PolicyChange(
        len(registry.changes),
        ResolveConflict(),
        tuple(map(msgpack.encode, registry.branch_revocations.values())),
        incarnation=registry.allocate_serial(),
        remaining_count=1 + len(directives),
    )
    issue_change(state, lambda _: resolution, term)
    for count, directive in zip(range(len(directives), 0, -1), directives, strict=True):
        issue_change(state, partial(PolicyChange, directive=directive, remaining_count=count))


def list_kept_directives(
    state: OperatorState,
    fleet: FleetInfo,
    other_chains: Sequence[Sequence[bytes]],
    shared: Sequence[BranchRevocation] = (),
) -> list[Directive]:
    """Return what a resolution signs to take the policy of the epoch `fleet` to the kept one.

    Once an epoch has applied a directive of another branch, it follows only the new term. So these
    reverse that branch, and repeat the kept directives that no epoch has applied. `shared` holds
    what the nodes in a conflict have passed on to the gateways.
    """
    registry, applied_hash = state.registry, bytes.fromhex(fleet.applied_change_hash)
    kept_hashes = list_chain_hashes(registry.changes)
    linked_directives = registry.build_change_log().directives
    directives: dict[int, Directive] = {
        sequence: linked.directive
        for sequence, linked in linked_directives.items()
        if isinstance(linked.directive, SetSettings | SetFrozen | Rollback | Activate)
        and not (
            isinstance(linked.directive, SetSettings)
            and linked.chain_hash in registry.refused_changes
        )
    }
    chains = (kept_hashes, *map(list_chain_hashes, other_chains))
    if applied := next((hashes for hashes in chains if applied_hash in hashes), None):
        start = len(set(applied[1 : fleet.applied_change_count + 1]).intersection(kept_hashes))
    elif branch := _find_shared_branch(shared, applied_hash, kept_hashes):
        start, other_chains = branch[0].fork_count, [[item.signed_change for item in branch]]
    else:
        _check_branch_is_lost(fleet)
        # The branch forks at or before its last directive.
        start = fleet.applied_change_count - 1
        earlier = {sequence: item for sequence, item in directives.items() if sequence < start}
        missing = _select_missing_directives(earlier, fleet)
        start, directives = min(missing, default=start), directives | missing
    pending = [directives[number] for number in directives if number >= start]
    pending = [directive for directive in pending if directive != SetSettings(())]
    if applied_hash in kept_hashes:
        return pending
    common = [directives[sequence] for sequence in directives if sequence < start]
    discarded_changes = _list_discarded_changes(state, other_chains)
    discarded = [change.directive for change in discarded_changes]
    names = {name for item in discarded if isinstance(item, SetSettings) for name, _ in item.values}
    settings = _restore_settings(common, fleet, registry.nodes[0].config.settings, names, pending)
    frozen = {cluster.cluster_id: cluster.frozen for cluster in fleet.clusters}
    if merge_settings(settings).keys() & MODEL_SETTINGS:
        # A freeze would refuse these settings, and they end the chains of all rollbacks.
        resumed = _restore_freezes(common, dict.fromkeys(frozen, False))
        return [SetFrozen(False), *settings, *resumed, *pending]
    for item in discarded:
        if isinstance(item, Rollback) and resolve_cluster_id(item.cluster_id, frozen) not in frozen:
            logger.warning(
                "warning: the discarded rollback of %s to version %d cannot be reversed, because "
                "that cluster has ended; check the model of its successor",
                *(item.cluster_id, item.version),
            )
    known = discarded if applied or branch else None
    # A directive that was signed with a resolution may have been passed without effect.
    executed = [
        change.directive
        for change in discarded_changes
        if change.sequence < fleet.applied_change_count and not change.remaining_count
    ]
    kept = _list_original_rollbacks(linked_directives)
    rollbacks = _reverse_rollbacks(kept, known, fleet, executed)
    return [*settings, *_restore_freezes(common, frozen), *rollbacks, *pending]


def _check_branch_is_lost(fleet: FleetInfo) -> None:
    """Raise MeshflError if nodes of release 0.5.0, which share no directives, may have it."""
    releases = set(fleet.health.release_counts if fleet.health else ())
    if fleet.protocol_level == FIRST_LEVEL and releases != {RELEASE}:
        raise MeshflError(
            "no reached node has the branch that the epochs have applied, so nothing was changed; "
            "also pass a node that stores it with --url, or first upgrade all nodes"
        )
    logger.warning(
        "warning: no node has passed on the branch that the epochs have applied, so its start was "
        "inferred; check the settings, freezes and rollbacks in `meshfl status`"
    )


def _find_shared_branch(
    shared: Sequence[BranchRevocation], applied_hash: bytes, kept_hashes: Sequence[bytes]
) -> list[BranchRevocation]:
    """Return the items of the fork at which the chain with `applied_hash` leaves the kept one."""
    applied = (item for item in shared if item.compute_head_hash() == applied_hash)
    forks = (item for item in applied if item.fork_hash in kept_hashes)
    fork = max(forks, key=lambda item: item.fork_count, default=None)
    return [item for item in shared if fork and item.fork_hash == fork.fork_hash]


def repeat_generation(state: OperatorState, other_chains: Sequence[Sequence[bytes]]) -> None:
    """Sign a discarded StartGeneration again: a quorum may have accepted its first record."""
    signed_changes = {signed for chain in other_chains for signed in chain}
    changes = (open_change(signed, state.authority.verify_signature) for signed in signed_changes)
    directives = (change.directive for change in changes if isinstance(change, PolicyChange))
    first_epochs = (item.first_epoch for item in directives if isinstance(item, StartGeneration))
    first_epoch = max(first_epochs, default=0)
    if first_epoch > find_first_epoch(state.registry.build_change_log().directives):
        issue_change(state, partial(PolicyChange, directive=StartGeneration(first_epoch)))


def _list_discarded_changes(
    state: OperatorState, chains: Sequence[Sequence[bytes]]
) -> list[PolicyChange]:
    discarded = {signed for chain in chains for signed in chain} - set(state.registry.changes)
    changes = (open_change(signed, state.authority.verify_signature) for signed in discarded)
    return [change for change in changes if isinstance(change, PolicyChange)]


def merge_settings(directives: Iterable[Directive]) -> dict[str, object]:
    return dict(pair for d in directives if isinstance(d, SetSettings) for pair in d.values)


def _restore_settings(
    directives: Sequence[Directive],
    fleet: FleetInfo,
    settings: FleetSettings,
    discarded_names: Collection[str] = (),
    pending: Sequence[Directive] = (),
) -> list[Directive]:
    """A value stays if the `pending` directives end with it, since a horizon ends all chains."""
    expected: dict[str, Any] = {
        name: getattr(settings, name, value) for name, value in fleet.changed_settings.items()
    }
    for directive in (item for item in directives if isinstance(item, SetSettings)):
        # The fleet refuses a directive as a whole. A tried setting then has its former value,
        # although the discarded branch has not set it.
        is_refused = any(
            value != expected.get(name) == fleet.changed_settings.get(name)
            for name, value in directive.values
            if name in TRIED_SETTINGS and name not in discarded_names
        )
        if not is_refused:
            expected.update(directive.values)
    # No fleet refuses these, so one that `fleet` lacks follows a fork that was inferred too late.
    accepted = merge_settings(item for item in directives if not names_tried_setting(item))
    actual = dict.fromkeys(accepted) | fleet.changed_settings
    values = tuple(
        (name, expected[name])
        for name, value in actual.items()
        if value != expected[name] and (name, value) not in merge_settings(pending).items()
    )
    # A refusal of the tried settings must not affect the others.
    tried_values = tuple(pair for pair in values if pair[0] in TRIED_SETTINGS)
    other_values = tuple(pair for pair in values if pair not in tried_values)
    return [SetSettings(part) for part in (other_values, tried_values) if part]


def _list_original_rollbacks(directives: Mapping[int, LinkedDirective]) -> list[Directive]:
    """Omit the repetitions of earlier resolutions, since each rollback has run only once."""
    rollbacks: list[Directive] = []
    for linked in directives.values():
        is_repeated = linked.remaining_count > 0 and linked.directive in rollbacks
        if isinstance(linked.directive, Rollback) and not is_repeated:
            rollbacks.append(linked.directive)
    return rollbacks


def _reverse_rollbacks(
    kept: Collection[Directive],
    discarded: Collection[Directive] | None,
    fleet: FleetInfo,
    executed: Collection[Directive] = (),
) -> Iterator[Directive]:
    """Roll each cluster back to the version that its first discarded rollback has replaced.

    `discarded` is None if no reached node has the applied branch. `executed` are those of
    `discarded` that the epoch has applied. A `kept` rollback that has failed has no range.
    """
    cluster_ids = [cluster.cluster_id for cluster in fleet.clusters]

    def count_targets(directives: Iterable[Directive]) -> Counter[tuple[str, int]]:
        items = (item for item in directives if isinstance(item, Rollback))
        return Counter((resolve_cluster_id(r.cluster_id, cluster_ids), r.version) for r in items)

    kept_counts, discarded_counts = count_targets(kept), count_targets(discarded or ())
    for cluster in fleet.clusters:
        ranges, restored_version = _list_rollback_ranges(cluster), 0
        applied_counts = Counter(version for version, _ in ranges)
        newest = cluster.rollback
        is_newest_discarded = (
            newest is not None
            and newest.state != "failed"
            and (cluster.cluster_id, newest.version) in count_targets(executed)
        )
        for index, (version, replaced_version) in enumerate(reversed(ranges)):
            target = cluster.cluster_id, version
            is_kept = applied_counts[version] <= kept_counts[target]
            is_kept &= not (index == 0 and is_newest_discarded)
            # A range from before a recovery may be that of `recover --train-from`.
            is_inferred = discarded is None and replaced_version not in cluster.replaced_cluster_ids
            if is_kept or not (is_inferred or target in discarded_counts):
                break
            applied_counts[version] -= 1
            restored_version = replaced_version
        if restored_version:
            source_id = cluster.replaced_cluster_ids.get(restored_version, cluster.cluster_id)
            yield Rollback(source_id, restored_version)


def _list_rollback_ranges(cluster: ClusterInfo) -> list[tuple[int, int]]:
    """Return `rollback_ranges`, and that of a pending rollback."""
    if cluster.rollback and cluster.rollback.state == "pending":
        return [*cluster.rollback_ranges, (cluster.rollback.version, cluster.version)]
    return cluster.rollback_ranges


def _restore_freezes(
    directives: Sequence[Directive], actual: Mapping[str, bool]
) -> list[Directive]:
    """`actual` tells for each cluster whether it is frozen."""
    is_frozen, exceptions = False, dict[str, bool]()
    for directive in (item for item in directives if isinstance(item, SetFrozen)):
        if directive.cluster_id is None:
            is_frozen, exceptions = directive.is_frozen, {}
        else:
            exceptions[resolve_cluster_id(directive.cluster_id, actual)] = directive.is_frozen
    expected = {name: exceptions.get(name, is_frozen) for name in actual}
    if expected == actual:
        return []
    names = (name for name in expected if expected[name] != is_frozen)
    return [SetFrozen(is_frozen), *(SetFrozen(not is_frozen, name) for name in names)]


def _select_missing_directives(
    directives: dict[int, Directive], fleet: FleetInfo
) -> dict[int, Directive]:
    """Return the newest `directives` whose effect `fleet` lacks, by sequence number.

    They may precede the fork, so each setting keeps only its last value, which is safe to repeat.
    """
    history, missing = list(directives.values()), dict[int, Directive]()
    for sequence in reversed(directives):
        directive = history.pop()
        if not _is_effect_missing(directive, history, fleet):
            break
        if isinstance(directive, SetSettings):
            later = merge_settings(missing.values())
            directive = SetSettings(tuple(p for p in directive.values if p[0] not in later))
        missing[sequence] = directive
    return missing


def _is_effect_missing(directive: Directive, earlier: list[Directive], fleet: FleetInfo) -> bool:
    match directive:
        case SetSettings(values):
            return not (fleet.refusal or dict(values).items() <= fleet.changed_settings.items())
        case SetFrozen(is_frozen, cluster_id):
            clusters = (c for c in fleet.clusters if cluster_id in (None, c.cluster_id))
            return any(cluster.frozen != is_frozen for cluster in clusters)
        case Rollback(cluster_id, version):
            for cluster in (c for c in fleet.clusters if c.cluster_id == cluster_id):
                targets = [target for target, _ in _list_rollback_ranges(cluster)]
                is_newest = cluster.rollback is not None and cluster.rollback.version == version
                return not is_newest and targets.count(version) <= earlier.count(directive)
        case Activate(level):
            return level > fleet.protocol_level and level != fleet.pending_level
    return False


def revoke_discarded_voters(state: OperatorState, voter_index_limit: int) -> None:
    """Remove the votes that epochs have given to the devices of a discarded branch.

    Only a revocation removes a voter. So the indexes that the kept chain has not reached yet are
    enrolled without bodies, and revoked. An index of both branches votes for the kept device.
    """
    registry = state.registry
    first_index = len(registry.device_ids)
    if not registry.get_term() or voter_index_limit <= first_index:
        return
    count, first_node = voter_index_limit - first_index, registry.compute_next_node_number()
    first_serial = registry.allocate_serial()
    issue_change(
        state, lambda n: EnrollmentRange(n, count, first_index, first_node, first_serial, b"")
    )
    change = open_change(registry.changes[-1], state.authority.verify_signature)
    apply_change(state, change, registry.map_device_hosts())
    revoke_missing_devices(state)
    state.save_registry()


def restore_routes(state: OperatorState, discarded_branch: tuple[bytes, ...]) -> None:
    """If the branch revoked a device, sign again those of its links that join two components.

    The revocation is final, and was checked against a mesh with those links.
    """
    opened = [open_change(signed, state.authority.verify_signature) for signed in discarded_branch]
    changes = [change for whole in opened for change in split_change(whole, None)]
    if not any(isinstance(change, DeviceRevocation) for change in changes):
        return
    enrolled = {change.spec.index for change in changes if isinstance(change, Enrollment)}
    enrolled.update(*(change.indexes for change in opened if isinstance(change, EnrollmentRange)))
    links = {c.devices: c.is_added for c in changes if isinstance(c, LinkChange)}
    components = build_mesh_graph(state.registry).label_components()
    for (first, second), is_added in links.items():
        if not is_added or enrolled & {first, second}:
            continue
        first_id, second_id = state.registry.device_ids[first], state.registry.device_ids[second]
        if first_id and second_id and components[first] != components[second]:
            components[components == components[second]] = components[first]
            change_link(state, (first_id, second_id), is_added=True)
