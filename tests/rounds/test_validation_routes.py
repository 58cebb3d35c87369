"""Which members score a validation's candidates."""

from collections import Counter, defaultdict

import pytest

from meshfl.device.tasks.validation import ValidationTask
from meshfl.protocol.mesh_messages import Reply
from meshfl.protocol.round_messages import Validation, ValidationGroup, ValidationScope
from meshfl.rounds.selection import SAMPLE_SIZE
from meshfl.rounds.validation import route_validation, select_own_part
from meshfl.simulator.light_fleet import LightFleet
from tests.rounds.support import run_to_round
from tests.support.simulated_fleet import start_simulation

# Child 1 stays on location 0, and child 2 leads to locations 1 and 2.
CHILDREN = {1: Reply(1, True, 50, 5, 0b1, (0,)), 2: Reply(1, True, 900, 40, 0b1, (0, 1, 2))}


def route_sample(domains, remote_member_count=900, scope=ValidationScope.SAMPLE):
    """Return each child's part of a quota of 12 at a member, and whether the member scores."""
    validation = Validation(None, 1, scope, (ValidationGroup(0, 12, (b"model",)),), domains)
    member_counts = {(1, 0): 50, (2, 0): remote_member_count}
    routes = list(route_validation(validation, CHILDREN, member_counts, 0, (0,), {}))
    (own_group,) = select_own_part(validation, routes).groups
    return {child: part.groups[0].quota for child, part in routes}, bool(own_group.score_stride)


def test_each_location_gets_an_equal_share_of_the_quota():
    assert route_sample((0, 1, 2)) == ({1: 3, 2: 8}, True)


def test_a_relay_between_the_locations_forwards_the_whole_quota():
    assert route_sample((1, 2)) == ({2: 12}, False)


def test_a_share_without_members_stays_near():
    assert route_sample((1, 2), remote_member_count=5) == ({1: 6, 2: 5}, True)


def test_every_member_may_score_in_a_wide_validation():
    assert route_sample((1, 2), scope=ValidationScope.MEMBERS)[1]


@pytest.mark.parametrize("seed", [0, 1])
def test_large_nodes_share_one_sample(seed, monkeypatch):
    handle_losses, waves = ValidationTask._handle_losses, defaultdict(Counter)

    def count_and_handle_losses(task, losses):
        waves[task.request.header.wave_id][task.participant.platform.location] += 1
        handle_losses(task, losses)

    monkeypatch.setattr(ValidationTask, "_handle_losses", count_and_handle_losses)
    with start_simulation(LightFleet(1600, 4, 1), seed=seed) as simulation:
        run_to_round(simulation, 1)
    scorer_counts = next(iter(waves.values()))
    assert scorer_counts.total() == SAMPLE_SIZE
    assert max(scorer_counts.values()) < SAMPLE_SIZE
