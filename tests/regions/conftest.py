from contextlib import ExitStack, closing

import pytest

from tests.regions.support import TownFleet


@pytest.fixture
def create_towns(tmp_path):
    """Return a function that provisions a TownFleet. Its processes end with the test."""
    with ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(
            closing(TownFleet(tmp_path, *arguments, **options))
        )
