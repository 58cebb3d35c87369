"""The policy of a new generation: that of the surviving epoch, and the directives that it lacks."""

from collections.abc import Mapping

from msgspec.structs import replace

from meshfl.protocol.policy import LinkedDirective, Policy, Rollback, SetFrozen
from meshfl.protocol.records import Epoch
from meshfl.protocol.settings import FleetSettings


def recover_policy(
    previous: Epoch,
    directives: Mapping[int, LinkedDirective],
    settings: FleetSettings,
    first_epoch: int,
) -> Policy:
    """Return a policy that names the clusters as `previous` does."""
    # A lost epoch may have renamed the clusters, which keeps their numbers.
    cluster_ids = {_get_cluster_number(name): name for name in previous.cluster_indexes}
    policy = previous.record.policy
    for sequence, linked in policy.list_pending(directives):
        directive = linked.directive
        if isinstance(directive, SetFrozen | Rollback) and (name := directive.cluster_id):
            cluster_id = cluster_ids.get(_get_cluster_number(name), name)
            directive = replace(directive, cluster_id=cluster_id)
        renamed = replace(linked, directive=directive)
        policy = policy.apply_directive(
            sequence, renamed, settings, previous.cluster_indexes, first_epoch
        )
    return policy


def _get_cluster_number(cluster_id: str) -> str:
    return cluster_id.rpartition("-")[2].removeprefix("c")
