"""A device's signature and its cluster."""

from meshfl.clustering.assignment import assign_cluster
from meshfl.protocol.records import NO_EPOCH, Epoch


class Membership:
    __slots__ = (
        "_assigned_partition",
        "_is_rule_applied",
        "cluster_id",
        "cluster_index",
        "cluster_mask",
        "former_cluster_index",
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
        self.former_cluster_index = 0
        self.is_outlier = False
        self._is_rule_applied = True
        self._assigned_partition = NO_EPOCH.record.partition_hash

    def set_signature(self, signature: bytes | None) -> None:
        self.is_refreshed = self.is_signature_known
        self.signature, self.is_signature_known = signature, True
        self._is_rule_applied = False

    def apply_rule(self, epoch: Epoch) -> bool:
        """Choose the device's cluster in `epoch`. Return whether it changed."""
        self.has_joined = False
        is_same_partition = epoch.record.partition_hash == self._assigned_partition
        if (is_same_partition and self._is_rule_applied) or not epoch.partition:
            return False
        self._assigned_partition, self._is_rule_applied = epoch.record.partition_hash, True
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
        self.cluster_id, self.former_cluster_index = cluster_id, self.cluster_index
        self.cluster_index = epoch.cluster_indexes[cluster_id]
        self.cluster_mask = 1 << self.cluster_index
        self.has_joined = is_same_partition and former != cluster_id
        return former != cluster_id
