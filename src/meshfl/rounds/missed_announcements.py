"""Marks a version as saved on a witness that missed the announcement of its certification.

Only the wave after the certification announces it, and a node of one device keeps that only as a
witness. So no disk may know it. But a proposer certifies a head before it proposes a successor.
"""

from collections.abc import Callable

from meshfl.protocol.archive_messages import Archive, RestoreReply, VersionQuery, WitnessGroup
from meshfl.protocol.records import Epoch
from meshfl.protocol.witness_digests import LackingWitnesses, compute_ring_offset, hash_witness
from meshfl.rounds.archive_search import ArchiveSearch


def recover_announcement(
    archive: Archive,
    search: ArchiveSearch,
    head: Epoch,
    lacking: LackingWitnesses,
    persist_state: Callable[[], None],
) -> None:
    """Resolve one version. The device must have answered the comparison `lacking`, after `head`."""
    versions = archive.list_unannounced_versions()
    if not (version := next((v for v in versions if _is_saved(*v, head, lacking)), None)):
        return
    number, group = version

    def handle_reply(reply: RestoreReply) -> None:
        # Another disk may know that a later certification chose other witnesses.
        witnesses = reply.versions[0].witnesses if reply.versions else ()
        if witnesses or reply.is_complete:
            archive.mark_saved(number, group.cluster_id, witnesses or group.named)
            persist_state()

    query = VersionQuery(0, group.cluster_id, number, number, 1, includes_copies=True)
    search.start_search(query, handle_reply)


def _is_saved(number: int, group: WitnessGroup, head: Epoch, lacking: LackingWitnesses) -> bool:
    if group.cluster_id in head.cluster_indexes:
        return number < head.get_head(group.cluster_id).version
    # An ended cluster's last version has no successor, so all named witnesses must hold it.
    return all(
        witness_hash not in lacking.holder_counts
        and compute_ring_offset(witness_hash, head.number) < lacking.interval_length
        for witness_hash in map(hash_witness, group.named)
    )
