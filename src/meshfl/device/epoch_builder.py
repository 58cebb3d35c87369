"""Builds the contents of the next epoch, and decides when to survey the signatures."""

from collections.abc import Callable, Mapping

from meshfl.clustering.partition import decode_partition, plan_partition
from meshfl.consensus.events import ProposeRecord
from meshfl.consensus.quorum import Tally, count_votes
from meshfl.consensus.roster import RosterPlanner
from meshfl.protocol.answers import CollectAnswer, Survey
from meshfl.protocol.records import (
    NO_EPOCH,
    WITNESS_COUNT,
    ClusterEntry,
    Epoch,
    Version,
    compute_hash,
)

# A survey follows once outliers grow by this share of the fleet, or the fleet by this factor.
OUTLIER_SHARE = 0.002
FLEET_GROWTH = 1.05

# By cluster index, the model to commit and its validation loss.
Selections = Mapping[int, tuple[bytes, float | None]]


class DriftMonitor:
    def __init__(self) -> None:
        self.is_survey_due = False
        # The outliers that the last survey left; None until the next wave has counted them.
        self._outlier_floor: int | None = 0
        self._surveyed_count: int | None = None

    def add_survey(self, survey: Survey, present_count: int, head: Epoch) -> None:
        if survey.summary is not None or not head.partition:
            self.is_survey_due, self._outlier_floor = False, None
            self._surveyed_count = present_count
            return
        if self._surveyed_count is None:
            self._surveyed_count = sum(decode_partition(head.partition).member_counts)
        if self._outlier_floor is None or survey.outlier_count < self._outlier_floor:
            self._outlier_floor = survey.outlier_count
        new_outlier_count = survey.outlier_count - self._outlier_floor
        self.is_survey_due = may_repartition(present_count, head) and (
            new_outlier_count >= max(WITNESS_COUNT, OUTLIER_SHARE * present_count)
            or 2 * survey.refreshed_count > present_count
            or present_count > FLEET_GROWTH * self._surveyed_count
            or any(entry.member_count < WITNESS_COUNT for entry in head.record.clusters)
        )


class EpochBuilder:
    def __init__(self, eviction_timeout_seconds: float, get_time: Callable[[], float]) -> None:
        self._planner = RosterPlanner(eviction_timeout_seconds)
        self._get_time = get_time
        self._drift = DriftMonitor()
        self._head, self._tally, self._answer = (
            NO_EPOCH,
            count_votes(None, NO_EPOCH.roster),
            CollectAnswer(),
        )

    def is_survey_due(self, head: Epoch) -> bool:
        return self._drift.is_survey_due or not head.partition

    def add_answer(self, head: Epoch, tally: Tally, answer: CollectAnswer) -> None:
        """Take the result of the collect wave from which the epoch after `head` is built."""
        self._head, self._tally, self._answer = head, tally, answer
        self._drift.add_survey(answer.survey or Survey(), len(tally.present), head)

    def build_repartition(self) -> ProposeRecord | None:
        """Return a record with a new partition, or None if the present one stays."""
        head, summary = self._head, (self._answer.survey or Survey()).summary
        if summary is None or not may_repartition(len(self._tally.present), head):
            return None
        partition = plan_partition(summary, head.partition or None)
        if partition is None:
            return None
        roster = self._planner.plan_roster(head, self._tally, self._get_time())
        return ProposeRecord(roster, partition, build_partition_entries(head, partition))

    def build_round(self, number: int, selections: Selections) -> ProposeRecord:
        head, now = self._head, self._get_time()
        roster = self._planner.plan_roster(head, self._tally, now)
        entries = build_round_entries(head, number, self._answer, selections, self._planner, now)
        return ProposeRecord(roster, head.partition, entries)


def may_repartition(present_count: int, head: Epoch) -> bool:
    return 4 * present_count > 3 * len(head.roster)


def build_partition_entries(head: Epoch, partition: bytes) -> tuple[ClusterEntry, ...]:
    """Return the entries of a new partition. A cluster that stays keeps its chain."""
    decoded = decode_partition(partition)
    former = {entry.head.cluster_id: entry for entry in head.record.clusters}
    entries = []
    for cluster_id, member_count in zip(decoded.cluster_ids, decoded.member_counts, strict=True):
        entry = former.get(cluster_id, ClusterEntry(Version(cluster_id), 0))
        entries.append(ClusterEntry(entry.head, int(member_count), None, entry.validation_loss))
    return tuple(entries)


def build_round_entries(
    head: Epoch,
    number: int,
    answer: CollectAnswer,
    selections: Selections,
    planner: RosterPlanner,
    now: float,
) -> tuple[ClusterEntry, ...]:
    """Return the entries of epoch `number`, given the answer to its collect wave."""
    answered_counts = {part.cluster_index: part.member_count for part in answer.sums}
    silent_count = max(0, len(head.roster) - sum(answered_counts.values()))
    totals = (answer.survey and answer.survey.totals) or {}
    entries = []
    for cluster_index, entry in enumerate(head.record.clusters):
        version, validation_loss = entry.head, entry.validation_loss
        if cluster_index in selections:
            model, validation_loss = selections[cluster_index]
            version = Version(
                version.cluster_id,
                number,
                version.round + 1,
                compute_hash(model),
                version.record_hash,
            )
        joined_count, cut_weight, volume = totals.get(cluster_index, (0, 0.0, 0.0))
        answered_count = answered_counts.get(cluster_index, 0)
        # No cluster has more members than those that answered plus all silent devices.
        member_count = min(entry.member_count + joined_count, answered_count + silent_count)
        member_count = planner.plan_member_count(
            version.cluster_id, member_count, answered_count, now
        )
        conductance = entry.conductance_permille
        if conductance is None and answered_count:
            conductance = round(1000 * cut_weight / volume) if volume > 0 else 0
        entries.append(
            ClusterEntry(version, member_count, conductance, validation_loss, answered_count)
        )
    return tuple(entries)
