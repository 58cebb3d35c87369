"""Routing and merging of the trial wave, which stores and validates candidates.

A sampling trial visits only as much of the tree as it needs: it hands each cluster's quota to the
smallest subtrees first, whose members are the nearest.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import groupby

from msgspec.structs import replace

from meshfl.protocol.answers import TrialResult, Witness
from meshfl.protocol.mesh_messages import Beacon, Reply
from meshfl.protocol.records import WITNESS_COUNT
from meshfl.protocol.round_messages import Trial, TrialScope


def route_trial(
    trial: Trial,
    children: Mapping[int, Beacon | Reply],
    member_counts: Mapping[tuple[int, int], int],
    own_position: int | None,
    own_domains: tuple[int, ...],
) -> Iterator[tuple[int, Trial]]:
    """Yield the part of `trial` for each child.

    `member_counts` is by child and cluster position, as of the last collect wave. Repairs may have
    outdated it, so the largest subtree with members gets all of the quota that is left.
    """
    order = sorted(children, key=lambda child: children[child].device_count)
    quotas: dict[tuple[int, int], int] = {}
    for group in trial.groups:
        remaining_quota = max(0, group.quota - (group.position == own_position))
        holders = [child for child in order if children[child].cluster_mask >> group.position & 1]
        for child in holders:
            key = child, group.position
            limit = remaining_quota if child == holders[-1] else member_counts.get(key, 1)
            quotas[key] = min(remaining_quota, limit)
            remaining_quota -= quotas[key]
    remaining_domains = [domain for domain in trial.domains if domain not in own_domains]
    for child in order:
        domains = tuple(d for d in remaining_domains if d in children[child].subtree_domains)
        remaining_domains = [domain for domain in remaining_domains if domain not in domains]
        groups = []
        for group in trial.groups:
            quota = quotas.get((child, group.position))
            is_in_scope = trial.scope >= (TrialScope.FLEET if quota is None else TrialScope.MEMBERS)
            if quota or domains or is_in_scope:
                groups.append(replace(group, quota=quota or 0))
        if groups:
            yield child, replace(trial, groups=tuple(groups), domains=domains)


def choose_domains(
    own_domains: tuple[int, ...], children: Iterable[Beacon | Reply]
) -> tuple[int, ...]:
    """Return enough failure domains for a trial, if possible all from one small subtree."""

    def list_domains(*subtrees: Beacon | Reply) -> tuple[int, ...]:
        others = (domain for subtree in subtrees for domain in subtree.subtree_domains)
        return tuple(dict.fromkeys((*own_domains, *others)))[:WITNESS_COUNT]

    return list_domains(*sorted(children, key=lambda c: (-len(list_domains(c)), c.device_count)))


def select_witnesses(witnesses: Iterable[Witness]) -> tuple[Witness, ...]:
    """Keep WITNESS_COUNT members in as many domains as possible, and non-members to add domains."""
    distinct = dict.fromkeys(sorted(witnesses, key=lambda witness: not witness.is_member))
    by_domain: dict[int, Witness] = {}
    for witness in distinct:
        by_domain.setdefault(witness.failure_domain, witness)
    selected = list(by_domain.values())[:WITNESS_COUNT]
    members = [witness for witness in selected if witness.is_member]
    members += [witness for witness in distinct if witness.is_member and witness not in members]
    return (*members[:WITNESS_COUNT], *(w for w in selected if not w.is_member))


def has_enough_witnesses(witnesses: Sequence[Witness], available_domain_count: int) -> bool:
    member_count = len({witness.device_id for witness in witnesses if witness.is_member})
    domain_count = len({witness.failure_domain for witness in witnesses})
    required_domain_count = min(WITNESS_COUNT, available_domain_count)
    return member_count >= WITNESS_COUNT and domain_count >= required_domain_count


def merge_trial_results(results: Iterable[TrialResult]) -> tuple[TrialResult, ...]:
    merged = []
    ordered = sorted(results, key=lambda result: result.position)
    for position, group in groupby(ordered, key=lambda result: result.position):
        parts = list(group)
        losses = [part.loss_sums for part in parts if part.scored_count]
        merged.append(
            TrialResult(
                position,
                select_witnesses(witness for part in parts for witness in part.witnesses),
                sum(part.scored_count for part in parts),
                tuple(map(sum, zip(*losses, strict=True))),
            )
        )
    return tuple(merged)
