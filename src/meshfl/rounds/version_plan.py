"""Plans the versions and the training samples of the next epoch. Both functions are pure."""

from collections.abc import Sequence

from msgspec.structs import replace

from meshfl.consensus.events import ProposeRecord
from meshfl.protocol.policy import Policy
from meshfl.protocol.records import Epoch, compute_hash
from meshfl.rounds.sampling import compute_training_stride
from meshfl.rounds.selection import RoundOutcome
from meshfl.rounds.wire.reports import ClusterSum


def add_training_strides(
    record: ProposeRecord, head: Epoch, sums: Sequence[ClusterSum], sample_size: int
) -> ProposeRecord:
    """`sums` are those of the collect wave after `head`."""
    totals = {head.record.clusters[total.cluster_index].head.cluster_id: total for total in sums}
    entries = []
    for entry in record.clusters:
        total = totals.get(entry.head.cluster_id)
        stride = compute_training_stride(entry.member_count, total, sample_size)
        entries.append(replace(entry, training_stride=stride))
    return replace(record, clusters=tuple(entries))


def plan_versions(
    record: ProposeRecord, number: int, outcome: RoundOutcome, policy: Policy
) -> ProposeRecord:
    """Make the selections of `outcome` the heads of their clusters, as version `number`."""
    entries = list(record.clusters)
    for index, has_failed in outcome.failures.items():
        failure_count = entries[index].failure_count + 1 if has_failed else 0
        entries[index] = replace(entries[index], failure_count=failure_count)
    for index, (model, validation_loss, best_hash) in outcome.selections.items():
        parent = entries[index].head
        version = parent.build_next_version(number, compute_hash(model))
        if policy.get_rollback(parent.cluster_id) != record.policy.get_rollback(parent.cluster_id):
            # Validation must not restore the model that the operator has just replaced.
            best_hash = b""
        entries[index] = replace(
            entries[index], head=version, validation_loss=validation_loss, best_hash=best_hash
        )
    return replace(record, clusters=tuple(entries), policy=policy)
