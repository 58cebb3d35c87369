"""Checks on the simulated disks that the witnesses of each saved version still hold it."""

from collections.abc import Iterator

from meshfl.archive.layout import list_candidates, list_versions, read_model
from meshfl.node.changes import format_node_name
from meshfl.protocol.history import Entry, Propose, Provision, Save
from meshfl.protocol.records import compute_hash
from meshfl.simulator.disk import DiskImage
from meshfl.simulator.simulation import Simulation
from meshfl.simulator.store import MemoryStore

# Cluster identifier, version and model hash.
VersionKey = tuple[str, int, str]


class DurabilityCheck:
    """Create it before `simulation` runs, and call `find_losses` after it has finished."""

    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._device_nodes: dict[str, str] = {}
        self._proposal_times: dict[tuple[str, int], float] = {}
        self._saves: list[tuple[float, Save]] = []
        simulation.entry_listeners.append(self._observe_entry)

    def find_losses(self) -> Iterator[str]:
        """A disk must hold what its devices witnessed until it is replaced or the run ends."""
        disks = {
            format_node_name(node): [
                (image.installed_time, _list_intact_versions(image))
                for image in outcome.disk_images
            ]
            for node, outcome in self._simulation.outcomes.items()
        }
        for save_time, save in self._saves:
            key = save.cluster_id, save.version, save.model_hash
            for witness in save.witnesses:
                node = self._device_nodes[witness]
                # The witness acknowledged the version between the collect wave and the proposal.
                proposal_time = self._proposal_times[save.cluster_id, save.version]
                first = sum(time <= proposal_time for time, _ in disks[node])
                held = (
                    versions for time, versions in disks[node][first - 1 :] if time <= save_time
                )
                if not any(key in versions for versions in held):
                    yield (
                        f"version {save.version} of {save.cluster_id} was saved at {save_time:.3f} "
                        f"s, but the disk of its witness {witness} on {node} does not hold it"
                    )

    def _observe_entry(self, entry: Entry) -> None:
        if isinstance(entry.event, Provision):
            self._device_nodes |= dict.fromkeys(entry.event.device_ids, entry.node)
        elif isinstance(entry.event, Propose):
            for head in entry.event.heads:
                self._proposal_times.setdefault((head.cluster_id, entry.event.epoch), entry.time)
        elif isinstance(entry.event, Save):
            self._saves.append((entry.time, entry.event))


def _list_intact_versions(image: DiskImage) -> set[VersionKey]:
    store = MemoryStore(image.rows)
    # A holder that has not seen the commit has the version as a candidate.
    models = {stored.version: b"" for stored in list_versions(store)}
    models |= {candidate.version: candidate.model for candidate in list_candidates(store)}
    return {
        (version.cluster_id, version.version, version.model_hash.hex())
        for version, model in models.items()
        if compute_hash(model or read_model(store, version.model_hash) or b"") == version.model_hash
    }
