"""Describes a device's state to local clients."""

from meshfl.consensus.forks import ForkState
from meshfl.device.cluster_pauses import describe_cluster_pause
from meshfl.device.device import Device
from meshfl.protocol.records import HOLDER_COUNT
from meshfl.protocol.status import ELECTING, NO_QUORUM, DeviceStatus, State


def build_status(
    device: Device, job_error: str | None, disk_problem: str | None, link_problem: str | None
) -> DeviceStatus:
    """`job_error` describes an exception in one of the device's own computations.

    `link_problem` says why running neighbors have no link. It explains a missing quorum.
    """
    replica, forks = device.replica, device.chain.forks
    fork_reason = None if forks is None else forks.reason
    if forks is not None and forks.state is ForkState.HALTED:
        return DeviceStatus("paused", fork_reason, None, None, None, None, has_fork=True)
    epoch = cluster_id = None
    if replica.member_state is not None:
        epoch, cluster_id = replica.member_state.head.number, replica.member_state.cluster_id
    quorum_reason = _describe_missing_quorum(device, link_problem)
    state, reason = _describe_state(device, quorum_reason)
    if fork_reason is not None:
        state = state if replica.rival is None else "paused"
        reason = "; ".join(filter(None, (fork_reason, reason)))
    if disk_problem is not None:
        state, reason = "paused", "; ".join(filter(None, (disk_problem, quorum_reason)))
    serving = replica.serving
    has_own_cluster = serving is not None and serving.cluster_id == device.membership.own_cluster_id
    stale_reason = reason if state == "paused" and serving is not None else None
    if job_error is not None:
        # The device still receives its cluster's versions, so they are not stale for this reason.
        state, reason = "paused", job_error if state != "paused" else f"{job_error}; {reason}"
    has_local_fault = fork_reason or disk_problem or job_error
    return DeviceStatus(
        state,
        reason,
        epoch,
        cluster_id,
        serving,
        replica.served_model,
        has_own_cluster,
        stale_reason,
        has_fork=fork_reason is not None or _has_running_copy(device),
        deciding_cluster_index=None if has_local_fault else _find_deciding_cluster(device),
    )


def _has_running_copy(device: Device) -> bool:
    """Only a boot that ran after this one was confirmed can have displaced it."""
    replica = device.replica
    was_confirmed = not replica.is_confirmed and replica.member_state is not None
    return was_confirmed and replica.core.is_displaced()


def _describe_state(device: Device, quorum_reason: str | None) -> tuple[State, str | None]:
    durable = device.replica.durable
    membership = device.membership
    was_member = device.replica.member_state is not None
    if was_member and quorum_reason is not None:
        return "paused", quorum_reason
    if _has_running_copy(device):
        return (
            "recovering",
            "duplicate: another copy of this node has its vote; stop one of the two",
        )
    if was_member and durable.cluster_id is None:
        return "recovering", "missed a repartition; waiting for 1 new epoch to join its new cluster"
    if membership.is_signature_known and membership.signature is None and quorum_reason is None:
        return "insufficient_history", "a signature needs 2 days of readings that are not constant"
    if durable.cluster_id is None:
        if durable.head.partition or durable.is_empty:
            return "recovering", quorum_reason or "waiting for 1 new epoch to confirm this device"
        waiting = f"waiting for the first partition, which needs {HOLDER_COUNT} signatures"
        return "bootstrapping", quorum_reason or waiting
    stall_reason = device.participant.stall_reasons.get(membership.cluster_index)
    reason = describe_cluster_pause(durable.head, durable.cluster_id, stall_reason)
    return "paused" if reason else "training", reason


def _find_deciding_cluster(device: Device) -> int | None:
    """Return the cluster of which the next record leaves or makes the device a training member."""
    replica, membership = device.replica, device.membership
    if not membership.cluster_mask:
        return None
    if membership.signature is None and (
        membership.is_signature_known or not membership.is_counted
    ):
        return None
    return membership.cluster_index if membership.index in replica.head.roster else None


def _describe_missing_quorum(device: Device, link_problem: str | None) -> str | None:
    suffix = f"; {link_problem}" if link_problem else ""
    roster_size = len(device.get_head().roster)
    if not roster_size:
        return f"blank disk: waiting for 1 neighbor to send the newest epoch{suffix}"
    # A new fragment announces its shortfall with its first search, before that has any result.
    if (shortfall := device.tree.shortfall) and not device.tree.is_repairing():
        needs_supermajority = shortfall[1] == 3 * roster_size // 4 + 1 > roster_size // 2 + 1
        cause = " after unplanned restarts" if needs_supermajority else ""
        counts = f"{NO_QUORUM}: {shortfall[0]} voters present, {shortfall[1]} required"
        if link_problem:
            return counts + suffix
        remedy = "start or reconnect more nodes"
        if not device.get_head().partition:
            return f"{counts}; {remedy}, or if they are not installed run `meshfl fleet start`"
        return f"{counts}{cause}; {remedy}, or if they are lost run `meshfl recover`"
    # Before the first epoch, the duration of a wave is unknown.
    if device.tree.term == 0 or (device.get_head().partition and device.tree.is_wave_overdue()):
        share = 1 / 2 if device.replica.durable.cluster_id else 3 / 4
        required_count = int(share * roster_size) + 1
        return f"{ELECTING}: 1 voter present, {required_count} required{suffix}"
    return None
