"""Chooses the surviving model that each cluster of a new generation begins at."""

from collections.abc import Iterator, Mapping, Sequence

from meshfl.admin.registry import Generation, SourceEpoch
from meshfl.admin.survivors import Survivor, find_saved_model, open_state_stores
from meshfl.archive import layout
from meshfl.protocol.policy import LinkedDirective, Policy, Rollback
from meshfl.protocol.records import Version, get_cluster_number

# A version number and its model.
Source = tuple[int, bytes]


def format_cluster_prefix(generation: Generation) -> str:
    return f"g{generation.fleet_id[:8]}-"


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
    for item in reversed(policy.rollbacks):
        if item.cluster_id == head.cluster_id and item.state == "pending":
            yield _find_version(survivors, head.cluster_id, item.version)
    if head.round == 0:
        yield _find_origin(head, policy, survivors, generations)
    yield _find_head(survivors, head)
    for item in reversed(policy.rollbacks):
        if item.cluster_id == head.cluster_id and item.state == "committed":
            # The newest model of an older disk may be the one that the operator has withdrawn.
            directive = Rollback(item.cluster_id, item.version)
            sequences = [n for n, linked in directives.items() if linked.directive == directive]
            sequence = max((n for n in sequences if n < policy.change_count), default=-1)
            informed = [
                survivor
                for survivor in survivors
                if item in (known := survivor.epoch.record.policy).rollbacks
                and known.change_count > sequence
            ]
            yield _find_after_rollback(item, informed, survivors)
    yield _find_unwithdrawn(head.cluster_id, policy, survivors, directives)
    # An earlier recovery may have lacked the disks that hold the model under a former identifier.
    for _, former in _list_former_heads(head, generations):
        source = _find_head(survivors, former) or _find_unwithdrawn(
            former.cluster_id, policy, survivors, directives
        )
        yield source if source and source[0] >= policy.min_version else None


def _find_unwithdrawn(
    cluster_id: str,
    policy: Policy,
    survivors: Sequence[Survivor],
    directives: Mapping[int, LinkedDirective],
) -> Source | None:
    """Return the newest model, avoiding those that a signed rollback may have withdrawn.

    A later rollback erases the outcome of a finished one, which then counts as committed.
    """
    rollbacks = {
        sequence: linked.directive
        for sequence, linked in directives.items()
        if isinstance(linked.directive, Rollback) and linked.directive.cluster_id == cluster_id
    }

    def get_state(known: Policy, sequence: int) -> str:
        if sequence >= known.change_count or not known.follows_chain(directives):
            return "pending"
        rollback = rollbacks[sequence]
        if any(sequence < n < known.change_count and r == rollback for n, r in rollbacks.items()):
            # `known` lists only the state of the repetition.
            return "committed"
        states = {(item.cluster_id, item.version): item.state for item in known.rollbacks}
        return states.get((cluster_id, rollback.version), "committed")

    for sequence in sorted(rollbacks, reverse=True):
        states = [get_state(survivor.epoch.record.policy, sequence) for survivor in survivors]
        if get_state(policy, sequence) == "committed" and "failed" not in states:
            informed = [
                s for s, state in zip(survivors, states, strict=True) if state == "committed"
            ]
            if source := _find_after_rollback(rollbacks[sequence], informed, survivors):
                return source
    return _find_newest(survivors, cluster_id)


def _find_after_rollback(
    rollback: Rollback, informed: Sequence[Survivor], survivors: Sequence[Survivor]
) -> Source | None:
    """`informed` holds the `survivors` whose epoch follows the commit of `rollback`."""
    newest = _find_newest(informed, rollback.cluster_id)
    if newest:
        # A witness keeps withdrawn models. Versions up to an older disk's epoch precede the commit.
        first_informed_epoch = min(survivor.epoch.number for survivor in informed)
        if not any(newest[0] <= s.epoch.number < first_informed_epoch for s in survivors):
            return newest
    return _find_version(survivors, rollback.cluster_id, rollback.version) or newest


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
        if model := layout.read_model(store, head.model_hash):
            return head.version, model
    return None


def _find_version(survivors: Sequence[Survivor], cluster_id: str, version: int) -> Source | None:
    model = find_saved_model(survivors, cluster_id, version)
    return (version, model) if model else None


def _find_newest(survivors: Sequence[Survivor], cluster_id: str) -> Source | None:
    sources = (survivor.newest_models.get(cluster_id) for survivor in survivors)
    return max(filter(None, sources), default=None)
