"""One call of a custom model's code in its own thread, which its caller can abandon.

For example, the call loops forever. Its caller fails the result after a timeout, and interrupts it.
"""

import ctypes
import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from contextlib import suppress
from contextvars import copy_context
from functools import partial
from typing import Any


class AbandonedCallError(BaseException):
    """Ends a call whose result is no longer needed. It is no Exception, which a model may catch."""


class ModelCall:
    """Runs `function` in a new thread. `result` gets its outcome, unless that is set earlier."""

    def __init__(self, function: Callable[[], Any], result: Future[Any]) -> None:
        self.result, self.is_running = result, True
        self._lock = threading.Lock()
        # The context has NumPy's error state. An executor's thread would delay the node's exit.
        run_function = partial(copy_context().run, self._run_function, function)
        self._thread = threading.Thread(target=run_function, name="model", daemon=True)
        self._thread.start()

    def wait_for_result(self, timeout_seconds: float) -> bool:
        """Wait in steps, so that a pause of the whole process uses up only one of them."""
        return any(wait([self.result], timeout_seconds / 10).done for _ in range(10))

    def interrupt_thread(self) -> None:
        """Native code gets the exception only when it returns to Python."""
        with self._lock:
            if self.is_running:
                ctypes.pythonapi.PyThreadState_SetAsyncExc(
                    ctypes.c_ulong(self._thread.ident or 0), ctypes.py_object(AbandonedCallError)
                )

    def fail_call(self, error: Exception) -> None:
        with self._lock:
            if self.is_running and not self.result.done():
                self.result.set_exception(error)

    def _run_function(self, function: Callable[[], Any]) -> None:
        set_outcome: Callable[[], None] | None = None
        with suppress(AbandonedCallError):
            try:
                set_outcome = partial(self.result.set_result, function())
            except AbandonedCallError:
                raise
            except BaseException as error:
                set_outcome = partial(self.result.set_exception, error)
            with self._lock:
                self.is_running = False
        self.is_running = False
        if not self.result.done():
            (set_outcome or partial(self.result.set_exception, TimeoutError()))()
