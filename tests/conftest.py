from contextlib import ExitStack, closing
from itertools import count

import pytest

from meshfl.synthetic.generator import generate_fleet
from tests.support.commands import BackgroundCommand
from tests.support.process_fleet import ProcessFleet


@pytest.fixture
def start_command(tmp_path):
    """Start meshfl commands in `tmp_path`. Their processes end with the test."""
    log_paths = (tmp_path / f"command-{number}.log" for number in count())
    with ExitStack() as stack:
        yield lambda *arguments: stack.enter_context(
            closing(BackgroundCommand(next(log_paths), *arguments))
        )


@pytest.fixture
def create_fleet(tmp_path_factory):
    """Return a function that provisions a ProcessFleet. Its processes end with the test."""
    with ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(
            closing(ProcessFleet(tmp_path_factory.mktemp("fleet"), *arguments, **options))
        )


@pytest.fixture
def uniform_fleet(tmp_path):
    """The path of 60 devices in one cluster, which therefore trains while any node is down."""
    return generate_fleet(tmp_path / "fleet", 60, days=7, scenario="uniform").path
