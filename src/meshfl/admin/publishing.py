"""Sends the operator's signed changes to running nodes."""

from bisect import bisect_right
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from itertools import accumulate

from msgspec import json

from meshfl.admin.registry import OperatorState
from meshfl.client.node import CHANGES_PATH, NodeClient, NodeError
from meshfl.client.schema import ChangeReceipt
from meshfl.node import config as files

PUBLISH_NODE_COUNT = 16
# A node verifies about this much of small changes within the request's timeout.
PUBLISH_BATCH_BYTES = 100_000


def publish_changes(state: OperatorState, urls: Sequence[str] = ()) -> list[str]:
    """Send the changes to some running nodes. Return the URLs of those that stored them all."""
    urls = urls or [entry.api_url for entry in state.entries]
    token = files.decode_file(state.state_directory / files.API_TOKEN_FILE, bytes.decode).strip()
    ca_file = state.state_directory / files.CA_CERTIFICATE_FILE
    with ThreadPoolExecutor(PUBLISH_NODE_COUNT) as executor:
        for start in range(0, len(urls), PUBLISH_NODE_COUNT):
            group = [
                NodeClient(url, token, ca_file) for url in urls[start : start + PUBLISH_NODE_COUNT]
            ]
            results = executor.map(lambda node: _send_changes(node, state.registry.changes), group)
            if reached := [node.url for node, sent in zip(group, results, strict=True) if sent]:
                return reached
    return []


def _send_changes(client: NodeClient, changes: list[bytes]) -> bool:
    def post_batch(batch: list[bytes]) -> int:
        response = client.send_request("POST", CHANGES_PATH, json.encode(batch))
        return json.decode(response, type=ChangeReceipt).change_count

    try:
        # The newest change is usually the only one that the node lacks.
        start, offsets = post_batch(changes[-1:]), [0, *accumulate(map(len, changes))]
        while start < len(changes):
            stop = max(bisect_right(offsets, offsets[start] + PUBLISH_BATCH_BYTES) - 1, start + 1)
            post_batch(changes[start:stop])
            start = stop
    except NodeError as error:
        if error.status == HTTPStatus.BAD_REQUEST:
            raise
        return False
    return True
