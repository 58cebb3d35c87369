"""Limits the labels that an epoch adds to the member table, so that no round grows with the fleet.

A device without a label is counted all the same; see meshfl.membership.member_entries. For example,
20,000 devices on field links get their first models, and then report their labels in 3 epochs.
"""

from pyroaring import FrozenBitMap

from meshfl.membership.table_updates import select_unlabeled
from meshfl.protocol.caches import ROUND_CACHES
from meshfl.protocol.records import Epoch

# These labels add up to 3 kB to a proposal. Those of 400,000 devices take 49 epochs, or 130 kB.
MAX_LABELS_PER_EPOCH = 8192


def list_deferred_devices(head: Epoch, has_field_links: bool) -> FrozenBitMap:
    """Return the devices that report no label in the collect wave after `head`, or only to move."""
    return _select_deferred(head, has_field_links, MAX_LABELS_PER_EPOCH)


@ROUND_CACHES.cache_results(4)
def _select_deferred(head: Epoch, has_field_links: bool, batch_size: int) -> FrozenBitMap:
    unlabeled, entries = select_unlabeled(head.member_table), head.record.clusters
    # Only labels can correct a count that keeps a cluster from its first version.
    is_stalled = any(e.answered_count is not None and not e.head.round for e in entries)
    if len(unlabeled) <= batch_size or is_stalled:
        return FrozenBitMap()
    if not head.model_masks:
        return unlabeled
    if not has_field_links:
        return FrozenBitMap()
    # The batches rotate, so that silent devices block no others.
    starts = range(0, len(unlabeled), batch_size)
    start = starts[head.record.ancestor_count % len(starts)]
    return unlabeled - unlabeled[start : start + batch_size]
