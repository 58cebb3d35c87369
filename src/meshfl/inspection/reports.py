"""What a device tells a distant gateway about itself."""

import math

from meshfl.clustering.encoding import RESOLUTION, decode_signatures
from meshfl.clustering.partition import decode_partition
from meshfl.inspection.wire.messages import MAX_DISTANCE_COUNT, MAX_REASON_LENGTH, DeviceReport
from meshfl.protocol import levels
from meshfl.protocol.status import DeviceStatus

DISTANCE_SCALE = 100


def build_report(
    device_id: str, status: DeviceStatus, partition: bytes, signature: bytes | None
) -> DeviceReport:
    reason = status.reason
    if reason is not None and len(reason) > MAX_REASON_LENGTH:
        reason = reason[: MAX_REASON_LENGTH - 3] + "..."
    return DeviceReport(
        device_id,
        status.state,
        reason,
        status.epoch,
        status.cluster_id,
        status.serving,
        levels.RELEASE,
        measure_distances(partition, signature) if partition and signature else (),
    )


def measure_distances(partition: bytes, signature: bytes) -> tuple[tuple[str, int], ...]:
    """Return the nearest clusters, with DISTANCE_SCALE times the distance to their landmarks."""
    rule, [point] = decode_partition(partition), decode_signatures([signature])
    squared_distances = rule.score_landmarks(point) + point.dot(point)
    distances: dict[str, int] = {}
    for landmark in squared_distances.argsort(kind="stable"):
        distance = math.sqrt(max(squared_distances[landmark], 0)) / RESOLUTION
        cluster_id = rule.cluster_ids[rule.labels[landmark]]
        distances.setdefault(cluster_id, round(DISTANCE_SCALE * distance))
    return tuple(distances.items())[:MAX_DISTANCE_COUNT]
