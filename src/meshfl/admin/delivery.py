"""Sends a region's signed changes to its nodes, and states what their receipts prove.

Invariant: a change counts as spreading only if one receipt shows that a node has stored it, and is
in contact with a majority. For example, a request across a border may end at a device that is cut
off from its own region. The upload is then repeated, since the next may take another border link.
"""

import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from enum import Enum, auto
from functools import partial
from http import HTTPStatus

from meshfl.admin.gateways import GATEWAY_COUNT, Gateway
from meshfl.admin.registry import OperatorState
from meshfl.client.enrollments import post_bodies
from meshfl.client.node import NodeError
from meshfl.client.schema import ChangeReceipt
from meshfl.node.changes import list_chain_hashes, skip_verification
from meshfl.node.enrollment_store import HOLDER_COUNT
from meshfl.node.enrollments import open_body, sign_body

# If one of two border devices is cut off, all attempts end there in 1 of 1,000 uploads.
ATTEMPT_COUNT = 10
# The attempts also outlast the repair of a tree on stream links.
RETRY_SECONDS = 1.0
# On field links, each receipt without a majority takes a census at 3 border devices in turn. No
# further one is requested after this time.
MINORITY_RETRY_TIMEOUT_SECONDS = 15.0


class Outcome(Enum):
    SPREADING = auto()
    # Only nodes without contact to a majority, or that the changes stop, have stored the changes.
    ISOLATED = auto()
    # The region was reached, but no node confirmed them.
    UNCONFIRMED = auto()
    UNREACHED = auto()


@dataclass(frozen=True)
class Delivery:
    outcome: Outcome = Outcome.UNREACHED
    # The nodes that have stored the changes, and the bodies of their enrollments.
    urls: list[str] = field(default_factory=list)
    error: NodeError | None = None
    # Set if the first node has another change with this number. No other node was then tried.
    conflict_sequence: int | None = None

    @property
    def is_interrupted(self) -> bool:
        return self.outcome is Outcome.UNCONFIRMED and self.conflict_sequence is None


def deliver_changes(
    state: OperatorState, gateways: Sequence[Gateway], *, needs_majority: bool = False
) -> Delivery:
    """One node accepts the changes before any other gets them, so it orders concurrent commands.

    With `needs_majority`, the upload to that node is repeated until one reaches a majority.
    """
    if not gateways:
        return Delivery()
    changes = state.registry.changes
    results = [
        first := upload_changes(gateways[0], changes, ATTEMPT_COUNT if needs_majority else 1)
    ]
    if isinstance(first, NodeError) and first.status == HTTPStatus.BAD_REQUEST:
        with suppress(NodeError):
            gateway = gateways[0].reload_head()
            common_count = gateway.count_common_changes(list_chain_hashes(changes))
            if common_count < min(gateway.head.change_count, len(changes)):
                return Delivery(Outcome.UNCONFIRMED, [], first, common_count)
    is_spreading = isinstance(first, ChangeReceipt) and first.reaches_majority
    upload = partial(upload_changes, changes=changes, confirms_majority=not is_spreading)
    with ThreadPoolExecutor(GATEWAY_COUNT) as executor:
        results += executor.map(upload, gateways[1:])
    pairs = zip(gateways, results, strict=True)
    receipts = [(g, result) for g, result in pairs if isinstance(result, ChangeReceipt)]
    if not receipts:
        return Delivery(Outcome.UNCONFIRMED, [], first if isinstance(first, NodeError) else None)
    receipts.sort(key=lambda pair: not pair[1].reaches_majority)
    informed = [gateway for gateway, _ in receipts]
    if error := _send_bodies(state, informed):
        return Delivery(Outcome.UNCONFIRMED, [], error)
    outcome = Outcome.SPREADING if receipts[0][1].reaches_majority else Outcome.ISOLATED
    return Delivery(outcome, [gateway.client.url for gateway in informed])


def upload_changes(
    gateway: Gateway,
    changes: Sequence[bytes],
    attempt_count: int = 1,
    *,
    confirms_majority: bool = True,
) -> ChangeReceipt | NodeError:
    """Return the best receipt, or else the last error."""
    chain_hashes, receipt = list_chain_hashes(changes), None
    deadline = time.monotonic() + MINORITY_RETRY_TIMEOUT_SECONDS
    while True:
        attempt_count -= 1
        try:
            start = gateway.count_common_changes(chain_hashes)
            receipt = gateway.upload_changes(changes, start, confirms_majority=confirms_majority)
            if receipt.reaches_majority or not attempt_count or time.monotonic() > deadline:
                return receipt
        except NodeError as error:
            # With this status, the upload has reached a node that lacks earlier changes.
            if error.status != HTTPStatus.CONFLICT or not attempt_count:
                return receipt or error
        time.sleep(RETRY_SECONDS)
        with suppress(NodeError):
            gateway = gateway.reload_head()


def _send_bodies(state: OperatorState, gateways: Sequence[Gateway]) -> NodeError | None:
    """Post the unpublished bodies to a few gateways. Return an error if none has stored all."""
    registry, stored_count, last_error = state.registry, 0, None
    indexes = sorted(registry.enrollments.keys() & registry.unpublished_enrollments)
    if not indexes:
        return None
    # A node's API accepts only the newest authority.
    bodies = [open_body(registry.enrollments[index], skip_verification) for index in indexes]
    signed = [sign_body(b, b.sequence, b.chain_hash, state.authority.sign_payload) for b in bodies]
    for gateway in gateways:
        if stored_count < HOLDER_COUNT:
            try:
                post_bodies(gateway.client, signed)
                stored_count += 1
            except NodeError as error:
                last_error = error
    if not stored_count:
        return last_error
    registry.unpublished_enrollments = []
    # On a full disk, the next command sends them again.
    with suppress(OSError):
        state.save_registry()
    return None
