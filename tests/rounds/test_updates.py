"""Which updates a version holds, and what gossip sends.

Each update is a one-hot vector, so a cluster's sum shows every device's exact weight.
"""

import hashlib
from types import SimpleNamespace

import numpy as np
import pytest

from meshfl.archive.node_archive import NodeArchive
from meshfl.faults.actions import StartNode, StopNode
from meshfl.faults.schedule import FaultSchedule, LossyLinks
from meshfl.membership.wire.messages import Signature
from meshfl.protocol.history import Candidate
from meshfl.protocol.records import ClusterEntry, Version, build_epoch, compute_hash
from meshfl.protocol.round_messages import Gossip, HandOver
from meshfl.protocol.settings import FleetSettings
from meshfl.rounds.candidates import RoundInputs, build_candidate_sets
from meshfl.rounds.models import ModelCache
from meshfl.rounds.sums import merge_sums
from meshfl.rounds.wire.reports import ClusterSum
from meshfl.simulator.light_fleet import LightAggregation, LightFleet, LightWorkload
from tests.rounds.support import create_simulation, drop_models, list_events, run_to_round

DEVICE_COUNT = 100
UPDATE = bytes(8)


@pytest.fixture
def weights(monkeypatch):
    """By model hash, the weight of each device in the model."""
    sums = {}

    def compute_updates(_, devices, *arguments):
        return [np.eye(1, DEVICE_COUNT, device).tobytes() for device in devices]

    def refine_updates(_, devices, model, round_number, gossip_step, updates):
        return list(
            map(merge_updates, devices, zip(updates, compute_updates(_, devices), strict=True))
        )

    def merge_updates(_, updates):
        return sum(map(np.frombuffer, updates)).tobytes()

    def add_difference(fraction):
        def add_operands(_, *operands):
            base, start, end = map(np.frombuffer, operands)
            return (base + fraction * (end - start)).tobytes()

        return add_operands

    def build_candidate(aggregation, model, update):
        candidate = hashlib.sha256((model or b"") + update).digest()
        step_count = 2 if aggregation.has_local_steps else 1
        sums[compute_hash(candidate).hex()] = np.frombuffer(update) / step_count
        return candidate

    monkeypatch.setattr(LightWorkload, "compute_updates", compute_updates)
    monkeypatch.setattr(LightWorkload, "refine_updates", refine_updates)
    monkeypatch.setattr(LightAggregation, "merge_updates", merge_updates)
    monkeypatch.setattr(LightAggregation, "mix_updates", add_difference(0.5))
    monkeypatch.setattr(LightAggregation, "add_local_steps", add_difference(1))
    monkeypatch.setattr(LightAggregation, "build_candidate", build_candidate)
    monkeypatch.setattr(LightAggregation, "build_blends", lambda *_: [])
    return sums


@pytest.mark.parametrize("has_local_steps", [False, True])
def test_no_update_counts_more_than_once_on_lossy_links(
    weights, received_messages, has_local_steps
):
    fleet = LightFleet(DEVICE_COUNT, 5, 3, has_local_steps=has_local_steps)
    faults = FaultSchedule((LossyLinks(at_round=1, loss=0.2, duplication=0.05),))
    with create_simulation(fleet, faults=faults) as simulation:
        run_to_round(simulation, 8)
    candidates = list_events(simulation, Candidate)
    assert len(candidates) >= 24
    for candidate in candidates:
        assert set(weights[candidate.model_hash]) <= {0, 1}
        assert weights[candidate.model_hash].sum() == candidate.update_count
        assert 2 * candidate.update_count > candidate.eligible_count
    message_types = {type(message) for *_, message in received_messages}
    assert HandOver in message_types
    assert (Gossip in message_types) == has_local_steps


def test_signatures_and_gossip_use_only_links_that_waves_use(received_messages):
    with create_simulation(LightFleet(DEVICE_COUNT, 5, 3, has_local_steps=True)) as simulation:
        run_to_round(simulation, 4)

    def list_links(is_selected):
        return {
            frozenset((source, device.port.index))
            for source, device, message in received_messages
            if is_selected(message)
        }

    links = list_links(lambda message: isinstance(message, Signature | Gossip | HandOver))
    assert DEVICE_COUNT - 1 <= len(links) < 2 * DEVICE_COUNT
    assert links <= list_links(lambda message: hasattr(message, "header"))


@pytest.mark.parametrize(
    ("member_count", "update_count", "ineligible_count", "late_count", "is_expected"),
    [
        (1000, 1, 0, 999, False),
        (1000, 500, 0, 500, False),
        (1000, 501, 0, 0, True),
        (1000, 50, 900, 0, False),
        (1000, 51, 900, 0, True),
        (10, 2, 8, 0, False),
        (10, 3, 7, 0, True),
        (10, 10, 0, 10, False),
    ],
)
def test_a_version_needs_over_half_of_the_eligible_members_and_three(
    member_count, update_count, ineligible_count, late_count, is_expected
):
    aggregation = LightAggregation(has_local_steps=False)
    epoch = build_epoch(1, range(1000), clusters=(ClusterEntry(Version("c1"), member_count),))
    parts = [
        *[ClusterSum(0, 1, update_count=1, update=UPDATE)] * update_count,
        *[ClusterSum(0, 1, ineligible_count=1)] * ineligible_count,
        *[ClusterSum(0, 1)] * late_count,
    ]
    sums, models = {0: merge_sums(parts, aggregation)}, ModelCache(None, None, frozenset())
    platform = SimpleNamespace(aggregation=aggregation, settings=FleetSettings(fleet_id=""))
    inputs = RoundInputs(epoch.record.clusters, sums, {}, {})
    (candidate_set,) = build_candidate_sets(inputs, models, platform)
    assert bool(candidate_set.candidates) == is_expected
    assert is_expected or f"{update_count} received" in candidate_set.stall_reason


def test_updates_from_an_older_model_are_not_counted():
    old, new = (ClusterSum(0, 5, 0, 5, base_round, UPDATE) for base_round in (1, 2))
    total = merge_sums([old, new, old, new], LightAggregation(has_local_steps=False))
    assert (total.member_count, total.update_count, total.base_round) == (20, 10, 2)


def test_members_with_different_bases_agree_on_a_substitute_for_a_lost_head(monkeypatch):
    parents, lost_hashes = {}, set()
    build_candidate, retain_heads = LightAggregation.build_candidate, ModelCache.retain_heads

    def record_parent(aggregation, model, update):
        candidate = build_candidate(aggregation, model, update)
        parents[candidate] = model
        return candidate

    def lose_round_5(cache, epoch):
        retain_heads(cache, epoch)
        head = epoch.record.clusters[0].head
        if head.round == 5 and head.model_hash in cache.models:
            lost_hashes.add(head.model_hash)
            drop_models(cache, lost_hashes)

    def drop_late_copies(cache, models, push_models=ModelCache.push_models):
        # A copy that is in flight during the commit would otherwise survive.
        push_models(cache, models)
        drop_models(cache, lost_hashes)

    def add_other_rounds(archive, versions, add_versions=NodeArchive.add_versions):
        add_versions(archive, [archived for archived in versions if archived.version.round != 5])

    monkeypatch.setattr(NodeArchive, "add_versions", add_other_rounds)
    monkeypatch.setattr(ModelCache, "push_models", drop_late_copies)
    monkeypatch.setattr(LightAggregation, "build_candidate", record_parent)
    monkeypatch.setattr(ModelCache, "retain_heads", lose_round_5)
    with create_simulation(LightFleet(50, 5, 1, round_interval_seconds=60)) as simulation:
        run_to_round(simulation, 4)
        round_4_model = simulation.get_statuses()[0].served_model
        # Restarted members serve nothing before round 5, so their own base is the initial model.
        for node in range(3):
            simulation.apply_action(StopNode(node, "power_loss"))
            simulation.apply_action(StartNode(node))
        run_to_round(simulation, 6)
        status = simulation.get_statuses()[0]
    assert (status.serving.round, parents[status.served_model]) == (6, round_4_model)
    assert [c.update_count for c in list_events(simulation, Candidate) if c.round == 6] == [50]
