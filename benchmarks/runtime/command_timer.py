"""Prints one line for each timed command or call."""

import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

# A call is repeated until it has taken this long, or has run MAX_CALL_COUNT times.
MIN_CALL_SECONDS = 0.5
MAX_CALL_COUNT = 20


class CommandTimer:
    def __init__(self, profile_directory: Path | None = None) -> None:
        self._profile_directory = profile_directory
        self.failure_count = 0

    def time_command(self, arguments: str) -> None:
        """Print wall time, CPU time including workers, and the peak RSS (at least this one's)."""
        command = [sys.executable, "-m", "meshfl", *arguments.split()]
        if self._profile_directory:
            name = re.sub(r"\W+", "-", arguments)[:80]
            command[1:1] = "-m", "cProfile", "-o", str(self._profile_directory / f"{name}.prof")
        start_time = time.monotonic()
        with tempfile.TemporaryFile("w+") as output:
            process = subprocess.Popen(command, stdout=output, stderr=output)
            _, status, usage = os.wait4(process.pid, 0)
            process.returncode = os.waitstatus_to_exitcode(status)
            print(
                f"{time.monotonic() - start_time:8.2f} s {usage.ru_utime + usage.ru_stime:8.2f} s "
                f"CPU {usage.ru_maxrss / 1000:6.0f} MB  {arguments}",
                flush=True,
            )
            if process.returncode:
                self.failure_count += 1
                output.seek(0)
                print(f"  exit code {process.returncode}: {output.read()[-600:]}", flush=True)


def time_call(name: str, call):
    """Print the first and the median duration of `call`, and return its last result."""
    durations = []
    while len(durations) < 2 or (
        len(durations) < MAX_CALL_COUNT and sum(durations) < MIN_CALL_SECONDS
    ):
        start_time = time.monotonic()
        result = call()
        durations.append(time.monotonic() - start_time)
    size = f"{len(result):,} bytes" if isinstance(result, bytes) else ""
    print(
        f"{1000 * durations[0]:8.1f} ms first {1000 * statistics.median(durations[1:]):8.1f} ms "
        f"later {size:>17}  {name}",
        flush=True,
    )
    return result
