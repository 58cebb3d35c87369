"""The clusters' accuracy in the reports that a node has received in the last week.

Each report is a row of the state store, under ACCURACY_PREFIX and its time, so restarts keep it.
"""

from datetime import datetime, timedelta
from itertools import pairwise
from typing import NamedTuple

from msgspec import msgpack

from meshfl.client.schema import AccuracyReport, ClusterAccuracy
from meshfl.host.health import HealthReport
from meshfl.protocol.accuracy import decode_rows
from meshfl.protocol.store import Store, WriteBatch

HISTORY_DURATION = timedelta(days=7)
MAX_HISTORY_LENGTH = 84
ACCURACY_PREFIX = b"node/accuracy/"


class StoredReport(NamedTuple):
    timestamp: datetime
    # The rows of protocol.accuracy, and the identifier of each cluster index.
    accuracy: bytes
    cluster_ids: tuple[str, ...]

    def build_key(self) -> bytes:
        return ACCURACY_PREFIX + self.timestamp.isoformat().encode()


def describe_accuracy(report: HealthReport) -> list[ClusterAccuracy]:
    return _describe_rows(report.health.accuracy, report.cluster_ids)


def _describe_rows(accuracy: bytes, cluster_ids: tuple[str, ...]) -> list[ClusterAccuracy]:
    rows = []
    for index, count, score in decode_rows(accuracy):
        if index < len(cluster_ids):
            # The devices' noise can move the mean coverage out of its range.
            means = score._replace(coverage=min(max(score.coverage, 0.0), 1.0))
            rounded = (round(mean, 4) for mean in means)
            rows.append(ClusterAccuracy(cluster_ids[index], count, *rounded))
    return rows


class AccuracyHistory:
    """The reports that differed from their predecessors, thinned to an even spacing."""

    def __init__(self) -> None:
        self._reports: list[StoredReport] = []

    def load_reports(self, store: Store) -> None:
        rows = store.scan_prefix(ACCURACY_PREFIX)
        self._reports = sorted(msgpack.decode(value, type=StoredReport) for _, value in rows)

    def add_report(self, report: HealthReport | None, now: datetime) -> WriteBatch:
        """Return the rows to write. If that fails, a restart only shows other reports."""
        previous = self._reports
        if report is None or not (report.health.accuracy and report.cluster_ids):
            return {}
        if previous and previous[-1].accuracy == report.health.accuracy:
            return {}
        # The node's clock may have been set back.
        reports = [entry for entry in previous if now - HISTORY_DURATION < entry.timestamp < now]
        reports.append(added := StoredReport(now, report.health.accuracy, report.cluster_ids))
        while len(reports) > MAX_HISTORY_LENGTH:
            gaps = [later[0] - earlier[0] for earlier, later in pairwise(reports[:-1])]
            del reports[1 + gaps.index(min(gaps))]
        self._reports = reports
        deleted = dict.fromkeys(entry.build_key() for entry in set(previous).difference(reports))
        return {**deleted, added.build_key(): msgpack.encode(added)}

    def list_reports(self) -> list[AccuracyReport]:
        return [
            AccuracyReport(timestamp, _describe_rows(accuracy, cluster_ids))
            for timestamp, accuracy, cluster_ids in self._reports
        ]
