"""Limits the labels that an epoch adds to the member table, so that no round grows with the fleet.

A device without a label is counted all the same; see meshfl.membership.member_entries. For example,
20,000 devices get their first models, and then report their labels in 3 epochs.
"""

from pyroaring import FrozenBitMap

from meshfl.consensus.majority import count_required_members, lacks_majority
from meshfl.membership.table_updates import select_labeled, select_unlabeled
from meshfl.protocol.caches import ROUND_CACHES
from meshfl.protocol.member_table import SELF_ASSIGNED
from meshfl.protocol.records import Epoch

# These labels add up to 3 kB to a proposal. Those of 400,000 devices take 49 epochs, or 130 kB.
MAX_LABELS_PER_EPOCH = 8192


def list_deferred_devices(head: Epoch) -> FrozenBitMap:
    """Return the devices that report their label in the next collect wave only if they move."""
    return _select_deferred(head, MAX_LABELS_PER_EPOCH)


@ROUND_CACHES.cache_results(4)
def _select_deferred(head: Epoch, batch_size: int) -> FrozenBitMap:
    unlabeled = select_unlabeled(head.member_table)
    if not unlabeled or needs_all_labels(head):
        return FrozenBitMap()
    if not head.model_masks:
        return select_labeled(head.member_table, SELF_ASSIGNED)
    # The batches rotate, so that silent devices block no others.
    starts = range(0, len(unlabeled), batch_size)
    start = starts[head.record.ancestor_count % len(starts)]
    return unlabeled - unlabeled[start : start + batch_size]


def needs_all_labels(head: Epoch) -> bool:
    """Return whether the labels of all devices may give a cluster the version that it missed."""
    entries, table = head.record.clusters, head.member_table
    # Such as the revoked devices, whose clusters are unknown.
    surplus_count = -len(select_unlabeled(table))
    for index, entry in enumerate(entries):
        surplus_count += entry.member_count - len(select_labeled(table, index))
    for entry in entries:
        if entry.answered_count is None:
            continue
        required_count = count_required_members(entry.member_count - surplus_count)
        if not entry.head.round or (
            lacks_majority(entry) and entry.answered_count >= required_count
        ):
            return True
    return False
