"""The records that may follow an epoch. No proposer creates another, and no acceptor accepts it."""

from msgspec.structs import replace

from meshfl.consensus.generations import find_generation_error, supersedes_epoch
from meshfl.consensus.majority import lacks_majority
from meshfl.protocol.caches import ROUND_CACHES
from meshfl.protocol.records import ClusterEntry, Epoch


@ROUND_CACHES.cache_results(64)
def find_next_record_error(head: Epoch, epoch: Epoch) -> str | None:
    """Return why `epoch` cannot follow `head`, if so. The devices of a process share the result."""
    record = epoch.record
    if supersedes_epoch(epoch, head):
        return None
    if record.parent_hash != head.hash or epoch.number <= head.number:
        return f"it does not extend epoch {head.number}"
    if record.level < head.record.level:
        return f"it lowers the protocol level from {head.record.level} to {record.level}"
    if not epoch.roster:
        return "its roster is empty"
    if len(epoch.cluster_indexes) != len(record.clusters):
        return "it lists a cluster twice"
    if epoch.starts_generation:
        return find_generation_error(head, epoch)
    previous_entries = {entry.head.cluster_id: entry for entry in head.record.clusters}
    for entry in record.clusters:
        cluster_id = entry.head.cluster_id
        if error := _find_entry_error(previous_entries.get(cluster_id), entry, epoch.number):
            return f"cluster {cluster_id} {error}"
    return None


def _find_entry_error(
    previous: ClusterEntry | None, entry: ClusterEntry, number: int
) -> str | None:
    version = entry.head
    if previous is None:
        return f"starts at round {version.round}, expected 0" if version.round else None
    parent = previous.head
    if version == parent:
        return None
    link = version.version, version.round, version.parent_hash
    if link != (number, parent.round + 1, parent.record_hash):
        return f"has a head that does not extend version {parent.version}"
    previous_count = max(previous.member_count, entry.previous_count)
    entry = replace(entry, answered_count=entry.answered_count or 0, previous_count=previous_count)
    if lacks_majority(entry):
        return f"has a version from {entry.answered_count} of {entry.majority_base_count} members"
    return None
