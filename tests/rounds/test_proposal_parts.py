from random import Random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from meshfl.device import proposal_parts
from meshfl.device.head_parts import HeadRelay
from meshfl.device.proposal_parts import ProposalRelay
from meshfl.device.replica import Replica
from meshfl.errors import ProtocolError
from meshfl.mesh.link import Link, LinkOptions
from meshfl.mesh.link_quality import LinkQuality
from meshfl.protocol.bundles import Bundle
from meshfl.protocol.frames import encode_message
from meshfl.protocol.history import WaveEnd
from meshfl.protocol.mesh_messages import Wake, WaveHeader
from meshfl.protocol.round_messages import ProposalPart, Propose
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import plan_fleet, run_to_round
from tests.support.simulated_fleet import check_promises

CHILD, LATE_CHILD = 1, 2


def send_proposal(record_bytes):
    """Return a proposal, and the messages that its root sends to CHILD and to LATE_CHILD."""
    header = WaveHeader(1, 1, 1, 2**63 - 1, 65_000, 1, 900, 0, b"")
    bundle = Bundle(Random(0).randbytes(record_bytes), None, None, is_delta=True)
    proposal, messages = Propose(header, (1, 1), bundle, {}), {CHILD: [], LATE_CHILD: []}
    port = Mock(send=lambda child, message: messages[child].append(message))
    port.multicast = lambda children, message: [port.send(child, message) for child in children]
    relay = ProposalRelay(port, [CHILD])
    relay.split_proposal(proposal)
    proposal = replace(proposal, sweep_depth=200)
    relay.send_proposal([CHILD, LATE_CHILD], proposal)
    return proposal, messages[CHILD], messages[LATE_CHILD]


def test_a_relay_forwards_each_part_before_the_next_arrives():
    proposal, parts, late_messages = send_proposal(4000)
    assert len(parts) == 4 and late_messages == [proposal]
    port = Mock()
    relay = ProposalRelay(port, [CHILD])
    for part in parts[:-1]:
        assert relay.add_part(part)
        port.multicast.assert_called_with([CHILD], part)
    assert relay.add_part(parts[-1])
    assert relay.join_parts() == proposal


def test_a_part_fills_one_packet():
    link = Link(LinkOptions(), 1, LinkQuality(0.0), 0.0)
    link.queue_message(encode_message(send_proposal(4000)[1][0]))
    assert len(link.take_packets(0.0, 10_000)) == 1


def test_a_short_proposal_is_sent_whole():
    proposal, messages, _ = send_proposal(500)
    assert messages == [proposal]


def test_parts_after_a_gap_or_of_another_wave_are_refused():
    _, parts, _ = send_proposal(4000)
    relay = ProposalRelay(Mock(), [])
    assert relay.add_part(parts[0])
    assert not relay.add_part(parts[2])
    assert not relay.add_part(replace(parts[1], wave_id=5))


def test_parts_of_another_message_type_are_an_error():
    relay = ProposalRelay(Mock(), [])
    relay.add_part(ProposalPart(1, 0, True, encode_message(Wake())))
    with pytest.raises(ProtocolError, match="hold a Wake"):
        relay.join_parts()


def test_a_fleet_trains_although_every_proposal_has_many_parts(monkeypatch):
    monkeypatch.setattr(proposal_parts, "MAX_PART_BYTES", 60)
    with Simulation(plan_fleet(120)) as simulation:
        assert len(run_to_round(simulation, 3)) == 120
    assert not any(e.event.timed_out for e in simulation.entries if isinstance(e.event, WaveEnd))


def test_devices_that_missed_a_proposal_forward_its_epoch_before_they_have_all_of_it(monkeypatch):
    monkeypatch.setattr(proposal_parts, "MAX_PART_BYTES", 20)
    add_part, early_receivers = HeadRelay.add_part, set()

    def record_receivers(relay, part, receivers):
        early_receivers.update(() if part.is_last else receivers)
        return add_part(relay, part, receivers)

    def skip_second_proposal(replica, head_number, *arguments):
        if head_number != 2 or replica.core.index not in missing:
            accept(replica, head_number, *arguments)

    accept, missing = Replica.accept, set(range(80, 120))
    monkeypatch.setattr(Replica, "accept", skip_second_proposal)
    monkeypatch.setattr(HeadRelay, "add_part", record_receivers)
    with Simulation(plan_fleet(120)) as simulation:
        assert len(run_to_round(simulation, 3)) == 120
    assert early_receivers and early_receivers <= missing
    check_promises(simulation)
