"""Selects the devices that report their live accuracy, and holds their scores.

A wave never waits for a score. It takes the device's last one, and asks the driver for the next.
"""

from collections.abc import Callable

from meshfl.protocol.accuracy import AccuracyRow, Score, encode_rows
from meshfl.protocol.draws import draw_integer
from meshfl.protocol.records import Epoch
from meshfl.protocol.status import DeviceStatus

# The mean number of a cluster's members that report. Errors differ between devices by about their
# mean, so the level of a cluster's error is known to about 15%.
PANEL_SIZE = 32
# A device stays for this many epochs, a week by default, so that a change over time is one of the
# same devices. Each is drawn again at another epoch.
PANEL_EPOCHS = 672
_DRAW_RANGE = 1 << 32


def draw_score(index: int) -> Score:
    """Return a score for the simulator, where no client reads it. It deflates like a real one."""
    return Score(*(draw_integer(index, field) % 1000 / 2000 for field in range(len(Score._fields))))


class AccuracyPanel:
    def __init__(self) -> None:
        # By device index. The driver removes the requests, and sets the scores.
        self.requests: dict[int, None] = {}
        self.scores: dict[int, Score] = {}
        # Supplies the scores of a driver that computes none, but counts their bytes.
        self.get_default_score: Callable[[int], Score | None] = lambda _: None

    def report_device(self, index: int, status: DeviceStatus, head: Epoch) -> bytes:
        """Return the device's encoded row, which is empty unless it is in its cluster's panel."""
        serving = status.serving if status.has_own_cluster else None
        if (
            serving is None
            or (cluster_index := head.cluster_indexes.get(serving.cluster_id)) is None
        ):
            return b""
        draw = draw_integer(index, (head.record.ancestor_count + index) // PANEL_EPOCHS)
        member_count = head.record.clusters[cluster_index].member_count
        if draw % _DRAW_RANGE * member_count >= PANEL_SIZE * _DRAW_RANGE:
            self.scores.pop(index, None)
            return b""
        self.requests[index] = None
        score = self.scores.get(index) or self.get_default_score(index)
        return encode_rows([AccuracyRow(cluster_index, 1, score)]) if score else b""
