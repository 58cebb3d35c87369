"""Supplies the process's clocks and the host's progress to meshfl.node.transport.suspension."""

import asyncio
import math
import time
from pathlib import Path

from meshfl.host.host import Host
from meshfl.node.driver import HostDriver
from meshfl.node.transport.starvation import SAMPLE_SECONDS, ProcessClocks
from meshfl.node.transport.suspension import PeerSuspension, Progress

SCHEDULER_STATISTICS = Path("/proc/self/schedstat")


async def monitor_speed(driver: HostDriver, suspension: PeerSuspension) -> None:
    def sample_node() -> tuple[ProcessClocks, Progress]:
        clocks = ProcessClocks(
            time.monotonic(), time.process_time(), driver.busy_seconds, _read_queued_seconds()
        )
        return clocks, _describe_progress(driver.host)

    suspension.sample_node = sample_node
    while True:
        suspension.update_links()
        await asyncio.sleep(SAMPLE_SECONDS)


def _read_queued_seconds() -> float:
    """Return the main thread's total time in the run queue, or 0 if the kernel does not tell."""
    try:
        return int(SCHEDULER_STATISTICS.read_bytes().split()[1]) * 1e-9
    except OSError:
        return 0.0


def _describe_progress(host: Host) -> Progress:
    epoch = host.newest_epoch
    versions = [entry.head.version for entry in epoch.record.clusters if entry.head.round]
    epoch_seconds = host.watchdog.round_seconds if versions else math.inf
    has_paused_cluster = any(version < epoch.number for version in versions)
    return Progress(epoch.record.ancestor_count, epoch_seconds, has_paused_cluster)
