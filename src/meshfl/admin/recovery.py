"""Starts a new generation of a fleet that has lost its quorum for good.

A generation has its own `fleet_id`, which nodes compare in the peer handshake and with their data
directory, so no node or disk of a previous generation takes part in it.

Every run starts a new generation, in this order:

1. Lock and read all data directories, and adopt the signed changes that the registry lacks.
2. Append the generation to GENERATIONS_FILE.
3. Take each store off a superseded chain. Convert it in one transaction, which also gives it all
   signed changes and branch revocations.
4. Write the new `fleet_id` to the configurations.

A run accepts stores and configurations of any listed generation, so an interrupted run is
repaired by the next. Until then, a node whose stores and configuration disagree refuses to start.
"""

import secrets
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace
from pyroaring import BitMap

from meshfl.admin.fork_repair import (
    discard_forked_chain,
    find_max_valid_version,
    select_newest_epoch,
)
from meshfl.admin.generations import (
    get_fleet_id,
    read_configs,
    read_generations,
    write_configs,
    write_fleet_id,
    write_generations,
)
from meshfl.admin.recovered_models import (
    find_rollback_model,
    format_cluster_prefix,
    list_taken_rollbacks,
    select_source,
)
from meshfl.admin.recovered_policy import list_rollback_versions, recover_policy
from meshfl.admin.registry import (
    Generation,
    OperatorState,
    Registry,
    SourceEpoch,
    open_operator_state,
)
from meshfl.admin.revocation import list_nodes_with_revoked_keys, revoke_missing_devices
from meshfl.admin.survivors import (
    Survivor,
    adopt_surviving_changes,
    convert_directory,
    limit_models,
    list_devices,
    list_reported_members,
    read_survivors,
)
from meshfl.archive.replica_plan import ChainInputs, plan_chains
from meshfl.archive.wire.messages import MAX_VERSION
from meshfl.archive.wire.round_coverage import list_final_rounds
from meshfl.errors import InputError
from meshfl.membership.generation_plan import plan_generation
from meshfl.protocol.policy import Policy, Rollback, find_first_epoch
from meshfl.protocol.records import (
    HOLDER_COUNT,
    Epoch,
    Version,
    build_epoch,
    compute_hash,
)
from meshfl.protocol.regions import format_fleet_id
from meshfl.rounds.version_plan import add_training_strides

# More epoch numbers than a generation can use: 31 years at 1,000 epochs a second, or a million
# fleet-wide restarts, each of which skips up to a million numbers.
EPOCH_STRIDE = 10**12
# 2026-01-01. Microseconds since then have at most the 15 digits that spreadsheets keep, until 2057.
CLOCK_ORIGIN_UNIX_SECONDS = 1_767_225_600


class RecoveredCluster(Struct, frozen=True):
    cluster_id: str
    previous_cluster_id: str
    # The version that round 1 trains from; None if no model of the cluster survived.
    source_version: int | None
    newest_known_version: int


class RecoveryResult(Struct, frozen=True):
    fleet_id: str
    epoch: int
    roster_size: int
    clusters: list[RecoveredCluster]
    # Nodes with devices in the roster. The generation starts once they run.
    voting_nodes: list[str]
    # Nodes whose data directories were converted, and which join once they reach a voter.
    rejoining_nodes: list[str]
    lost_nodes: list[str]
    # Nodes with devices, whose key a conflicting or discarded change has revoked.
    revoked_nodes: list[str] = []
    # By node, the versions of its candidates whose epoch no survivor has. They may have been saved.
    undecided_versions: dict[str, list[int]] = {}
    # The frozen clusters whose surviving members are too few to hold a version.
    waiting_cluster_ids: list[str] = []


def recover_fleet(
    state_directory: Path,
    data_directories: Sequence[Path] = (),
    *,
    source_versions: Mapping[str, int] = {},
    region_name: str = "",
    dry_run: bool = False,
    revokes_missing: bool = False,
    report_progress: Callable[[str], None] = lambda message: None,
) -> RecoveryResult:
    """Start a new generation of one region. `data_directories` names the nodes that will run it.

    The default is every node whose data directory in `state_directory` has been used. Other
    data directories in `state_directory` contribute their models and become replacements.
    `source_versions` gives, by cluster identifier, the version to train from, as a rollback would.
    """
    with open_operator_state(state_directory, region_name) as operator, ExitStack() as locks:
        generations, change_count = read_generations(operator), -1
        fleet_ids = [generation.fleet_id for generation in generations]
        # Adopted changes can name further node directories.
        while change_count < (change_count := len(operator.registry.changes)):
            locks.close()
            survivors = []
            for survivor in read_survivors(operator, fleet_ids, data_directories, locks):
                report_progress(f"Read {survivor.node}")
                survivors.append(survivor)
            adopt_surviving_changes(operator, survivors, allows_missing=revokes_missing)
        revoke_missing_devices(operator)
        names = [entry.name for entry in operator.entries]
        configs = read_configs(operator, set(names))
        revoked = BitMap(operator.registry.build_change_log().revoked_devices)
        source_fleet_id, newest_epoch = select_newest_epoch(survivors, generations, revoked)
        highest_epoch = max(e.number for s in survivors for e in (s.epoch, *s.rivals))
        heads = tuple(entry.head for entry in newest_epoch.record.clusters)
        first_epoch = choose_first_epoch(operator.registry, highest_epoch)
        directives = operator.registry.build_change_log().directives
        settings = operator.registry.nodes[0].config.settings
        find_model = partial(find_rollback_model, survivors)
        policy = recover_policy(newest_epoch, directives, settings, first_epoch)
        requested = tuple(Rollback(*item) for item in source_versions.items())
        # No version from before a change of the model can be served.
        rollbacks = (r for r in policy.rollbacks + requested if r.version >= policy.min_version)
        policy = replace(policy, rollbacks=tuple(rollbacks))
        targets = list_rollback_versions(policy, find_model)
        source = SourceEpoch(
            source_fleet_id, newest_epoch.number, newest_epoch.record.lineage, heads, targets
        )
        generation = Generation(
            format_fleet_id(secrets.token_hex(8), region_name), first_epoch, source
        )
        generations.append(generation)
        survivors = [limit_models(s, find_max_valid_version(s, generations)) for s in survivors]
        voters = select_voters(operator, survivors)
        epoch, models, clusters = build_first_epoch(
            operator, generation, newest_epoch, policy, survivors, voters
        )
        for item in requested:
            if find_model(item.cluster_id, item.version) is None or not any(
                cluster.source_version == item.version for cluster in clusters
            ):
                raise InputError(
                    f"--train-from {item.cluster_id}={item.version}: no surviving disk has that "
                    "version of a present cluster; list them with `meshfl export --data-dir`"
                )
        if not dry_run:
            specs = list_devices(operator, survivors)
            write_generations(operator)
            fleet_ids.append(generation.fleet_id)
            # A voter's store keeps the partition for the next run if this one is interrupted.
            for survivor in sorted(survivors, key=lambda survivor: survivor.node not in voters):
                devices, indexes = specs.get(survivor.node, []), voters.get(survivor.node, [])
                discard_forked_chain(survivor, generations)
                convert_directory(
                    survivor, fleet_ids, operator.registry, devices, indexes, epoch, models
                )
                report_progress(f"Converted {survivor.node}")
            write_fleet_id(operator, configs, generation.fleet_id)
    # An unused directory that `init` left behind says nothing about the node's own disk.
    surviving_names = {s.node for s in survivors if s.is_used or s.is_explicit}
    revoked_names = list_nodes_with_revoked_keys(operator.registry)
    names = [name for name in names if name not in revoked_names]
    return RecoveryResult(
        fleet_id=generation.fleet_id,
        epoch=epoch.number,
        roster_size=len(epoch.roster),
        clusters=clusters,
        voting_nodes=[name for name in names if name in voters],
        rejoining_nodes=[name for name in names if name in surviving_names and name not in voters],
        lost_nodes=[name for name in names if name not in surviving_names],
        revoked_nodes=revoked_names,
        undecided_versions={
            survivor.node: numbers
            for survivor in survivors
            if (numbers := [n for n in survivor.candidate_versions if n > newest_epoch.number])
        },
        waiting_cluster_ids=[
            entry.head.cluster_id
            for entry in epoch.record.clusters
            if epoch.record.policy.is_cluster_frozen(entry.head.cluster_id)
            and 0 < entry.member_count < HOLDER_COUNT
        ],
    )


def rejoin_directories(
    state_directory: Path, data_directories: Sequence[Path], region_name: str = ""
) -> list[str]:
    """Make directories of previous generations replacements in the current one.

    Return the names of their nodes. The other nodes may keep running.
    """
    with open_operator_state(state_directory, region_name) as operator, ExitStack() as locks:
        generations = read_generations(operator)
        fleet_ids = [generation.fleet_id for generation in generations]
        if fleet_ids[-1] != get_fleet_id(operator):
            raise InputError(
                "the last recovery was interrupted; repeat it without --rejoin, or if operator/ "
                "was restored from an earlier backup, run `meshfl device publish`"
            )
        survivors = list(
            read_survivors(operator, fleet_ids, data_directories, locks, with_defaults=False)
        )
        survivors = [limit_models(s, find_max_valid_version(s, generations)) for s in survivors]
        configs = read_configs(operator, {survivor.node for survivor in survivors})
        specs = list_devices(operator, survivors)
        for survivor in survivors:
            discard_forked_chain(survivor, generations)
            convert_directory(survivor, fleet_ids, operator.registry, specs.get(survivor.node, []))
        write_configs(configs, fleet_ids[-1])
    return [survivor.node for survivor in survivors]


def choose_first_epoch(registry: Registry, highest_known_epoch: int) -> int:
    """Return a number above `highest_known_epoch`, and above all generations of `registry`."""
    started = (generation.first_epoch for generation in registry.generations)
    signed = find_first_epoch(registry.build_change_log().directives)
    return compute_first_epoch(max(highest_known_epoch, signed, *started), time.time())


def compute_first_epoch(highest_known_epoch: int, unix_seconds: float) -> int:
    """Return a number above all epochs of the known generations, whatever the clock says.

    The clock covers generations of which no record survives. It advances by the largest gap every
    second, and by EPOCH_STRIDE in 12 days.
    """
    clock_microseconds = int(unix_seconds - CLOCK_ORIGIN_UNIX_SECONDS) * 10**6
    first_epoch = max(highest_known_epoch, clock_microseconds) + EPOCH_STRIDE
    if first_epoch + EPOCH_STRIDE > MAX_VERSION:
        raise InputError(
            f"no epoch numbers remain above {highest_known_epoch}; "
            "start a new fleet with `meshfl init`"
        )
    return first_epoch


def select_voters(operator: OperatorState, survivors: Sequence[Survivor]) -> dict[str, list[int]]:
    """Return the roster by node: the largest connected set of the devices that will run.

    Survivors that the lost nodes separate from each other could never form a quorum together.
    """
    candidates = [survivor for survivor in survivors if survivor.is_explicit] or [
        survivor for survivor in survivors if survivor.is_used
    ]
    revoked_names = set(list_nodes_with_revoked_keys(operator.registry))
    specs = list_devices(operator, [s for s in candidates if s.node not in revoked_names])
    roster = find_largest_component(
        {spec.index: spec.neighbors for node_specs in specs.values() for spec in node_specs}
    )
    if not roster:
        raise InputError(
            "the devices or keys of all surviving nodes are revoked; pass another --data-dir"
        )
    return {
        node: devices
        for node, node_specs in specs.items()
        if (devices := [spec.index for spec in node_specs if spec.index in roster])
    }


def find_largest_component(neighbors: Mapping[int, Collection[int]]) -> set[int]:
    unvisited = set(neighbors)
    largest: list[int] = []
    while unvisited:
        component = [unvisited.pop()]
        for index in component:
            reached = unvisited.intersection(neighbors[index])
            unvisited -= reached
            component.extend(reached)
        largest = max(largest, component, key=len)
    return set(largest)


def build_first_epoch(
    operator: OperatorState,
    generation: Generation,
    previous: Epoch,
    policy: Policy,
    survivors: Sequence[Survivor],
    voters: Mapping[str, list[int]],
) -> tuple[Epoch, list[bytes], list[RecoveredCluster]]:
    """Keep the assignment rule, and begin each cluster's new chain at its newest model."""
    roster = BitMap(index for devices in voters.values() for index in devices)
    prefix, reported = format_cluster_prefix(generation), list_reported_members(survivors, previous)
    planned = plan_generation(previous, roster, policy, prefix, reported)
    settings = policy.override_settings(operator.registry.nodes[0].config.settings)
    planned = add_training_strides(planned, previous, (), settings.training_sample_size)
    generations = operator.registry.generations
    directives = operator.registry.build_change_log().directives
    entries, models, clusters = [], [], []
    for former, entry in zip(previous.record.clusters, planned.clusters, strict=True):
        head, cluster_id = former.head, entry.head.cluster_id
        source_version, model_hash = None, b""
        if source := select_source(head, policy, survivors, generations, directives):
            source_version, model = source
            model_hash = compute_hash(model)
            models.append(model)
        entries.append(replace(entry, head=Version(cluster_id, model_hash=model_hash)))
        known_version = max(head.version, source_version or 0) if head.round else head.version
        clusters.append(
            RecoveredCluster(cluster_id, head.cluster_id, source_version, known_version)
        )
    withdrawals = list(policy.withdrawals)
    for cluster in clusters:
        withdrawals += list_taken_rollbacks(cluster.cluster_id, cluster.source_version, generations)
    final_rounds = list_final_rounds(None, previous, entries)
    epoch = build_epoch(
        generation.first_epoch,
        roster,
        planned.partition,
        tuple(entries),
        policy=replace(planned.policy, rollbacks=(), withdrawals=tuple(withdrawals)),
        member_table=planned.member_table,
        final_rounds=final_rounds,
        chains=plan_chains(previous, entries, final_rounds, {}, ChainInputs()),
        level=previous.record.level,
    )
    return epoch, models, clusters
