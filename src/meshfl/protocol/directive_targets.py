"""Finds the cluster that a directive names, which an epoch may have renamed since it was signed."""

from collections.abc import Iterable

from msgspec.structs import replace

from meshfl.protocol.policy import LinkedDirective, Policy, Rollback, SetFrozen, Withdrawal
from meshfl.protocol.records import get_cluster_number


def resolve_cluster_id(cluster_id: str, cluster_ids: Iterable[str]) -> str:
    """Return the one of `cluster_ids` with the number of `cluster_id`, or else `cluster_id`."""
    number = get_cluster_number(cluster_id)
    return next((name for name in cluster_ids if get_cluster_number(name) == number), cluster_id)


def select_withdrawals(policy: Policy, cluster_id: str) -> list[Withdrawal]:
    """Return those of `cluster_id`, also under its former identifiers."""
    number = get_cluster_number(cluster_id)
    return [item for item in policy.withdrawals if get_cluster_number(item.cluster_id) == number]


def resolve_directive(linked: LinkedDirective, cluster_ids: Iterable[str]) -> LinkedDirective:
    """Return `linked` with its cluster, if any, named as in `cluster_ids`."""
    directive = linked.directive
    if not isinstance(directive, SetFrozen | Rollback) or directive.cluster_id is None:
        return linked
    cluster_id = resolve_cluster_id(directive.cluster_id, cluster_ids)
    return replace(linked, directive=replace(directive, cluster_id=cluster_id))
