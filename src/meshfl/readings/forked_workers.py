"""Runs a function in forked processes, which inherit its input without a copy."""

import gc
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from typing import Any, TypeVar

Result = TypeVar("Result")

# Set only in a worker process.
_worker_function: Callable[..., Any]


@contextmanager
def map_in_forks(
    worker_count: int, function: Callable[..., Result], *arguments: Iterable[Any]
) -> Iterator[Iterator[Result]]:
    """Start the calls, and yield their results in order. `function` itself is not pickled."""
    context = multiprocessing.get_context("fork")
    executor = ProcessPoolExecutor(worker_count, context, _initialize_worker, (function,))
    try:
        yield executor.map(_call_function, *arguments)
    finally:
        executor.shutdown(cancel_futures=True)


def _initialize_worker(function: Callable[..., Any]) -> None:
    global _worker_function
    _worker_function = function
    # A collection would copy the parent's pages, and a worker is too short-lived to need one.
    gc.disable()
    # On Ctrl-C, the parent cancels the remaining calls.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def _call_function(*arguments: Any) -> Any:
    return _worker_function(*arguments)


def _exit_with_parent() -> None:
    """An executor's worker would otherwise wait forever after its parent was killed."""
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)
