"""What a node remembers after one of its devices has stepped down; see meshfl.device.step_down."""

from dataclasses import dataclass

from meshfl.protocol.records import Epoch


@dataclass(slots=True)
class FailedProposer:
    index: int
    # Until then, the node declines the proposer's role.
    end_time: float
    # By cluster, the failure counts at the step-down, until its replacement has as many.
    failure_counts: dict[str, int]
    # Whether one of those clusters has trained under another proposer.
    is_confirmed: bool = False

    @property
    def is_suspected(self) -> bool:
        return self.is_confirmed or bool(self.failure_counts)

    def review_epoch(self, epoch: Epoch) -> None:
        """Forget the failures that went on under the next proposer: they have another cause."""
        for entry in epoch.record.clusters:
            if not entry.failure_count and entry.head.cluster_id in self.failure_counts:
                self.is_confirmed = True
            if entry.failure_count >= 2 * self.failure_counts.get(entry.head.cluster_id, 0):
                self.failure_counts.pop(entry.head.cluster_id, None)
