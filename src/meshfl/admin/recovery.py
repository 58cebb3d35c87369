"""Starts a new generation of a fleet that has lost its quorum for good.

A generation has its own `fleet_id`, which nodes compare in the peer handshake and with their data
directory, so no node or disk of a previous generation takes part in it.

Every run starts a new generation, in this order:

1. Lock and read all data directories.
2. Append the generation to GENERATIONS_FILE.
3. Convert each store in one transaction.
4. Write the new `fleet_id` to the configurations.

A run accepts stores and configurations of any listed generation, so an interrupted run is
repaired by the next. Until then, a node whose stores and configuration disagree refuses to start.
"""

import secrets
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from meshfl.admin.registry import OperatorState, open_operator_state
from meshfl.admin.survivors import Survivor, convert_directory, list_devices, read_survivors
from meshfl.clustering.partition import decode_partition, rename_clusters
from meshfl.errors import InputError
from meshfl.node import config as files
from meshfl.node.config import NodeConfig
from meshfl.node.files import sync_directory, write_file
from meshfl.protocol.records import (
    WITNESS_COUNT,
    ClusterEntry,
    Epoch,
    Version,
    build_epoch,
    compute_hash,
)

GENERATIONS_FILE = "generations.json"
# More epoch numbers than a generation can use: 31 years at 1,000 epochs a second, or a million
# fleet-wide restarts, each of which skips up to a million numbers.
EPOCH_STRIDE = 10**12
# JSON clients represent integers exactly up to this value. It allows about 9,000 recoveries.
MAX_EPOCH = 2**53 - 1


class Generation(Struct, frozen=True):
    fleet_id: str
    first_epoch: int


class GenerationList(Struct, frozen=True, kw_only=True):
    """Content of GENERATIONS_FILE, oldest first."""

    format_version: Literal[1] = 1
    generations: list[Generation]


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


@dataclass(frozen=True)
class FleetFiles:
    """The locked files of a state directory."""

    operator: OperatorState
    generations: list[Generation]
    # The node.toml files that still exist.
    configs: dict[Path, NodeConfig]

    @property
    def fleet_ids(self) -> list[str]:
        return [generation.fleet_id for generation in self.generations]


@contextmanager
def open_fleet_files(state_directory: Path) -> Iterator[FleetFiles]:
    with open_operator_state(state_directory) as operator:
        generations = [Generation(operator.registry.nodes[0].config.settings.fleet_id, 0)]
        if (path := state_directory / GENERATIONS_FILE).exists():
            decoder = msgspec.json.Decoder(GenerationList)
            generations = files.decode_file(path, decoder.decode).generations
        config_paths = (Path(entry.config) for entry in operator.entries)
        configs = {path: files.read_config(path) for path in config_paths if path.exists()}
        yield FleetFiles(operator, generations, configs)


def recover_fleet(
    state_directory: Path,
    data_directories: Sequence[Path] = (),
    *,
    dry_run: bool = False,
    report_progress: Callable[[str], None] = lambda message: None,
) -> RecoveryResult:
    """Start a new generation. `data_directories` names the nodes that will run it.

    The default is every node whose data directory in `state_directory` has been used. Other
    data directories in `state_directory` contribute their models and become replacements.
    """
    with open_fleet_files(state_directory) as fleet, ExitStack() as locks:
        survivors = []
        for survivor in read_survivors(fleet.operator, fleet.fleet_ids, data_directories, locks):
            report_progress(f"Read {survivor.node}")
            survivors.append(survivor)
        newest_epoch = get_newest_epoch(survivors)
        highest_epoch = max(newest_epoch.number, fleet.generations[-1].first_epoch)
        generation = Generation(
            secrets.token_hex(8), compute_first_epoch(highest_epoch, time.time())
        )
        voters = select_voters(fleet.operator, survivors)
        epoch, models, clusters = build_first_epoch(generation, newest_epoch, survivors, voters)
        if not dry_run:
            write_generations(state_directory, [*fleet.generations, generation])
            fleet_ids = [*fleet.fleet_ids, generation.fleet_id]
            # A voter's store keeps the partition for the next run if this one is interrupted.
            for survivor in sorted(survivors, key=lambda survivor: survivor.node not in voters):
                devices = voters.get(survivor.node, [])
                convert_directory(survivor, fleet_ids, devices, epoch, models)
                report_progress(f"Converted {survivor.node}")
            write_fleet_id(fleet, generation.fleet_id)
    names = [entry.name for entry in fleet.operator.entries]
    surviving_names = {survivor.node for survivor in survivors}
    return RecoveryResult(
        fleet_id=generation.fleet_id,
        epoch=epoch.number,
        roster_size=len(epoch.roster),
        clusters=clusters,
        voting_nodes=[name for name in names if name in voters],
        rejoining_nodes=[name for name in names if name in surviving_names and name not in voters],
        lost_nodes=[name for name in names if name not in surviving_names],
    )


def rejoin_directories(state_directory: Path, data_directories: Sequence[Path]) -> list[str]:
    """Make directories of previous generations replacements in the current one.

    Return the names of their nodes. The other nodes may keep running.
    """
    with open_fleet_files(state_directory) as fleet, ExitStack() as locks:
        if fleet.fleet_ids[-1] != fleet.operator.registry.nodes[0].config.settings.fleet_id:
            raise InputError("the last recovery was interrupted; repeat it without --rejoin")
        survivors = list(
            read_survivors(
                fleet.operator, fleet.fleet_ids, data_directories, locks, with_defaults=False
            )
        )
        for survivor in survivors:
            convert_directory(survivor, fleet.fleet_ids)
    return [survivor.node for survivor in survivors]


def get_newest_epoch(survivors: Iterable[Survivor]) -> Epoch:
    epochs = [survivor.epoch for survivor in survivors if survivor.epoch.partition]
    if not epochs:
        raise InputError(
            "no data directory holds the fleet's clusters; pass a surviving one with --data-dir, "
            "or start a new fleet with `meshfl init`"
        )
    return max(epochs, key=lambda epoch: epoch.number)


def compute_first_epoch(highest_known_epoch: int, unix_seconds: float) -> int:
    """Return a number above all epochs of the known generations, whatever the clock says.

    The clock only adds a defense: if the record of the previous recovery was lost, a later
    recovery from the same data still starts above that generation's epochs.
    """
    first_epoch = max(highest_known_epoch, int(unix_seconds) * 1000) + EPOCH_STRIDE
    if first_epoch + EPOCH_STRIDE > MAX_EPOCH:
        raise InputError(
            f"no epoch numbers remain above {highest_known_epoch}; "
            "start a new fleet with `meshfl init`"
        )
    return first_epoch


def select_voters(operator: OperatorState, survivors: Sequence[Survivor]) -> dict[str, list[int]]:
    """Return the roster by node: the largest connected set of the devices that will run.

    Survivors that the lost nodes separate from each other could never form a quorum together.
    """
    # A directory at epoch 0 is the copy that `init` left behind, and no sign of a live machine.
    candidates = [survivor for survivor in survivors if survivor.is_explicit] or [
        survivor for survivor in survivors if survivor.epoch.number != 0
    ]
    specs = list_devices(operator, candidates)
    roster = find_largest_component(
        {spec.index: spec.neighbors for node_specs in specs.values() for spec in node_specs}
    )
    if not roster:
        raise InputError("all devices of the surviving nodes are revoked; pass another --data-dir")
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
    generation: Generation,
    previous: Epoch,
    survivors: Sequence[Survivor],
    voters: Mapping[str, list[int]],
) -> tuple[Epoch, list[bytes], list[RecoveredCluster]]:
    """Keep the assignment rule, and begin each cluster's new chain at its newest model."""
    partition = rename_clusters(previous.partition, f"g{generation.fleet_id[:8]}-")
    entries, models, clusters = [], [], []
    cluster_ids = decode_partition(partition).cluster_ids
    for cluster_id, entry in zip(cluster_ids, previous.record.clusters, strict=True):
        head = entry.head
        sources = [
            s.newest_models[head.cluster_id]
            for s in survivors
            if head.cluster_id in s.newest_models
        ]
        source_version, model_hash = None, b""
        if sources:
            source_version, model = max(sources)
            model_hash = compute_hash(model)
            models.append(model)
        # The member count restarts at its minimum, and grows to the members that answer.
        entries.append(ClusterEntry(Version(cluster_id, model_hash=model_hash), WITNESS_COUNT))
        clusters.append(RecoveredCluster(cluster_id, head.cluster_id, source_version, head.version))
    roster = (index for devices in voters.values() for index in devices)
    policy = previous.record.policy
    exceptions = (
        c.cluster_id for c in clusters if c.previous_cluster_id in policy.freeze_exceptions
    )
    policy = replace(policy, freeze_exceptions=tuple(exceptions), rollbacks=())
    epoch = build_epoch(generation.first_epoch, roster, partition, tuple(entries), policy=policy)
    return epoch, models, clusters


def write_generations(state_directory: Path, generations: list[Generation]) -> None:
    content = msgspec.json.encode(GenerationList(generations=generations))
    write_file(state_directory / GENERATIONS_FILE, msgspec.json.format(content) + b"\n")
    sync_directory(state_directory)


def write_fleet_id(fleet: FleetFiles, fleet_id: str) -> None:
    """Update the registry last: its `fleet_id` marks the recovery as complete."""

    def update_config(config: NodeConfig) -> NodeConfig:
        return replace(config, settings=replace(config.settings, fleet_id=fleet_id))

    for path, config in fleet.configs.items():
        files.write_config(path, update_config(config))
        sync_directory(path.parent)
    for record in fleet.operator.registry.nodes:
        record.config = update_config(record.config)
    fleet.operator.save_registry()
