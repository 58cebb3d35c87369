from contextlib import closing

import pytest

from tests.support.browser import start_browser
from tests.support.process_fleet import ProcessFleet


@pytest.fixture(scope="module")
def running_fleet(tmp_path_factory):
    """Three nodes that have saved a version. Tests must leave them running."""
    with closing(ProcessFleet(tmp_path_factory.mktemp("running"), 30, 3)) as fleet:
        fleet.start_all()
        fleet.wait_for_new_version(0, 1, 2)
        yield fleet


@pytest.fixture(scope="module")
def browser():
    with start_browser() as driver:
        yield driver
