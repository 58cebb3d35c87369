"""Decides when the proposer surveys the signatures again."""

from meshfl.clustering import parameters
from meshfl.clustering.partition import decode_partition
from meshfl.membership.wire.reports import Survey
from meshfl.protocol.records import HOLDER_COUNT, ClusterEntry, Epoch


def may_repartition(present_count: int, head: Epoch) -> bool:
    return 4 * present_count > 3 * len(head.roster)


def is_too_small(entry: ClusterEntry) -> bool:
    """Return whether all members answered, and are too few for a version."""
    return entry.answered_count == entry.max_member_count < HOLDER_COUNT


class DriftMonitor:
    def __init__(self) -> None:
        self.is_survey_due = False
        # The outliers that the last survey left; None until the next wave has counted them.
        self._outlier_floor: int | None = 0
        # The signatures in the last survey.
        self._surveyed_count: int | None = None
        # The locked clusters, whose signatures that survey omitted.
        self.omitted_ids: set[str] = set()

    def add_survey(self, survey: Survey, present_count: int, head: Epoch) -> None:
        signature_count = present_count - survey.missing_count
        if survey.summary is not None or not head.partition:
            self.is_survey_due, self._outlier_floor = False, None
            self._surveyed_count = signature_count
            return
        if self._surveyed_count is None:
            self._surveyed_count = sum(decode_partition(head.partition).member_counts)
        if self._outlier_floor is None or survey.outlier_count < self._outlier_floor:
            self._outlier_floor = survey.outlier_count
        new_outlier_count = survey.outlier_count - self._outlier_floor
        self.is_survey_due = may_repartition(present_count, head) and (
            new_outlier_count >= max(HOLDER_COUNT, parameters.SURVEY_OUTLIER_SHARE * present_count)
            or 2 * survey.refreshed_count > present_count
            or signature_count > parameters.SURVEY_FLEET_GROWTH * self._surveyed_count
            or any(map(is_too_small, head.record.clusters))
        )
