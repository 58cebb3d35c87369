"""Defers the end of a cluster whose head no connected node reports as witnessed.

Only a validation wave certifies a head again, and an ended cluster has none. Blank devices could
not tell its uncertified last round from one on absent witnesses, and would stay unready.
"""

from collections.abc import Container

from meshfl.archive.wire.round_coverage import RoundCoverage, has_round
from meshfl.protocol.records import Epoch

# One epoch confirms restarted members, one fetches the model, and one certifies it. A cluster
# without 3 connected members must not block a repartition or a change of settings for longer.
MAX_DEFERRED_EPOCH_COUNT = 3


class EndingDeferral:
    def __init__(self) -> None:
        # By partition hash, the numbers of the epochs after which an ending was deferred.
        self._deferred_numbers: dict[bytes, set[int]] = {}

    def defer_ending(
        self, epoch: Epoch, coverage: RoundCoverage | None, kept_ids: Container[str] = ()
    ) -> bool:
        """Return whether the record after `epoch` must not end the clusters outside `kept_ids`.

        A deferral holds for every later attempt at that record, whatever its `kept_ids`.
        """
        numbers = self._deferred_numbers.setdefault(epoch.record.partition_hash, set())
        heads = (entry.head for entry in epoch.record.clusters)
        may_end = all(head.cluster_id in kept_ids or has_round(coverage, head) for head in heads)
        if not may_end and len(numbers) < MAX_DEFERRED_EPOCH_COUNT:
            numbers.add(epoch.number)
        return epoch.number in numbers
