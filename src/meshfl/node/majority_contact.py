"""Tells the operator's commands whether what they give to this node spreads through its region."""

from meshfl.host.host import Host
from meshfl.inspection.wire.messages import AbsencePage, AbsenceQuery
from meshfl.mesh.majority import has_majority
from meshfl.node.assembly import Node
from meshfl.node.http.mesh_queries import MeshQueries
from meshfl.protocol.settings import MAX_DEVICE_COUNT

_NEW_COUNT_QUERY = AbsenceQuery(MAX_DEVICE_COUNT - 1, max_age_seconds=0)


def reaches_majority(host: Host) -> bool:
    """Return whether the last wave of the host's tree has counted over half of the voters."""
    device = host.find_current_device()
    return device is not None and has_majority(device.waves, device.tree, device.get_head())


class MajorityCheck:
    """Field links are silent between rounds, so only a new wave shows a cut anywhere in a tree."""

    def __init__(self, node: Node, *, is_forwarded: bool) -> None:
        self._node, self._is_forwarded = node, is_forwarded
        self._queries = MeshQueries(node)

    async def poll_result(self) -> bool | None:
        """Like `reaches_majority`, for a wave that starts after the first call. None while pending.

        A forwarded request waits for the result, since each repetition crosses the mesh.
        """
        host = self._node.host
        while (device := host.find_current_device()) and reaches_majority(host):
            if not device.port.has_field_links:
                return True
            result, _ = await self._queries.poll_query(_NEW_COUNT_QUERY)
            if result is not None:
                return isinstance(result, AbsencePage) and result.has_majority
            if not self._is_forwarded:
                return None
        # A later command must not share a query that has started before this failure.
        self._queries = MeshQueries(self._node)
        return False
