"""The directives that `publish --keep` signs to reverse a discarded branch."""

from types import SimpleNamespace

import pytest

from meshfl.admin.resolution import _restore_settings
from meshfl.protocol.policy import SetSettings
from meshfl.protocol.settings import FleetSettings

KNOWN_ISSUE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="docs/reference/known-issues.md"
)


@pytest.mark.parametrize("name", ["gossip_steps", pytest.param("horizon", marks=KNOWN_ISSUE)])
def test_a_discarded_setting_is_reversed(name):
    settings, fleet = FleetSettings(fleet_id="fleet"), SimpleNamespace(changed_settings={name: 8})
    expected = SetSettings(((name, getattr(settings, name)),))
    assert _restore_settings([], fleet, settings) == [expected]
