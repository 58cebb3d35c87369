"""At the root, fetches from the archives a head's model that no member has sent.

Until the lookup has ended, the cluster gets no version: its members would have trained from an
older model or the initial parameters, and no validation could compare the result with the head.
At the start of a generation, the lookup covers the cluster's former chain.
"""

from collections.abc import Callable, Sequence
from functools import partial

from meshfl.archive.version_lookup import VersionLookup
from meshfl.archive.wire.messages import MAX_VERSION, ArchivedVersion, VersionQuery
from meshfl.protocol.records import Epoch, Version
from meshfl.rounds.models import ModelCache
from meshfl.rounds.sums import count_required_updates
from meshfl.rounds.wire.reports import ClusterSum


class HeadRecovery:
    def __init__(self, lookup: VersionLookup, models: ModelCache) -> None:
        self._lookup = lookup
        self._models = models
        # By missing head, the newest version that its last lookup found, if any.
        self._results: dict[Version, tuple[ArchivedVersion, ...]] = {}

    def select_forced_models(
        self, epoch: Epoch, sums: Sequence[ClusterSum], on_result: Callable[[], None]
    ) -> dict[int, bytes]:
        """Return RoundInputs.forced_hashes for the clusters whose head's model is missing.

        `sums` answer the collect wave after `epoch`. `on_result` follows each new result.
        """
        totals = {total.cluster_index: total for total in sums if total.base_model is not None}
        results, self._results, forced_hashes = self._results, {}, {}
        for index, head in enumerate(entry.head for entry in epoch.record.clusters):
            base_round = totals[index].base_round if index in totals else 0
            if head.model_hash in self._models.models:
                continue
            source_id = epoch.find_source_id(head.cluster_id)
            if base_round >= head.round and source_id == head.cluster_id:
                total = totals.get(index)
                required_count = (
                    count_required_updates(epoch.record.clusters[index], total) if total else 0
                )
                if total and total.base_model and total.update_count < required_count:
                    # The other members can fetch the model only now, so their round is repeated.
                    self._models.add_model(total.base_model)
                    on_result()
                continue
            if (versions := results.get(head)) is not None:
                self._results[head] = versions
            if versions is None:
                forced_hashes[index] = b""
            elif versions and versions[0].version.round > base_round:
                # The chain continues from the newest version that any connected node holds.
                self._models.add_model(versions[0].model)
                forced_hashes[index] = versions[0].version.model_hash
            query = VersionQuery(
                0, source_id, 0, head.version or MAX_VERSION, 1, includes_model=True
            )
            on_found = partial(self._handle_versions, head, on_result)
            self._lookup.find_versions(query, epoch, on_found)
        return forced_hashes

    def _handle_versions(
        self,
        head: Version,
        on_result: Callable[[], None],
        versions: tuple[ArchivedVersion, ...],
    ) -> None:
        is_new = self._results.get(head) != versions
        self._results[head] = versions
        if versions and versions[0].version.model_hash == head.model_hash:
            self._models.add_model(versions[0].model)
        if is_new:
            on_result()
