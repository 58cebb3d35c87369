"""A cluster whose head's model is in no cache continues from the archives."""

from functools import partial
from types import SimpleNamespace

import pytest

from meshfl.faults.actions import SetDeviceRunning
from meshfl.protocol.answers import ClusterSum
from meshfl.protocol.policy import SetFrozen
from meshfl.protocol.records import compute_hash
from meshfl.rounds.head_recovery import HeadRecovery
from meshfl.simulator.light_fleet import LightAggregation, LightFleet
from tests.rounds.support import run_to_round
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
