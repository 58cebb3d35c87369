from contextlib import ExitStack, closing

import pytest

from tests.runtime.harness import ProcessFleet


@pytest.fixture
def create_fleet(tmp_path_factory):
    """Return a function that provisions a fleet. Its processes end with the test."""
    with ExitStack() as stack:
        yield lambda device_count, node_count: stack.enter_context(
            closing(ProcessFleet(tmp_path_factory.mktemp("fleet"), device_count, node_count))
        )
