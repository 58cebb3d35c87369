"""Cuts a collect answer into replies of about one packet each.

Each hop stores a whole reply before it forwards it, so the longest reply sets the time per hop.
Each further packet costs about 280 bytes with its acknowledgment, so short sums travel together.
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from meshfl.protocol.answers import CollectAnswer
from meshfl.protocol.frames import MAX_PART_BYTES, encode_message
from meshfl.protocol.votes import Votes
from meshfl.rounds.wire.reports import ClusterSum, TrainingReport


def is_worth_sending(cluster_parts: Iterable[Sequence[ClusterSum]]) -> bool:
    """Return whether the sums of these parts, one sum per cluster, fill half of a packet."""
    size_bytes = sum(max(len(part.update or b"") for part in parts) for parts in cluster_parts)
    return size_bytes >= MAX_PART_BYTES / 2


def has_label_batch(parts: Iterable[Votes]) -> bool:
    """Return whether the device sets by cluster in `parts` fill half of a packet."""
    mappings = (sets for part in parts for sets in (part.members, part.joiners, part.learners))
    size_bytes = sum(sum(map(len, sets.values())) for sets in mappings if sets)
    return size_bytes >= MAX_PART_BYTES / 2


def split_answer(answer: CollectAnswer) -> Sequence[CollectAnswer]:
    """Return parts with the sums in order. The last part has the other fields of `answer`."""
    rest = replace(answer, training=replace(answer.training, sums=()))
    rest_bytes = len(encode_message(rest))
    batches: list[tuple[ClusterSum, ...]] = [()]
    batch_bytes = 0
    for total in answer.training.sums:
        size_bytes = len(encode_message(total))
        if batches[-1] and batch_bytes + size_bytes > MAX_PART_BYTES and total.update:
            batches.append(())
            batch_bytes = 0
        batches[-1] += (total,)
        batch_bytes += size_bytes
    fits = batch_bytes + rest_bytes <= MAX_PART_BYTES or batch_bytes < MAX_PART_BYTES / 2
    if fits or rest == CollectAnswer():
        rest = replace(rest, training=replace(rest.training, sums=batches.pop()))
    return *(CollectAnswer(TrainingReport(sums)) for sums in batches), rest
