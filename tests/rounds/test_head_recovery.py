"""A cluster whose head's model is in no cache continues from the archives."""

from functools import partial
from types import SimpleNamespace

import pytest

from meshfl.archive.layout import format_store
from meshfl.faults.actions import SetDeviceRunning, StopNode
from meshfl.protocol.member_table import UNCOUNTED
from meshfl.protocol.policy import Policy, SetFrozen
from meshfl.protocol.records import ClusterEntry, Version, build_epoch, compute_hash
from meshfl.rounds.head_recovery import HeadRecovery
from meshfl.rounds.wire.reports import ClusterSum
from meshfl.simulator.light_fleet import LightAggregation, LightFleet
from tests.rounds.support import restart_node, run_to_round, run_until_ready
from tests.support.simulated_fleet import (
    check_promises,
    find_smallest_cluster,
    get_cluster_entry,
    get_newest_epoch,
    start_simulation,
)


def wipe_devices_with_model(simulation, model_hash):
    """Reset each device that has the model in its cache. Their nodes keep the archives."""
    devices = [
        (node, index)
        for node, host in simulation.get_hosts().items()
        for index, device in host._devices.items()
        if device.models.get_model(model_hash)
    ]
    for is_running in (False, True):
        for node, index in devices:
            simulation.apply_action(SetDeviceRunning(node, index, is_running, wipe=is_running))
        simulation.run_for(0.01)


@pytest.mark.parametrize("mode", ["shared-tree", "cluster-aggregators"])
@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_cluster_continues_from_a_head_that_is_only_in_the_archives(monkeypatch, is_frozen, mode):
    base_models, build_candidate = [], LightAggregation.build_candidate

    def record_base_model(aggregation, model, update):
        base_models.append(model)
        return build_candidate(aggregation, model, update)

    fleet = LightFleet(300, 6, 7, round_interval_seconds=10, aggregation_mode=mode)
    with start_simulation(fleet) as simulation:
        run_to_round(simulation, 4)
        simulation.issue_directive(0, SetFrozen(is_frozen))
        simulation.run_for(25)
        cluster_id, members = find_smallest_cluster(simulation)
        head = get_cluster_entry(simulation, cluster_id).head
        monkeypatch.setattr(LightAggregation, "build_candidate", record_base_model)
        wipe_devices_with_model(simulation, head.model_hash)
        run_to_round(simulation, head.round + 1, timeout_seconds=40)
        served_hashes = {simulation.get_statuses()[index].serving.model_hash for index in members}
    if is_frozen:
        assert served_hashes == {head.model_hash}
    else:
        assert None not in base_models
        assert head.model_hash in map(compute_hash, base_models)
    check_promises(simulation)


def test_a_round_is_repeated_once_if_too_few_members_had_the_heads_model():
    with start_simulation(LightFleet(12, 3, 1)) as simulation:
        run_to_round(simulation, 3)
        epoch = get_newest_epoch(simulation)
    [entry], cached, requests = epoch.record.clusters, {}, []
    models = SimpleNamespace(
        models=cached, add_model=partial(cached.setdefault, entry.head.model_hash)
    )
    total = ClusterSum(0, 12, 0, 1, entry.head.round, b"update", b"model")
    recovery = HeadRecovery(None, models)
    for _ in range(2):
        assert not recovery.select_forced_models(epoch, [total], lambda: requests.append(True))
    assert (list(cached.values()), requests) == ([b"model"], [True])


def prepare_recovery(monkeypatch, fleet, profile, is_frozen, has_lost_members=False):
    """Start the next simulation as `recover` does, with the models on one non-member's disk.

    Return the models by cluster, and the members of the smallest cluster.
    """
    with start_simulation(fleet, profile) as simulation:
        run_to_round(simulation, 1)
        epoch, hosts = get_newest_epoch(simulation), simulation.get_hosts()
        _, members = find_smallest_cluster(simulation)
        holder = max(
            {i for h in hosts.values() if not h.get_proposers() for i in h.specs} - {*members}
        )
    models = {cluster_id: compute_hash(cluster_id.encode()) for cluster_id in epoch.cluster_indexes}
    roster = set(epoch.roster).difference(members if has_lost_members else ())
    table = bytes(label if i in roster else UNCOUNTED for i, label in enumerate(epoch.member_table))
    entries = tuple(
        ClusterEntry(Version(cluster_id, model_hash=compute_hash(model)), table.count(index))
        for index, (cluster_id, model) in enumerate(models.items())
    )
    policy = Policy(is_frozen=is_frozen)
    first = build_epoch(0, roster, epoch.partition, entries, policy=policy, member_table=table)
    monkeypatch.setattr(
        "meshfl.simulator.node.format_store",
        lambda store, devices, _: format_store(
            store, devices, first, [*models.values()] if holder in devices else ()
        ),
    )
    # Training keeps the model, so each version shows the origin of its chain.
    monkeypatch.setattr(
        LightAggregation, "build_candidate", lambda _, model, __: model or b"initial"
    )
    monkeypatch.setattr(LightAggregation, "build_blends", lambda *_: [])
    return models, members


@pytest.mark.parametrize("mode", ["shared-tree", "cluster-aggregators"])
@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_a_recovered_chain_starts_from_a_model_that_only_a_non_member_has(
    monkeypatch, is_frozen, mode, profile
):
    fleet = LightFleet(20, 20, 2, round_interval_seconds=900, aggregation_mode=mode)
    models, _ = prepare_recovery(monkeypatch, fleet, profile, is_frozen)
    with start_simulation(fleet, profile) as simulation:
        run_to_round(simulation, 1)
        for status in simulation.get_statuses().values():
            assert status.served_model == models[status.cluster_id]


@pytest.mark.parametrize("mode", ["shared-tree", "cluster-aggregators"])
@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_the_recovered_model_of_absent_members_survives_disk_replacements(
    monkeypatch, mode, profile
):
    fleet = LightFleet(20, 20, 2, round_interval_seconds=900, aggregation_mode=mode)
    models, members = prepare_recovery(monkeypatch, fleet, profile, True, has_lost_members=True)
    with start_simulation(fleet, profile) as simulation:
        lost_nodes = simulation.plan.placement.get_nodes(list(members)).tolist()
        for node in lost_nodes:
            simulation.apply_action(StopNode(node, "power_loss"))
        run_to_round(simulation, 1)
        for node in sorted(set(range(20)).difference(lost_nodes)):
            restart_node(simulation, node, "empty")
            run_until_ready(simulation, node)
        for node in lost_nodes:
            restart_node(simulation, node, "empty")
        run_to_round(simulation, 1, timeout_seconds=4000)
        for status in simulation.get_statuses().values():
            assert status.served_model == models[status.cluster_id]
