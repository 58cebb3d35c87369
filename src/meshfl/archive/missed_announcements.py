"""Marks a version as saved on a witness that missed the announcement of its certification.

Only the wave after the certification announces it, and a node of one device keeps that only as a
witness. So no disk may know it. But a proposer certifies a head before it proposes a successor.
"""

from collections.abc import Callable

from meshfl.archive.search import ArchiveSearch
from meshfl.archive.wire.messages import Archive, RestoreReply, VersionQuery, WitnessGroup
from meshfl.archive.wire.witness_digests import LackingWitnesses, compute_ring_offset, hash_witness
from meshfl.protocol.records import WITNESS_COUNT, Epoch


def recover_announcement(
    archive: Archive,
    search: ArchiveSearch,
    head: Epoch,
    lacking: LackingWitnesses,
    persist_state: Callable[[], None],
) -> None:
    """Resolve one version. The device must have answered the comparison `lacking`, after `head`."""
    for number, group in archive.list_unannounced_versions():
        if inferred_ids := _infer_witnesses(number, group, head, lacking):
            break
    else:
        return

    def handle_reply(reply: RestoreReply) -> None:
        # Another disk may know that a later certification chose other witnesses.
        witnesses = reply.versions[0].witnesses if reply.versions else ()
        if witnesses or reply.is_complete:
            archive.mark_saved(number, group.cluster_id, witnesses or inferred_ids)
            persist_state()

    query = VersionQuery(0, group.cluster_id, number, number, 1, includes_copies=True)
    search.start_search(query, handle_reply)


def _infer_witnesses(
    number: int, group: WitnessGroup, head: Epoch, lacking: LackingWitnesses
) -> tuple[str, ...]:
    """Return no witnesses unless version `number` is known to be saved."""
    if group.cluster_id in head.cluster_indexes:
        return group.named if number < head.get_head(group.cluster_id).version else ()
    # An ended cluster's last version is never certified again, so its present holders count.
    holder_ids = tuple(
        device_id
        for device_id in group.named
        if (witness_hash := hash_witness(device_id)) not in lacking.holder_counts
        and compute_ring_offset(witness_hash, head.number) < lacking.interval_length
    )
    return holder_ids if len(holder_ids) >= WITNESS_COUNT else ()
