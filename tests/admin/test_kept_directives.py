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


def restore_settings(kept_values, changed_settings, discarded_names):
    directives = [SetSettings(tuple(values.items())) for values in kept_values]
    fleet, settings = (
        SimpleNamespace(changed_settings=changed_settings),
        FleetSettings(fleet_id="f"),
    )
    return [dict(d.values) for d in _restore_settings(directives, fleet, settings, discarded_names)]


def test_a_discarded_return_to_the_former_value_is_reversed():
    kept_values = [{"gossip_steps": 5}, {"horizon": 8, "gossip_steps": 7}]
    restored = restore_settings(kept_values, {"horizon": 8, "gossip_steps": 5}, {"gossip_steps"})
    assert restored == [{"gossip_steps": 7}]


def test_discarded_holidays_are_reversed_in_a_directive_of_their_own():
    kept_values = [{"holidays": "DE"}, {"holidays": "FR", "gossip_steps": 7}]
    discarded = {"holidays": "DE", "gossip_steps": 5}
    restored = restore_settings(kept_values, discarded, discarded.keys())
    assert restored == [{"gossip_steps": 7}, {"holidays": "FR"}]


def test_no_value_of_a_refused_directive_is_restored():
    kept_values = [{"gossip_steps": 5}, {"horizon": 8, "gossip_steps": 7}]
    assert restore_settings(kept_values, {"gossip_steps": 9}, {"gossip_steps"}) == [
        {"gossip_steps": 5}
    ]
