"""A device's signature and its cluster.

A device enters a cluster only through a record that counted it there, so that it cannot be cut off
uncounted. An epoch names the device's cluster, in its member table or among a cluster's joiners,
and that overrides the device's disk. A device that is not counted, or whose signature selects
another cluster, asks with its vote in a collect wave. A lost message thus leaves a count too high,
never too low. Earlier releases left devices without a label. Such a device relies on its disk, and
reports that cluster with its vote. No device infers from its signature which cluster counts it.

Every record names its learners and its provisional members; see meshfl.membership.locks. Both ask
to join their own cluster once it admits members.
"""

from collections.abc import Collection
from string import digits

from meshfl.clustering.assignment import assign_cluster, fits_nearest_landmark
from meshfl.clustering.partition import decode_partition
from meshfl.membership.locks import admits_members, select_closed_ids, select_omitted_ids
from meshfl.protocol.index_sets import decode_indexes
from meshfl.protocol.member_table import SELF_ASSIGNED, UNKNOWN, UNLABELED
from meshfl.protocol.records import Epoch, get_cluster_number


class Membership:
    __slots__ = (
        "_choice",
        "_counted_partition",
        "_is_rule_applied",
        "cluster_id",
        "cluster_index",
        "cluster_mask",
        "has_asked",
        "index",
        "is_counted",
        "is_learner",
        "is_outlier",
        "is_refreshed",
        "is_settled",
        "is_signature_known",
        "own_cluster_id",
        "signature",
    )

    def __init__(self, index: int, cluster_id: str | None, head: Epoch) -> None:
        """The disk of device `index` has it in `cluster_id` at `head`."""
        self.index = index
        self.signature: bytes | None = None
        self.is_signature_known = False
        # The signature changed since it last entered a summary.
        self.is_refreshed = False
        # Provisional unless `is_counted`.
        self.cluster_id = cluster_id
        self.is_counted = cluster_id is not None
        self.is_learner = head.is_learner(index)
        # The cluster that the signature last selected.
        self.own_cluster_id: str | None = None
        self.cluster_index = 0
        self.cluster_mask = 0
        self.is_outlier = False
        # The device has nothing to request or to report, until its signature or partition changes.
        self.is_settled = False
        self._is_rule_applied = False
        self._counted_partition = head.partition
        self.has_asked = False
        # The newest partition that the rule was applied to without restrictions, and the result.
        self._choice: tuple[bytes, tuple[str, bool]] | None = None

    def set_signature(self, signature: bytes | None) -> None:
        self.is_refreshed = self.is_signature_known
        self.signature, self.is_signature_known = signature, True
        self.is_settled = self._is_rule_applied = False
        self._choice = None

    def get_counted_cluster(self, head: Epoch) -> str | None:
        """Return the cluster that is known to count the device in the partition of `head`."""
        is_current = self._counted_partition == head.partition
        return self.cluster_id if self.is_counted and is_current else None

    def get_recorded_cluster(self, head: Epoch) -> str | None:
        """Return the cluster whose lock would hold the device; after `recover`, its former one."""
        if self.is_counted:
            is_free = self.is_learner or self._is_provisional(head)
            return None if is_free else self.cluster_id
        label = head.get_former_label(self.index)
        return None if label is None else head.record.clusters[label].head.cluster_id

    def enter_survey(self, head: Epoch) -> bytes | None:
        """Return the signature for a summary, unless it belongs to a locked cluster of `head`."""
        self.is_refreshed = False
        locked_ids = select_omitted_ids(head)
        if self.signature is None or not locked_ids:
            return self.signature
        cluster_id = self._assign_permitted_cluster(head, head.partition, None, locked_ids)
        return None if cluster_id in locked_ids else self.signature

    def choose_cluster(self, head: Epoch, partition: bytes) -> int:
        """Return the device's cluster index in a planned `partition`."""
        rule = decode_partition(partition)
        if self.signature is not None:
            closed_ids = select_closed_ids(head, partition)
            cluster_id = self._assign_permitted_cluster(head, partition, None, closed_ids)
        else:
            cluster_id = self._find_former_cluster(rule.cluster_ids) or rule.get_largest_id()
        return rule.cluster_ids.index(cluster_id)

    def select_own_cluster(self, head: Epoch) -> None:
        """Update `own_cluster_id` of a counted device whose signature is known."""
        if not self._is_rule_applied:
            self._select_cluster(head, self.cluster_id)

    def choose_target(self, head: Epoch) -> str | None:
        """Return the cluster of `head` that the device should ask to join, if any."""
        if not (head.partition and self.is_signature_known):
            return None
        if not self.is_counted or self.cluster_id is None:
            return self.cluster_id
        self.select_own_cluster(head)
        if self.signature is not None and self.own_cluster_id != self.cluster_id:
            return self.own_cluster_id
        entry = head.record.clusters[head.cluster_indexes[self.cluster_id]]
        is_due = self._awaits_promotion(head) and admits_members(entry, head.record.policy)
        return self.cluster_id if is_due else None

    def apply_rule(self, epoch: Epoch) -> bool:
        """Choose the device's cluster in `epoch`. Return whether it changed.

        A confirmed member calls this once per epoch. Other devices may repeat it.
        """
        label = epoch.get_label(self.index)
        is_new_partition = epoch.partition != self._counted_partition
        is_unchanged = label == self.cluster_index and not is_new_partition
        self.is_learner = epoch.is_learner(self.index)
        if (self.is_settled and is_unchanged) or not epoch.partition:
            return False
        previous_id = self.cluster_id
        self._is_rule_applied &= not is_new_partition
        if label < SELF_ASSIGNED:
            cluster_id = epoch.record.clusters[label].head.cluster_id
            self.is_counted = True
            self._is_rule_applied &= cluster_id == self.own_cluster_id
        elif label in UNLABELED and (counted_id := self._find_stored_cluster(epoch)):
            cluster_id = counted_id
        else:
            self.is_counted = False
            cluster_id = self._select_cluster(epoch, None)
        self._counted_partition = epoch.partition
        self.cluster_id, self.cluster_index = cluster_id, epoch.cluster_indexes[cluster_id]
        self.cluster_mask = 1 << self.cluster_index
        is_waiting = (
            self.choose_target(epoch) or label in UNLABELED or self._awaits_promotion(epoch)
        )
        self.is_settled = self.is_signature_known and self._is_rule_applied and not is_waiting
        return previous_id != cluster_id

    def _find_stored_cluster(self, epoch: Epoch) -> str | None:
        """Return the cluster that counts an unlabeled device, if its disk shows that."""
        if epoch.get_label(self.index) == UNKNOWN:
            return self.get_counted_cluster(epoch)
        return self._find_former_cluster(epoch.cluster_indexes) if self.is_counted else None

    def _is_provisional(self, head: Epoch) -> bool:
        index = head.cluster_indexes.get(self.cluster_id or "")
        listed = b"" if index is None else head.record.clusters[index].provisional
        return bool(listed) and self.index in decode_indexes(listed)

    def _awaits_promotion(self, head: Epoch) -> bool:
        return self.is_learner or (self.signature is not None and self._is_provisional(head))

    def _select_cluster(self, epoch: Epoch, current_id: str | None) -> str:
        self._is_rule_applied = True
        if self.signature is None:
            largest = max(epoch.record.clusters, key=lambda entry: entry.member_count)
            former_id = self._find_former_cluster(epoch.cluster_indexes)
            return self.get_recorded_cluster(epoch) or former_id or largest.head.cluster_id
        # Such a device may be in its cluster by default, so no hysteresis keeps it there.
        is_newcomer = self._awaits_promotion(epoch)
        preferred = None if is_newcomer else current_id
        cluster_id, self.is_outlier = self._assign_cluster(epoch.partition, preferred, ())
        if cluster_id != current_id or (is_newcomer and self.is_outlier):
            # The result depends on the locks, so each epoch decides again.
            self._is_rule_applied = False
            closed_ids = select_closed_ids(epoch)
            cluster_id = self._assign_permitted_cluster(
                epoch, epoch.partition, preferred, closed_ids
            )
        self.own_cluster_id = cluster_id
        return cluster_id

    def _assign_permitted_cluster(
        self, head: Epoch, partition: bytes, preferred: str | None, closed_ids: Collection[str]
    ) -> str:
        """Apply the assignment rule, but move no member into or out of `closed_ids`.

        Any other device selects one of them only if it fits, since it could not train there.
        """
        assert self.signature is not None
        recorded_id = self.get_recorded_cluster(head)
        if recorded_id in closed_ids and recorded_id in decode_partition(partition).cluster_ids:
            return recorded_id
        is_member = self.is_counted and recorded_id is not None
        if closed_ids and not is_member and fits_nearest_landmark(partition, self.signature):
            closed_ids = ()
        return self._assign_cluster(partition, preferred, closed_ids)[0]

    def _assign_cluster(
        self, partition: bytes, preferred: str | None, closed_ids: Collection[str]
    ) -> tuple[str, bool]:
        """A new partition's commit reuses the result of its choice wave."""
        assert self.signature is not None
        if self._choice is not None and not closed_ids:
            chosen_partition, result = self._choice
            if preferred in (None, result[0]) and partition == chosen_partition:
                return result
        result = assign_cluster(partition, self.signature, preferred, closed_ids)
        if preferred is None and not closed_ids:
            self._choice = partition, result
        return result

    def _find_former_cluster(self, cluster_ids: Collection[str]) -> str | None:
        """Return the device's cluster, whose identifier gets a new prefix with a new model."""
        if self.cluster_id is None or self.cluster_id in cluster_ids:
            return self.cluster_id
        number = get_cluster_number(self.cluster_id)
        renamed = next(iter(cluster_ids)).rstrip(digits) + number
        return renamed if renamed in cluster_ids else None
