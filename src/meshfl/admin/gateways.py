"""The running nodes through which the operator reads and publishes signed changes."""

import math
import re
import threading
import time
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum, auto
from functools import lru_cache
from http import HTTPStatus
from itertools import accumulate
from pathlib import Path
from typing import TypeVar

from msgspec import MsgspecError, json
from msgspec.structs import replace
from pyroaring import BitMap

from meshfl.admin.node_selection import GROUP_SIZE, select_nodes
from meshfl.admin.registry import OperatorState, OutdatedAuthorityError, read_authorities
from meshfl.client.enrollments import MAX_QUERY_BYTES, EnrollmentSearch, poll_search
from meshfl.client.node import CHANGES_PATH, CONFIRMED_CHANGES_PATH, NodeClient, NodeError
from meshfl.client.routes import RouteFinder
from meshfl.client.schema import CHANGE_PAGE_BYTES, ChangePage, ChangeReceipt
from meshfl.node import config as files
from meshfl.node.authorities import AuthorityHistory
from meshfl.node.changes import list_chain_hashes
from meshfl.node.credentials import hash_certificate
from meshfl.protocol.index_gaps import encode_set

GATEWAY_COUNT = 16
# A revocation needs no quorum, so its command does not wait for a slow or impossible epoch.
COMMIT_TIMEOUT_SECONDS = 3.0
POLL_SECONDS = 0.1
# A search ends after this time without a result, plus the next for each hop. A mesh of n nodes is
# about sqrt(n) hops across.
MIN_SEARCH_TIMEOUT_SECONDS = 5.0
SEARCH_SECONDS_PER_HOP = 1.0
# Each wave can change the device at which requests cross a border.
MAX_CHANGED_CHAIN_COUNT = 10
T = TypeVar("T")
_PRESENT_COUNT_PATTERN = re.compile(r": (\d+) voters? present")
_FINDER_LOCK = threading.Lock()
_RECEIPT_DECODER = json.Decoder(ChangeReceipt)


class ChangedChainError(NodeError):
    def __init__(self, url: str) -> None:
        cause = "nodes with different signed changes answered in turn; repeat the command"
        super().__init__(url, cause, HTTPStatus.CONFLICT)


def repeat_on_changed_chain(read_gateways: Callable[[], T]) -> T:
    """`read_gateways` must find its gateways anew, and save nothing before its last request."""
    for _ in range(MAX_CHANGED_CHAIN_COUNT):
        with suppress(ChangedChainError):
            return read_gateways()
    return read_gateways()


@dataclass(frozen=True)
class Gateway:
    """Methods raise NodeError. Across a border, each request may reach another node.

    So each read raises ChangedChainError, unless it is from the node or the chain of `head`.
    """

    client: NodeClient
    # The node's chain when it was reached.
    head: ChangePage

    @property
    def is_previous_release(self) -> bool:
        """Release 0.5.0 omits `voter_index_limit`. A node without a roster counts as current."""
        return self.head.revoked_voter_count is not None and not self.head.voter_index_limit

    def count_common_changes(self, chain_hashes: Sequence[bytes]) -> int:
        """Return the length of the prefix that the node shares with a chain."""

        def differs_at(count: int) -> bool:
            page = self._check_page(self.client.get_changes(count, limit=0))
            return page.parent_hash != chain_hashes[count].hex()

        limit = min(len(chain_hashes) - 1, self.head.change_count)
        if limit == 0 or not differs_at(limit):
            return limit
        return bisect_left(range(1, limit), True, key=differs_at)

    def download_changes(self, start: int) -> list[bytes]:
        changes: list[bytes] = []
        while page := self._check_page(self.client.get_changes(start + len(changes))).changes:
            changes += page
        return changes

    def _check_page(self, page: ChangePage) -> ChangePage:
        is_other_chain = page.node != self.head.node and page.head_hash != self.head.head_hash
        if is_other_chain or page.parent_hash is None:
            raise ChangedChainError(self.client.url)
        return page

    def upload_changes(
        self, changes: Sequence[bytes], start: int, *, confirms_majority: bool = False
    ) -> ChangeReceipt:
        """Return the receipt of a node that has stored all `changes`."""
        offsets, refusal = [0, *accumulate(map(len, changes))], None
        while True:
            stop = max(bisect_right(offsets, offsets[start] + CHANGE_PAGE_BYTES) - 1, start + 1)
            try:
                is_confirmed = confirms_majority and stop >= len(changes)
                receipt = post_changes(
                    self.client, changes[start:stop], confirms_majority=is_confirmed
                )
            except NodeError as error:
                # The node refuses another branch until the change of its higher term arrives.
                if error.status != HTTPStatus.BAD_REQUEST or stop >= len(changes):
                    raise
                refusal = refusal or error
            if (start := stop) >= len(changes):
                break
        if receipt.change_count < len(changes):
            cause = f"it has stored only {receipt.change_count} of {len(changes)} changes"
            raise refusal or NodeError(self.client.url, cause, HTTPStatus.CONFLICT)
        return receipt

    def reload_head(self) -> "Gateway":
        return Gateway(self.client, self.client.get_changes(0, limit=0))


def post_changes(
    client: NodeClient, changes: Sequence[bytes], *, confirms_majority: bool
) -> ChangeReceipt:
    """With `confirms_majority`, a node on field links first waits for a census of its region."""
    path = CONFIRMED_CHANGES_PATH if confirms_majority else CHANGES_PATH
    try:
        return _RECEIPT_DECODER.decode(client.send_request("POST", path, json.encode(changes)))
    except MsgspecError as error:
        raise NodeError(client.url, f"invalid response to POST {path}: {error}") from None
    except NodeError as error:
        if not (confirms_majority and error.status == HTTPStatus.NOT_FOUND):
            raise
    # Release 0.5.0 lacks that route, and `reaches_majority`.
    is_connected = _shows_majority(client)
    receipt = post_changes(client, changes, confirms_majority=False)
    return replace(receipt, reaches_majority=is_connected)


def _shows_majority(client: NodeClient) -> bool:
    """Read the count of the last wave from the states that a node of release 0.5.0 reports."""
    roster_size = client.get_fleet().roster_size
    for group in client.get_summary().groups:
        count = _PRESENT_COUNT_PATTERN.search(group.reason or "")
        present_count = int(count[1]) if count else roster_size
        if group.state != "stopped" and 2 * present_count > roster_size:
            return True
    return False


def search_bodies(gateways: Sequence[Gateway], node_count: int, missing: BitMap) -> Iterator[bytes]:
    """Yield signed bodies from the mesh, while the caller removes their indexes from `missing`.

    A search is repeated for the remaining indexes, until one finds none of them.
    """
    timeout_seconds = MIN_SEARCH_TIMEOUT_SECONDS + SEARCH_SECONDS_PER_HOP * math.sqrt(node_count)
    abandoned = BitMap()
    while queried := missing - abandoned:
        while len(encode_set(queried)) > MAX_QUERY_BYTES:
            queried = BitMap(queried[: len(queried) // 2])
        token, starts = time.time_ns() // 1000, [0] * len(gateways)
        query, deadline = encode_set(queried), time.monotonic() + timeout_seconds
        while queried.intersect(missing) and time.monotonic() < deadline:
            previous_count = sum(starts)
            for number, gateway in enumerate(gateways):
                with suppress(NodeError):
                    search = EnrollmentSearch(token, query, starts[number])
                    page = poll_search(gateway.client, search)
                    starts[number] += len(page)
                    yield from page
            if sum(starts) > previous_count:
                deadline = time.monotonic() + timeout_seconds
            else:
                time.sleep(POLL_SECONDS)
        if queried <= missing:
            abandoned |= queried


class RevocationStatus(Enum):
    COMMITTED = auto()
    PENDING = auto()
    # No epoch followed, and the newest known one may predate the devices' admission.
    NOT_IN_ROSTER = auto()


def wait_for_revocations(gateways: Sequence[Gateway], changes: Sequence[bytes]) -> RevocationStatus:
    """Wait for an epoch that is newer than each gateway's `head`, and lacks the revoked voters.

    Only one response that also has the chain hash of `changes` proves that.
    """
    chain_hash = list_chain_hashes(changes)[-1].hex()
    deadline = time.monotonic() + COMMIT_TIMEOUT_SECONDS
    previous_epoch = max((gateway.head.epoch for gateway in gateways), default=0)
    status = RevocationStatus.PENDING
    while gateways and time.monotonic() < deadline:
        for gateway in gateways:
            with suppress(NodeError):
                page = gateway.client.get_changes(len(changes), limit=0)
                if page.parent_hash != chain_hash:
                    continue
                if page.revoked_voter_count == 0 and page.epoch > previous_epoch:
                    return RevocationStatus.COMMITTED
                if page.revoked_voter_count == 0 and page.epoch == previous_epoch:
                    status = RevocationStatus.NOT_IN_ROSTER
        time.sleep(POLL_SECONDS)
    return status


def create_clients(state: OperatorState, urls: Sequence[str]) -> list[NodeClient]:
    credentials = _read_credentials(state)
    return [NodeClient(url, *credentials) for url in urls]


def _read_credentials(state: OperatorState) -> tuple[str, Path]:
    """Return the read token and the path of the CA certificate."""
    token = files.decode_file(state.state_directory / files.API_TOKEN_FILE, bytes.decode).strip()
    return token, state.state_directory / files.CA_CERTIFICATE_FILE


def find_gateways(state: OperatorState, urls: Sequence[str] = ()) -> list[Gateway]:
    """Return some running nodes of this region, in the order of `urls` or else of nodes.json.

    If `urls` has none, return one that a node of another region reaches.
    """
    # The nodes of a wholly revoked region keep running until one of them gets that revocation.
    # Usually all have exited, so only GROUP_SIZE of them are tried.
    records = state.registry.nodes
    entries = state.entries or [r.entry for r in records[:: math.ceil(len(records) / GROUP_SIZE)]]
    urls = urls or [entry.api_url for entry in entries]
    history = read_authorities(state.state_directory)[0].history
    authority_hash, *successor_hashes = map(hash_certificate, history.certificates)
    region, foreign_urls, credentials = state.registry.region.name, {}, _read_credentials(state)

    def reach_node(url: str) -> Gateway | None:
        client = NodeClient(url, *credentials)
        try:
            head = client.get_changes(0, limit=0)
        except NodeError:
            return None
        if head.authority_hash != authority_hash:
            return None
        if head.successor_hashes != successor_hashes[: len(head.successor_hashes)]:
            raise OutdatedAuthorityError
        foreign_urls[head.region] = client.url
        return Gateway(client, head) if head.region == region else None

    urls = list(dict.fromkeys(urls))
    if gateways := select_nodes(urls, reach_node, lambda gateway: gateway.head.reaches_majority):
        return gateways
    for own_region, url in foreign_urls.items():
        with _FINDER_LOCK:
            finder = _get_route_finder(url, *credentials, own_region, history)
        if reached := finder.send_request(region, lambda client: client.get_changes(0, limit=0)):
            return [Gateway(*reached)]
    return []


@lru_cache(maxsize=GATEWAY_COUNT)
def _get_route_finder(
    url: str, token: str, ca_file: Path, own_region: str, history: AuthorityHistory
) -> RouteFinder:
    """The regions of one command share a search, until `ca_file` follows another `history`."""
    return RouteFinder(NodeClient(url, token, ca_file), own_region)
