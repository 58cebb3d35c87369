"""Runs the trial of a custom model in a child process, so that no model can stop its node.

For example, a model whose training never ends fails its trial after the timeout, and the node
forecasts meanwhile. The node repeats a trial that has passed in a thread, since it may have
imported an earlier version of the model's modules.
"""

import asyncio
import math
import os
import signal
import subprocess
import sys
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from importlib import import_module

import msgspec

from meshfl.errors import InputError
from meshfl.learning.model_call import ModelCall
from meshfl.learning.registry import BUILT_IN_MODELS
from meshfl.learning.trial import run_trial
from meshfl.protocol.policy import compute_trial_timeout
from meshfl.protocol.settings import FleetSettings
from meshfl.protocol.workload import MODEL_ERRORS

# In UTF-8, this fits the buffer of a pipe, which the node reads only after the child's exit.
_MAX_MESSAGE_LENGTH = 1000


def start_trial(
    settings: FleetSettings, loop: asyncio.AbstractEventLoop | None = None
) -> Future[None] | None:
    """Return the future of the trial, or run it at once for a built-in model.

    A sensor then needs the memory for a second interpreter only if it has a custom model.
    `loop` runs in the main thread, which some modules need for their import.
    """
    if settings.model in BUILT_IN_MODELS:
        run_trial(settings)
        return None
    return ModelCall(partial(_run_both_trials, settings, loop), Future()).result


def _run_both_trials(settings: FleetSettings, loop: asyncio.AbstractEventLoop | None) -> None:
    timeout_seconds = compute_trial_timeout(settings.round_interval_seconds)
    _run_child(settings, timeout_seconds)
    call = ModelCall(partial(_repeat_trial, settings, loop), Future())
    try:
        if not call.wait_for_result(timeout_seconds):
            call.interrupt_thread()
            raise _build_timeout_error(settings, timeout_seconds)
        call.result.result()
    except InputError as error:
        raise InputError(
            "the model passes its trial only in a new process; if you have changed a module "
            f"that is in use, restart the nodes: {error}"
        ) from error


def _repeat_trial(settings: FleetSettings, loop: asyncio.AbstractEventLoop | None) -> None:
    """Import on `loop` only after an error, since a large library would block it for seconds."""
    module_name = settings.model.partition(":")[0]
    try:
        return run_trial(settings)
    except InputError:
        if loop is None or module_name in sys.modules:
            raise
    try:
        asyncio.run_coroutine_threadsafe(_import_module(module_name), loop).result()
        run_trial(settings)
    finally:
        sys.modules.pop(module_name, None)


async def _import_module(module_name: str) -> None:
    # The trial reports the error of its own import.
    with suppress(*MODEL_ERRORS):
        import_module(module_name)


def _build_timeout_error(settings: FleetSettings, timeout_seconds: float) -> InputError:
    return InputError(
        f"model {settings.model!r} did not finish a trial round in {timeout_seconds:g} s"
    )


def _run_child(settings: FleetSettings, timeout_seconds: float) -> None:
    with subprocess.Popen(
        [sys.executable, "-P", "-m", __name__, str(math.ceil(timeout_seconds))],
        bufsize=0,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
        start_new_session=True,
    ) as child:
        assert child.stdin and child.stdout
        try:
            with suppress(BrokenPipeError), child.stdin:
                child.stdin.write(msgspec.msgpack.encode(settings))
            child.wait(timeout_seconds)
        except subprocess.TimeoutExpired:
            raise _build_timeout_error(settings, timeout_seconds) from None
        finally:
            # The process group includes the model's worker processes.
            with suppress(ProcessLookupError, PermissionError):
                os.killpg(child.pid, signal.SIGKILL)
        # A worker outside that group may keep the pipe open.
        os.set_blocking(child.stdout.fileno(), False)
        output = child.stdout.read()
    if child.returncode or not output:
        raise InputError(
            f"model {settings.model!r} ended its process in a trial round, "
            f"with exit status {child.returncode}"
        )
    if message := output.decode().strip():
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
            message = str(error)[:_MAX_MESSAGE_LENGTH]
        output.write(f"{message}\n".encode(errors="replace"))
    # A model may have started threads, which a normal exit would wait for.
    os._exit(0)


if __name__ == "__main__":
    _serve_trial(int(sys.argv[1]))
