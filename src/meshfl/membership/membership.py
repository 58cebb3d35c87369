"""A device's signature and its cluster.

A device enters a cluster only through a record that counted it there, so that it cannot be cut off
uncounted. An epoch that names the device's cluster, in its member table or among a cluster's
joiners, overrides the device's disk. A device with an UNKNOWN label relies on its choice in this
boot, or on its disk if it cannot have chosen again since that was written. A device that is not
counted, or whose signature selects another cluster, asks with its vote in a collect wave. It
reports leaving its former cluster afterwards and only once. A lost message or an old disk thus
leaves a count too high, never too low.

Every record names its learners and its provisional members; see meshfl.membership.locks. Both ask
to join their own cluster once it admits members.
"""

from collections.abc import Collection
from string import digits

from meshfl.clustering.assignment import assign_cluster, fits_nearest_landmark
from meshfl.clustering.partition import decode_partition
from meshfl.membership.locks import admits_members, select_closed_ids, select_omitted_ids
from meshfl.membership.partition_ids import compute_partition_id, list_carried_partitions
from meshfl.protocol.member_table import UNCOUNTED, UNKNOWN
from meshfl.protocol.records import Epoch, decode_indexes, get_cluster_number

# A new root may recover the record of a former one, so a device keeps its choices for several.
MAX_CHOICE_COUNT = 4


class Membership:
    __slots__ = (
        "_choices",
        "_counted_partition",
        "_is_rule_applied",
        "_requested_id",
        "cluster_id",
        "cluster_index",
        "cluster_mask",
        "former_cluster_index",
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
        self.is_learner = head.get_learner_label(index) is not None
        # The cluster that the signature last selected.
        self.own_cluster_id: str | None = None
        self.cluster_index = 0
        self.cluster_mask = 0
        # The cluster that the device left in this epoch, other than through a repartition.
        self.former_cluster_index: int | None = None
        self.is_outlier = False
        # The device has nothing to request or to report, until its signature or partition changes.
        self.is_settled = False
        self._is_rule_applied = False
        self._counted_partition = head.partition
        # The identifiers of planned partitions with the chosen cluster indexes, the newest last.
        self._choices: tuple[tuple[bytes, int], ...] = ()
        self._requested_id: str | None = None
        self.has_asked = False

    def set_signature(self, signature: bytes | None) -> None:
        self.is_refreshed = self.is_signature_known
        self.signature, self.is_signature_known = signature, True
        self.is_settled = self._is_rule_applied = False

    def get_counted_cluster(self, head: Epoch) -> str | None:
        """Return the cluster that is known to count the device in the partition of `head`."""
        is_current = self._counted_partition == head.partition
        return self.cluster_id if self.is_counted and is_current else None

    def get_recorded_cluster(self, head: Epoch) -> str | None:
        """Return the cluster whose lock would hold the device; after `recover`, its former one."""
        if self.is_counted:
            return None if self.is_learner or self._is_provisional(head) else self.cluster_id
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
        """Return the device's cluster index in a planned `partition`, the same at each call."""
        partition_id, rule = compute_partition_id(partition), decode_partition(partition)
        if (cluster_index := dict(self._choices).get(partition_id)) is not None:
            return cluster_index
        if self.signature is not None:
            closed_ids = select_closed_ids(head, partition)
            cluster_id = self._assign_permitted_cluster(head, partition, None, closed_ids)
        else:
            largest_id = rule.cluster_ids[rule.member_counts.index(max(rule.member_counts))]
            cluster_id = self._find_former_cluster(rule.cluster_ids) or largest_id
        cluster_index = rule.cluster_ids.index(cluster_id)
        self._choices = (*self._choices, (partition_id, cluster_index))[-MAX_CHOICE_COUNT:]
        return cluster_index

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

    def open_request(self, target: str | None) -> None:
        self._requested_id, self.has_asked = target, True

    def apply_rule(self, epoch: Epoch) -> bool:
        """Choose the device's cluster in `epoch`. Return whether it changed.

        A confirmed member calls this once per epoch. Other devices may repeat it.
        """
        label = epoch.get_label(self.index)
        is_new_partition = epoch.partition != self._counted_partition
        is_unchanged = label in (self.cluster_index, UNKNOWN) and not is_new_partition
        was_learner = self.is_learner
        self.is_learner = bool(epoch.learners) and epoch.get_learner_label(self.index) is not None
        if (self.is_settled and is_unchanged) or not epoch.partition:
            return False
        previous_id, self.former_cluster_index = self.cluster_id, None
        if label < UNCOUNTED:
            cluster_id = epoch.record.clusters[label].head.cluster_id
            was_member = self.is_counted and not was_learner
            has_moved = self._requested_id == cluster_id != previous_id
            if has_moved and was_member and not is_new_partition:
                self.former_cluster_index = self.cluster_index
            self.is_counted = True
            self._is_rule_applied &= cluster_id == self.own_cluster_id and not is_new_partition
        elif label == UNKNOWN and (counted_id := self._find_unlabeled_cluster(epoch)):
            cluster_id, self.is_counted = counted_id, True
            self._is_rule_applied &= not is_new_partition
        else:
            self.is_counted = False
            cluster_id = self._select_cluster(epoch, None)
        if self.is_counted:
            self._requested_id = None
        self._counted_partition = epoch.partition
        self.cluster_id, self.cluster_index = cluster_id, epoch.cluster_indexes[cluster_id]
        self.cluster_mask = 1 << self.cluster_index
        has_report = self.choose_target(epoch) or self.former_cluster_index is not None
        is_waiting = has_report or self._awaits_promotion(epoch)
        self.is_settled = self.is_signature_known and self._is_rule_applied and not is_waiting
        return previous_id != cluster_id

    def _is_provisional(self, head: Epoch) -> bool:
        index = head.cluster_indexes.get(self.cluster_id or "")
        listed = b"" if index is None else head.record.clusters[index].provisional
        return bool(listed) and self.index in decode_indexes(listed)

    def _awaits_promotion(self, head: Epoch) -> bool:
        return self.is_learner or (self.signature is not None and self._is_provisional(head))

    def _find_unlabeled_cluster(self, epoch: Epoch) -> str | None:
        """Return the cluster that counts the device, whose label is UNKNOWN, if that is certain."""
        partition_id = compute_partition_id(epoch.partition)
        carried_ids = list_carried_partitions(epoch.partition, self.index)
        counted_id = compute_partition_id(self._counted_partition)
        if self.is_counted and counted_id in (partition_id, *carried_ids):
            return self._find_former_cluster(epoch.cluster_indexes)
        # The choice of a carried device did not reach the proposer.
        cluster_index = None if carried_ids else dict(self._choices).get(partition_id)
        if cluster_index is None:
            return None
        return epoch.record.clusters[cluster_index].head.cluster_id

    def _select_cluster(self, epoch: Epoch, current_id: str | None) -> str:
        self._is_rule_applied = True
        if self.signature is None:
            largest = max(epoch.record.clusters, key=lambda entry: entry.member_count)
            former_id = self._find_former_cluster(epoch.cluster_indexes)
            return self.get_recorded_cluster(epoch) or former_id or largest.head.cluster_id
        # Such a device may be in its cluster by default, so no hysteresis keeps it there.
        is_newcomer = self._awaits_promotion(epoch)
        preferred = None if is_newcomer else current_id
        cluster_id, self.is_outlier = assign_cluster(epoch.partition, self.signature, preferred)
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
        return assign_cluster(partition, self.signature, preferred, closed_ids)[0]

    def _find_former_cluster(self, cluster_ids: Collection[str]) -> str | None:
        """Return the device's cluster, whose identifier gets a new prefix with a new model."""
        if self.cluster_id is None or self.cluster_id in cluster_ids:
            return self.cluster_id
        number = get_cluster_number(self.cluster_id)
        renamed = next(iter(cluster_ids)).rstrip(digits) + number
        return renamed if renamed in cluster_ids else None
