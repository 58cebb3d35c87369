"""`meshfl node`, with a trace of where its event loop spends the time. Needs Linux.

The trace is a CSV file of `COLUMNS` beside the node's --history. Each row holds the increase since
the previous row; times are in units of `TICK_SECONDS`. A node appends, starting with a header.
"""

import os
import sys
import time
from functools import wraps
from pathlib import Path

TRACE_FILE = "trace.csv"
TICK_SECONDS = 0.0001
# `cpu` includes `host`, which includes `learning`. `run_queue` is the wait for a core.
TIME_COLUMNS = ("time", "cpu", "host", "learning", "run_queue", "disk")
# Wave requests from other nodes, and slices that sent a wave's answer to another node.
COLUMNS = (*TIME_COLUMNS, "requests", "replies")
ROW_INTERVAL_SECONDS = 0.05
MARKED_ROW_INTERVAL_SECONDS = 0.005


class Tracer:
    def __init__(self, path):
        self.totals = dict.fromkeys(COLUMNS, 0)
        self._written = self.totals.copy()
        self._schedstat = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        self._file = path.open("a", buffering=1)
        print(*COLUMNS, sep=",", file=self._file)
        self.write_row()

    def write_row(self):
        totals, written = self.totals, self._written
        totals["time"], totals["cpu"] = time.time(), time.thread_time()
        totals["run_queue"] = int(os.pread(self._schedstat, 64, 0).split()[1]) / 1e9
        differences = [
            round(totals[name] / TICK_SECONDS) - round(written[name] / TICK_SECONDS)
            if name in TIME_COLUMNS
            else totals[name] - written[name]
            for name in COLUMNS
        ]
        self._file.write(",".join(map(str, differences)) + "\n")
        self._written = totals.copy()

    def write_due_row(self):
        is_marked = any(self.totals[n] != self._written[n] for n in ("requests", "replies"))
        interval_seconds = MARKED_ROW_INTERVAL_SECONDS if is_marked else ROW_INTERVAL_SECONDS
        if time.time() >= self._written["time"] + interval_seconds:
            self.write_row()

    def time_method(self, owner, name, column):
        method = getattr(owner, name)

        @wraps(method)
        def call_method(*arguments):
            start_seconds = time.thread_time()
            result = method(*arguments)
            self.totals[column] += time.thread_time() - start_seconds
            return result

        setattr(owner, name, call_method)

    def instrument_node(self):
        from meshfl.host.host import Host
        from meshfl.host.jobs import JobQueue
        from meshfl.node.driver import HostDriver

        self.time_method(Host, "advance", "host")
        self.time_method(JobQueue, "run_batch", "learning")
        self._instrument_driver(HostDriver)
        self._instrument_router()

    def _instrument_driver(self, driver_class):
        run_slice, wait_for_work = driver_class._run_slice, driver_class._wait_for_work

        def trace_slice(driver, send_frame):
            self.write_due_row()
            run_slice(driver, send_frame)
            self.write_due_row()

        async def trace_wait(driver):
            """Count the idle time during a write as disk time, whatever else the node awaits."""
            is_writing = driver._write_result is not None
            start_seconds = time.monotonic() - time.thread_time()
            await wait_for_work(driver)
            if is_writing:
                self.totals["disk"] += time.monotonic() - time.thread_time() - start_seconds

        driver_class._run_slice, driver_class._wait_for_work = trace_slice, trace_wait

    def _instrument_router(self):
        from meshfl.host.stream_router import StreamRouter
        from meshfl.protocol.mesh_messages import Reply

        take_frames, last_request = StreamRouter.take_frames, None

        def trace_frames(router):
            nonlocal last_request
            self.totals["requests"] += router._last_request is not last_request
            last_request = router._last_request
            self.totals["replies"] += any(
                type(message) is Reply and message.answer is not None
                for peer in router._peers.values()
                for _, _, message in peer.outbox
            )
            return take_frames(router)

        StreamRouter.take_frames = trace_frames


def main():
    from meshfl.__main__ import limit_blas_threads
    from meshfl.__main__ import main as run_command

    tracer = Tracer(Path(sys.argv[sys.argv.index("--history") + 1]).with_name(TRACE_FILE))
    limit_blas_threads()
    tracer.instrument_node()
    run_command()


if __name__ == "__main__":
    main()
