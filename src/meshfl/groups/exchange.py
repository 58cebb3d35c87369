"""The root's side of the exchange with adjacent regions. No wave or commit waits for any of it.

Each wave names a few devices of each border, others in every epoch. After a commit, the root sends
its messages through those. What arrives changes only what the root *proposes*: the catalog, a
further cluster, or a further candidate. The region's own quorum and validation then decide.
"""

from collections.abc import Callable, Collection, Iterable

from meshfl.clustering.adoption import adopt_cluster
from meshfl.groups.catalog import decode_catalog
from meshfl.groups.catalog_gossip import CatalogGossip
from meshfl.groups.neighbor_models import NeighborModels
from meshfl.groups.wire.messages import (
    BorderTransit,
    CatalogOffer,
    GroupMessage,
    ModelOffer,
    ModelQuery,
)
from meshfl.groups.wire.reports import BorderReport, Contacts
from meshfl.protocol.answers import CensusAnswer, CollectAnswer
from meshfl.protocol.draws import draw_integer
from meshfl.protocol.records import HOLDER_COUNT, Epoch

# One more than a version needs, as for any new cluster.
MIN_ADOPTED_COUNT = HOLDER_COUNT + 1
# An adoption costs the region a round, so it adopts one group at most once in this many epochs.
ADOPTION_INTERVAL = 96
_CONTACT_INDEXES = {CatalogOffer: 0, ModelQuery: 1, ModelOffer: 2}


class GroupExchange:
    def __init__(
        self,
        get_head: Callable[[], Epoch],
        get_model: Callable[[bytes], bytes | None],
        send_transit: Callable[[BorderTransit], None],
    ) -> None:
        self._get_head, self._send_transit = get_head, send_transit
        # By adjacent region, from the newest census or collect wave.
        self.contacts: dict[str, Contacts] = {}
        self.models = NeighborModels(get_model)
        self._gossip = CatalogGossip()
        # From the newest collect wave; see BorderReport.
        self._group_counts: dict[int, int] = {}
        # By group, the number of the head at its last planned adoption.
        self._adoption_numbers: dict[str, int] = {}

    def add_answer(self, answer: CensusAnswer | CollectAnswer) -> None:
        report = answer.borders or BorderReport()
        self.contacts = report.contacts or {}
        if isinstance(answer, CollectAnswer):
            self._group_counts = report.group_counts or {}
            counts = {total.cluster_index: total.member_count for total in answer.training.sums}
            self.models.update_youth(self._get_head(), counts, report.young_counts or {})

    def list_border_devices(self) -> dict[str, list[int]]:
        """Return, by adjacent region, the contacts whose link is up, or else all of them."""
        return {
            region: [c.index for c in contacts if c.is_up] or [c.index for c in contacts]
            for region, contacts in self.contacts.items()
        }

    def receive_message(self, region: str, message: GroupMessage) -> None:
        if isinstance(message, CatalogOffer):
            self._gossip.receive_offer(region, message, self._get_head())
        elif isinstance(message, ModelOffer):
            self.models.receive_offer(region, message)
        elif offer := self.models.answer_query(region, message, self._get_head()):
            self._send_messages([(region, offer)])

    def plan_adoptions(self, locked: Collection[int]) -> bytes | None:
        """Return the head's partition with a cluster for each group that enough members fit.

        `locked` holds the indexes of the locked clusters.
        """
        head = self._get_head()
        partition = head.partition
        for index, entry in enumerate(decode_catalog(head.record.catalog)):
            member_count = self._group_counts.get(index, 0)
            age = head.number - self._adoption_numbers.get(entry.group_id, head.number)
            if member_count >= MIN_ADOPTED_COUNT and not 0 < age < ADOPTION_INTERVAL:
                self._adoption_numbers[entry.group_id] = head.number
                partition = adopt_cluster(partition, entry.centroid, member_count, locked=locked)
        return None if partition == head.partition else partition

    def plan_catalog(self, partition: bytes) -> bytes:
        """Return the catalog of the next record. That of a region without a border stays empty."""
        head = self._get_head()
        is_needed = partition and (self.contacts or head.record.catalog)
        return self._gossip.plan_catalog(head, partition) if is_needed else b""

    def finish_epoch(self, epoch: Epoch, averaging_interval: int) -> None:
        self.models.finish_epoch(epoch)
        if epoch.record.catalog:
            self._send_messages(self._gossip.build_offers(epoch, self.contacts))
            regions = [region for region, contacts in self.contacts.items() if contacts[0].is_up]
            regions.sort(key=lambda r: draw_integer(epoch.number, *r.encode()) % 2**32)
            self._send_messages(self.models.build_queries(epoch, regions, averaging_interval))

    def _send_messages(self, messages: Iterable[tuple[str, GroupMessage]]) -> None:
        devices = self.list_border_devices()
        for region, message in messages:
            if indexes := devices.get(region):
                index = indexes[_CONTACT_INDEXES[type(message)] % len(indexes)]
                self._send_transit(BorderTransit(region, index, message))
