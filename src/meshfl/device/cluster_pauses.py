"""Derives from a record whether a cluster is paused, for a device's status and the fleet's health.

A collect wave assesses the devices under the head, but its health is published with the next
record, and stands for a whole round interval. So the root sets the states that this record decides.
"""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from meshfl.consensus.majority import count_required_members, lacks_majority
from meshfl.membership.locks import Lock, get_lock
from meshfl.protocol.accuracy import drop_small_rows
from meshfl.protocol.health import (
    STATES,
    Cause,
    DeviceProblem,
    Health,
    HealthGroup,
    merge_health,
    override_state,
)
from meshfl.protocol.records import Epoch
from meshfl.protocol.status import describe_freeze


def describe_cluster_pause(epoch: Epoch, cluster_id: str, stall_reason: str | None) -> str | None:
    """Return why the members of `cluster_id` do not train under `epoch`, or None."""
    entry = epoch.record.clusters[epoch.cluster_indexes[cluster_id]]
    if get_lock(entry, epoch.record.policy) is Lock.FROZEN:
        return describe_freeze(cluster_id)
    if lacks_majority(entry):
        required_count = count_required_members(entry.majority_base_count)
        return (
            f"too few members of cluster {cluster_id}: "
            f"{entry.answered_count} present, {required_count} required in the last round; "
            "waiting for the next round; reconnect any others, or replace or revoke them"
        )
    return f"cluster {cluster_id} gets no new model: {stall_reason}" if stall_reason else None


def resolve_health(
    groups: Sequence[HealthGroup], head: Epoch, proposed: Epoch, stall_reasons: Mapping[int, str]
) -> Health | None:
    """Return the total of `groups`, which were assessed under `head`, as it is under `proposed`."""

    def resolve_group(group: HealthGroup) -> Health:
        if group.pending is None:
            return group.health
        cluster_index, state_index = group.pending
        state = STATES[state_index]
        is_frozen = False
        if proposed.partition != head.partition or cluster_index >= len(head.record.clusters):
            state = "training" if state == "training" else "recovering"
        else:
            entry = proposed.record.clusters[cluster_index]
            version, is_frozen = entry.head, get_lock(entry, proposed.record.policy) is Lock.FROZEN
            stall_reason = stall_reasons.get(cluster_index)
            if describe_cluster_pause(proposed, version.cluster_id, stall_reason):
                state = "paused"
            elif version.version == proposed.number:
                state = "training"
        if state == "training":
            worst = filter(DeviceProblem.is_reportable, group.health.worst)
            return replace(group.health, worst=tuple(worst))
        cause: Cause = "waiting" if state != "paused" else "none" if is_frozen else "paused"
        return override_state(group.health, state, cause)

    if not groups:
        return None
    total = merge_health(list(map(resolve_group, groups)))
    return replace(total, accuracy=drop_small_rows(total.accuracy))
