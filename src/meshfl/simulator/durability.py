"""Checks on the simulated disks that each committed version is where the promises put it.

A holder's disk has the version, at least as a candidate. A version that any disk lists as saved is
no mere candidate on a holder's. After the faults, the holders and 2 replicas have it by its name.
"""

from collections.abc import Iterator
from typing import NamedTuple

from meshfl.archive.layout import list_candidates, list_versions, read_model
from meshfl.archive.save_ledger import ACKNOWLEDGMENT_LEVEL
from meshfl.archive.wire.round_coverage import list_due_rounds
from meshfl.host.host import Host
from meshfl.node.changes import format_node_name
from meshfl.protocol.history import Entry, Propose, Provision, Save
from meshfl.protocol.locations import SAFE_NODE_COUNT
from meshfl.protocol.records import NO_EPOCH, Version, compute_hash
from meshfl.simulator.disk import DiskImage
from meshfl.simulator.simulation import Simulation
from meshfl.simulator.store import MemoryStore

# Cluster identifier, version and model hash.
VersionKey = tuple[str, int, str]


class _DiskContent(NamedTuple):
    """The versions whose models are intact."""

    installed_time: float
    versions: set[VersionKey]
    # The part of `versions` that the node lists as saved.
    listed: set[VersionKey]
    candidates: set[VersionKey]


class DurabilityCheck:
    """Create it before `simulation` runs, and call `find_losses` after it has finished."""

    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._device_nodes: dict[str, str] = {}
        self._proposal_times: dict[tuple[str, int], float] = {}
        self._saves: list[tuple[float, Save]] = []
        # The newest epoch and the running nodes, once their archives have settled.
        self._settled_epoch = NO_EPOCH
        self._settled_nodes: set[str] = set()
        simulation.entry_listeners.append(self._observe_entry)

    def run_until_settled(self, timeout_seconds: float) -> bool:
        """Call after the liveness phase. Wait until all nodes are ready and have written."""
        simulation = self._simulation
        step_seconds = simulation.plan.settings.round_interval_seconds / 4
        deadline = simulation.time + timeout_seconds
        hosts = self._list_voting_hosts()
        epoch = max((host.newest_epoch for host in hosts.values()), key=lambda e: e.number)
        while any(host.is_restoring() or self._awaits_round(host) for host in hosts.values()):
            if simulation.time >= deadline:
                return False
            simulation.run_for(step_seconds)
            hosts = self._list_voting_hosts()
        self._settled_epoch, self._settled_nodes = epoch, set(map(format_node_name, hosts))
        return True

    def find_losses(self) -> Iterator[str]:
        """A disk must hold what its devices witnessed until it is replaced or the run ends."""
        disks = {
            format_node_name(node): list(map(_read_disk, outcome.disk_images))
            for node, outcome in self._simulation.outcomes.items()
        }
        images = [image for node_images in disks.values() for image in node_images]
        listed = set().union(*(image.listed for image in images))
        if self._simulation.plan.options.first_level < ACKNOWLEDGMENT_LEVEL:
            listed.clear()
        due_rounds = list_due_rounds(self._settled_epoch)
        for save_time, save in self._saves:
            key = save.cluster_id, save.version, save.model_hash
            name = f"version {save.version} of {save.cluster_id}, committed at {save_time:.3f} s,"
            copy_count = sum(key in disks[node][-1].versions for node in self._settled_nodes)
            is_due = save.round <= due_rounds.get(save.cluster_id, 0)
            if is_due and 0 < copy_count < min(SAFE_NODE_COUNT, len(self._settled_nodes)):
                yield f"{name} is on one running node, although all are ready"
            # A candidate stays undecided if the faults have removed all proof of its commit.
            is_provable = is_due and (copy_count or not any(key in i.versions for i in images))
            for witness in save.witnesses:
                node = self._device_nodes[witness]
                # The witness acknowledged the version between the collect wave and the proposal.
                proposal_time = self._proposal_times[save.cluster_id, save.version]
                first = sum(disk.installed_time <= proposal_time for disk in disks[node]) - 1
                held = (disk for disk in disks[node][first:] if disk.installed_time <= save_time)
                holder, last = f"its holder {witness} on {node}", disks[node][-1]
                if not any(key in disk.versions or key in disk.candidates for disk in held):
                    yield f"{name} names {holder}, whose disk does not hold it"
                elif key in listed and not any(key in disk.versions for disk in disks[node]):
                    yield f"{name} is listed as saved, but was only a candidate of {holder}"
                elif is_provable and node in self._settled_nodes and key in last.candidates:
                    yield f"{name} is still a candidate of {holder}"

    def _list_voting_hosts(self) -> dict[int, Host]:
        revoked = self._simulation.revoked_devices
        hosts = self._simulation.get_hosts().items()
        return {node: host for node, host in hosts if any(i not in revoked for i in host.specs)}

    def _awaits_round(self, host: Host) -> bool:
        """Return whether `host` has a candidate that a running node's version can decide."""
        archives = [other.archive for other in self._list_voting_hosts().values()]
        return any(
            version.version < host.newest_epoch.number
            and any(version.round in other.rounds.get(version.cluster_id, ()) for other in archives)
            for version in host.archive.list_candidates()
        )

    def _observe_entry(self, entry: Entry) -> None:
        if isinstance(entry.event, Provision):
            self._device_nodes |= dict.fromkeys(entry.event.device_ids, entry.node)
        elif isinstance(entry.event, Propose):
            for head in entry.event.heads:
                self._proposal_times.setdefault((head.cluster_id, entry.event.epoch), entry.time)
        elif isinstance(entry.event, Save):
            self._saves.append((entry.time, entry.event))


def _read_disk(image: DiskImage) -> _DiskContent:
    store = MemoryStore(image.rows)

    def select_intact(models: dict[Version, bytes]) -> set[VersionKey]:
        return {
            (version.cluster_id, version.version, version.model_hash.hex())
            for version, model in models.items()
            if compute_hash(model or read_model(store, version.model_hash) or b"")
            == version.model_hash
        }

    stored_versions = list_versions(store)
    return _DiskContent(
        image.installed_time,
        select_intact({stored.version: b"" for stored in stored_versions}),
        select_intact({stored.version: b"" for stored in stored_versions if stored.witnesses}),
        select_intact({c.version: c.model for c in list_candidates(store)}),
    )
