"""The aggregation modes with a tree per cluster: routes, aggregators, and their failures."""

from collections import Counter
from contextlib import closing
from dataclasses import replace
from functools import partial
from graphlib import TopologicalSorter

import numpy as np
import pytest
from msgspec import structs

from meshfl.cluster_trees.wire.messages import SumReply
from meshfl.device.device import Device
from meshfl.host.port import DevicePort
from meshfl.protocol.answers import CollectAnswer
from meshfl.protocol.history import Candidate, Decide, WaveEnd
from meshfl.protocol.mesh_messages import Flush, Reply
from meshfl.protocol.round_messages import ModelPush
from meshfl.protocol.settings import CLUSTER_TREE_COUNT
from meshfl.rounds.trainer import Trainer
from meshfl.simulator.campaign import Case, run_seed
from meshfl.simulator.contributions import ContributorAggregation, find_wrong_weights
from meshfl.simulator.light_fleet import (
    LightAggregation,
    LightFleet,
    LightWorkload,
    plan_light_fleet,
)
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation
from tests.rounds import support
from tests.rounds.support import list_events, run_to_round
from tests.support.process_fleet import ProcessFleet
from tests.support.simulated_fleet import check_promises, collect_entries, set_running
from tests.support.waiting import wait_until

MODES = ("cluster-parents", "cluster-aggregators")
FLEET = LightFleet(200, 20, 3, aggregation_mode="cluster-aggregators")
RADIO_FLEET = replace(FLEET, round_interval_seconds=120)


def create_simulation(fleet=FLEET, *, has_hints=True, **settings):
    profile = LINK_PROFILES["lan" if fleet.round_interval_seconds == 1 else "wisun-150"]
    plan = Case(fleet, SimulationOptions(profile=profile)).build_plan()
    placement = plan.placement
    if not has_hints:
        placement = replace(placement, cluster_uplinks=placement.uplinks[:, :0])
    settings = structs.replace(plan.settings, **settings)
    return Simulation(replace(plan, placement=placement, settings=settings))


def collect_candidates(simulation):
    """Run one round interval, and return its candidates."""
    seconds = simulation.plan.settings.round_interval_seconds
    return [entry.event for entry in collect_entries(simulation, seconds, Candidate)]


def find_proposer(simulation):
    return next(e.devices[0] for e in reversed(simulation.entries) if isinstance(e.event, Decide))


@pytest.fixture
def sent_messages(monkeypatch):
    """(source, target, message) of each unicast."""
    messages, send = [], DevicePort.send

    def record_message(port, target, message):
        messages.append((port.index, target, message))
        send(port, target, message)

    monkeypatch.setattr(DevicePort, "send", record_message)
    return messages


def list_sums(messages):
    """Return (source, target, sum) of each sum that a collect wave sent."""
    sums = []
    for source, target, message in messages:
        if isinstance(message, SumReply) and message.cluster_sum is not None:
            sums.append((source, target, message.cluster_sum))
        elif isinstance(message, Reply) and isinstance(message.answer, CollectAnswer):
            sums += [(source, target, total) for total in message.answer.training.sums]
    return sums


@pytest.mark.parametrize("territory", ["square", "line", "towns"])
def test_every_sequence_of_cluster_uplinks_follows_links_to_one_hub(territory):
    placement = plan_light_fleet(replace(FLEET, node_count=1, territory=territory)).placement
    specs = placement.build_specs(0)
    for cluster_index in range(CLUSTER_TREE_COUNT + 1):
        uplinks = {s.index: set(s.list_cluster_uplinks(cluster_index)) - {-1} for s in specs}
        assert all(uplinks[spec.index] <= set(spec.neighbors) for spec in specs)
        assert sum(not parents for parents in uplinks.values()) == 1
        assert len(list(TopologicalSorter(uplinks).static_order())) == len(specs)


@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize("fleet", [FLEET, RADIO_FLEET], ids=["stream", "field"])
@pytest.mark.parametrize("has_hints", [True, False])
def test_each_update_counts_exactly_once(mode, fleet, has_hints, sent_messages):
    with create_simulation(
        replace(fleet, aggregation_mode=mode), has_hints=has_hints
    ) as simulation:
        run_to_round(simulation, 5, 1000)
    candidates = [c for c in list_events(simulation, Candidate) if c.round in (4, 5)]
    assert sum(candidate.update_count for candidate in candidates) == 2 * fleet.device_count
    assert any(isinstance(message, SumReply) for *_, message in sent_messages)
    assert list(find_wrong_weights(simulation)) == []
    check_promises(simulation)


def test_aggregators_solve_all_clusters_and_the_proposer_receives_no_sum(sent_messages):
    with create_simulation() as simulation:
        run_to_round(simulation, 4)
        sent_messages.clear()
        aggregators = {candidate.aggregator for candidate in collect_candidates(simulation)}
    proposer = find_proposer(simulation)
    assert len(aggregators - {proposer, None}) == FLEET.group_count
    replies = [entry for entry in sent_messages if isinstance(entry[2], Reply)]
    assert proposer not in {target for _, target, _ in list_sums(replies)}


def test_cluster_trees_leave_fewer_devices_that_carry_every_cluster(sent_messages):
    device_counts = {}
    for mode in ("shared-tree", "cluster-parents"):
        with create_simulation(LightFleet(400, 4, 6, aggregation_mode=mode)) as simulation:
            run_to_round(simulation, 4)
            sent_messages.clear()
            collect_candidates(simulation)
        carried = {(source, total.cluster_index) for source, _, total in list_sums(sent_messages)}
        cluster_counts = Counter(source for source, _ in carried).values()
        device_counts[mode] = sum(count >= 6 for count in cluster_counts)
    assert 4 * device_counts["cluster-parents"] < device_counts["shared-tree"]


def test_an_aggregator_blends_with_the_models_of_the_other_aggregators(monkeypatch):
    donor_sets = []

    def record_donors(aggregation, candidate, update, donors):
        donor_sets.append(set(donors))
        return []

    with create_simulation(exchange_interval_rounds=1) as simulation:
        run_to_round(simulation, 4)
        served = {status.served_model for status in simulation.get_statuses().values()}
        monkeypatch.setattr(ContributorAggregation, "build_blends", record_donors)
        assert all(c.aggregator is not None for c in collect_candidates(simulation))
    assert sorted(map(sorted, donor_sets)) == sorted(sorted(served - {model}) for model in served)


def test_the_proposer_validates_if_an_aggregators_subtree_cannot(monkeypatch):
    score_models, subtree = LightWorkload.score_models, set()

    def score_elsewhere(workload, devices, models):
        losses = zip(devices, score_models(workload, devices, models), strict=True)
        return [None if device in subtree else loss for device, loss in losses]

    with create_simulation() as simulation:
        run_to_round(simulation, 5)
        hosts, nodes = simulation.get_hosts(), simulation.plan.placement.device_nodes
        delegated = collect_candidates(simulation)[0]
        pending = [delegated.aggregator]
        while pending:
            subtree.add(index := pending.pop())
            pending += hosts[nodes[index]]._devices[index].waves.children
        monkeypatch.setattr(LightWorkload, "score_models", score_elsewhere)
        # One round interval, and the time for repeated samples before the wide validation.
        events = [entry.event for entry in collect_entries(simulation, 1.2, Candidate | Decide)]
    *candidates, decision = events
    assert isinstance(decision, Decide)
    assert [candidate.round for candidate in candidates] == [delegated.round + 1] * 3
    assert delegated.cluster_id in {c.cluster_id for c in candidates if c.aggregator is None}
    assert sum(candidate.update_count for candidate in candidates) == FLEET.device_count


@pytest.mark.parametrize("role", ["aggregator", "hub"])
@pytest.mark.parametrize("wave_share", [0.5, 1.0])
def test_a_silent_death_within_a_round_costs_no_cluster_its_version(role, wave_share):
    with create_simulation(RADIO_FLEET) as simulation:
        run_to_round(simulation, 4, 1000)
        device = list_events(simulation, Candidate)[-1].aggregator
        if role == "hub":
            device = int(np.argmin(simulation.plan.placement.cluster_uplinks[:, 0, 0]))
        entries = (entry for entry in simulation.entries if isinstance(entry.event, WaveEnd))
        *_, collect = (entry for entry in entries if entry.event.kind == "collect")
        death_time = collect.time + 120 - (1 - wave_share) * collect.event.duration_seconds
        simulation.run_for(death_time - simulation.time)
        set_running(simulation, [device], False)
        run_to_round(simulation, 5, 100)
    assert list(find_wrong_weights(simulation)) == []
    check_promises(simulation)


@pytest.mark.parametrize("mode", MODES)
def test_the_shared_tree_replaces_cluster_trees_that_lose_their_sums(monkeypatch, mode):
    send = DevicePort.send

    def drop_sum(port, target, message):
        is_sum = isinstance(message, SumReply)
        send(port, target, structs.replace(message, cluster_sum=None) if is_sum else message)

    monkeypatch.setattr(DevicePort, "send", drop_sum)
    with create_simulation(replace(FLEET, aggregation_mode=mode)) as simulation:
        run_to_round(simulation, 4)
        assert sum(c.update_count for c in collect_candidates(simulation)) == FLEET.device_count


@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize("seed", range(1, 25))
def test_promises_hold_and_the_fleet_recovers(mode, seed):
    result = run_seed(seed, aggregation_mode=mode, on_radio=seed % 8 == 1)
    assert result.failures == []
    assert result.saved_version_count > 0


@pytest.mark.parametrize(("device_count", "transport"), [(120, "stream"), (6, "dtls")])
def test_node_processes_train_with_aggregators_and_lose_a_node(tmp_path, device_count, transport):
    options = "--set", "aggregation_mode=cluster-aggregators"

    def get_min_round():
        clients = map(fleet.get_client, fleet.processes)
        devices = [device for client in clients for device in client.list_devices()]
        return min(device.serving.round if device.serving else 0 for device in devices)

    fleet = ProcessFleet(tmp_path, device_count, 6, transport=transport, init_options=options)
    with closing(fleet):
        fleet.start_all()
        wait_until(lambda: get_min_round() >= 5)
        fleet.stop_node(0)
        fleet.start_node(0)
        wait_until(lambda: get_min_round() >= 9)
        fleet.check_histories()


def test_a_hub_whose_training_ends_after_a_flush_counts_its_update_once(monkeypatch):
    start_round = Trainer.start_round

    def flush_and_delay(trainer, *arguments):
        start_round(trainer, *arguments)
        if trainer is hub.participant.trainer:
            on_finished, trainer.round.on_finished = trainer.round.on_finished, lambda: None
            hub.port.call_later(0.2, partial(hub.waves.flush_wave, Flush(hub.waves.wave_id)))
            hub.port.call_later(0.3, on_finished)

    def record_device(device, neighbors, start=Device.start):
        devices[device.port.index] = device
        start(device, neighbors)

    devices = {}
    monkeypatch.setattr(Device, "start", record_device)
    with create_simulation(replace(FLEET, group_count=1)) as simulation:
        run_to_round(simulation, 3)
        hub = devices[int(np.argmin(simulation.plan.placement.cluster_uplinks[:, 0, 0]))]
        monkeypatch.setattr(Trainer, "start_round", flush_and_delay)
        run_to_round(simulation, 5)
    assert list_events(simulation, Candidate)[-1].update_count == FLEET.device_count
    assert list(find_wrong_weights(simulation)) == []


@pytest.mark.parametrize("mode", MODES)
def test_an_unsampled_member_that_missed_a_delta_catches_up_during_short_rounds(monkeypatch, mode):
    # The models of LightAggregation are too short to travel as deltas.
    build_candidate = LightAggregation.build_candidate
    padding = np.random.default_rng(0).bytes(992)
    monkeypatch.setattr(
        LightAggregation,
        "build_candidate",
        lambda *arguments: padding + build_candidate(*arguments),
    )
    victims, receive_message = set(), Device.receive_message

    def drop_one_push(device, source, message):
        if isinstance(message, ModelPush) and device.port.index in victims:
            victims.remove(device.port.index)
        else:
            receive_message(device, source, message)

    fleet = LightFleet(200, 5, 1, round_interval_seconds=0.2, aggregation_mode=mode)
    with support.create_simulation(fleet, {"training_sample_size": 8}) as simulation:
        run_to_round(simulation, 6)
        monkeypatch.setattr(Device, "receive_message", drop_one_push)
        for index in range(39, 200, 40):
            victims.add(index)
            first_round = max(support.get_rounds(simulation).values())
            while max((rounds := support.get_rounds(simulation)).values()) < first_round + 10:
                assert max(rounds.values()) - max(first_round, min(rounds.values())) <= 3
                simulation.run_for(0.05)
