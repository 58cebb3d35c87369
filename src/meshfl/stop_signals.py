"""Replaces the handlers of SIGINT and SIGTERM for the duration of a block."""

import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager


@contextmanager
def catch_stop_signals() -> Iterator[list[int]]:
    """Yield a list that collects SIGINT and SIGTERM. Only the main thread receives signals.

    An Event would deadlock if a second signal interrupted the handler of the first.
    """
    stop_signals: list[int] = []
    with handle_stop_signals(stop_signals.append):
        yield stop_signals


@contextmanager
def handle_stop_signals(handle_signal: Callable[[int], None]) -> Iterator[None]:
    is_main_thread = threading.current_thread() is threading.main_thread()
    with ExitStack() as stack:
        for signal_number in (signal.SIGINT, signal.SIGTERM) if is_main_thread else ():
            previous_handler = signal.signal(signal_number, lambda number, _: handle_signal(number))
            stack.callback(signal.signal, signal_number, previous_handler)
        yield
