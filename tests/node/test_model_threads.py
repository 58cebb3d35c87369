"""A custom model that hangs blocks no event loop, and keeps no thread running."""

import asyncio
import threading

import pytest

from meshfl.node import model_threads
from meshfl.node.model_threads import ModelThreads
from meshfl.protocol.workload import PendingSolveError
from tests.node.test_reading_writer import run_async
from tests.support.waiting import TIMEOUT_SECONDS


@pytest.fixture(autouse=True)
def shorten_waits(monkeypatch):
    for name in "MAX_WAIT_SECONDS", "FORECAST_TIMEOUT_SECONDS", "INTERRUPT_DELAY_SECONDS":
        monkeypatch.setattr(model_threads, name, 0.01)


def loop_forever():
    while True:
        try:
            sum(range(1000))
        except Exception:
            continue


async def wait_for_thread_exits():
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while any(thread.name == "model" for thread in threading.enumerate()):
            await asyncio.sleep(0.01)


@run_async
async def test_a_change_of_the_model_ends_its_hung_threads():
    threads = ModelThreads()
    with pytest.raises(TimeoutError):
        threads.run_forecast_call(loop_forever)
    with pytest.raises(PendingSolveError) as error:
        threads.run_solve(loop_forever)
    threads.interrupt_calls()
    await wait_for_thread_exits()
    assert isinstance(error.value.result.exception(0), TimeoutError)


@run_async
async def test_a_blocked_solve_fails_at_its_timeout_and_no_other_starts_until_it_ends(monkeypatch):
    monkeypatch.setattr(model_threads, "THREAD_TIMEOUT_SECONDS", 0)
    threads, release = ModelThreads(), threading.Event()
    with pytest.raises(PendingSolveError) as error:
        threads.run_solve(release.wait, TIMEOUT_SECONDS)
    with pytest.raises(TimeoutError, match="a solve has not returned"):
        await asyncio.wrap_future(error.value.result)
    with pytest.raises(TimeoutError):
        threads.run_solve(pytest.fail)
    release.set()
    await wait_for_thread_exits()
    monkeypatch.setattr(model_threads, "MAX_WAIT_SECONDS", TIMEOUT_SECONDS)
    assert threads.run_solve(max, 1, 2) == 2
    with pytest.raises(ZeroDivisionError):
        threads.run_solve(divmod, 1, 0)
