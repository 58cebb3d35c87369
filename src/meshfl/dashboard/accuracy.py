"""The clusters' accuracy over time, from the queried node that has recorded it the longest."""

from contextlib import suppress

from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import ClusterAccuracy, FleetInfo, NodeSummary

# Unix time, served error and persistence error.
ErrorPoint = tuple[float, float, float]


class AccuracyTracker:
    def __init__(self) -> None:
        # By cluster. Each update replaces the dictionary, so that a snapshot can keep it.
        self.errors: dict[str, list[ErrorPoint]] = {}
        self._newest: list[ClusterAccuracy] = []

    def update_errors(self, fleet: FleetInfo, summaries: dict[NodeClient, NodeSummary]) -> None:
        """Ask a node only if the fleet's accuracy differs from the newest known one."""
        if not (fleet.health and fleet.health.accuracy) or fleet.health.accuracy == self._newest:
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
