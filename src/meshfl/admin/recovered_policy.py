"""The policy of a new generation: that of the surviving epoch, and the directives that it lacks."""

from collections.abc import Callable, Mapping

from meshfl.protocol.directive_targets import resolve_directive
from meshfl.protocol.policy import LinkedDirective, Policy, SetFrozen
from meshfl.protocol.records import Epoch
from meshfl.protocol.settings import FleetSettings


def recover_policy(
    previous: Epoch,
    directives: Mapping[int, LinkedDirective],
    settings: FleetSettings,
    first_epoch: int,
) -> Policy:
    """Return a policy that names the clusters as `previous` does."""
    policy = previous.record.policy
    for sequence, linked in policy.list_pending(directives):
        is_freeze = isinstance(linked.directive, SetFrozen) and linked.directive.is_frozen
        if is_freeze and _has_only_empty_chains(previous):
            # The proposer applies this and the later directives after the first new models.
            break
        # A lost epoch may have renamed the clusters.
        renamed = resolve_directive(linked, previous.cluster_indexes)
        successor = policy.apply_directive(
            sequence, renamed, settings, previous.cluster_indexes, first_epoch
        )
        if successor.min_version != policy.min_version:
            # The chains end only after a trial, so the proposer applies this and the later ones.
            break
        policy = successor
    return policy


def list_rollback_versions(
    policy: Policy, find_model: Callable[[str, int], bytes | None]
) -> dict[str, tuple[int, ...]]:
    """Return SourceEpoch.rollback_versions. A rollback with a model cancels the earlier ones."""
    versions: dict[str, tuple[int, ...]] = {}
    for rollback in policy.rollbacks:
        if rollback.state == "pending":
            cluster_id, version = rollback.cluster_id, rollback.version
            earlier = () if find_model(cluster_id, version) else versions.get(cluster_id, ())
            versions[cluster_id] = (version, *earlier)
    return versions


def _has_only_empty_chains(epoch: Epoch) -> bool:
    """Return whether a directive restarted the chains, and `epoch` has no model since then."""
    record = epoch.record
    return record.policy.min_version > 0 and not any(e.head.model_hash for e in record.clusters)
