"""Exchanges the cores of busy nodes, so that all of them advance at the cores' mean speed.

A core whose sibling thread is busy can run at half the speed of another, for seconds. Linux leaves
a lone process on its core, and every wave waits for the slowest node. An exchange keeps the number
of processes on each core. journal/time-to-model.md has the measurements.
"""

import os
import random
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

# A fraction of a large fleet's wave. A node refills its caches after each exchange.
ROTATION_INTERVAL_SECONDS = 0.1
# In /proc/PID/stat, counted from the field after the command name.
_STATE_FIELD, _CORE_FIELD = 0, 36


class CoreRotation:
    def __init__(self) -> None:
        self._random = random.Random()
        self._due_time = 0.0

    def rotate_cores(self, pids: Sequence[int]) -> None:
        """Exchange the cores of random pairs of running processes, if the interval has passed.

        With more `pids` than cores, Linux itself moves them.
        """
        if time.monotonic() < self._due_time or not hasattr(os, "sched_setaffinity"):
            return
        self._due_time = time.monotonic() + ROTATION_INTERVAL_SECONDS
        if len(pids) > len(os.sched_getaffinity(0)):
            return
        running = [(pid, core) for pid in pids if (core := read_running_core(pid)) is not None]
        self._random.shuffle(running)
        for (first, first_core), (second, second_core) in zip(
            running[::2], running[1::2], strict=False
        ):
            move_processes({first: second_core, second: first_core})


def read_running_core(pid: int) -> int | None:
    """Return the core of the main thread of `pid`, or None if that thread sleeps or has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except OSError:
        return None
    return int(fields[_CORE_FIELD]) if fields[_STATE_FIELD] == b"R" else None


def move_processes(cores: dict[int, int]) -> None:
    """Move each process's main thread to its core, if all may run there. Affinities are kept."""
    with suppress(OSError), ExitStack() as cleanup:
        affinities = {pid: os.sched_getaffinity(pid) for pid in cores}
        if all(core in affinities[pid] for pid, core in cores.items()):
            for pid, core in cores.items():
                cleanup.callback(_restore_affinity, pid, affinities[pid])
                os.sched_setaffinity(pid, {core})


def _restore_affinity(pid: int, affinity: set[int]) -> None:
    """A thread that started during the move has inherited the single core."""
    os.sched_setaffinity(pid, affinity)
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), affinity)
