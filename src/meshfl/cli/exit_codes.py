"""Turns an expected error or Ctrl-C in any command into an exit code, without a traceback."""

import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager

from meshfl.errors import MeshflError

EXIT_ERROR = 2
EXIT_INTERRUPTED = 130


@contextmanager
def exit_on_error() -> Iterator[None]:
    try:
        yield
    except (MeshflError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(EXIT_ERROR)
    except UnicodeEncodeError as error:
        # Python keeps the undecodable bytes of an argument as surrogates, which no codec encodes.
        print(f"error: {error.object[:80]!a} is not valid {error.encoding} text", file=sys.stderr)
        sys.exit(EXIT_ERROR)


@contextmanager
def exit_on_interrupt() -> Iterator[None]:
    """Exit with EXIT_INTERRUPTED on any exception after SIGINT. Use it in the main thread.

    Libraries replace KeyboardInterrupt with other exceptions: NumPy's import with ImportError.
    """
    is_interrupted = False

    def handle_signal(*_: object) -> None:
        nonlocal is_interrupted
        is_interrupted = True
        raise KeyboardInterrupt

    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, handle_signal)
    try:
        yield
    except (KeyboardInterrupt, Exception) as error:
        if is_interrupted or isinstance(error, KeyboardInterrupt):
            sys.exit(EXIT_INTERRUPTED)
        raise
