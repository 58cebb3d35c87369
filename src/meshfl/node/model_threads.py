"""Runs the calls of a custom model in threads, so that none can block the node's event loop.

For example, `apply_update` hangs. The loop waits for it briefly, and the solve then stays pending
until its timeout. It fails like an exception of the model, and its thread is interrupted.
"""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any

from meshfl.learning.model_call import ModelCall
from meshfl.protocol.workload import PendingSolveError

# The loop waits this long for a job or a solve, so only a longer one runs beside its other work.
MAX_WAIT_SECONDS = 0.25
# A wave waits this long for a batch, and the proposer for a solve.
THREAD_TIMEOUT_SECONDS = 60
# A forecast waits this long for one call. A peer on stream links waits for 3 s.
FORECAST_TIMEOUT_SECONDS = 2.0
# A call that ends by itself within this time is not interrupted in the middle of a library's code.
INTERRUPT_DELAY_SECONDS = 5.0


class ModelThreads:
    """The running calls of one workload. Use it only on the thread of the event loop."""

    def __init__(self) -> None:
        # The time for which forecasts have waited, which the loop's CPU time lacks.
        self.waited_seconds = 0.0
        self._calls: list[ModelCall] = []
        self._late_forecast: ModelCall | None = None
        self._late_solve: ModelCall | None = None

    def start_call(self, function: Callable[[], Any], result: Future[Any]) -> ModelCall:
        self._calls = [call for call in self._calls if call.is_running]
        self._calls.append(call := ModelCall(function, result))
        return call

    def run_forecast_call(self, function: Callable[..., Any], *arguments: Any) -> Any:
        """Raise TimeoutError if this call is late, and at once while an earlier one is."""
        if not (self._late_forecast and self._late_forecast.is_running):
            start_time = time.monotonic()
            call = self.start_call(partial(function, *arguments), Future())
            is_done = call.wait_for_result(FORECAST_TIMEOUT_SECONDS)
            self.waited_seconds += min(time.monotonic() - start_time, FORECAST_TIMEOUT_SECONDS)
            if is_done:
                return call.result.result()
            self._late_forecast = call
            asyncio.get_running_loop().call_later(THREAD_TIMEOUT_SECONDS, call.interrupt_thread)
        raise TimeoutError(f"a forecast has not returned in {FORECAST_TIMEOUT_SECONDS} s")

    def run_solve(self, function: Callable[..., Any], *arguments: Any) -> Any:
        """Raise PendingSolveError if this call is slow, and TimeoutError while another hangs."""
        if self._late_solve and self._late_solve.is_running:
            raise TimeoutError(f"a solve has not returned in {THREAD_TIMEOUT_SECONDS} s")
        call = self.start_call(partial(function, *arguments), Future())
        if call.wait_for_result(MAX_WAIT_SECONDS):
            return call.result.result()
        asyncio.get_running_loop().call_later(THREAD_TIMEOUT_SECONDS, self._abandon_solve, call)
        raise PendingSolveError(call.result)

    def interrupt_calls(self) -> None:
        """Call this once another workload has replaced this one."""
        for call in self._calls:
            if call.is_running:
                loop = asyncio.get_running_loop()
                loop.call_later(INTERRUPT_DELAY_SECONDS, call.interrupt_thread)

    def _abandon_solve(self, call: ModelCall) -> None:
        if call.is_running:
            self._late_solve = call
            call.fail_call(TimeoutError(f"a solve has not returned in {THREAD_TIMEOUT_SECONDS} s"))
            call.interrupt_thread()
