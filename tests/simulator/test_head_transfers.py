from unittest.mock import Mock

import numpy as np
import pytest

from meshfl.checker.capture import read_capture
from meshfl.device.replica import Replica
from meshfl.faults.actions import ReplaceDevice
from meshfl.protocol.durable import DurableState
from meshfl.protocol.frames import decode_message, encode_message
from meshfl.protocol.records import build_epoch
from meshfl.protocol.round_messages import HeadPart, HeadTransfer
from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import (
    check_promises,
    get_newest_epoch,
    set_running,
    start_simulation,
)


def test_a_device_that_missed_several_roster_changes_fetches_a_delta(tmp_path):
    fleet, absent = LightFleet(40, 4, group_count=1, round_interval_seconds=300), 39
    with start_simulation(fleet, "wisun-150", capture_directory=tmp_path) as simulation:
        simulation.run_for(200)
        set_running(simulation, [absent], False)
        for site in range(3):
            simulation.apply_action(ReplaceDevice(site))
            simulation.run_for(600)
        set_running(simulation, [absent], True)
        missed_epoch = get_newest_epoch(simulation)
        assert list(missed_epoch.roster) == list(range(3, 43))
        simulation.run_for(900)
        assert simulation.get_statuses()[absent].serving.version > missed_epoch.number
    bundles = [
        message.bundle
        for path in tmp_path.iterdir()
        for _, target, payload in read_capture(path)
        if target == absent and isinstance(message := decode_message(payload), HeadTransfer)
    ]
    assert bundles and all(bundle.is_delta for bundle in bundles)
    check_promises(simulation)


def build_chain(label_changes, level):
    """Return epochs from 1 on, with a table of 40,000 labels that each later one changes."""
    table = bytearray(np.random.default_rng(0).integers(8, size=40_000, dtype=np.uint8))
    epochs = [build_epoch(0, range(len(table)), level=level)]
    for changes in ({}, *label_changes):
        for index, label in changes.items():
            table[index] = label
        options = {"parent": epochs[-1], "member_table": bytes(table), "level": level}
        epochs.append(build_epoch(len(epochs), range(len(table)), **options))
    return epochs[1:]


def create_replica(*heads):
    """Return a replica that has booted with the first of `heads`, and its sent messages."""
    messages = []
    port = Mock(index=0, has_field_links=True, send=lambda _, message: messages.append(message))
    membership = Mock(cluster_mask=0, is_counted=False, is_signature_known=False)
    parts = membership, Mock(), Mock(), Mock(), Mock(), 0, Mock(), None
    replica = Replica(port, DurableState(heads[0]), *parts)
    for head in heads[1:]:
        replica.commit_epoch(head)
    return replica, messages


def fetch_head(requester_head, responder_heads):
    """Return the bytes that the responder sends until the requester has its head."""
    requester, requests = create_replica(requester_head)
    responder, responses = create_replica(*responder_heads)
    requester.request_head(1)
    byte_count = 0
    for _ in range(2):
        if requests:
            responder.handle_head_request(0, requests.pop())
        while responses:
            byte_count += len(encode_message(message := responses.pop(0)))
            is_part = isinstance(message, HeadPart)
            if transfer := requester.add_head_part(1, message) if is_part else message:
                requester.handle_head_transfer(transfer)
    assert requester.head.hash == responder.head.hash and not requests
    return byte_count


@pytest.fixture
def without_writes(monkeypatch):
    monkeypatch.setattr(Replica, "persist_state", Mock())


@pytest.mark.usefixtures("without_writes")
@pytest.mark.parametrize("first_change", [{}, {5: 9}])
def test_a_neighbor_that_has_skipped_a_devices_head_sends_only_the_changed_labels(first_change):
    first, second, third = build_chain([first_change, {7: 9}], level=2)
    assert fetch_head(second, (first, third)) < 1000


@pytest.mark.usefixtures("without_writes")
@pytest.mark.parametrize("level", [1, 2])
def test_a_device_whose_label_has_returned_to_an_earlier_value_gets_the_whole_table(level):
    _, first, second, third = build_chain([{5: 9}, {5: 10}, {5: 9, 7: 9}], level)
    assert fetch_head(second, (first, third)) > 15_000
