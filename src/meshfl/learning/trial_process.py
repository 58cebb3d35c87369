"""Runs the trial of a custom model in a child process, so that no model can stop its node.

For example, a model whose training never ends fails its trial after the timeout, and the node
forecasts meanwhile.
"""

import math
import os
import signal
import subprocess
import sys
from concurrent.futures import Future
from threading import Thread

import msgspec

from meshfl.errors import InputError
from meshfl.learning.registry import BUILT_IN_MODELS
from meshfl.learning.trial import run_trial
from meshfl.protocol.settings import FleetSettings

# Rounds wait for the trial. Its timeout is one round interval, within these bounds.
MIN_TIMEOUT_SECONDS = 60.0
MAX_TIMEOUT_SECONDS = 900.0


def start_trial(settings: FleetSettings) -> Future[None] | None:
    """Return the future of `run_trial`, or run it at once for a built-in model.

    A sensor then needs the memory for a second interpreter only if it has a custom model.
    """
    if settings.model in BUILT_IN_MODELS:
        run_trial(settings)
        return None
    future: Future[None] = Future()
    timeout_seconds = min(
        max(settings.round_interval_seconds, MIN_TIMEOUT_SECONDS), MAX_TIMEOUT_SECONDS
    )

    def await_child() -> None:
        try:
            _run_child(settings, timeout_seconds)
        except (InputError, OSError) as error:
            future.set_exception(error)
        else:
            future.set_result(None)

    # An executor's thread would delay the node's exit.
    Thread(target=await_child, name="trial", daemon=True).start()
    return future


def _run_child(settings: FleetSettings, timeout_seconds: float) -> None:
    try:
        child = subprocess.run(
            [sys.executable, "-P", "-m", __name__, str(math.ceil(timeout_seconds))],
            input=msgspec.msgpack.encode(settings),
            stdout=subprocess.PIPE,
            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
            timeout=timeout_seconds,
        )
    except subprocess.TimeoutExpired:
        raise InputError(
            f"model {settings.model!r} did not finish a trial round in {timeout_seconds:g} s"
        ) from None
    if child.returncode or not child.stdout:
        raise InputError(
            f"model {settings.model!r} ended its process in a trial round, "
            f"with exit status {child.returncode}"
        )
    if message := child.stdout.decode().strip():
        raise InputError(message)


def _serve_trial(timeout_seconds: int) -> None:
    """Read the settings from stdin. Write one line to stdout: the error, or an empty line."""
    # The default action of SIGALRM ends this process if its node has been killed.
    signal.alarm(timeout_seconds + 1)
    settings, message = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=FleetSettings), ""
    with os.fdopen(os.dup(sys.stdout.fileno()), "wb") as output:
        # A model may print.
        os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
        try:
            run_trial(settings)
        except InputError as error:
            message = str(error)
        output.write(f"{message}\n".encode(errors="replace"))
    # A model may have started threads, which a normal exit would wait for.
    os._exit(0)


if __name__ == "__main__":
    _serve_trial(int(sys.argv[1]))
