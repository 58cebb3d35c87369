"""A first survey whose signatures take longer than the collect wave's timeout of about 30 s."""

from functools import partial

import pytest

from meshfl.device.device import Device
from meshfl.protocol.history import Propose
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import plan_fleet

DEVICE_COUNT = 100


def delay_signatures(monkeypatch, get_delay_seconds):
    refresh_signature = Device.refresh_signature

    def refresh_later(device):
        delay_seconds = get_delay_seconds(device.port.index)
        device.port.call_later(delay_seconds, partial(refresh_signature, device))

    monkeypatch.setattr(Device, "refresh_signature", refresh_later)


def count_first_members(profile):
    proposals = []
    with Simulation(plan_fleet(DEVICE_COUNT, profile=profile)) as simulation:
        simulation.entry_listeners.append(
            lambda entry: isinstance(entry.event, Propose) and proposals.append(entry.event)
        )
        assert simulation.run_until(lambda: bool(proposals), 3000)
    return sum(head.member_count for head in proposals[0].heads)


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("survey_seconds", [36, 80, 400])
def test_the_first_epoch_counts_every_device_of_a_slow_survey(monkeypatch, profile, survey_seconds):
    delay_signatures(monkeypatch, lambda index: survey_seconds * index / DEVICE_COUNT)
    assert count_first_members(profile) == DEVICE_COUNT


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_signatures_that_never_finish_do_not_prevent_the_first_epoch(monkeypatch, profile):
    delay_signatures(monkeypatch, lambda index: 1e9 * (index < 10))
    assert count_first_members(profile) == DEVICE_COUNT - 10
