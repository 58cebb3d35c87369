"""The disk slot of a simulated node: its current store, snapshots and replaced stores."""

from msgspec import Struct

from meshfl.archive.layout import ARCHIVE_PREFIXES
from meshfl.faults.actions import StartNode
from meshfl.faults.schedule import SNAPSHOT_DISKS
from meshfl.host.backups import mark_backup
from meshfl.simulator.store import MemoryStore


class DiskImage(Struct, frozen=True):
    """The last content of a disk that was in service from `installed_time` on."""

    installed_time: float
    rows: dict[bytes, bytes]


class Disk:
    def __init__(self) -> None:
        self.store = MemoryStore()
        self._installed_time = 0.0
        self._snapshots: dict[int, dict[bytes, bytes]] = {}
        self._replaced_images: list[DiskImage] = []

    def take_snapshot(self, snapshot_id: int) -> None:
        self._snapshots[snapshot_id] = self.store.take_snapshot()

    def list_images(self) -> list[DiskImage]:
        """Return every disk that the node has had, the current one last."""
        return [*self._replaced_images, DiskImage(self._installed_time, self.store.take_snapshot())]

    def prepare_start(self, start: StartNode, time: float) -> None:
        self.store.is_full = False
        if start.disk == "same":
            return
        rows = self._snapshots[start.snapshot_id] if start.disk in SNAPSHOT_DISKS else {}
        if start.disk == "corrupt":
            # As on a real node: checksums reveal the damage, and only the archive is salvaged.
            rows = dict(
                row for prefix in ARCHIVE_PREFIXES for row in self.store.scan_prefix(prefix)
            )
        self._replaced_images = self.list_images()
        self.store, self._installed_time = MemoryStore(rows), time
        if start.disk == "backup":
            mark_backup(self.store)
