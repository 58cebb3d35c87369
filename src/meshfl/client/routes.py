"""Finds the routes from a gateway to other regions, by a breadth-first search over their borders.

No node keeps a routing table. For example, a gateway in "west" names "north" and "south" as its
adjacent regions, and both name "east". If ("north", "east") fails, the search tries the other.
"""

import time
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import TypeVar

from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import AbsenceLookup, BorderLookup, DeviceLookup

# A node ends a query of the mesh after 300 s, and starts it again if its device has restarted.
LOOKUP_TIMEOUT_SECONDS = 600.0
# A gateway runs this many queries of the mesh at a time.
MAX_QUERY_COUNT = 8

Lookup = TypeVar("Lookup", DeviceLookup, AbsenceLookup, BorderLookup)


def wait_for_lookup(node: NodeClient, poll: Callable[[], Lookup]) -> Lookup:
    """`node` holds each request that is pending for a second."""
    deadline = time.monotonic() + LOOKUP_TIMEOUT_SECONDS
    while (lookup := poll()).status == "pending":
        if time.monotonic() > deadline:
            raise NodeError(node.url, f"no result within {LOOKUP_TIMEOUT_SECONDS:g} s")
    return lookup


def find_routes(
    gateway: NodeClient, own_region: str, regions: Collection[str]
) -> dict[str, NodeClient]:
    """Return a client for each of `regions` that the mesh connects to `gateway`."""
    reached: dict[str, NodeClient] = {}
    candidates = {own_region: [gateway]}
    with ThreadPoolExecutor(MAX_QUERY_COUNT // 2) as executor:
        while candidates and not reached.keys() >= set(regions):
            clients = {region: routes.pop(0) for region, routes in candidates.items()}
            results = executor.map(_list_adjacent_regions, clients.values())
            for (region, client), adjacent_regions in zip(clients.items(), results, strict=True):
                if adjacent_regions is not None:
                    reached[region] = client
                    for adjacent in adjacent_regions:
                        candidates.setdefault(adjacent, []).append(client.enter_region(adjacent))
            candidates = {
                r: routes for r, routes in candidates.items() if routes and r not in reached
            }
    return {region: client for region, client in reached.items() if region in regions}


def _list_adjacent_regions(client: NodeClient) -> list[str] | None:
    """Return None if the region does not answer. One without a proposer leads nowhere."""
    with suppress(NodeError):
        return wait_for_lookup(client, client.poll_adjacent_regions).regions
    return None
