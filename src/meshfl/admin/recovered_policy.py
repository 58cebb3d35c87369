"""The policy of a new generation: that of the surviving epoch, and the directives that it lacks."""

from collections.abc import Mapping

from meshfl.protocol.directive_targets import resolve_directive
from meshfl.protocol.policy import LinkedDirective, Policy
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
        # A lost epoch may have renamed the clusters.
        renamed = resolve_directive(linked, previous.cluster_indexes)
        policy = policy.apply_directive(
            sequence, renamed, settings, previous.cluster_indexes, first_epoch
        )
    return policy
