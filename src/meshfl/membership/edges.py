"""A device's edges in the similarity graph: its tree links, weighted by the two signatures.

A device sends its signature to each new parent, which answers with its own. Other links are left
out, since on a radio their first message would cost a handshake.

Gossip needs the edges of every device, with local steps or on field links. Otherwise they only give
each cluster's conductance, and a sample of the members asks all of its tree links.
"""

from collections.abc import Mapping
from typing import NamedTuple

from meshfl.clustering.assignment import measure_edges
from meshfl.membership.membership import Membership
from meshfl.membership.wire.messages import Signature
from meshfl.protocol.draws import draw_integer
from meshfl.protocol.effects import Port
from meshfl.protocol.records import Epoch
from meshfl.protocol.tree_view import TreeView
from meshfl.protocol.wire import NO_DEVICE

# Members that measure their edges; up to twice as many, and all in a smaller cluster. The standard
# error of a conductance of 0.1 is then about 0.015. Each costs 50 us.
EDGE_SAMPLE_SIZE = 256


class EdgeWeights(NamedTuple):
    # The weight of the edges that leave the device's cluster, and of all its edges.
    cut_weight: float
    volume: float
    # The weight of the edge to each neighbor in the device's cluster.
    peers: Mapping[int, float]


_NO_WEIGHTS = EdgeWeights(0.0, 0.0, {})


class SimilarityEdges:
    __slots__ = (
        "_informed_parent",
        "_membership",
        "_port",
        "_signatures",
        "_tree",
        "_weights",
        "_weights_key",
        "is_measuring",
    )

    def __init__(self, port: Port, tree: TreeView, membership: Membership) -> None:
        self.is_measuring = False
        self._port = port
        self._tree = tree
        self._membership = membership
        # By neighbor. Each new entry evicts those of former tree links.
        self._signatures: dict[int, bytes] = {}
        # The parent when the device last sent its signature.
        self._informed_parent = NO_DEVICE
        # The partition and the cluster for which _weights is valid.
        self._weights_key: tuple[bytes, str | None] | None = None
        self._weights = _NO_WEIGHTS

    def handle_own_signature(self) -> None:
        self._weights_key = None
        if (signature := self._membership.signature) is not None and self._signatures:
            children = [child for child in self._tree.children if child in self._signatures]
            self._port.multicast(children, Signature(signature, needs_reply=False))
        if self._informed_parent != NO_DEVICE or self._tree.parent in self._signatures:
            self._inform_parent()

    def exchange_signatures(self, epoch: Epoch, needs_all_edges: bool) -> None:
        """Call in each collect wave, once its `epoch` is the head."""
        membership = self._membership
        self.is_measuring = needs_all_edges
        if membership.cluster_mask and not needs_all_edges:
            member_count = epoch.record.clusters[membership.cluster_index].member_count
            draw = draw_integer(self._port.index, 0)
            self.is_measuring = not draw % (member_count // EDGE_SAMPLE_SIZE or 1)
        if not self.is_measuring or self._informed_parent == self._tree.parent:
            return
        self._inform_parent()
        if membership.signature is not None and not needs_all_edges:
            children = [child for child in self._tree.children if child not in self._signatures]
            self._port.multicast(children, Signature(membership.signature, needs_reply=True))

    def _inform_parent(self) -> None:
        parent = self._informed_parent = self._tree.parent
        if (signature := self._membership.signature) is not None:
            self._port.send(parent, Signature(signature, parent not in self._signatures))

    def handle_signature(self, source: int, message: Signature) -> None:
        tree, signatures = self._tree, self._signatures
        for neighbor in signatures.keys() - tree.children.keys() - {tree.parent}:
            del signatures[neighbor]
        signatures[source], self._weights_key = message.signature, None
        if message.needs_reply and (signature := self._membership.signature) is not None:
            self._port.send(source, Signature(signature, needs_reply=False))

    def get_weights(self, epoch: Epoch) -> EdgeWeights:
        key = epoch.record.partition_hash, self._membership.cluster_id
        if key != self._weights_key:
            self._weights_key, self._weights = key, self._measure_weights(epoch)
        return self._weights

    def list_peers(self, epoch: Epoch) -> Mapping[int, float]:
        return (self.get_weights(epoch) if self.is_measuring else _NO_WEIGHTS).peers

    def _measure_weights(self, epoch: Epoch) -> EdgeWeights:
        signature, cluster_id = self._membership.signature, self._membership.cluster_id
        # A device that still trains for `epoch` may have joined a cluster of a later partition.
        is_member = cluster_id in epoch.cluster_indexes
        if signature is None or cluster_id is None or not is_member or not self._signatures:
            return _NO_WEIGHTS
        neighbors = list(self._signatures)
        cut_weight, volume, weights = measure_edges(
            epoch.partition, signature, cluster_id, list(self._signatures.values())
        )
        peers = {neighbors[index]: weight for index, weight in weights.items()}
        return EdgeWeights(cut_weight, volume, peers)
