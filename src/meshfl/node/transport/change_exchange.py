"""Spreads signed changes between nodes. Sans-IO: both transports and the simulator drive it.

A *peer* is one session with one boot of a node. Its messages may be lost, repeated or reordered.

1. Each side repeats its `Claim`, which describes its chain, until the other acknowledges it. An
   empty chain needs none, so a fleet without changes sends nothing. On a session outside the tree,
   a claim that only adds changes waits until the peer asks, which it does if other traffic shows
   that it is behind.
2. A side whose hash differs from a claimed one adds that position to its own claim. The two claims
   thus step back to the first change that differs, and both sides know of the conflict.
3. A side that is behind, or has a lower term, requests one chunk at a time from one peer. In the
   tree, a new claim already carries the changes that the peer lacks, if they fit.
4. A side whose branch revocations differ from the claimed ones requests those in the same way.
   It downloads that peer's changes first, since they may exempt a key from such a revocation.

Each peer has at most one claim and two requests outstanding, and every message gets at most one
reply. Nothing is sent once all claims are acknowledged and no peer is ahead.
"""

import math
from collections.abc import Callable, Container, Hashable
from dataclasses import dataclass, field
from functools import reduce
from typing import Generic, TypeVar

from msgspec import msgpack
from msgspec.structs import replace

from meshfl.errors import ProtocolError
from meshfl.node.branch_revocations import decode_branch_revocation
from meshfl.node.change_chain import ChangeChain
from meshfl.node.changes import compute_chain_hash
from meshfl.node.transport.change_messages import (
    CHUNK_OVERHEAD_BYTES,
    EMPTY_CLAIM,
    PART_OVERHEAD_BYTES,
    STATUS_OVERHEAD_BYTES,
    Chunk,
    Claim,
    ExchangeMessage,
    Mismatch,
    Request,
    RevocationChunk,
    RevocationRequest,
    Status,
    decode_exchange_message,
    encode_exchange_message,
)
from meshfl.protocol.frames import MAX_FRAME_BYTES

# The delay doubles with each unanswered attempt, so a dead peer costs one packet per 15 minutes.
RETRY_SECONDS = 2.0
MAX_RETRY_SECONDS = 900.0
# A download moves to another peer after this many unanswered requests in a row.
ATTEMPTS_PER_SOURCE = 4
# The receiver applies a chunk in one call, at 15 ms per change with 12,500 devices.
MAX_CHUNK_CHANGE_COUNT = 16

PeerKey = TypeVar("PeerKey", bound=Hashable)


@dataclass(slots=True)
class RetryTimer:
    # Infinite while no answer is awaited.
    deadline: float = math.inf
    attempt_count: int = 0

    def start_attempt(self, now: float) -> None:
        delay_seconds = RETRY_SECONDS * 2 ** min(self.attempt_count, 32)
        self.deadline = now + min(delay_seconds, MAX_RETRY_SECONDS)
        self.attempt_count += 1


@dataclass(slots=True)
class PeerState:
    claim: Claim = EMPTY_CLAIM
    revision: int = 0
    sent_claim: Claim = EMPTY_CLAIM
    sent_revision: int = 0
    is_reply_due: bool = False
    # Whether a new claim waits for the peer's next message, and whether that has just come.
    is_claim_deferred: bool = False
    is_heard: bool = True
    pending_request: Request | None = None
    status_timer: RetryTimer = field(default_factory=RetryTimer)
    request_timer: RetryTimer = field(default_factory=RetryTimer)
    # Set once the peer is revoked. It may download up to its revocation, which makes it stop.
    visible_count: int | None = None
    # How many of its branch revocations were received, and the received bytes of the next.
    revocation_count: int = 0
    revocation_bytes: bytes = b""
    revocation_timer: RetryTimer = field(default_factory=RetryTimer)
    pending_revocation_request: RevocationRequest | None = None

    def list_timers(self) -> tuple[RetryTimer, ...]:
        return self.status_timer, self.request_timer, self.revocation_timer

    def may_defer_claim(self, claim: Claim) -> bool:
        """Return whether `claim` only adds changes, none of which the peer has claimed itself."""
        sent = self.sent_claim
        return (
            claim.change_count > sent.change_count >= self.claim.change_count
            and (claim.term, claim.branch_digest) == (sent.term, sent.branch_digest)
            and claim.mismatch is None
        )

    def build_revocation_request(self) -> RevocationRequest:
        return RevocationRequest(self.revocation_count, len(self.revocation_bytes))


@dataclass(slots=True)
class Download(Generic[PeerKey]):
    source: PeerKey
    # The next position. `buffer` holds the first `request.offset` bytes of that change.
    request: Request
    buffer: bytearray = field(default_factory=bytearray)


class ChangeExchange(Generic[PeerKey]):
    """Call `take_messages` after any other input, after `chain` changes and at `next_deadline`."""

    def __init__(self, chain: ChangeChain, max_message_bytes: int) -> None:
        self.peers: dict[PeerKey, PeerState] = {}
        self.chain = chain
        # Whether a peer gets each new claim at once. Without it, all do.
        self.is_tree_peer: Callable[[PeerKey], bool] | None = None
        self._max_message_bytes = max_message_bytes
        self._chunk_bytes = max_message_bytes - CHUNK_OVERHEAD_BYTES
        self._download: Download[PeerKey] | None = None
        # By the number of changes before a conflict, the head whose revocations were shared.
        self._shared_hashes: dict[int, bytes] = {}

    @property
    def next_deadline(self) -> float:
        deadlines = (timer.deadline for peer in self.peers.values() for timer in peer.list_timers())
        return min(deadlines, default=math.inf)

    @property
    def has_lagging_peer(self) -> bool:
        return any(
            peer.claim.change_count < self._get_visible_count(peer) for peer in self.peers.values()
        )

    def add_peer(self, key: PeerKey) -> None:
        self.peers[key] = PeerState()

    def revoke_peer(self, key: PeerKey) -> None:
        self.peers[key].visible_count = self.chain.change_count

    def remove_peer(self, key: PeerKey) -> None:
        self.peers.pop(key, None)
        if self._download and self._download.source == key:
            self._download = None

    def reset_backoff(self, key: PeerKey, now: float, change_count: int = 0) -> bool:
        """Call this for other traffic from the peer. Return whether a deadline became earlier.

        `change_count` is the length of the peer's chain, if that traffic states it.
        """
        peer, deadline = self.peers[key], now + RETRY_SECONDS
        is_earlier = peer.is_claim_deferred and self._is_claim_needed(key)
        is_behind = change_count > max(peer.claim.change_count, self.chain.change_count)
        if is_behind and peer.status_timer.deadline == math.inf:
            peer.status_timer, is_earlier = RetryTimer(deadline), True
        for timer in self._list_timers(key):
            if deadline < timer.deadline < math.inf:
                timer.deadline, is_earlier = deadline, True
        return is_earlier

    def has_claim(self, key: PeerKey) -> bool:
        """Without one, the other methods take the peer's chain to be empty."""
        return self.peers[key].revision > 0

    def has_same_chain(self, key: PeerKey) -> bool:
        return self.peers[key].claim.head_hash == self.chain.head_hash

    def get_conflict(self, key: PeerKey) -> int | None:
        """Return the first sequence number that differs, if only the operator can resolve that."""
        claim = self.peers[key].claim
        mismatch = self._find_mismatch(claim)
        if mismatch is None or claim.term != self.chain.term:
            return None
        is_first = claim.mismatch and claim.mismatch.parent_hash == mismatch.parent_hash
        return mismatch.sequence if is_first else None

    def may_share_identities(self, key: PeerKey) -> bool:
        """Return whether the two chains may give one index or node name to different devices."""
        claim, conflict = self.peers[key].claim, self.get_conflict(key)
        identity_count = min(claim.identity_count, self.chain.identity_count)
        return identity_count > (conflict or 0) and self._find_mismatch(claim) is not None

    def receive_message(self, key: PeerKey, data: bytes, now: float = 0.0) -> list[bytes]:
        """Return the changes to add to the chain. On ProtocolError, close the session."""
        self.peers[key].is_heard = True
        return self._handle_message(key, decode_exchange_message(data), now)

    def _handle_message(self, key: PeerKey, message: ExchangeMessage, now: float) -> list[bytes]:
        peer = self.peers[key]
        match message:
            case Status():
                return self._receive_status(peer, message)
            case Request():
                peer.pending_request = message
            case Chunk() if self._download and self._download.source == key:
                return self._receive_chunk(self._download, message)
            case RevocationRequest():
                peer.pending_revocation_request = message
            case RevocationChunk() if message.request == peer.build_revocation_request():
                self._receive_revocation_chunk(peer, message)
        return []

    def take_messages(
        self, now: float, pushed_keys: Container[PeerKey] = ()
    ) -> list[tuple[PeerKey, bytes]]:
        """A new claim for one of `pushed_keys` carries the newest change, whatever its size."""
        messages: list[tuple[PeerKey, ExchangeMessage | None]] = []
        self._share_conflicting_revocations()
        for key, peer in self.peers.items():
            messages.append((key, self._take_status(key, now, key in pushed_keys)))
            messages.append((key, self._take_chunk(peer)))
            messages.append((key, self._take_revocation_request(peer, now)))
            messages.append((key, self._take_revocation_chunk(peer)))
        if download := self._select_download():
            timer = self.peers[download.source].request_timer
            if timer.deadline <= now:
                timer.start_attempt(now)
                messages.append((download.source, download.request))
        return [(key, encode_exchange_message(message)) for key, message in messages if message]

    def _list_timers(self, key: PeerKey) -> tuple[RetryTimer, ...]:
        return self.peers[key].list_timers()

    def _is_claim_needed(self, key: PeerKey) -> bool:
        peer = self.peers[key]
        if self.is_tree_peer is None or peer.is_heard or peer.visible_count is not None:
            return True
        return self.is_tree_peer(key)

    def _share_conflicting_revocations(self) -> None:
        for key, peer in self.peers.items():
            fork_count = self.get_conflict(key) if peer.claim.mismatch else None
            if (
                fork_count is not None
                and self._shared_hashes.get(fork_count) != self.chain.head_hash
            ):
                self._shared_hashes[fork_count] = self.chain.head_hash
                self.chain.share_revocations(fork_count)

    def _get_visible_count(self, peer: PeerState) -> int:
        return min(peer.visible_count or self.chain.change_count, self.chain.change_count)

    def _find_mismatch(self, claim: Claim) -> Mismatch | None:
        """Return this chain's hashes at the lowest position where `claim` has another hash."""
        hashes, get_hash = [(claim.change_count, claim.head_hash)], self.chain.get_hash
        if claim.mismatch:
            sequence = claim.mismatch.sequence
            hashes[:0] = (sequence, claim.mismatch.parent_hash), (sequence + 1, claim.mismatch.hash)
        for count, claimed_hash in hashes:
            if (own_hash := get_hash(count)) and own_hash != claimed_hash:
                return Mismatch(count - 1, get_hash(count - 1) or b"", own_hash)
        return None

    def _receive_status(self, peer: PeerState, status: Status) -> list[bytes]:
        if status.acknowledged_revision == peer.sent_revision:
            peer.status_timer = RetryTimer()
        if status.claim is None:
            return []
        peer.is_reply_due = True
        if status.revision > peer.revision:
            peer.revision, peer.claim = status.revision, status.claim
        head_hash = reduce(compute_chain_hash, status.changes, self.chain.head_hash)
        return list(status.changes) if head_hash == status.claim.head_hash else []

    def _take_status(self, key: PeerKey, now: float, is_pushed: bool) -> Status | None:
        peer = self.peers[key]
        chain, count, changes = self.chain, self._get_visible_count(peer), []
        claim = Claim(
            chain.term,
            count,
            chain.get_hash(count) or b"",
            chain.identity_count,
            self._find_mismatch(peer.claim),
            len(chain.branch_revocations),
            chain.branch_digest,
        )
        peer.is_claim_deferred = peer.may_defer_claim(claim) and not self._is_claim_needed(key)
        was_heard, peer.is_heard = peer.is_heard, False
        if claim != peer.sent_claim and not peer.is_claim_deferred:
            if is_pushed and peer.claim.change_count < count:
                changes = [chain.signed_changes[count - 1]]
            elif not (was_heard or claim.mismatch) and self.is_tree_peer and self.is_tree_peer(key):
                changes = self._list_short_changes(peer.claim.change_count, count)
            peer.sent_claim, peer.status_timer = claim, RetryTimer(now)
            peer.sent_revision += 1
        is_reply_due, peer.is_reply_due = peer.is_reply_due, False
        if peer.status_timer.deadline > now:
            return Status(peer.revision) if is_reply_due else None
        peer.status_timer.start_attempt(now)
        return Status(peer.revision, peer.sent_revision, peer.sent_claim, tuple(changes))

    def _list_short_changes(self, start: int, stop: int) -> list[bytes]:
        """Return those changes if they fit into one Status, which saves a request and a reply."""
        changes, free_bytes = [], self._max_message_bytes - STATUS_OVERHEAD_BYTES
        for sequence in range(start, stop):
            changes.append(self.chain.signed_changes[sequence])
            if (free_bytes := free_bytes - len(changes[-1]) - PART_OVERHEAD_BYTES) < 0:
                return []
        return changes

    def _take_chunk(self, peer: PeerState) -> Chunk | None:
        chain, request, peer.pending_request = self.chain, peer.pending_request, None
        if (
            request is None
            or request.term != chain.term
            or request.parent_hash != chain.get_hash(request.sequence)
        ):
            return None
        parts, offset, free_bytes = [], request.offset, self._chunk_bytes
        sequences = range(request.sequence, self._get_visible_count(peer))
        for sequence in sequences[:MAX_CHUNK_CHANGE_COUNT]:
            if (free_bytes := free_bytes - PART_OVERHEAD_BYTES) <= 0:
                break
            change = chain.signed_changes[sequence]
            parts.append(change[offset : offset + free_bytes])
            if offset + free_bytes < len(change):
                return Chunk(request, parts, is_truncated=True)
            offset, free_bytes = 0, free_bytes - len(parts[-1])
        return Chunk(request, parts) if parts else None

    def _take_revocation_request(self, peer: PeerState, now: float) -> RevocationRequest | None:
        claim, timer = peer.claim, peer.revocation_timer
        if (
            claim.branch_digest == self.chain.branch_digest
            or claim.branch_revocation_count <= peer.revocation_count
            or peer.visible_count is not None
            or self._plan_first_request(peer) is not None
        ):
            timer.deadline = math.inf
        elif not now < timer.deadline < math.inf:
            timer.start_attempt(now)
            return peer.build_revocation_request()
        return None

    def _take_revocation_chunk(self, peer: PeerState) -> RevocationChunk | None:
        request, peer.pending_revocation_request = peer.pending_revocation_request, None
        if request is None or request.position >= len(self.chain.branch_revocations):
            return None
        encoded = msgpack.encode(list(self.chain.branch_revocations.values())[request.position])
        stop = request.offset + self._chunk_bytes
        return RevocationChunk(request, encoded[request.offset : stop], stop < len(encoded))

    def _receive_revocation_chunk(self, peer: PeerState, chunk: RevocationChunk) -> None:
        peer.revocation_bytes, peer.revocation_timer = (
            peer.revocation_bytes + chunk.part,
            RetryTimer(),
        )
        if len(peer.revocation_bytes) > MAX_FRAME_BYTES:
            raise ProtocolError(f"a revocation exceeds {MAX_FRAME_BYTES} bytes")
        if not chunk.is_truncated:
            self.chain.receive_branch_revocation(decode_branch_revocation(peer.revocation_bytes))
            peer.revocation_count, peer.revocation_bytes = peer.revocation_count + 1, b""

    def _plan_first_request(self, peer: PeerState) -> Request | None:
        """Return None unless this chain must follow that of `peer`."""
        chain, claim = self.chain, peer.claim
        mismatch = self._find_mismatch(claim)
        is_ahead = (claim.term, claim.change_count) > (chain.term, chain.change_count)
        if peer.visible_count or not is_ahead or (mismatch and claim.term == chain.term):
            return None
        if mismatch:
            return Request(claim.term, mismatch.sequence, mismatch.parent_hash)
        return Request(claim.term, chain.change_count, chain.head_hash)

    def _select_download(self) -> Download[PeerKey] | None:
        """Keep the present download if it is still useful, and no other source is more reliable."""
        requests = {
            key: request
            for key, peer in self.peers.items()
            if (request := self._plan_first_request(peer))
        }
        ranks = {
            key: self.peers[key].request_timer.attempt_count // ATTEMPTS_PER_SOURCE
            for key in reversed(requests)
        }
        if download := self._download:
            first, request = requests.get(download.source), download.request
            if (
                first
                and request.term == first.term
                and request.parent_hash in (first.parent_hash, self.chain.staged_hash)
                and ranks[download.source] == min(ranks.values())
            ):
                return download
            self.peers[download.source].request_timer.deadline, self._download = math.inf, None
        if ranks:
            source = min(ranks, key=ranks.__getitem__)
            self.peers[source].request_timer.deadline = -math.inf
            self._download = Download(source, requests[source])
        return self._download

    def _receive_chunk(self, download: Download[PeerKey], chunk: Chunk) -> list[bytes]:
        request, changes = download.request, []
        if chunk.request != request or not any(chunk.parts):
            return []
        for number, part in enumerate(chunk.parts, 1):
            download.buffer += part
            if len(download.buffer) > MAX_FRAME_BYTES:
                raise ProtocolError(f"a signed change exceeds {MAX_FRAME_BYTES} bytes")
            if number < len(chunk.parts) or not chunk.is_truncated:
                changes.append(bytes(download.buffer))
                download.buffer = bytearray()
                parent_hash = compute_chain_hash(request.parent_hash, changes[-1])
                request = Request(request.term, request.sequence + 1, parent_hash)
        download.request = replace(request, offset=len(download.buffer))
        self.peers[download.source].request_timer = RetryTimer(-math.inf)
        return changes
