"""Routing and merging of the trial wave, which stores and validates candidates.

A sampling trial visits only as much of the tree as it needs: it hands each cluster's quota to the
smallest subtrees first, whose members are the nearest.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import groupby

from msgspec.structs import replace

from meshfl.protocol.messages import (
    Answer,
    Beacon,
    Reply,
    Trial,
    TrialGroup,
    TrialResult,
    TrialScope,
    Witness,
)
from meshfl.protocol.records import WITNESS_COUNT


def route_trial(
    trial: Trial,
    children: Mapping[int, Beacon | Reply],
    collected: Iterable[tuple[int, Answer]],
    own_position: int | None,
    own_domain: int | None,
) -> Iterator[tuple[int, Trial]]:
    """Yield the part of `trial` for each child. `collected` holds the last collect's answers."""
    member_counts: Counter[tuple[int, int]] = Counter()
    child_domains: set[tuple[int, int]] = set()
    for child, answer in collected:
        child_domains.update((child, domain) for domain in answer.domains)
        for cluster_sum in answer.sums:
            member_counts[child, cluster_sum.position] += cluster_sum.member_count
    quotas = {
        group.position: max(0, group.quota - (group.position == own_position))
        for group in trial.groups
    }
    remaining_domains = [domain for domain in trial.domains if domain != own_domain]
    for child in sorted(children, key=lambda child: children[child].device_count):
        domains = tuple(domain for domain in remaining_domains if (child, domain) in child_domains)
        remaining_domains = [domain for domain in remaining_domains if domain not in domains]
        groups = []
        for group in trial.groups:
            quota = min(quotas[group.position], member_counts[child, group.position])
            quotas[group.position] -= quota
            has_members = children[child].cluster_mask >> group.position & 1
            is_in_scope = trial.scope >= (TrialScope.MEMBERS if has_members else TrialScope.FLEET)
            if quota or domains or is_in_scope:
                groups.append(TrialGroup(group.position, quota, group.model_hashes))
        if groups:
            yield child, replace(trial, groups=tuple(groups), domains=domains)


def choose_domains(
    own_domains: tuple[int, ...],
    children: Mapping[int, Beacon | Reply],
    collected: Iterable[tuple[int, Answer]],
) -> tuple[int, ...]:
    """Return enough failure domains for a trial, from as few and as small subtrees as possible."""
    domains = dict.fromkeys(own_domains)
    subtrees = sorted((children[c].device_count, a.domains) for c, a in collected if c in children)
    for _, child_domains in subtrees:
        if len(domains) < WITNESS_COUNT:
            domains |= dict.fromkeys(child_domains)
    return tuple(domains)[:WITNESS_COUNT]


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
