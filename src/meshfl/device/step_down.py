"""Decides when a proposer hands its role on, because its node cannot do the work.

A proposer whose arithmetic is faulty must not stop or spoil the models for long. For example, if
its solutions hold NaN in epochs 7 and 8, a device on another node proposes epoch 9.

The cause may as well be the model's code or the data, which a new proposer does not change. So the
record counts each cluster's failures, and the role moves only at 2, 4, 8 and so on in a row.
"""

from meshfl.mesh.succession import Succession
from meshfl.protocol.effects import Port
from meshfl.protocol.records import Epoch
from meshfl.protocol.workload import Platform

# A root whose disk is slow or failing at the end of this many epochs in a row hands its role to
# another machine. After one, a single slow fsync would cost a new tree.
STEP_DOWN_EPOCH_COUNT = 2
# For this long, or until it restarts, a node whose solutions failed declines the role, and the
# fleet's health names it. An operator who looks once a day sees that.
FAILED_PROPOSER_SECONDS = 86_400.0


def has_repeated_failure(parent: Epoch, epoch: Epoch) -> bool:
    """Return whether `epoch` raised a cluster's failure count to 2, 4, 8 and so on."""
    previous_counts = {e.head.cluster_id: e.failure_count for e in parent.record.clusters}
    return any(
        entry.failure_count > max(1, previous_counts.get(entry.head.cluster_id, 0))
        and entry.failure_count.bit_count() == 1
        for entry in epoch.record.clusters
    )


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
        has_failed = has_repeated_failure(parent, epoch)
        # After an earlier step-down, this node is the root only if no other accepted the role.
        lacks_successor = has_failed and platform.get_failed_proposer(now) is not None
        if has_failed:
            platform.failed_proposer = self._port.index, now + FAILED_PROPOSER_SECONDS
        if self._failing_epoch_count >= STEP_DOWN_EPOCH_COUNT or lacks_successor:
            succession.transfer_root(platform.failure_domain)
        elif self._was_unable or has_failed:
            self.transfer_role()
        else:
            succession.plan_succession(platform.failure_domain, epoch.number)
