"""Turns an expected error of any command into one line and an exit code."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager

from meshfl.errors import MeshflError

EXIT_ERROR = 2


@contextmanager
def exit_on_error() -> Iterator[None]:
    try:
        yield
    except (MeshflError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(EXIT_ERROR)
