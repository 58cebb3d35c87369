"""A device's signature, its similarity edges and its cluster."""

from meshfl.clustering.assignment import assign_cluster, measure_edges
from meshfl.protocol.records import NO_EPOCH, Epoch


class Membership:
    __slots__ = (
        "_assigned_partition",
        "_edges",
        "_neighbor_signatures",
        "cluster_id",
        "cluster_index",
        "cluster_mask",
        "has_joined",
        "is_outlier",
        "is_refreshed",
        "is_signature_known",
        "own_cluster_id",
        "signature",
    )

    def __init__(self, cluster_id: str | None) -> None:
        self.signature: bytes | None = None
        self.is_signature_known = False
        # The signature changed since it last entered a summary.
        self.is_refreshed = False
        # Provisional until the device is confirmed; it then changes only with the epoch.
        self.cluster_id = cluster_id
        # The cluster that the signature last selected.
        self.own_cluster_id: str | None = None
        self.cluster_index = 0
        self.cluster_mask = 0
        # The device came from another cluster in this epoch, and not through a repartition.
        self.has_joined = False
        self.is_outlier = False
        self._assigned_partition: bytes | None = NO_EPOCH.record.partition_hash
        self._neighbor_signatures: dict[int, bytes] = {}
        self._edges: tuple[float, float, list[int]] | None = None

    def set_signature(self, signature: bytes | None) -> None:
        self.is_refreshed = self.is_signature_known
        self.signature, self.is_signature_known = signature, True
        self._assigned_partition = None

    def set_neighbor_signature(self, neighbor: int, signature: bytes) -> None:
        if self._edges is not None and self._neighbor_signatures.get(neighbor) != signature:
            self._edges = None
        self._neighbor_signatures[neighbor] = signature

    def apply_rule(self, epoch: Epoch) -> bool:
        """Choose the device's cluster in `epoch`. Return whether it changed."""
        self.has_joined = False
        if epoch.record.partition_hash == self._assigned_partition or not epoch.partition:
            return False
        self._assigned_partition = epoch.record.partition_hash
        self._edges = None
        former = self.cluster_id if self.cluster_id in epoch.cluster_indexes else None
        is_new_partition = epoch.record.clusters[0].answered_count is None
        if self.signature is None:
            largest = max(epoch.record.clusters, key=lambda entry: entry.member_count)
            cluster_id, self.is_outlier = former or largest.head.cluster_id, False
        else:
            # A partition's member counts assume the rule without hysteresis.
            current = None if is_new_partition else former
            cluster_id, self.is_outlier = assign_cluster(epoch.partition, self.signature, current)
            self.own_cluster_id = cluster_id
        self.cluster_id = cluster_id
        self.cluster_index = epoch.cluster_indexes[cluster_id]
        self.cluster_mask = 1 << self.cluster_index
        self.has_joined = former not in (None, cluster_id) and not is_new_partition
        return former != cluster_id

    def get_edges(self, epoch: Epoch) -> tuple[float, float, list[int]]:
        """Return the cut weight, the volume and the neighbors in the same cluster."""
        if self._edges is None:
            signatures = self._neighbor_signatures
            if self.signature is None or self.cluster_id is None or not signatures:
                return 0.0, 0.0, []
            neighbors = list(signatures)
            cut_weight, volume, positions = measure_edges(
                epoch.partition, self.signature, self.cluster_id, list(signatures.values())
            )
            self._edges = cut_weight, volume, [neighbors[position] for position in positions]
        return self._edges
