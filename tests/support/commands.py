"""Runs meshfl commands, in the test's process or as a process group."""

import json
import os
import signal
import subprocess
import sys
from contextlib import suppress

from typer.testing import CliRunner

from meshfl.cli.main import build_application
from tests.support.waiting import TIMEOUT_SECONDS, wait_until


def run_command(*arguments):
    """Run a command in this process."""
    application = build_application(arguments[:1])
    return CliRunner().invoke(application, list(map(str, arguments)), catch_exceptions=False)


def run_json(*arguments):
    result = run_command(*arguments, "--json")
    assert result.exit_code == 0, result.output
    return json.loads(result.stdout)


def revoke_devices(state_directory, device_ids, *options):
    path = state_directory.with_name("revoked.csv")
    path.write_text("\n".join(["device_id", *device_ids]))
    result = run_command("device", "revoke", "--from", path, "--state", state_directory, *options)
    assert result.exit_code == 0, result.output


class BackgroundCommand:
    """A command in its own process group, as a shell would start it."""

    def __init__(self, log_path, *arguments):
        self._log_path = log_path
        with log_path.open("wb") as log:
            self.process = subprocess.Popen(
                [sys.executable, "-m", "meshfl", *map(str, arguments)],
                cwd=log_path.parent,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def read_output(self):
        return self._log_path.read_text()

    def wait_for_output(self, text):
        wait_until(lambda: self.process.poll() is not None or text in self.read_output())
        assert text in self.read_output()

    def wait_for_exit(self, expected_code=0):
        """Return the output."""
        assert self.process.wait(TIMEOUT_SECONDS) == expected_code
        return self.read_output()

    def signal_group(self, signal_number):
        os.killpg(self.process.pid, signal_number)

    def has_processes(self):
        with suppress(ProcessLookupError):
            self.signal_group(0)
            return True
        return False

    def close(self):
        """Kill the command and its children. Print the output, which pytest shows on failure."""
        with suppress(ProcessLookupError):
            self.signal_group(signal.SIGKILL)
        self.process.wait()
        print(self.read_output())
