"""The clusters' accuracy in the reports that a node has received in the last week, in memory."""

from datetime import datetime, timedelta
from itertools import pairwise

from meshfl.client.schema import AccuracyReport, ClusterAccuracy
from meshfl.host.health import HealthReport
from meshfl.protocol.accuracy import decode_rows

HISTORY_DURATION = timedelta(days=7)
MAX_HISTORY_LENGTH = 84


def describe_accuracy(report: HealthReport) -> list[ClusterAccuracy]:
    rows = []
    for index, count, score in decode_rows(report.health.accuracy):
        if index < len(report.cluster_ids):
            # The devices' noise can move the mean coverage out of its range.
            means = score._replace(coverage=min(max(score.coverage, 0.0), 1.0))
            rounded = (round(mean, 4) for mean in means)
            rows.append(ClusterAccuracy(report.cluster_ids[index], count, *rounded))
    return rows


class AccuracyHistory:
    """The reports that differed from their predecessors, thinned to an even spacing."""

    def __init__(self) -> None:
        self._reports: list[tuple[datetime, HealthReport]] = []

    def add_report(self, report: HealthReport | None, now: datetime) -> None:
        reports = self._reports
        if report is None or not (report.health.accuracy and report.cluster_ids):
            return
        if reports and reports[-1][1].health.accuracy == report.health.accuracy:
            return
        # The node's clock may have been set back.
        reports[:] = [entry for entry in reports if now - HISTORY_DURATION < entry[0] < now]
        reports.append((now, report))
        if len(reports) > MAX_HISTORY_LENGTH:
            gaps = [later[0] - earlier[0] for earlier, later in pairwise(reports[:-1])]
            del reports[1 + gaps.index(min(gaps))]

    def list_reports(self) -> list[AccuracyReport]:
        return [AccuracyReport(when, describe_accuracy(report)) for when, report in self._reports]
