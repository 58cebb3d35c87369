"""The root's part in the gossip of catalogs. The log holds the catalog, so a new root loses none.

After a commit, the root offers its catalog to each adjacent region that is not known to have it,
and to all of them once per interval. The next record merges the offers that have arrived. So a
change crosses one border per epoch, and a border carries at most one offer per epoch each way.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from meshfl.groups.backoff import EpochBackoff
from meshfl.groups.catalog import (
    age_catalog,
    decode_catalog,
    encode_catalog,
    has_equal_groups,
    list_own_entries,
    merge_entries,
    restrict_entries,
)
from meshfl.groups.wire.messages import Catalog, CatalogOffer
from meshfl.protocol.records import Epoch

# In epochs: 4 hours at the default round interval. Stored entries age by 1 in each.
REFRESH_INTERVAL = 16


@dataclass
class _Neighbor:
    # Its newest offer, and the number of this region's head when that arrived.
    catalog: Catalog = ()
    arrival_number: int = -1
    needs_reply: bool = False
    sent_catalog: Catalog = ()
    sent_number: int = 0
    backoff: EpochBackoff = field(default_factory=EpochBackoff)


class CatalogGossip:
    def __init__(self) -> None:
        self._neighbors: dict[str, _Neighbor] = defaultdict(_Neighbor)

    def receive_offer(self, region: str, offer: CatalogOffer, head: Epoch) -> None:
        neighbor = self._neighbors[region]
        neighbor.catalog, neighbor.arrival_number = age_catalog(offer.catalog, 1), head.number
        neighbor.needs_reply |= offer.needs_reply

    def plan_catalog(self, head: Epoch, partition: bytes) -> bytes:
        """Return the catalog of the record after `head`, which has `partition`."""
        is_new_interval = head.record.ancestor_count % REFRESH_INTERVAL == 0
        stored = age_catalog(decode_catalog(head.record.catalog), is_new_interval)
        entries = [*list_own_entries(partition, head), *stored]
        for neighbor in self._neighbors.values():
            # An offer may just miss one record. An older one would keep its entries from aging.
            if head.number <= neighbor.arrival_number + 1:
                entries += neighbor.catalog
        return encode_catalog(merge_entries(restrict_entries(entries, head.record.level)))

    def build_offers(
        self, epoch: Epoch, regions: Iterable[str]
    ) -> Iterator[tuple[str, CatalogOffer]]:
        """Yield the offers that are due after the commit of `epoch`, each with its region."""
        catalog = decode_catalog(epoch.record.catalog)
        for region in regions:
            neighbor = self._neighbors[region]
            is_known = has_equal_groups(neighbor.catalog, catalog)
            if is_known or not has_equal_groups(neighbor.sent_catalog, catalog):
                neighbor.backoff = EpochBackoff()
            due_number = neighbor.backoff.due_number
            if is_known:
                due_number = neighbor.sent_number + REFRESH_INTERVAL
            if neighbor.needs_reply or epoch.number >= due_number:
                neighbor.backoff.record_attempt(epoch.number, REFRESH_INTERVAL)
                neighbor.sent_catalog, neighbor.sent_number = catalog, epoch.number
                neighbor.needs_reply = False
                yield region, CatalogOffer(catalog, not is_known)
