from collections import Counter, defaultdict
from random import Random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from meshfl.device import proposal_parts, wave_participant
from meshfl.device.head_parts import HeadRelay
from meshfl.device.proposal_parts import ProposalRelay
from meshfl.device.replica import Replica
from meshfl.device.wave_participant import WAVE_HANDLERS
from meshfl.errors import ProtocolError
from meshfl.mesh.link import Link, LinkOptions
from meshfl.mesh.link_quality import LinkQuality
from meshfl.protocol.bundles import Bundle
from meshfl.protocol.frames import encode_message
from meshfl.protocol.history import Decide, WaveEnd
from meshfl.protocol.mesh_messages import Wake, WaveHeader
from meshfl.protocol.round_messages import ProposalPart, Propose
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import plan_fleet, run_to_round, set_running
from tests.rounds.support import list_events
from tests.support.simulated_fleet import check_promises

CHILD, LATE_CHILD = 1, 2


def create_relay(children):
    """Return a relay, and by child the messages that it sends."""
    messages = defaultdict(list)
    port = Mock(send=lambda child, message: messages[child].append(message))
    return ProposalRelay(port, children), messages


def send_proposal(record_bytes):
    """Return a proposal, and the messages that its root sends to CHILD and to LATE_CHILD."""
    header = WaveHeader(1, 1, 1, 2**63 - 1, 65_000, 1, 900, 0, b"")
    bundle = Bundle(Random(0).randbytes(record_bytes), None, None, is_delta=True)
    proposal = Propose(header, (1, 1), bundle, {})
    relay, messages = create_relay([CHILD])
    relay.split_proposal(proposal)
    proposal = replace(proposal, sweep_depth=200)
    relay.send_proposal([CHILD, LATE_CHILD], proposal)
    return proposal, messages[CHILD], messages[LATE_CHILD]


def test_a_relay_forwards_each_part_before_the_next_arrives():
    proposal, parts, late_messages = send_proposal(4000)
    assert len(parts) == 4 and late_messages == parts
    relay, messages = create_relay([CHILD])
    for part in parts[:-1]:
        assert relay.add_part(part)
        assert messages[CHILD][-1] == part
    assert relay.add_part(parts[-1])
    assert relay.join_parts() == proposal


def test_a_child_that_joins_gets_the_earlier_parts_at_once():
    _, parts, _ = send_proposal(4000)
    relay, messages = create_relay([CHILD])
    relay.add_part(parts[0])
    relay.add_part(parts[1])
    relay.add_child(LATE_CHILD)
    relay.add_child(CHILD)
    assert messages == {LATE_CHILD: parts[:2], CHILD: 2 * parts[:2]}


@pytest.mark.parametrize("is_whole", [False, True])
def test_the_parts_that_a_new_parent_repeats_are_not_forwarded_again(is_whole):
    proposal, parts, _ = send_proposal(4000)
    relay, messages = create_relay([CHILD])
    assert all(map(relay.add_part, parts[:2] if is_whole else parts[:2] + parts))
    if is_whole:
        relay.split_proposal(proposal)
    relay.send_proposal([CHILD], proposal)
    assert messages[CHILD] == parts


def test_parts_that_differ_from_the_former_parents_are_forwarded_from_the_first():
    proposal, parts, _ = send_proposal(4000)
    relay, messages = create_relay([CHILD])
    former_parts = [parts[0], replace(parts[1], data=b"other"), replace(parts[2], data=b"other")]
    assert all(map(relay.add_part, former_parts + parts))
    assert relay.join_parts() == proposal
    assert messages[CHILD] == former_parts + parts[:-1]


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


def test_a_relays_death_repeats_no_part_below_its_orphans(monkeypatch):
    # The padding stands for the member table of a large fleet. Inflating ignores it.
    deflate, padding = proposal_parts.deflate_message, Random(0).randbytes(40_000)
    monkeypatch.setattr(proposal_parts, "deflate_message", lambda data: deflate(data) + padding)
    monkeypatch.setattr(wave_participant, "is_long", lambda proposal: True)
    handle_part, parents, receipts = WAVE_HANDLERS[ProposalPart], defaultdict(set), Counter()

    def record_part(participant, source, part):
        parents[participant.port.index].add(source)
        receipts[participant.port.index, part.wave_id, part.index] += 1
        handle_part(participant, source, part)

    monkeypatch.setitem(WAVE_HANDLERS, ProposalPart, record_part)
    links = [(index, index + step) for step in (1, 2, 3) for index in range(60 - step)]
    with Simulation(plan_fleet(60, links=links)) as simulation:
        assert simulation.run_until(lambda: len(parents) > 30, 600)
        (relay,) = parents[max(parents)]
        set_running(simulation, relay, False)
        assert simulation.run_until(lambda: list_events(simulation, Decide), 600)
        assert list_events(simulation, WaveEnd)[-1].reply_count == 59
    repeating = {index for (index, *_), count in receipts.items() if count > 1}
    assert repeating and all(len(parents[index]) > 1 for index in repeating)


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
