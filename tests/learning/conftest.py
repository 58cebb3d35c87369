import pytest


@pytest.fixture(autouse=True)
def reject_logged_forecast_errors(caplog):
    """Serving falls back to the local forecast after an exception, which a test could overlook."""
    yield
    records = caplog.get_records("call")
    assert [r.getMessage() for r in records if r.name == "meshfl.learning.serving"] == []
