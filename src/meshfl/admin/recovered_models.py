"""Chooses the surviving model that each cluster of a new generation begins at."""

import math
from collections.abc import Iterator, Mapping, Sequence

from meshfl.admin.registry import Generation, SourceEpoch
from meshfl.admin.survivors import Survivor, find_saved_model, limit_models, open_state_stores
from meshfl.archive import layout
from meshfl.errors import InputError
from meshfl.membership.generation_plan import format_generation_prefix
from meshfl.protocol.policy import LinkedDirective, Policy, Rollback, Withdrawal
from meshfl.protocol.records import Version, get_cluster_number

# A version number and its model.
Source = tuple[int, bytes]


def format_cluster_prefix(generation: Generation) -> str:
    region_key = generation.fleet_id.partition(":")[2]
    return format_generation_prefix(region_key and region_key + "-", generation.fleet_id)


def select_source(
    head: Version,
    policy: Policy,
    survivors: Sequence[Survivor],
    generations: Sequence[Generation],
    directives: Mapping[int, LinkedDirective],
) -> Source | None:
    return next(filter(None, _list_sources(head, policy, survivors, generations, directives)), None)


def _list_sources(
    head: Version,
    policy: Policy,
    survivors: Sequence[Survivor],
    generations: Sequence[Generation],
    directives: Mapping[int, LinkedDirective],
) -> Iterator[Source | None]:
    """Yield the candidates in descending preference."""
    # An earlier recovery may have lacked the disks that hold the model under a former identifier.
    heads = [head, *_list_renamed_heads(head, survivors, generations)]
    for item in reversed(policy.rollbacks):
        if item.state == "pending" and any(item.cluster_id == h.cluster_id for h in heads):
            yield _find_version(survivors, item.cluster_id, item.version)
    if head.round == 0:
        yield _find_origin(head, policy, survivors, generations)
    for chain_head in heads:
        source = _find_unwithdrawn(chain_head, policy, survivors)
        if source and (chain_head is head or source[0] >= policy.min_version):
            if source[0] < chain_head.version:
                _check_recorded_rollbacks(chain_head.cluster_id, source[0], policy, directives)
            yield source


def _find_unwithdrawn(
    head: Version, policy: Policy, survivors: Sequence[Survivor]
) -> Source | None:
    """Return the newest model of the cluster that no rollback has withdrawn.

    After a rollback from version 4 to version 2, the order is ..., 6, 5, 2, 1.
    """
    source = _find_newest(survivors, head.cluster_id)
    # A disk that has lost its device states can have versions after the newest surviving epoch.
    if source is None or source[0] <= head.version:
        source = _find_head(survivors, head) or source
    max_version = math.inf
    for withdrawal in reversed(policy.withdrawals):
        # A later rollback may have returned to a version from before this one.
        is_ancestor = withdrawal.last_version < max_version
        # It may have been committed under another identifier, after a generation.
        is_ancestor &= get_cluster_number(withdrawal.cluster_id) == get_cluster_number(
            head.cluster_id
        )
        if is_ancestor and source and source[0] <= withdrawal.last_version:
            max_version = withdrawal.target_version
            if source[0] > max_version:
                source = _find_newest(survivors, head.cluster_id, max_version)
    return source


def _check_recorded_rollbacks(
    cluster_id: str, version: int, policy: Policy, directives: Mapping[int, LinkedDirective]
) -> None:
    """Raise an InputError if a rollback of an earlier release may have withdrawn `version`."""
    first_recorded = policy.first_recorded_rollback
    for sequence, linked in directives.items():
        if (
            sequence < (policy.change_count if first_recorded is None else first_recorded)
            and isinstance(rollback := linked.directive, Rollback)
            and rollback.cluster_id == cluster_id
            and rollback.version < version
        ):
            raise InputError(
                f"the newest surviving model of {cluster_id} is version {version}, which the "
                f"rollback to version {rollback.version} may have withdrawn: releases up to 0.4.0 "
                f"did not record that; pass --train-from {cluster_id}=VERSION with this or another "
                "version that `meshfl export --data-dir` lists"
            )


def list_taken_rollbacks(
    cluster_id: str, source_version: int | None, generations: Sequence[Generation]
) -> list[Withdrawal]:
    """Return the withdrawal of a pending rollback whose target a recovery has selected."""
    return [
        Withdrawal(former_id, version, generations[-1].first_epoch)
        for generation in generations
        if generation.source
        for former_id, versions in generation.source.rollback_versions.items()
        for version in versions
        if version == source_version
        and get_cluster_number(former_id) == get_cluster_number(cluster_id)
    ][:1]


def _list_renamed_heads(
    head: Version, survivors: Sequence[Survivor], generations: Sequence[Generation]
) -> list[Version]:
    """Return a head for each former identifier of the cluster of `head`, newest first.

    Only the records list those from before a `recover --destroyed`, and without their last version.
    """
    ranked = {f.cluster_id: (epoch.number, f) for epoch, f in _list_former_heads(head, generations)}
    epochs = (s.epoch for s in survivors if head.cluster_id in s.epoch.cluster_indexes)
    for former_id in {key for epoch in epochs for key, _ in epoch.record.final_rounds}:
        is_renamed = get_cluster_number(former_id) == get_cluster_number(head.cluster_id)
        if is_renamed and (source := _find_newest(survivors, former_id)):
            ranked.setdefault(former_id, (source[0], Version(former_id, head.version)))
    return [former for _, former in sorted(ranked.values(), key=lambda pair: -pair[0])]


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
            source = next(filter(None, sources), None)
            # Unless it is another saved version, the model of `head` may be one of `versions`.
            if source or not _is_saved(survivors, former.cluster_id, head.model_hash):
                return source
        source = _find_newest(survivors, former.cluster_id)
        if source and source[0] >= max(1, former.version, policy.min_version):
            return source
        if former.round:
            break
    return None


def _is_saved(survivors: Sequence[Survivor], cluster_id: str, model_hash: bytes) -> bool:
    return any(
        (stored.version.cluster_id, stored.version.model_hash) == (cluster_id, model_hash)
        for _, store in open_state_stores(survivors)
        for stored in layout.list_versions(store)
    )


def _find_head(survivors: Sequence[Survivor], head: Version) -> Source | None:
    for _, store in open_state_stores(survivors if head.model_hash else ()):
        if model := layout.read_candidate_model(store, head.model_hash):
            return head.version, model
    return None


def find_rollback_model(
    survivors: Sequence[Survivor], cluster_id: str, version: int
) -> bytes | None:
    """A generation may have renamed the cluster since `version`, whose number is unique in it."""
    known_ids = {key for survivor in survivors for key in survivor.newest_models}
    number = get_cluster_number(cluster_id)
    former_ids = sorted(
        key for key in known_ids - {cluster_id} if get_cluster_number(key) == number
    )
    models = (find_saved_model(survivors, key, version) for key in (cluster_id, *former_ids))
    return next(filter(None, models), None)


def _find_version(survivors: Sequence[Survivor], cluster_id: str, version: int) -> Source | None:
    model = find_rollback_model(survivors, cluster_id, version)
    return (version, model) if model else None


def _find_newest(
    survivors: Sequence[Survivor], cluster_id: str, max_version: int | None = None
) -> Source | None:
    sources = (limit_models(s, max_version).newest_models.get(cluster_id) for s in survivors)
    return max(filter(None, sources), default=None)
