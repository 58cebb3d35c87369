"""Chooses the surviving model that each cluster of a new generation begins at."""

from collections.abc import Iterator, Sequence

from meshfl.admin.registry import Generation, SourceEpoch
from meshfl.admin.survivors import Survivor, find_saved_model, open_state_stores
from meshfl.host import archive
from meshfl.protocol.policy import Policy
from meshfl.protocol.records import Version, get_cluster_number

# A version number and its model.
Source = tuple[int, bytes]


def format_cluster_prefix(generation: Generation) -> str:
    return f"g{generation.fleet_id[:8]}-"


def select_source(
    head: Version, policy: Policy, survivors: Sequence[Survivor], generations: Sequence[Generation]
) -> Source | None:
    return next(filter(None, _list_sources(head, policy, survivors, generations)), None)


def _list_sources(
    head: Version, policy: Policy, survivors: Sequence[Survivor], generations: Sequence[Generation]
) -> Iterator[Source | None]:
    """Yield the candidates in descending preference."""
    rollback = policy.get_rollback(head.cluster_id)
    for item in reversed(policy.rollbacks):
        if item.cluster_id == head.cluster_id and item.state == "pending":
            yield _find_version(survivors, head.cluster_id, item.version)
    if head.round == 0:
        yield _find_origin(head, policy, survivors, generations)
    yield _find_head(survivors, head)
    if rollback and rollback.state == "committed":
        # The newest model of an older disk may be the one that the operator has withdrawn.
        informed = [s for s in survivors if rollback in s.epoch.record.policy.rollbacks]
        yield _find_newest(informed, head.cluster_id)
        yield _find_version(survivors, head.cluster_id, rollback.version)
    yield _find_newest(survivors, head.cluster_id)
    # An earlier recovery may have lacked the disks that hold the model under a former identifier.
    for _, former in _list_former_heads(head, generations):
        source = _find_head(survivors, former) or _find_newest(survivors, former.cluster_id)
        yield source if source and source[0] >= policy.min_version else None


def _list_former_heads(
    head: Version, generations: Sequence[Generation]
) -> Iterator[tuple[SourceEpoch, Version]]:
    """Yield the heads that earlier recoveries continued for the cluster of `head`, newest first."""
    for generation in reversed(generations):
        if source_epoch := generation.source:
            prefix = format_cluster_prefix(generation)
            for former in source_epoch.heads:
                if prefix + get_cluster_number(former.cluster_id) == head.cluster_id:
                    head = former
                    yield source_epoch, former


def _find_origin(
    head: Version, policy: Policy, survivors: Sequence[Survivor], generations: Sequence[Generation]
) -> Source | None:
    """Select the model of round 0 again, since the earlier recovery may have read fewer disks."""
    for source_epoch, former in _list_former_heads(head, generations):
        if versions := source_epoch.rollback_versions.get(former.cluster_id):
            sources = (_find_version(survivors, former.cluster_id, number) for number in versions)
            return next(filter(None, sources), None)
        source = _find_newest(survivors, former.cluster_id)
        if source and source[0] >= max(1, former.version, policy.min_version):
            return source
        if former.round:
            break
    return None


def _find_head(survivors: Sequence[Survivor], head: Version) -> Source | None:
    for _, store in open_state_stores(survivors if head.model_hash else ()):
        if model := archive.read_model(store, head.model_hash):
            return head.version, model
    return None


def _find_version(survivors: Sequence[Survivor], cluster_id: str, version: int) -> Source | None:
    model = find_saved_model(survivors, cluster_id, version)
    return (version, model) if model else None


def _find_newest(survivors: Sequence[Survivor], cluster_id: str) -> Source | None:
    sources = (survivor.newest_models.get(cluster_id) for survivor in survivors)
    return max(filter(None, sources), default=None)
