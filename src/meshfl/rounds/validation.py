"""Routing and merging of the validation wave, which stores and validates candidates.

A sampling validation visits only as much of the tree as it needs: it hands each cluster's quota to
the subtrees with the nearest members or, without their distances, to the smallest ones first.
"""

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
    quotas: dict[tuple[int, int], int] = {}
    totals = {
        group.cluster_index: max(0, group.quota - (group.cluster_index == own_cluster_index))
        for group in validation.groups
    }
    shares = divide_quotas(totals, children, member_counts, distances) if distances else {}
    for group in validation.groups:
        remaining_quota = totals[group.cluster_index]
        holders = [
            child for child in order if children[child].cluster_mask >> group.cluster_index & 1
        ]
        for child in holders:
            key = child, group.cluster_index
            limit = remaining_quota if child == holders[-1] else member_counts.get(key, 1)
            if group.cluster_index in shares:
                limit = shares[group.cluster_index][child]
            quotas[key] = min(remaining_quota, limit)
            remaining_quota -= quotas[key]
    remaining_domains = [domain for domain in validation.domains if domain not in own_domains]
    for child in order:
        domains = tuple(d for d in remaining_domains if d in children[child].subtree_domains)
        remaining_domains = [domain for domain in remaining_domains if domain not in domains]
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
