"""The part of a collect answer that describes signatures: drift, edge weights and the summary."""

from collections.abc import Sequence

from meshfl.clustering.summary import merge_summaries, summarize_signature
from meshfl.membership.edges import SimilarityEdges
from meshfl.membership.level_support import merge_level_support
from meshfl.membership.membership import Membership
from meshfl.membership.wire.reports import MembershipReport, SlowMemberCounts, Survey
from meshfl.protocol.records import Epoch
from meshfl.protocol.round_messages import Collect


def is_survey_ready(request: Collect, membership: Membership) -> bool:
    """A summary needs the signature, and so does an uncounted device's request to join."""
    return membership.is_signature_known or (membership.is_counted and not request.needs_summary)


def build_survey(
    request: Collect,
    head: Epoch,
    device_id: str,
    membership: Membership,
    edges: SimilarityEdges,
    is_member: bool,
) -> Survey | None:
    """Return one device's contribution."""
    is_missing = membership.is_signature_known and membership.signature is None
    totals = summary = None
    if request.needs_summary:
        if not is_survey_ready(request, membership):
            return Survey(pending_count=1)
        if signature := membership.enter_survey(head):
            summary = summarize_signature(signature, device_id, len(head.roster))
    if is_member and request.needs_edges and edges.is_measuring:
        cut_weight, volume, _ = edges.get_weights(head)
        totals = {membership.cluster_index: (int(summary is not None), cut_weight, volume)}
    elif is_member and summary is not None:
        totals = {membership.cluster_index: (1, 0.0, 0.0)}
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
