"""The clusters' accuracy over time, from the queried node that has recorded it the longest."""

import time
from contextlib import suppress

from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import ClusterAccuracy, FleetInfo, NodeSummary

WEEK_SECONDS = 7 * 86_400
# Unix time, served error and persistence error.
ErrorPoint = tuple[float, float, float]


class AccuracyTracker:
    def __init__(self) -> None:
        # By cluster. Each update replaces the dictionary, so that a snapshot can keep it.
        self.errors: dict[str, list[ErrorPoint]] = {}
        self._newest: list[ClusterAccuracy] = []

    def update_errors(self, fleet: FleetInfo, summaries: dict[NodeClient, NodeSummary]) -> None:
        """Ask a node only if the fleet's accuracy differs from the newest known one.

        Without `summaries`, append the fleet's accuracy to the last week of points.
        """
        if not (fleet.health and fleet.health.accuracy) or fleet.health.accuracy == self._newest:
            return
        if not summaries:
            self._newest, timestamp = fleet.health.accuracy, time.time() - fleet.health.age_seconds
            self.errors = {
                row.cluster_id: [
                    *(
                        p
                        for p in self.errors.get(row.cluster_id, ())
                        if timestamp - p[0] < WEEK_SECONDS
                    ),
                    (timestamp, row.served_error, row.persistence_error),
                ]
                for row in self._newest
            }
            return
        node = max(summaries, key=lambda n: (summaries[n].epoch, summaries[n].uptime_seconds))
        with suppress(NodeError):
            errors: dict[str, list[ErrorPoint]] = {}
            for report in node.list_accuracy():
                self._newest = report.clusters
                for row in report.clusters:
                    point = report.timestamp.timestamp(), row.served_error, row.persistence_error
                    errors.setdefault(row.cluster_id, []).append(point)
            self.errors = errors
