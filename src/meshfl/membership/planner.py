"""Plans the membership of the next epoch: its partition, member table and cluster entries.

The planner has no effects and reads no clock. Its result depends only on its arguments and on those
of the earlier calls, from which it remembers the drift of the signatures.
"""

import re
from collections.abc import Container, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from meshfl.clustering.adoption import plan_around_adopted
from meshfl.clustering.carry_over import keep_clusters
from meshfl.clustering.partition import (
    decode_partition,
    plan_partition,
    rename_clusters,
    set_estimate_epoch,
)
from meshfl.clustering.renewal import plan_renewal
from meshfl.consensus.events import ProposeRecord
from meshfl.consensus.quorum import NO_DEVICES, Tally
from meshfl.membership.choices import decode_vote_sets
from meshfl.membership.drift import DriftMonitor, is_too_small, may_repartition
from meshfl.membership.locks import Lock, get_lock, select_locked_ids, select_omitted_ids
from meshfl.membership.member_entries import Attendance, plan_members
from meshfl.membership.table_updates import select_labeled, select_unlabeled
from meshfl.membership.wire.reports import Survey
from meshfl.protocol.answers import CollectAnswer, get_survey
from meshfl.protocol.member_table import FORMER_MEMBER_OFFSET
from meshfl.protocol.policy import Policy
from meshfl.protocol.records import HOLDER_COUNT, ClusterEntry, Epoch, Version
from meshfl.protocol.votes import Votes


class MembershipInputs(NamedTuple):
    # Of the next epoch.
    roster: AbstractBitMap
    tally: Tally
    answer: CollectAnswer
    # By cluster index, the devices that asked to join outside the collect wave.
    retried: Mapping[int, AbstractBitMap]
    policy: Policy
    # The revoked devices, and those that are not installed.
    excluded: AbstractBitMap


class MembershipPlan(NamedTuple):
    # The next epoch, without new versions or a repartition.
    record: ProposeRecord
    # The partition that should replace the record's, if any.
    partition: bytes | None


class MembershipPlanner:
    def __init__(self, region_prefix: str = "") -> None:
        self._region_prefix = region_prefix
        self._drift = DriftMonitor()
        # The newest collect wave left voters unlabeled. A repartition would count them twice.
        self.awaits_labels = False

    def is_survey_due(self, head: Epoch, policy: Policy) -> bool:
        keeps_chains = policy.min_version == head.record.policy.min_version
        # A new partition gets a round before the next survey.
        is_allowed = keeps_chains and head.record.unsurveyed is None and not policy.is_frozen
        is_allowed &= not self.awaits_labels
        is_allowed &= len(select_omitted_ids(head)) < len(head.record.clusters)
        return (self._drift.is_survey_due and is_allowed) or not head.partition

    def plan_membership(
        self, head: Epoch, inputs: MembershipInputs, resumed_ids: Container[str | None]
    ) -> MembershipPlan:
        """`resumed_ids` are the clusters that the operator has ever resumed."""
        record, present = self._build_record(head, inputs), inputs.tally.present
        self.awaits_labels = present.intersect(select_unlabeled(record.member_table))
        if self.awaits_labels:
            return MembershipPlan(record, None)
        partition = self.plan_new_partition(
            head, record, inputs.answer, len(present), resumed_ids, inputs.excluded
        )
        return MembershipPlan(record, partition and set_estimate_epoch(partition, head.number))

    def _build_record(self, head: Epoch, inputs: MembershipInputs) -> ProposeRecord:
        roster, tally, answer, retried, policy, excluded = inputs
        survey = get_survey(answer)
        self._drift.add_survey(survey, len(tally.present), head)
        # A survey merges a cluster that lacks the history for its first model.
        self._drift.is_survey_due |= any(
            total.ineligible_count > 0
            and total.member_count - total.ineligible_count < HOLDER_COUNT
            for total in answer.training.sums
            if not head.record.clusters[total.cluster_index].head.model_hash
        )
        attendance = _build_attendance(roster, tally, answer, retried)
        outside = tally.present.union(*head.learners.values()) - roster - excluded
        unadmitted = BitMap(index for index in outside if head.get_former_label(index) is None)
        attendance = attendance._replace(unadmitted=unadmitted)
        entries, table = plan_members(head, attendance, policy)
        entries = _add_conductances(entries, survey)
        record = ProposeRecord(roster, head.partition, entries, policy, member_table=table)
        if head.partition and policy.min_version != head.record.policy.min_version:
            prefix = format_restart_prefix(head, policy, self._region_prefix)
            renamed = rename_clusters(head.partition, prefix)
            return replace(record, partition=renamed, clusters=_restart_chains(entries, renamed))
        return record

    def plan_new_partition(
        self,
        head: Epoch,
        record: ProposeRecord,
        answer: CollectAnswer,
        present_count: int,
        resumed_ids: Container[str | None],
        revoked: AbstractBitMap = NO_DEVICES,
    ) -> bytes | None:
        """Return the partition that `answer` calls for, if any."""
        survey = get_survey(answer)
        if not head.partition:
            summary = survey.summary
            return None if summary is None else plan_partition(summary, None, self._region_prefix)
        if record.partition != head.partition or not may_repartition(present_count, head):
            return None
        locked_ids = select_locked_ids(record.clusters, record.policy)
        omitted_ids = set(select_omitted_ids(head))
        partition = None
        if survey.summary is not None:
            self._drift.omitted_ids = omitted_ids
            if locked_ids <= omitted_ids:
                counts = _get_surveyed_counts(survey)
                partition = _plan_next_partition(survey.summary, counts, head, record)
            else:
                # The summary may hold signatures of a locked cluster, which the next one omits.
                self._drift.is_survey_due = True
        elif survey.outlier_count >= HOLDER_COUNT:
            # A survey of a former proposer may have omitted these clusters.
            self._drift.omitted_ids |= omitted_ids
        # A cluster that is no longer locked gets new landmarks before its members can move.
        unsurveyed_ids = self._drift.omitted_ids | decode_partition(head.partition).stale_ids
        self._drift.is_survey_due |= not unsurveyed_ids <= locked_ids
        needs_version = (answer.votes or Votes()).needs_version
        partition = partition or _remove_small_clusters(
            record,
            resumed_ids,
            revoked,
            is_surveyed=survey.summary is not None,
            needs_version=needs_version,
        )
        # The survey is repeated if this attempt at the epoch fails.
        self._drift.is_survey_due |= partition is not None
        return partition


def _build_attendance(
    roster: AbstractBitMap,
    tally: Tally,
    answer: CollectAnswer,
    retried: Mapping[int, AbstractBitMap],
) -> Attendance:
    votes = answer.votes or Votes()
    answered_counts = {part.cluster_index: part.member_count for part in answer.training.sums}
    vote_sets = votes.joiners, votes.members, votes.learners
    joiners, members, provisional = map(decode_vote_sets, vote_sets)
    for cluster_index, devices in retried.items():
        provisional[cluster_index] = devices | provisional.get(cluster_index, devices)
    return Attendance(roster, tally.confirmed, answered_counts, joiners, members, provisional)


def _get_surveyed_counts(survey: Survey) -> dict[int, int]:
    return {index: totals[0] for index, totals in (survey.totals or {}).items()}


def _add_conductances(entries: Sequence[ClusterEntry], survey: Survey) -> tuple[ClusterEntry, ...]:
    measured = list(entries)
    for index, entry in enumerate(entries):
        if entry.conductance_permille is None and entry.answered_count:
            _, cut_weight, volume = (survey.totals or {}).get(index, (0, 0.0, 0.0))
            conductance = round(1000 * cut_weight / volume) if volume > 0 else 0
            measured[index] = replace(entry, conductance_permille=conductance)
    return tuple(measured)


def _remove_small_clusters(
    record: ProposeRecord,
    resumed_ids: Container[str | None],
    revoked: AbstractBitMap,
    *,
    is_surveyed: bool,
    needs_version: bool,
) -> bytes | None:
    """Return the partition without the clusters that can commit no version, if it has any.

    A survey keeps one whose third signature belongs to a member of another cluster. A frozen one
    stays until a device needs a version, since a restarted member could not serve its model again.
    After `recover`, the lost members that are not `revoked` may still rejoin. While it has any, a
    cluster without a version ends only if a survey could restore it, or after `fleet resume`.
    """
    policy, entries = record.policy, record.clusters
    frozen = [get_lock(entry, policy) is Lock.FROZEN for entry in entries]
    # A frozen fleet holds no survey, and no survey splits a frozen cluster.
    can_split = not policy.is_frozen and any(
        not (frozen[index] or is_too_small(entry)) for index, entry in enumerate(entries)
    )
    kept = []
    for index, entry in enumerate(entries):
        lost = select_labeled(record.member_table, FORMER_MEMBER_OFFSET + index) - revoked
        if lost and not entry.head.round and (frozen[index] or not can_split):
            may_end = entry.head.cluster_id in resumed_ids and not frozen[index]
        else:
            may_end = needs_version if frozen[index] or policy.is_frozen else is_surveyed
            # A survey omits the frozen clusters, and so may find no signature at all.
            may_end |= needs_version and not (entry.head.round or can_split)
        if not (may_end and is_too_small(entry)):
            kept.append(index)
    return keep_clusters(record.partition, kept) if 0 < len(kept) < len(entries) else None


def list_locked_clusters(head: Epoch, record: ProposeRecord) -> list[int]:
    """Return the indexes of the clusters that are locked in `head` or in the next `record`."""
    locked_ids = select_omitted_ids(head)
    locked_ids |= select_locked_ids(record.clusters, record.policy)
    return sorted(head.cluster_indexes[cluster_id] for cluster_id in locked_ids)


def may_adopt_clusters(head: Epoch, record: ProposeRecord, present_count: int) -> bool:
    """As for a survey, a partition first gets a round, and `head` must show every lock."""
    is_settled = record.partition == head.partition and head.record.unsurveyed is None
    has_new_lock = not select_locked_ids(record.clusters, record.policy) <= select_omitted_ids(head)
    is_locked = record.policy.is_frozen or has_new_lock
    return is_settled and not is_locked and may_repartition(present_count, head)


def _plan_next_partition(
    summary: bytes, surveyed_counts: Mapping[int, int], head: Epoch, record: ProposeRecord
) -> bytes | None:
    silent_counts, locked = [], list_locked_clusters(head, record)
    for index, entry in enumerate(record.clusters):
        if index in locked:
            silent_counts.append(entry.max_member_count)
        else:
            silent_counts.append(max(0, entry.member_count - surveyed_counts.get(index, 0)))
    arguments = summary, record.partition, silent_counts, locked
    partition = plan_around_adopted(*arguments)
    return plan_renewal(*arguments) if partition is None and head.record.catalog else partition


def _restart_chains(entries: tuple[ClusterEntry, ...], renamed: bytes) -> tuple[ClusterEntry, ...]:
    pairs = zip(decode_partition(renamed).cluster_ids, entries, strict=True)
    return tuple(
        ClusterEntry(
            Version(name),
            entry.member_count,
            joining_count=entry.joining_count,
            joiners=entry.joiners,
            learners=entry.learners,
            provisional=entry.provisional,
        )
        for name, entry in pairs
    )


def format_restart_prefix(head: Epoch, policy: Policy, region_prefix: str = "") -> str:
    """Return the prefix of the clusters whose chains `policy` restarts, such as "m7-".

    One position can be applied in several generations, so the prefix keeps that of `recover`.
    """
    cluster_id = next(iter(head.cluster_indexes))
    generation = re.match(r"g[0-9a-f]+-", cluster_id.removeprefix(region_prefix))
    term = f"t{policy.term}" if policy.term else ""
    return f"{region_prefix}{generation[0] if generation else ''}m{policy.change_count}{term}-"
