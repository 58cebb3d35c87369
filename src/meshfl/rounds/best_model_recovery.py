"""At the root, fetches from the archives a cluster's best earlier model.

A member that lacks it asks along the path to the root. A round in which no member has compared it
with the head would forget it, so such a cluster waits for the lookup.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

from meshfl.archive.version_lookup import VersionLookup
from meshfl.archive.wire.messages import ArchivedVersion, VersionQuery
from meshfl.protocol.records import Epoch
from meshfl.rounds.models import ModelCache
from meshfl.rounds.wire.reports import ClusterSum

# Under churn, the lookup of a lost model may always miss some holder, and so never end.
MAX_SKIPPED_EPOCH_COUNT = 2


@dataclass(slots=True)
class _MissingModel:
    remaining_skip_count: int = MAX_SKIPPED_EPOCH_COUNT
    is_cluster_waiting: bool = False


class BestModelRecovery:
    def __init__(self, lookup: VersionLookup, models: ModelCache) -> None:
        self._lookup = lookup
        self._models = models
        # By hash, those that were missing after the previous collect wave.
        self._missing: dict[bytes, _MissingModel] = {}

    def list_waiting_clusters(
        self, epoch: Epoch, sums: Sequence[ClusterSum], on_result: Callable[[], None]
    ) -> list[int]:
        """Return the indexes of the clusters that get no version until `on_result` is called.

        `sums` answer the collect wave after `epoch`.
        """
        previous, self._missing, waiting_indexes = self._missing, {}, []
        for total in sums:
            entry = epoch.record.clusters[total.cluster_index]
            best_hash, head = entry.best_hash, entry.head
            if best_hash in (b"", head.model_hash) or best_hash in self._models.models:
                continue
            missing = self._missing[best_hash] = previous.get(best_hash, _MissingModel())
            missing.is_cluster_waiting = not total.comparison and missing.remaining_skip_count > 0
            if missing.is_cluster_waiting:
                missing.remaining_skip_count -= 1
                waiting_indexes.append(total.cluster_index)
            # An improving chain replaces its best model in each round.
            if missing.is_cluster_waiting or best_hash in previous:
                query = VersionQuery(0, head.cluster_id, 0, 0, 1, True, model_hash=best_hash)
                on_found = partial(self._handle_versions, missing, on_result)
                self._lookup.find_versions(query, epoch, on_found)
        return waiting_indexes

    def _handle_versions(
        self,
        missing: _MissingModel,
        on_result: Callable[[], None],
        versions: tuple[ArchivedVersion, ...],
    ) -> None:
        if versions:
            self._models.add_model(versions[0].model)
        if missing.is_cluster_waiting:
            missing.remaining_skip_count, missing.is_cluster_waiting = 0, False
            on_result()
