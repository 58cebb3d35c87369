"""One `meshfl node` process on this machine.

The node depends on nothing that the launcher holds: its output goes to a file, and it ignores the
end of its standard input.
"""

import os
import signal
import subprocess
import sys
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import psutil

from meshfl.launcher.fault_commands import FaultCommand, encode_command
from meshfl.launcher.pid_file import read_pid, remove_pid, write_pid
from meshfl.launcher.preloading import PreloadedProcesses, StartRequest
from meshfl.node.config import DATA_DIRECTORY, NodeEntry
from meshfl.node.history_file import get_history_path

# In the node directory, and outside the data directory so that it outlasts a replaced disk.
LOG_FILE = "node.log"


def build_arguments(config_path: str, options: Sequence[str]) -> list[str]:
    """Return the arguments of `meshfl` that run a node with `options` and a history."""
    return ["node", config_path, "--history", str(get_history_path(config_path)), *options]


def build_command(arguments: Sequence[str], fault_control: bool) -> list[str]:
    # -P keeps the working directory off sys.path, as for the installed script.
    return [sys.executable, "-P", "-m", "meshfl", *arguments] + ["--fault-control"] * fault_control


class NodeProcess:
    def __init__(self, entry: NodeEntry, arguments: Sequence[str], fault_control: bool) -> None:
        self.entry = entry
        self.name = entry.name
        self.directory = Path(entry.config).parent.resolve()
        self.data_directory = self.directory / DATA_DIRECTORY
        self.history_path = get_history_path(entry.config)
        self.log_path = self.directory / LOG_FILE
        self.arguments = build_arguments(entry.config, arguments)
        self._fault_control = fault_control
        self._process: subprocess.Popen[bytes] | None = None
        self._pending_commands = bytearray()
        self._log_offset = 0
        self._is_powered_off = False

    @property
    def pid(self) -> int | None:
        """None before the start, and after `poll_exit_code` or `wait_for_exit` saw the exit."""
        return None if self._process is None else self._process.pid

    def start_process(
        self,
        variables: Mapping[str, str] | None = None,
        preloaded: PreloadedProcesses | None = None,
    ) -> None:
        """Take over the node's process of `preloaded` if it runs. Otherwise create a process."""
        assert self._process is None
        self._is_powered_off = False
        request = StartRequest(str(self.log_path), variables or {})
        with self.log_path.open("ab") as log:
            self._log_offset = log.tell()
            self._process = preloaded.take_process(self.name, request) if preloaded else None
            if self._process is None:
                self._process = subprocess.Popen(
                    build_command(self.arguments, self._fault_control),
                    stdin=subprocess.PIPE if self._fault_control else subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env={**os.environ, **request.variables},
                )
        if self._process.stdin is not None:
            os.set_blocking(self._process.stdin.fileno(), False)
        write_pid(self.directory, self._process.pid)

    def send_signal(self, signal_number: signal.Signals) -> None:
        if self._process is not None:
            self._process.send_signal(signal.SIGKILL if self._is_powered_off else signal_number)

    def request_stop(self) -> None:
        """Ask for a clean stop, also of a paused process."""
        self.send_signal(signal.SIGTERM)
        self.send_signal(signal.SIGCONT)

    def cut_power(self) -> None:
        """Freeze the process for good, so that its connections time out. Any signal ends it."""
        self.send_signal(signal.SIGSTOP)
        self._is_powered_off = True

    def send_command(self, command: FaultCommand) -> None:
        """Queue a command without blocking, also for a paused node. A stopped node loses it."""
        assert self._fault_control
        if self._process is not None:
            self._pending_commands += encode_command(command)
            self.flush_commands()

    def flush_commands(self) -> None:
        if self._pending_commands and self._process and self._process.stdin:
            with suppress(BlockingIOError, BrokenPipeError):
                written_count = os.write(self._process.stdin.fileno(), self._pending_commands)
                del self._pending_commands[:written_count]

    def poll_exit_code(self) -> int | None:
        """Return the exit code once, if the process has ended; negative for a signal."""
        if self._process is None or (exit_code := self._process.poll()) is None:
            return None
        if self._process.stdin is not None:
            self._process.stdin.close()
        remove_pid(self.directory, self._process.pid)
        self._process = None
        self._pending_commands.clear()
        return exit_code

    def wait_for_exit(self, timeout_seconds: float) -> int | None:
        """Like `poll_exit_code`, but waits. After `timeout_seconds`, it kills the process."""
        if self._process is not None:
            try:
                self._process.wait(timeout_seconds)
            except subprocess.TimeoutExpired:
                self._process.kill()
                self._process.wait()
        return self.poll_exit_code()

    def describe_exit(self, exit_code: int) -> str:
        if exit_code < 0:
            return f"{self.name} ended with signal {-exit_code} ({signal.strsignal(-exit_code)})"
        if exit_code == 0:
            return f"{self.name} stopped"
        with self.log_path.open("rb") as log:
            log.seek(self._log_offset)
            last_line = log.read().decode(errors="replace").strip().rpartition("\n")[2]
        cause = last_line.removeprefix("error: ") or "no output"
        return f"{self.name} failed with exit code {exit_code}: {cause} (see {self.log_path})"

    def find_orphan(self) -> psutil.Process | None:
        """Return this node's process if it outlived the launcher that started it."""
        if (pid := read_pid(self.directory)) is None:
            return None
        with suppress(ValueError, psutil.Error):
            process = psutil.Process(pid)
            # The identifier may have been reused, or the state directory copied.
            if {"meshfl", "node", str(self.history_path)} <= set(process.cmdline()):
                return process
        return None
