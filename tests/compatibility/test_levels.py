"""The rules of protocol levels, on the state machines and in the simulator."""

from contextlib import contextmanager

import pytest
from msgspec import msgpack
from msgspec.structs import astuple, replace

from meshfl.consensus.acceptor import Acceptor
from meshfl.consensus.events import Accept, StartPrepare, VotesReceived
from meshfl.consensus.next_record import find_next_record_error
from meshfl.consensus.proposer import Proposer
from meshfl.consensus.quorum import VoterStatus, encode_vote
from meshfl.faults.actions import SetCuts
from meshfl.mesh.reparenting import Reparenting
from meshfl.node.changes import compute_chain_hash, open_change, sign_change, skip_verification
from meshfl.protocol import bundles, levels, records
from meshfl.protocol.bundles import Bundle
from meshfl.protocol.durable import DurableState
from meshfl.protocol.health import MAX_RELEASE_COUNT, OTHER_RELEASES, Health, merge_health
from meshfl.protocol.policy import Activate, SetSettings, UnknownDirective
from meshfl.protocol.records import NO_BALLOT, build_epoch, read_level
from meshfl.protocol.votes import Votes
from meshfl.simulator.light_fleet import LightFleet
from tests.rounds.support import run_rounds, run_to_round
from tests.support.simulated_fleet import check_promises, get_newest_epoch, start_simulation

LEVEL, NEXT_LEVEL = levels.MAX_LEVEL, levels.MAX_LEVEL + 1
HEAD = build_epoch(0, [0], level=LEVEL)


def build_next_bundle():
    """Return a successor of HEAD at the next level, one of whose fields has another type."""
    record = replace(build_epoch(1, [0], parent=HEAD).record, level=NEXT_LEVEL, clusters="changed")
    return Bundle(msgpack.encode(astuple(record)), None, None)


@contextmanager
def start_mixed_fleet(monkeypatch, fleet, profile="lan"):
    with monkeypatch.context() as patch:
        patch.setattr(levels, "MAX_LEVEL", NEXT_LEVEL)
        with start_simulation(fleet, profile) as simulation:
            run_to_round(simulation, 3)
            yield simulation
    check_promises(simulation)
    records.decode_epoch.cache_clear()
    bundles.open_bundle.cache_clear()


def set_max_level(simulation, nodes, level):
    for node in nodes:
        simulation.get_hosts()[node]._platform.max_level = level


def list_nodes(simulation, predicate):
    hosts = simulation.get_hosts().items()
    return [node for node, host in hosts if predicate(host.find_current_device())]


def list_child_nodes(simulation, nodes):
    indexes = {simulation.get_hosts()[node].find_current_device().port.index for node in nodes}
    return set(list_nodes(simulation, lambda device: device.waves.position.parent in indexes))


def request_level(simulation, sequence, level):
    """Return the fleet's level after a few rounds."""
    simulation.issue_directive(sequence, Activate(level))
    run_rounds(simulation, 5)
    return get_newest_epoch(simulation).record.level


def test_a_record_without_a_level_has_the_first():
    assert read_level(build_epoch(0, [0]).encoded_record) == levels.FIRST_LEVEL
    assert read_level(build_next_bundle().record) == NEXT_LEVEL


def test_an_acceptor_accepts_no_record_above_its_level():
    acceptor = Acceptor(0, DurableState(HEAD, is_empty=False))
    ready = acceptor.answer_request(Accept(0, (1, 1), build_next_bundle()))
    assert (ready.vote, ready.needs_write, acceptor.accepted) == (Votes(), False, None)


def test_a_proposer_that_finds_a_record_above_its_level_steps_down():
    proposer = Proposer()
    request = proposer.step(StartPrepare(HEAD, NO_BALLOT, 7)).request
    vote = Votes(encode_vote(0, VoterStatus.CONFIRMED), 1, accepted=((1, 1), build_next_bundle()))
    ready = proposer.step(VotesReceived(request, vote))
    assert ready.must_step_down and (ready.request, ready.next_number) == (None, None)


def test_the_level_never_falls():
    lowered = build_epoch(1, [0], parent=HEAD, level=LEVEL - 1)
    assert "lowers the protocol level" in find_next_record_error(HEAD, lowered)


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_the_level_rises_with_nine_tenths_of_the_roster(monkeypatch, profile):
    with start_mixed_fleet(monkeypatch, LightFleet(40, 40, 1), profile) as simulation:
        leaves = list_nodes(simulation, lambda device: not device.waves.children)[:5]
        set_max_level(simulation, leaves, LEVEL)
        assert request_level(simulation, 0, NEXT_LEVEL) == LEVEL
        set_max_level(simulation, leaves[:1], NEXT_LEVEL)
        run_rounds(simulation, 2)
        assert get_newest_epoch(simulation).record.level == NEXT_LEVEL
        assert request_level(simulation, 1, LEVEL) == NEXT_LEVEL


@pytest.mark.parametrize(("can_move", "expected_level"), [(False, LEVEL), (True, NEXT_LEVEL)])
def test_devices_behind_an_old_relay_count_once_they_have_moved(
    monkeypatch, can_move, expected_level
):
    if not can_move:
        monkeypatch.setattr(Reparenting, "leave_overloaded_parent", lambda _: None)
    fleet = LightFleet(40, 40, 1, mean_degree=10)
    with start_mixed_fleet(monkeypatch, fleet) as simulation:
        relay, *_ = list_nodes(
            simulation, lambda d: d.proposer is None and d.waves.measure_subtree()[0] > 5
        )
        set_max_level(simulation, [relay], LEVEL)
        assert request_level(simulation, 0, NEXT_LEVEL) == expected_level


def test_an_old_proposer_hands_its_role_on_and_a_request_can_be_withdrawn(monkeypatch):
    with start_mixed_fleet(monkeypatch, LightFleet(20, 5, 1)) as simulation:
        [old_node] = (node for node, h in simulation.get_hosts().items() if h.get_proposers())
        set_max_level(simulation, [old_node], LEVEL)
        assert request_level(simulation, 0, NEXT_LEVEL) == LEVEL
        assert not simulation.get_hosts()[old_node].get_proposers()
        assert request_level(simulation, 1, LEVEL) == LEVEL
        set_max_level(simulation, [old_node], NEXT_LEVEL)
        run_rounds(simulation, 3)
        assert get_newest_epoch(simulation).record.level == LEVEL


@pytest.mark.parametrize(
    "fields", [{"type": "later"}, {"type": "policy", "directive": {"type": "later"}}]
)
def test_a_change_of_a_later_release_keeps_its_place_in_the_chain(fields):
    header = {"sequence": 4, "parent_hash": b"parent", "term": 2}
    signed = sign_change(fields | header, lambda _: b"signature")
    change = open_change(signed, skip_verification)
    assert (change.sequence, change.parent_hash, change.term) == tuple(header.values())
    assert change.directive == UnknownDirective() and compute_chain_hash(b"parent", signed)


def test_an_unknown_directive_or_setting_stops_no_proposer():
    with start_simulation(LightFleet(20, 3, 1)) as simulation:
        run_to_round(simulation, 3)
        simulation.issue_directive(0, SetSettings((("later", 1), ("gossip_steps", 2))))
        simulation.issue_directive(1, UnknownDirective())
        run_rounds(simulation, 3)
        assert (
            "change 1 needs a release after" in get_newest_epoch(simulation).record.policy.refusal
        )
        assert {host.settings.gossip_steps for host in simulation.get_hosts().values()} == {2}
    assert not any(outcome.device_error_count for outcome in simulation.outcomes.values())


def test_the_counts_by_release_are_bounded_and_complete():
    parts = [Health((1,), (), (), {f"0.{number}.0": 2}) for number in range(20)]
    counts = merge_health([merge_health(parts[:15]), merge_health(parts[15:])]).release_counts
    assert len(counts) == MAX_RELEASE_COUNT + 1 and OTHER_RELEASES in counts
    assert sum(counts.values()) == 40


def test_a_device_behind_an_old_relay_searches_again_after_a_failure(monkeypatch):
    with start_mixed_fleet(monkeypatch, LightFleet(40, 40, 1, mean_degree=10)) as simulation:
        relay, *_ = list_nodes(
            simulation, lambda d: d.proposer is None and d.waves.measure_subtree()[0] > 5
        )
        set_max_level(simulation, [relay], LEVEL)
        with monkeypatch.context() as patch:
            patch.setattr(Reparenting, "_search_better_parent", lambda *_, **__: None)
            assert request_level(simulation, 0, NEXT_LEVEL) == LEVEL
        run_rounds(simulation, 5)
        assert get_newest_epoch(simulation).record.level == NEXT_LEVEL


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/known-issues.md")
def test_a_subtree_whose_top_has_no_other_parent_leaves_an_old_relay(monkeypatch):
    with start_mixed_fleet(monkeypatch, LightFleet(40, 40, 1, mean_degree=10)) as simulation:
        relay, *_ = list_nodes(
            simulation, lambda d: d.proposer is None and d.waves.measure_subtree()[0] > 5
        )
        set_max_level(simulation, [relay], LEVEL)
        children = list_child_nodes(simulation, {relay})
        subtree = set(children)
        while new_nodes := list_child_nodes(simulation, subtree) - subtree:
            subtree |= new_nodes
        # Only the deeper devices of the subtree keep their links to the rest of the fleet.
        pairs = [(child, node) for child in children for node in set(range(40)) - subtree - {relay}]
        simulation.apply_action(SetCuts(frozenset(pairs + [pair[::-1] for pair in pairs])))
        request_level(simulation, 0, NEXT_LEVEL)
        run_rounds(simulation, 10)
        level = get_newest_epoch(simulation).record.level
    assert level == NEXT_LEVEL
