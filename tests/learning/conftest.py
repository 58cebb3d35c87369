import tomllib
from pathlib import Path

import pytest

KNOWN_FAILURES = tomllib.loads(Path(__file__).with_name("known_failures.toml").read_text())


def pytest_itemcollected(item):
    for reason, names in KNOWN_FAILURES.items():
        if item.name in names:
            item.add_marker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.fixture(autouse=True)
def reject_logged_forecast_errors(caplog):
    """Serving falls back to the local forecast after an exception, which a test could overlook."""
    yield
    records = caplog.get_records("call")
    assert [r.getMessage() for r in records if r.name == "meshfl.learning.serving"] == []
