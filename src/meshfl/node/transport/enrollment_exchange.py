"""Adds the enrollment bodies to the exchange of signed changes. Sans-IO.

A body crosses only the sessions of its holders, and none is flooded:

1. A new node offers its own body on each session with a node that the body names.
2. A holder offers its bodies on each session with another holder of their list. That restores a
   replaced disk. The peer requests those that it lacks, and answers an outdated list with its own.
3. A holder whose list has under HOLDER_COUNT usable nodes adds peers to it. A node is unusable once
   it is retired, or has left an offer unanswered.

A session has one *delivery* outstanding, an `Offer`, a `Search` or a `SearchResult`, and repeats it
until the `Receipt` arrives. Nothing is sent once all are acknowledged.
"""

from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass, field
from itertools import count

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from meshfl.errors import ProtocolError
from meshfl.node.enrollment_store import HOLDER_COUNT, EnrollmentStore, Holder, HolderList
from meshfl.node.transport.change_exchange import (
    ATTEMPTS_PER_SOURCE,
    ChangeExchange,
    PeerKey,
    RetryTimer,
)
from meshfl.node.transport.change_messages import (
    DELIVERY_OVERHEAD_BYTES,
    PART_OVERHEAD_BYTES,
    SEARCH_SECONDS,
    Delivery,
    ExchangeMessage,
    Offer,
    Receipt,
    Search,
    SearchResult,
    encode_exchange_message,
)
from meshfl.node.transport.enrollment_search import EnrollmentSearch
from meshfl.protocol.index_gaps import decode_set, encode_set

# An index takes at most 3 bytes of an offer.
BYTES_PER_INDEX = 3


@dataclass(slots=True)
class DeliveryState:
    holder: Holder
    # Device indexes to offer with their bodies, and without.
    unsent_bodies: BitMap = field(default_factory=BitMap)
    unsent_lists: BitMap = field(default_factory=BitMap)
    is_search_due: bool = False
    outstanding: Delivery | None = None
    timer: RetryTimer = field(default_factory=RetryTimer)
    # The receipt that is due, and whether it answers a SearchResult.
    receipt: tuple[Receipt, bool] | None = None

    @property
    def has_offers(self) -> bool:
        return bool(self.unsent_bodies or self.unsent_lists or isinstance(self.outstanding, Offer))


class EnrollmentExchange(ChangeExchange[PeerKey]):
    def __init__(
        self,
        store: EnrollmentStore,
        max_message_bytes: int,
        get_holder: Callable[[PeerKey], Holder],
    ) -> None:
        super().__init__(store.chain, max_message_bytes)
        self.store, self._get_holder = store, get_holder
        self._free_bytes = max_message_bytes - DELIVERY_OVERHEAD_BYTES
        # Only the sessions that have something to send.
        self._states: dict[PeerKey, DeliveryState] = {}
        # By node number, the newest session, on which it gets its offers.
        self._sessions: dict[int, PeerKey] = {}
        # The nodes whose last session ended with an unanswered offer.
        self._lost_nodes: set[int] = set()
        self._search: EnrollmentSearch | None = None
        self._search_token: int | None = None
        self._serials = count()
        self._term = store.chain.term

    @property
    def next_deadline(self) -> float:
        deadlines = [state.timer.deadline for state in self._states.values()]
        return min([super().next_deadline, *deadlines])

    def add_peer(self, key: PeerKey) -> None:
        super().add_peer(key)
        self._select_session(key)

    def revoke_peer(self, key: PeerKey) -> None:
        super().revoke_peer(key)
        self._end_session(key)

    def remove_peer(self, key: PeerKey) -> None:
        if key in self.peers:
            super().remove_peer(key)
            self._end_session(key)

    def take_messages(
        self, now: float, pushed_keys: Container[PeerKey] = ()
    ) -> list[tuple[PeerKey, bytes]]:
        if self._term != self.chain.term:
            self._term = self.chain.term
            self.repeat_offers()
        if self._search and self._search.end_time <= now:
            self._search = None
        for holder_list in list(self.store.groups):
            if self.store.own in holder_list.holders:
                self._complete_list(holder_list)
        if self._search and self._search.source in self.peers:
            self._get_state(self._search.source)
        messages = super().take_messages(now, pushed_keys)
        for key, state in list(self._states.items()):
            taken = self._take_receipt(state), self._take_delivery(key, state, now)
            messages += [(key, encode_exchange_message(message)) for message in taken if message]
            if not (state.has_offers or state.outstanding or state.receipt):
                del self._states[key]
        return messages

    def repeat_offers(self) -> None:
        for key in list(self._sessions.values()):
            self._select_session(key)

    def poll_search(
        self, token: int, query: bytes, start: int, max_bytes: int, now: float
    ) -> list[bytes]:
        """Return results of the operator's search `token`, from result number `start` on.

        The first call starts the search. `token` is a time, so that a later search ranks higher.
        """
        if token != self._search_token:
            self._search_token = token
            number = max(token, self._search.number + 1 if self._search else 0)
            self._start_search(number, query, now + SEARCH_SECONDS, None)
        if self._search is None or self._search.source is not None:
            return []
        self._search.remove_bodies(start - self._search.removed_count)
        return self._search.list_bodies(max_bytes)

    def _list_timers(self, key: PeerKey) -> tuple[RetryTimer, ...]:
        timers = super()._list_timers(key)
        return (*timers, self._states[key].timer) if key in self._states else timers

    def _is_claim_needed(self, key: PeerKey) -> bool:
        return super()._is_claim_needed(key) or key in self._states

    def _handle_message(self, key: PeerKey, message: ExchangeMessage, now: float) -> list[bytes]:
        if not isinstance(message, Delivery | Receipt):
            return super()._handle_message(key, message, now)
        if self.peers[key].visible_count is not None:
            return []
        state, search, missing = self._get_state(key), self._search, BitMap()
        match message:
            case Receipt():
                self._receive_receipt(state, message)
                return []
            case Offer():
                missing = self._receive_offer(state.holder, message)
            case Search() if search is None or search.number < message.number:
                self._start_search(message.number, message.query, now + message.seconds, key)
            case SearchResult() if search and search.number == message.number:
                search.add_bodies(message.bodies)
        receipt = Receipt(message.serial, encode_set(missing))
        state.receipt = receipt, isinstance(message, SearchResult)
        return []

    def _get_state(self, key: PeerKey) -> DeliveryState:
        if key not in self._states:
            self._states[key] = DeliveryState(self._get_holder(key))
        return self._states[key]

    def _select_session(self, key: PeerKey) -> None:
        """Offer all that the peer must have, since it may have lost its disk."""
        holder, store = self._get_holder(key), self.store
        if (previous := self._sessions.get(holder.node, key)) != key:
            self._states.pop(previous, None)
        self._sessions[holder.node] = key
        self._lost_nodes.discard(holder.node)
        for holder_list, indexes in store.groups.items():
            if holder in holder_list.holders and store.own in holder_list.holders:
                self._get_state(key).unsent_lists |= indexes
        own_body = store.named_bodies.get(store.own.device)
        if own_body and holder.node in own_body.list_nodes():
            self._get_state(key).unsent_bodies.add(store.own.device)

    def _end_session(self, key: PeerKey) -> None:
        state, node = self._states.pop(key, None), self._get_holder(key).node
        if self._sessions.get(node) != key:
            return
        del self._sessions[node]
        if has_offers := bool(state and state.has_offers):
            self._lost_nodes.add(node)
        for other, peer in reversed(self.peers.items()):
            if peer.visible_count is None and self._get_holder(other).node == node:
                # A node that stops closes its sessions in turn, and could answer no new offer.
                self._sessions[node] = other
                if has_offers:
                    self._select_session(other)
                return

    def _is_usable(self, holder: Holder) -> bool:
        if holder.node in self._lost_nodes or self.store.is_retired(holder):
            return False
        key = self._sessions.get(holder.node)
        timers = () if key is None or key not in self._states else self._list_timers(key)
        return all(timer.attempt_count <= ATTEMPTS_PER_SOURCE for timer in timers)

    def _complete_list(self, holder_list: HolderList) -> None:
        usable = list(filter(self._is_usable, holder_list.holders))
        if len(usable) == HOLDER_COUNT or holder_list not in self.store.groups:
            return
        peers = (self._get_holder(key) for key in self._sessions.values() if self._is_informed(key))
        candidates = [h for h in peers if h not in holder_list.holders and self._is_usable(h)]
        if not (added := candidates[: HOLDER_COUNT - len(usable)]):
            return
        indexes = self.store.groups[holder_list].copy()
        completed = replace(holder_list, holders=(*usable, *added), version=holder_list.version + 1)
        self._replace_list(indexes, holder_list, completed)
        for holder in added:
            self._get_state(self._sessions[holder.node]).unsent_bodies |= indexes

    def _is_informed(self, key: PeerKey) -> bool:
        """Return whether the peer has claimed a chain with all enrollments of this one."""
        chain, claim = self.chain, self.peers[key].claim
        is_long_enough = claim.term == chain.term and claim.change_count >= chain.identity_count
        mismatch = self._find_mismatch(claim)
        return is_long_enough and (mismatch is None or mismatch.sequence >= chain.identity_count)

    def _replace_list(
        self,
        indexes: AbstractBitMap,
        old: HolderList,
        new: HolderList,
        source: Holder | None = None,
    ) -> None:
        if self.store.own in new.holders and (source is None or self.store.own in old.holders):
            self._offer_list(indexes, {*old.holders, *new.holders} - {source})
        self.store.replace_list(indexes, new)

    def _offer_list(self, indexes: AbstractBitMap, holders: Iterable[Holder]) -> None:
        for holder in holders:
            if holder.node in self._sessions:
                self._get_state(self._sessions[holder.node]).unsent_lists |= indexes

    def _receive_offer(self, source: Holder, offer: Offer) -> BitMap:
        """Return the device indexes of the bodies that the peer must still send."""
        store, offered = self.store, offer.holder_list
        if len(listed := BitMap(decode_set(offer.indexes))) > self._free_bytes:
            raise ProtocolError(f"an offer lists over {self._free_bytes} enrollments")
        previous_indexes = store.indexes.copy()
        indexes = listed | BitMap(store.add_body(body, offered, source) for body in offer.bodies)
        # The author of version 1 has a session with each holder. That of a later one may not.
        if offered.version > 1 and store.own in offered.holders:
            self._offer_list(store.indexes - previous_indexes, {*offered.holders} - {source})
        for holder_list, group in list(store.groups.items()):
            if not (shared := group & indexes) or holder_list == offered:
                continue
            if holder_list.rank < offered.rank:
                self._replace_list(shared, holder_list, offered, source)
            elif source.node in self._sessions:
                self._get_state(self._sessions[source.node]).unsent_lists |= shared
        return listed - store.indexes if store.own in offered.holders else BitMap()

    def _receive_receipt(self, state: DeliveryState, receipt: Receipt) -> None:
        delivery, search = state.outstanding, self._search
        if delivery is None or delivery.serial != receipt.serial:
            return
        state.outstanding, state.timer = None, RetryTimer()
        if isinstance(delivery, Offer):
            state.unsent_bodies |= decode_set(receipt.missing) & decode_set(delivery.indexes)
        elif isinstance(delivery, SearchResult) and search and search.number == delivery.number:
            search.remove_bodies(len(delivery.bodies))

    def _start_search(
        self, number: int, query: bytes, end_time: float, source: PeerKey | None
    ) -> None:
        self._search = EnrollmentSearch(self.store, number, query, end_time, source)
        source_node = None if source is None else self._get_holder(source).node
        for node, key in self._sessions.items():
            self._get_state(key).is_search_due = node != source_node

    def _take_receipt(self, state: DeliveryState) -> Receipt | None:
        if state.receipt is None or (state.receipt[1] and self._search and self._search.is_full):
            return None
        (receipt, _), state.receipt = state.receipt, None
        return receipt

    def _take_delivery(self, key: PeerKey, state: DeliveryState, now: float) -> Delivery | None:
        delivery, search = state.outstanding, self._search
        if isinstance(delivery, Search | SearchResult) and not (
            search and search.number == delivery.number
        ):
            delivery, state.timer = None, RetryTimer()
        if delivery is None:
            delivery = self._build_search_delivery(key, state) or self._build_offer(key, state)
        elif now < state.timer.deadline:
            return None
        if isinstance(delivery, Search) and search:
            delivery = replace(delivery, seconds=int(search.end_time - now))
        state.outstanding = delivery
        if delivery:
            state.timer.start_attempt(now)
        return delivery

    def _build_search_delivery(self, key: PeerKey, state: DeliveryState) -> Delivery | None:
        search, is_due, state.is_search_due = self._search, state.is_search_due, False
        if search and is_due and not search.is_complete:
            return Search(next(self._serials), search.number, search.query)
        if search and search.source == key and (bodies := search.list_bodies(self._free_bytes)):
            return SearchResult(next(self._serials), search.number, bodies)
        return None

    def _build_offer(self, key: PeerKey, state: DeliveryState) -> Offer | None:
        store = self.store
        state.unsent_bodies &= store.indexes
        state.unsent_lists &= store.indexes - state.unsent_bodies
        if not (unsent := state.unsent_bodies or state.unsent_lists) or not self._is_informed(key):
            return None
        holder_list = store.get_list(unsent.min())
        indexes = unsent & store.groups[holder_list]
        if not state.unsent_bodies:
            listed = BitMap(indexes[: self._free_bytes // BYTES_PER_INDEX])
            state.unsent_lists -= listed
            return Offer(next(self._serials), holder_list, encode_set(listed), [])
        bodies: list[bytes] = []
        free_bytes = self._free_bytes
        for index in indexes:
            signed_body = store.read_body(index)
            if (free_bytes := free_bytes - len(signed_body) - PART_OVERHEAD_BYTES) < 0 and bodies:
                break
            bodies.append(signed_body)
            state.unsent_bodies.remove(index)
        return Offer(next(self._serials), holder_list, b"", bodies)
