"""What the nodes have stored about each cluster: its newest versions and its typical day."""

import math
import time
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from functools import cache
from itertools import islice

import safetensors.numpy
from msgspec import Struct
from msgspec.structs import replace

from meshfl.client.fleet import Summaries, sort_by_epoch
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import ClusterInfo, FleetInfo, NodeSummary, SavedVersion
from meshfl.learning.linear import decode_profile

MAX_CHAIN_LENGTH = 48
MAX_SEARCHED_NODES_PER_POLL = 4
# A search of the mesh costs airtime, so only a failed one is repeated, after this long.
MESH_SEARCH_RETRY_SECONDS = 900.0


class ChainLink(Struct, frozen=True):
    version: int
    round: int
    model_hash: str
    validation_loss: float | None
    # Empty if no queried node has witnessed the version. It may still be saved on others.
    witnesses: list[str]


class ClusterDetails(Struct, frozen=True):
    chain: list[ChainLink] = []
    # A working day and a weekend day, by time of day; None unless the model is the linear one.
    typical_days: list[list[float]] | None = None
    # The model that `typical_days` is from.
    model_hash: str = ""


class ClusterTracker:
    def __init__(self) -> None:
        # Each update replaces the dictionary, so that a snapshot can keep it.
        self.details: dict[str, ClusterDetails] = {}
        self._searched_nodes: dict[str, set[NodeClient]] = defaultdict(set)
        self._mesh_search_time = -math.inf

    def update_details(self, fleet: FleetInfo, summaries: Summaries) -> None:
        """Ask one node of each cluster. A cluster without a responding node keeps its details."""
        sources = find_sources(summaries)
        limit = MAX_CHAIN_LENGTH * len(fleet.clusters)
        list_newest_versions = cache(lambda node: node.list_versions(limit=limit))
        updated = {}
        for cluster in fleet.clusters:
            details, saved = self.details.get(cluster.cluster_id, ClusterDetails()), []
            # A node without members may have witnessed the cluster's versions.
            nodes = sources[cluster.cluster_id] or dict.fromkeys(summaries, cluster.model_hash)
            for node, served_hash in islice(nodes.items(), 1):
                with suppress(NodeError):
                    saved = list_newest_versions(node)
                    if served_hash not in ("", details.model_hash):
                        typical_days = read_typical_days(node.get_model(served_hash))
                        details = ClusterDetails(details.chain, typical_days, served_hash)
            chain = extend_chain(details.chain, cluster, saved)
            chain = self._complete_chain(chain, cluster, fleet.epoch, [*nodes, *summaries])
            updated[cluster.cluster_id] = replace(details, chain=chain)
        if summaries and any(
            lacks_versions(updated[c.cluster_id].chain, c, fleet.epoch) for c in fleet.clusters
        ):
            saved = self._search_mesh(sort_by_epoch(summaries)[0])
            for cluster in fleet.clusters:
                details = updated[cluster.cluster_id]
                chain = extend_chain(details.chain, cluster, saved)
                updated[cluster.cluster_id] = replace(details, chain=chain)
        self.details = updated

    def _search_mesh(self, node: NodeClient) -> list[SavedVersion]:
        """Return the versions of witnesses on other nodes, if a search is due."""
        saved: list[SavedVersion] = []
        if time.monotonic() >= self._mesh_search_time:
            self._mesh_search_time = time.monotonic() + MESH_SEARCH_RETRY_SECONDS
            with suppress(NodeError):
                saved, self._mesh_search_time = node.list_fleet_versions(MAX_CHAIN_LENGTH), math.inf
        return saved

    def _complete_chain(
        self, chain: list[ChainLink], cluster: ClusterInfo, epoch: int, nodes: Iterable[NodeClient]
    ) -> list[ChainLink]:
        """Ask each of `nodes` once for missing versions, which may be old or saved elsewhere."""
        searched = self._searched_nodes[cluster.cluster_id]
        for node in islice((n for n in nodes if n not in searched), MAX_SEARCHED_NODES_PER_POLL):
            if not lacks_versions(chain, cluster, epoch):
                break
            searched.add(node)
            with suppress(NodeError):
                saved = node.list_versions(limit=MAX_CHAIN_LENGTH, cluster_id=cluster.cluster_id)
                chain = extend_chain(chain, cluster, saved)
        return chain


def lacks_versions(chain: list[ChainLink], cluster: ClusterInfo, epoch: int) -> bool:
    """Return whether `chain` lacks a save. The version of the newest `epoch` may have none yet."""
    known_count = sum(bool(link.witnesses) or link.version == epoch for link in chain)
    return known_count < min(cluster.round, MAX_CHAIN_LENGTH)


def find_sources(summaries: Summaries) -> dict[str, dict[NodeClient, str]]:
    """Return, by cluster, the nodes that serve a model of it and its hash, most current first."""
    sources: dict[str, dict[NodeClient, str]] = defaultdict(dict)
    for node in sort_by_epoch(summaries):
        summary = summaries[node]
        assert isinstance(summary, NodeSummary)
        for group in summary.groups:
            if group.serving:
                sources[group.serving.cluster_id].setdefault(node, group.serving.model_hash)
    return sources


def extend_chain(
    chain: list[ChainLink], cluster: ClusterInfo, saved: list[SavedVersion]
) -> list[ChainLink]:
    def build_link(record: ClusterInfo | SavedVersion, witnesses: list[str]) -> ChainLink:
        return ChainLink(
            record.version, record.round, record.model_hash, record.validation_loss, witnesses
        )

    links = [
        *([build_link(cluster, [])] if cluster.round else []),
        *chain,
        *(build_link(v, v.witnesses) for v in saved if v.cluster_id == cluster.cluster_id),
    ]
    links.sort(key=lambda link: bool(link.witnesses))
    by_version = {link.version: link for link in links}
    return [by_version[version] for version in sorted(by_version)[-MAX_CHAIN_LENGTH:]]


def read_typical_days(model: bytes) -> list[list[float]] | None:
    parameters = safetensors.numpy.load(model)
    if not {"profile", "moments"} <= parameters.keys():
        return None
    return [day.tolist() for day in decode_profile(parameters).astype(float).round(3)]
