"""What the nodes have stored about each cluster: its newest versions and its typical day."""

from contextlib import suppress

import safetensors.numpy
from msgspec import Struct

from meshfl.client.fleet import Summaries, sort_by_epoch
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import ClusterInfo, FleetInfo, NodeSummary, SavedVersion
from meshfl.learning.linear import decode_profile

MAX_CHAIN_LENGTH = 48


class ChainLink(Struct, frozen=True):
    version: int
    round: int
    model_hash: str
    validation_loss: float | None
    witnesses: list[str]


class ClusterDetails(Struct, frozen=True):
    chain: list[ChainLink] = []
    # A working day and a weekend day, by time of day; None unless the model is the linear one.
    typical_days: list[list[float]] | None = None
    # The model that `typical_days` is from.
    model_hash: str = ""


def fetch_details(
    fleet: FleetInfo, summaries: Summaries, known: dict[str, ClusterDetails]
) -> dict[str, ClusterDetails]:
    """Ask one node of each cluster. A cluster without a responding node keeps what is `known`."""
    sources = find_sources(summaries)
    versions: dict[NodeClient, list[SavedVersion]] = {}
    details = {}
    for cluster in fleet.clusters:
        previous = known.get(cluster.cluster_id, ClusterDetails())
        typical_days, model_hash, saved = previous.typical_days, previous.model_hash, []
        if cluster.cluster_id in sources:
            node, served_hash = sources[cluster.cluster_id]
            with suppress(NodeError):
                if node not in versions:
                    versions[node] = node.list_versions(
                        limit=MAX_CHAIN_LENGTH * len(fleet.clusters)
                    )
                saved = versions[node]
                if served_hash != model_hash:
                    typical_days, model_hash = (
                        read_typical_days(node.get_model(served_hash)),
                        served_hash,
                    )
        chain = extend_chain(previous.chain, cluster, saved)
        details[cluster.cluster_id] = ClusterDetails(chain, typical_days, model_hash)
    return details


def find_sources(summaries: Summaries) -> dict[str, tuple[NodeClient, str]]:
    """Return, by cluster, the most current node that serves a model of it, and the hash."""
    sources: dict[str, tuple[NodeClient, str]] = {}
    for node in sort_by_epoch(summaries):
        summary = summaries[node]
        assert isinstance(summary, NodeSummary)
        for group in summary.groups:
            if group.serving:
                sources.setdefault(group.serving.cluster_id, (node, group.serving.model_hash))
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
    by_version = {link.version: link for link in links}
    return [by_version[version] for version in sorted(by_version)[-MAX_CHAIN_LENGTH:]]


def read_typical_days(model: bytes) -> list[list[float]] | None:
    parameters = safetensors.numpy.load(model)
    if not {"profile", "moments"} <= parameters.keys():
        return None
    return [day.tolist() for day in decode_profile(parameters).astype(float).round(3)]
