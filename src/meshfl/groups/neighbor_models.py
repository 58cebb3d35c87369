"""Fetches the models of adjacent regions' clusters. Each becomes only a further candidate.

A *young* cluster asks for the nearest mature cluster's model, and proposes it in every round for as
long as it is young. Once per averaging interval, a mature cluster asks for the model of a
cluster of its group that is at least about as large, and proposes their mean once.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence

from meshfl.clustering.centroids import measure_centroid_distances
from meshfl.groups.backoff import EpochBackoff
from meshfl.groups.catalog import list_group_ids, list_own_entries
from meshfl.groups.wire.messages import ModelOffer, ModelQuery
from meshfl.protocol.records import Epoch

# This many members with a full week train about as good a model as a whole group.
MIN_MATURE_COUNT = 4
# In epochs. A young cluster that has a model asks for a newer one, and of another region.
YOUNG_QUERY_INTERVAL = 16


class NeighborModels:
    def __init__(self, get_model: Callable[[bytes], bytes | None]) -> None:
        """`get_model` returns the model with a hash, if the root has it."""
        self._get_model = get_model
        # All of these are by cluster identifier.
        self._young_ids: set[str] = set()
        self._backoffs: dict[str, EpochBackoff] = defaultdict(EpochBackoff)
        self._queried_regions: dict[str, str] = {}
        self._models: dict[str, bytes] = {}
        self._proposed_models: dict[str, bytes] = {}
        # The regions that have had their one answer since the last commit.
        self._answered_regions: set[str] = set()

    def update_youth(
        self, head: Epoch, member_counts: Mapping[int, int], young_counts: Mapping[int, int]
    ) -> None:
        """Both mappings count the members that answered a collect wave, by cluster index."""
        self._young_ids = {
            cluster_id
            for cluster_id, index in head.cluster_indexes.items()
            if member_counts.get(index, 0) - young_counts.get(index, 0)
            < min(MIN_MATURE_COUNT, young_counts.get(index, 0))
        }

    def build_queries(
        self, epoch: Epoch, regions: Sequence[str], averaging_interval: int
    ) -> Iterator[tuple[str, ModelQuery]]:
        """Yield at most one query for each of `regions`, after the commit of `epoch`."""
        queries = []
        group_ids = list_group_ids(epoch.partition, epoch.record.catalog)
        for index, entry in enumerate(list_own_entries(epoch.partition, epoch)):
            # Clusters take turns, which spreads their models over the rounds of an interval.
            first_round = averaging_interval + index * averaging_interval // len(group_ids)
            if entry.group_id in self._young_ids:
                queries.append(ModelQuery(entry, None))
            elif 0 < first_round <= epoch.get_head(entry.group_id).round:
                queries.append(ModelQuery(entry, group_ids[index]))
        queries.sort(key=lambda query: self._backoffs[query.cluster.group_id].due_number)
        for region, query in zip(regions, queries, strict=False):
            backoff = self._backoffs[cluster_id := query.cluster.group_id]
            if backoff.due_number > epoch.number:
                return
            interval = averaging_interval if query.group_id else YOUNG_QUERY_INTERVAL
            if query.group_id or cluster_id in self._models:
                backoff.delay = interval
            backoff.record_attempt(epoch.number, interval)
            self._queried_regions[cluster_id] = region
            yield region, query

    def answer_query(self, region: str, query: ModelQuery, head: Epoch) -> ModelOffer | None:
        if region in self._answered_regions or not head.partition:
            return None
        entries = list_own_entries(head.partition, head)
        group_ids = list_group_ids(head.partition, head.record.catalog)
        centroids = b"".join(entry.centroid for entry in entries)
        [distances] = measure_centroid_distances(query.cluster.centroid, centroids)
        for index in distances.argsort(kind="stable").tolist():
            entry, version = entries[index], head.record.clusters[index].head
            is_peer = (
                group_ids[index] == query.group_id and entry.size_class >= query.cluster.size_class
            )
            is_mature = version.round and entry.group_id not in self._young_ids
            model = self._get_model(version.model_hash)
            if model and is_mature and (is_peer or query.group_id is None):
                self._answered_regions.add(region)
                return ModelOffer(query.cluster.group_id, model)
        return None

    def receive_offer(self, region: str, offer: ModelOffer) -> None:
        if self._queried_regions.get(offer.cluster_id) == region:
            del self._queried_regions[offer.cluster_id]
            self._models[offer.cluster_id] = offer.model

    def take_candidates(self, head: Epoch) -> dict[int, tuple[bytes, bool]]:
        """Return RoundInputs.neighbor_models for the round after `head`."""
        models, self._models = self._proposed_models | self._models, {}
        self._proposed_models = {k: models[k] for k in models if k in head.cluster_indexes}
        return {
            head.cluster_indexes[cluster_id]: (model, cluster_id in self._young_ids)
            for cluster_id, model in self._proposed_models.items()
        }

    def finish_epoch(self, epoch: Epoch) -> None:
        """A model that is in a round without a version may be its cause, and is dropped."""
        self._answered_regions.clear()
        for cluster_id in self._young_ids.intersection(
            self._proposed_models, epoch.cluster_indexes
        ):
            if epoch.get_head(cluster_id).version == epoch.number:
                self._models.setdefault(cluster_id, self._proposed_models[cluster_id])
        self._proposed_models = {}
        for cluster_id in self._backoffs.keys() - epoch.cluster_indexes:
            del self._backoffs[cluster_id]
            self._queried_regions.pop(cluster_id, None)
