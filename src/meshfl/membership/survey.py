"""The part of a collect answer that describes signatures: drift, edge weights and the summary."""

from collections.abc import Sequence

from meshfl.clustering.summary import merge_summaries, summarize_signature
from meshfl.membership.edges import SimilarityEdges
from meshfl.membership.level_support import merge_level_support
from meshfl.membership.membership import FirstSurvey, Membership
from meshfl.membership.wire.reports import MembershipReport, SlowMemberCounts, Survey
from meshfl.protocol.records import Epoch
from meshfl.protocol.round_messages import Collect


class Surveyor:
    """Builds one device's contribution."""

    __slots__ = ("_device_id", "_edges", "_membership")

    def __init__(self, device_id: str, membership: Membership, edges: SimilarityEdges) -> None:
        self._device_id = device_id
        self._membership = membership
        self._edges = edges

    def is_ready(self, request: Collect) -> bool:
        """A summary needs the signature, and so does an uncounted device's request to join."""
        membership = self._membership
        return membership.is_signature_known or (
            membership.is_counted and not request.needs_summary
        )

    def build_survey(self, request: Collect, head: Epoch, is_member: bool) -> Survey | None:
        membership = self._membership
        is_notable = membership.is_outlier or membership.is_refreshed or not membership.signature
        if not (is_notable or request.needs_summary or request.needs_edges):
            return None
        if request.needs_summary and not self.is_ready(request):
            membership.first_survey = FirstSurvey.UNUSABLE
            return Survey(pending_count=1)
        totals = summary = None
        if request.needs_summary and (signature := membership.enter_survey(head)):
            summary = summarize_signature(signature, self._device_id, len(head.roster))
        is_surveyed = summary is not None
        if is_member and request.needs_edges and self._edges.is_measuring:
            cut_weight, volume, _ = self._edges.get_weights(head)
            totals = {membership.cluster_index: (int(is_surveyed), cut_weight, volume)}
        elif is_member and is_surveyed:
            totals = {membership.cluster_index: (1, 0.0, 0.0)}
        is_missing = membership.is_signature_known and membership.signature is None
        if totals or summary or is_missing or membership.is_outlier or membership.is_refreshed:
            counts = int(membership.is_outlier), int(membership.is_refreshed)
            return Survey(*counts, totals, summary, int(is_missing))
        return None


def merge_membership_reports(
    parts: Sequence[MembershipReport], is_compact: bool
) -> MembershipReport:
    if len(parts) == 1:
        return parts[0]
    surveys = [part.survey for part in parts if part.survey is not None]
    slow_counts: SlowMemberCounts = {}
    for part in parts:
        if part.slow_member_counts:
            for key, count in part.slow_member_counts.items():
                slow_counts[key] = slow_counts.get(key, 0) + count
    survey = merge_surveys(surveys, is_compact) if surveys else None
    supports = [part.level_support for part in parts if part.level_support is not None]
    support = merge_level_support(supports) if supports else None
    return MembershipReport(survey, slow_counts or None, support)


def merge_surveys(parts: Sequence[Survey], is_compact: bool = True) -> Survey:
    if len(parts) == 1:
        return parts[0]
    outlier_count = refreshed_count = missing_count = pending_count = 0
    totals: dict[int, tuple[int, float, float]] = {}
    summaries = []
    for part in parts:
        outlier_count += part.outlier_count
        refreshed_count += part.refreshed_count
        missing_count += part.missing_count
        pending_count += part.pending_count
        if part.totals:
            for cluster_index, new in part.totals.items():
                old = totals.get(cluster_index)
                totals[cluster_index] = (
                    (old[0] + new[0], old[1] + new[1], old[2] + new[2]) if old else new
                )
        if part.summary:
            summaries.append(part.summary)
    summary = summaries[0] if summaries else None
    if len(summaries) > 1:
        summary = merge_summaries(summaries, is_compact)
    return Survey(
        outlier_count, refreshed_count, totals or None, summary, missing_count, pending_count
    )
