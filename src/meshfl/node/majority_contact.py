"""Tells the operator's commands whether what they give to this node spreads through its region."""

import asyncio
from collections.abc import Sequence

from meshfl.host.host import Host
from meshfl.inspection.wire.messages import AbsencePage, AbsenceQuery
from meshfl.mesh.majority import has_majority
from meshfl.node.assembly import Node
from meshfl.node.http.mesh_queries import MeshQueries
from meshfl.node.transport.change_driver import PeerSession
from meshfl.protocol.settings import MAX_DEVICE_COUNT

# A field link is down after this time without an acknowledgment.
DELIVERY_TIMEOUT_SECONDS = 10.0
DELIVERY_POLL_SECONDS = 0.02
_NEW_COUNT_QUERY = AbsenceQuery(MAX_DEVICE_COUNT - 1, max_age_seconds=0)


def reaches_majority(host: Host) -> bool:
    """Return whether the last wave of the host's tree has counted over half of the voters."""
    device = host.find_current_device()
    return device is not None and has_majority(device.waves, device.tree, device.get_head())


async def wait_for_peers(node: Node, sessions: Sequence[PeerSession]) -> bool:
    """Return whether there are any, and each has acknowledged the changes or has been closed."""
    exchange, get_time = node.transport.change_driver.exchange, node.driver.get_time
    deadline = get_time() + DELIVERY_TIMEOUT_SECONDS
    while any(key in exchange.peers and not exchange.has_same_chain(key) for key in sessions):
        if get_time() > deadline:
            return False
        await asyncio.sleep(DELIVERY_POLL_SECONDS)
    return bool(sessions)


class MajorityCheck:
    """Field links are silent between rounds, so only a new wave shows a cut anywhere in a tree."""

    def __init__(self, node: Node, *, is_forwarded: bool) -> None:
        self._host, self._queries = node.host, MeshQueries(node, is_forwarded=is_forwarded)

    async def poll_result(self) -> bool | None:
        """Like `reaches_majority`, for a wave that starts after the first call. None while pending.

        The node's own state decides nothing meanwhile, since the query may start a failover.
        """
        if (device := self._host.find_current_device()) is None or not device.port.has_field_links:
            return reaches_majority(self._host)
        if (result := (await self._queries.poll_query(_NEW_COUNT_QUERY))[0]) is None:
            return None
        if not (isinstance(result, AbsencePage) and result.has_majority):
            return False
        # Release 0.5.0 omits `has_majority`, which then is True.
        return result.has_quorum or reaches_majority(self._host)
