"""P1 to P4's safety rules hold even if the link layer loses, duplicates or reorders messages.

The campaign injects those faults below the link layer, which repairs them. Here they reach the
devices. Liveness and update weights do depend on the link layer, so they are not checked.
"""

from random import Random

import pytest

from meshfl.device.device import Device
from meshfl.protocol.messages import LinkDown, LinkUp
from meshfl.simulator.campaign import draw_case, run_case

# Of holding a message back, and separately of duplicating it.
FAULT_PROBABILITY = 0.01
RELEASE_PROBABILITY = 0.2
LINK_LAYER_RULES = {"stuck", "reconnected_lag", "wrong_weight"}


@pytest.mark.parametrize(
    "seed", [seed for seed in range(30) if draw_case(seed).fleet.device_count <= 60]
)
def test_safety_does_not_depend_on_reliable_delivery(monkeypatch, seed):
    simulation, random = draw_case(seed).build_simulation(), Random(seed)
    receive_message, held_messages = Device.receive_message, {}

    def receive_unreliably(device, source, message):
        if type(message) in (LinkUp, LinkDown) or simulation.injector.is_finished:
            receive_message(device, source, message)
            return
        draw = random.random()
        if draw < 2 * FAULT_PROBABILITY:
            # A message that is still held for `device` is lost.
            held_messages[device] = source, message
        if draw >= FAULT_PROBABILITY:
            receive_message(device, source, message)
        if device in held_messages and random.random() < RELEASE_PROBABILITY:
            receive_message(device, *held_messages.pop(device))

    monkeypatch.setattr(Device, "receive_message", receive_unreliably)
    result = run_case(simulation)
    assert [failure for failure in result.failures if failure[0] not in LINK_LAYER_RULES] == []
