"""Decides when a proposer hands its role on, because its node cannot do the work.

A proposer whose arithmetic is faulty must not stop or spoil the models for long. For example, if
its solutions hold NaN in epochs 7 and 8, a device on another node proposes epoch 9.

The cause may as well be the model's code or the data, which a new proposer does not change. So the
record counts each cluster's failures, and the role moves again only when they double.
"""

from meshfl.mesh.succession import Succession
from meshfl.protocol.effects import Port
from meshfl.protocol.failed_proposer import FailedProposer
from meshfl.protocol.records import Epoch
from meshfl.protocol.workload import Platform

# A root whose disk is slow or failing at the end of this many epochs in a row hands its role to
# another machine. After one, a single slow fsync would cost a new tree.
STEP_DOWN_EPOCH_COUNT = 2
# A round without a solution commits no version, and no sound proposer has two in a row.
MIN_UNSOLVED_ROUND_COUNT = 2
# A rejected candidate harms nothing, and a small cluster of noisy loads has up to 11 in a row.
MIN_REJECTED_ROUND_COUNT = 16
# For this long, or until it restarts, a node whose solutions failed declines the role, and the
# fleet's health names it. An operator who looks once a day sees that.
FAILED_PROPOSER_SECONDS = 86_400.0


def select_repeated_failures(parent: Epoch, epoch: Epoch) -> dict[str, int]:
    """Return, by cluster, the failure counts that `epoch` raised to a threshold for a step-down."""
    previous_counts = {e.head.cluster_id: e.failure_count for e in parent.record.clusters}
    counts = {}
    for entry in epoch.record.clusters:
        cluster_id, count = entry.head.cluster_id, entry.failure_count
        has_version = entry.head.version == epoch.number
        min_count = MIN_REJECTED_ROUND_COUNT if has_version else MIN_UNSOLVED_ROUND_COUNT
        if (
            count > previous_counts.get(cluster_id, 0)
            and count >= min_count
            and count.bit_count() == 1
        ):
            counts[cluster_id] = count
    return counts


class StepDown:
    def __init__(self, port: Port, platform: Platform, succession: Succession) -> None:
        self._port = port
        self._platform = platform
        self._succession = succession
        self._failing_epoch_count = 0
        # As of the last collect wave. The other nodes apply a new policy only during that.
        self._was_unable = False

    def start_epoch(self, head: Epoch) -> None:
        self._was_unable = not self._platform.can_propose(head.record.policy)

    def transfer_role(self) -> None:
        self._succession.transfer_root_to_solver(self._platform.failure_domain)

    def finish_epoch(self, parent: Epoch, epoch: Epoch) -> None:
        """Pass the role on, or name a standby, after the proposer has decided `epoch`."""
        platform, succession, now = self._platform, self._succession, self._port.get_time()
        is_failing = self._port.is_storage_failing()
        self._failing_epoch_count = self._failing_epoch_count + 1 if is_failing else 0
        has_failed = bool(counts := select_repeated_failures(parent, epoch))
        # After an earlier step-down, this node is the root only if no other accepted the role.
        lacks_replacement = has_failed and platform.get_failed_proposer(now) is not None
        if has_failed:
            platform.failed_proposer = FailedProposer(
                self._port.index, now + FAILED_PROPOSER_SECONDS, counts
            )
        if self._failing_epoch_count >= STEP_DOWN_EPOCH_COUNT or lacks_replacement:
            succession.transfer_root(platform.failure_domain)
        elif self._was_unable or has_failed:
            self.transfer_role()
        else:
            node_size = len(platform.boot.device_indexes)
            succession.plan_succession(platform.failure_domain, epoch.number, node_size)
