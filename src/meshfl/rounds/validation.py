"""Routing and merging of the validation wave, which stores and validates candidates.

A sampling validation visits only as much of the tree as it needs: it hands each cluster's quota to
the subtrees with the nearest members. Without their distances, each node that stores the candidates
gets an equal share, so that they score in parallel, and the smallest subtrees get the rest. For
example, 3 nodes score 4 members each, and the relays between them score nothing.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping

from msgspec.structs import replace

from meshfl.archive.holders import select_holders
from meshfl.protocol.answers import ValidationResult
from meshfl.protocol.locations import list_domains, select_locations
from meshfl.protocol.mesh_messages import Beacon, Reply
from meshfl.protocol.records import HOLDER_COUNT
from meshfl.protocol.round_messages import Validation, ValidationScope
from meshfl.protocol.tree_view import Children
from meshfl.rounds.member_distances import Distances, divide_quotas


def route_validation(
    validation: Validation,
    children: Children,
    member_counts: Mapping[tuple[int, int], int],
    own_cluster_index: int | None,
    own_domains: tuple[int, ...],
    distances: Mapping[int, Distances],
) -> Iterator[tuple[int, Validation]]:
    """Yield the part of `validation` for each child.

    `member_counts` is by child and cluster index and `distances` by child, as of the last collect
    wave. Repairs may have outdated them, so the largest subtree with members gets any quota left.
    """
    order = sorted(children, key=lambda child: children[child].device_count)
    child_domains = _route_domains(validation.domains, order, children, own_domains)
    quotas: dict[tuple[int, int], int] = {}
    totals = {}
    for group in validation.groups:
        remaining_quota = group.quota
        for child, domains in () if distances else child_domains.items():
            key = child, group.cluster_index
            if children[child].cluster_mask >> group.cluster_index & 1:
                share = group.quota * len(domains) // len(validation.domains)
                quotas[key] = min(share, member_counts.get(key, 0))
                remaining_quota -= quotas[key]
        is_member = group.cluster_index == own_cluster_index
        totals[group.cluster_index] = max(0, remaining_quota - is_member)
    shares = divide_quotas(totals, children, member_counts, distances) if distances else {}
    for cluster_index, remaining_quota in totals.items():
        holders = [child for child in order if children[child].cluster_mask >> cluster_index & 1]
        for child in holders:
            key = child, cluster_index
            share = quotas.get(key, 0)
            limit = remaining_quota if child == holders[-1] else member_counts.get(key, 1) - share
            if cluster_index in shares:
                limit = shares[cluster_index][child]
            quotas[key] = share + min(remaining_quota, limit)
            remaining_quota -= quotas[key] - share
    for child in order:
        domains = child_domains.get(child, ())
        groups = []
        for group in validation.groups:
            quota = quotas.get((child, group.cluster_index))
            is_in_scope = validation.scope >= (
                ValidationScope.FLEET if quota is None else ValidationScope.MEMBERS
            )
            if quota or domains or is_in_scope:
                groups.append(replace(group, quota=quota or 0))
        if groups:
            yield child, replace(validation, groups=tuple(groups), domains=domains, delegations=())


def _route_domains(
    domains: tuple[int, ...], order: list[int], children: Children, own_domains: tuple[int, ...]
) -> dict[int, tuple[int, ...]]:
    """Assign each other location of `domains` to the first child in `order` that leads to it."""
    remaining = [domain for domain in domains if domain not in own_domains]
    routes = {}
    for child in order:
        if reached := tuple(d for d in remaining if d in children[child].subtree_domains):
            routes[child] = reached
            remaining = [domain for domain in remaining if domain not in reached]
    return routes


def select_own_part(validation: Validation, routes: Iterable[tuple[int, Validation]]) -> Validation:
    """Return `validation` with a score stride of 0 where `routes` forward the whole quota."""
    if validation.scope != ValidationScope.SAMPLE:
        return validation
    forwarded: Counter[int] = Counter()
    for _, part in routes:
        for group in part.groups:
            forwarded[group.cluster_index] += group.quota
    groups = tuple(
        group if group.quota > forwarded[group.cluster_index] else replace(group, score_stride=0)
        for group in validation.groups
    )
    return replace(validation, groups=groups)


def choose_domains(
    own_domains: tuple[int, ...], children: Iterable[Beacon | Reply]
) -> tuple[int, ...]:
    """Return enough locations for a validation, if possible all from one small subtree."""

    def list_locations(*subtrees: Beacon | Reply) -> tuple[int, ...]:
        others = (location for subtree in subtrees for location in subtree.subtree_domains)
        return select_locations((*own_domains, *others), HOLDER_COUNT)

    def rank_subtree(subtree: Beacon | Reply) -> tuple[int, int, int]:
        locations = list_locations(subtree)
        return -len(list_domains(locations)), -len(locations), subtree.device_count

    return list_locations(*sorted(children, key=rank_subtree))


def merge_validation_results(results: Iterable[ValidationResult]) -> tuple[ValidationResult, ...]:
    totals: dict[int, ValidationResult] = {}
    for result in results:
        total = totals.get(result.cluster_index)
        totals[result.cluster_index] = result if total is None else _add_results(total, result)
    return tuple(totals.values())


def _add_results(first: ValidationResult, second: ValidationResult) -> ValidationResult:
    return ValidationResult(
        first.cluster_index,
        select_holders(first.holders + second.holders),
        first.scored_count + second.scored_count,
        tuple(map(sum, zip(*filter(None, (first.loss_sums, second.loss_sums)), strict=True))),
        first.failed_count + second.failed_count,
    )
