"""No chain of small steps takes a cluster far from its best version."""

import pytest

from meshfl.faults.actions import SetDeviceRunning, StartNode, StopNode
from meshfl.protocol.policy import SetFrozen
from meshfl.protocol.round_messages import Validation
from meshfl.simulator.light_fleet import (
    LightAggregation,
    LightFleet,
    LightWorkload,
    compute_signature_pool,
)
from meshfl.simulator.profiles import LINK_PROFILES
from tests.rounds.support import (
    create_simulation,
    drop_models,
    restart_node,
    run_rounds,
    run_to_round,
    run_until_ready,
)
from tests.support.simulated_fleet import (
    check_promises,
    get_cluster_entry,
    group_members,
    set_running,
)


@pytest.fixture
def worsening_model(monkeypatch):
    """A model is its own loss as text, and each candidate is 2% worse than its base."""

    def build_candidate(_, model, update):
        return b"%r" % (1.02 * float(model) if model else 0.1)

    def score_models(_, devices, models):
        return [tuple(map(float, models))] * len(devices)

    monkeypatch.setattr(LightAggregation, "build_candidate", build_candidate)
    monkeypatch.setattr(LightWorkload, "score_models", score_models)


def list_served_losses(simulation, seconds):
    losses = []
    for _ in range(2 * seconds):
        simulation.run_for(0.5)
        statuses = simulation.get_statuses().values()
        losses += {float(status.served_model) for status in statuses if status.served_model}
    return losses


@pytest.mark.usefixtures("worsening_model")
def test_a_worsening_model_stops_near_its_best_version_also_under_a_new_proposer():
    with create_simulation(LightFleet(40, 5, 1)) as simulation:
        losses = list_served_losses(simulation, 5)
        for node in range(5):
            simulation.apply_action(StopNode(node, "power_loss"))
            simulation.apply_action(StartNode(node))
            losses += list_served_losses(simulation, 10)
        simulation.run_for(15)
        statuses = simulation.get_statuses().values()
    assert max(losses) == pytest.approx(0.102)
    assert all(status.serving and "validates clearly worse" in status.reason for status in statuses)


@pytest.mark.usefixtures("worsening_model")
def test_a_model_that_is_worse_only_beyond_the_nearest_members_is_rolled_back(
    monkeypatch, received_messages
):
    def score_models(_, devices, models):
        nearest_members = {
            device.port.index
            for _, device, message in received_messages
            if type(message) is Validation
        }
        return [tuple(0.1 if d in nearest_members else float(m) for m in models) for d in devices]

    monkeypatch.setattr(LightWorkload, "score_models", score_models)
    # Drawn signatures repeat, and copies of an unusual one would form a second cluster that has
    # only nearest members.
    signatures = compute_signature_pool()[0][:1]
    monkeypatch.setattr(
        LightWorkload, "compute_signatures", lambda _, devices: signatures * len(devices)
    )
    with create_simulation(LightFleet(400, 5, 1)) as simulation:
        losses = list_served_losses(simulation, 12)
    assert 0.103 < max(losses) < 0.107
    assert 0.1 in losses[losses.index(max(losses)) :]


def test_the_sample_rotates_through_the_cluster(monkeypatch):
    validators, score_models = set(), LightWorkload.score_models

    def record_validators(workload, devices, models):
        validators.update(devices)
        return score_models(workload, devices, models)

    monkeypatch.setattr(LightWorkload, "score_models", record_validators)
    # Drawn signatures repeat, and copies of an unusual one would form a second cluster that has
    # only nearest members.
    signatures = compute_signature_pool()[0][:1]
    monkeypatch.setattr(
        LightWorkload, "compute_signatures", lambda _, devices: signatures * len(devices)
    )
    with create_simulation(LightFleet(400, 5, 1)) as simulation:
        run_to_round(simulation, 20)
    assert len(validators) > 200


@pytest.mark.usefixtures("worsening_model")
@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("device_count", [5, 40])
def test_the_best_version_still_limits_the_loss_after_each_disk_was_replaced(
    device_count, is_frozen
):
    with create_simulation(LightFleet(device_count, 5, 1, mean_degree=4)) as simulation:
        losses = list_served_losses(simulation, 5)
        simulation.issue_directive(0, SetFrozen(is_frozen))
        for node in range(5):
            losses += list_served_losses(simulation, 3)
            restart_node(simulation, node, "empty")
            run_until_ready(simulation, node)
        simulation.issue_directive(0, SetFrozen(False))
        losses += list_served_losses(simulation, 10)
    assert 0.1019 < max(losses) <= 0.103


def drop_best_model(simulation):
    hosts = simulation.get_hosts().values()
    [best_hash] = {host.newest_epoch.record.clusters[0].best_hash for host in hosts}
    caches = [device.models for host in hosts for device in host._devices.values()]
    assert any(cache.get_model(best_hash) for cache in caches)
    for cache in caches:
        drop_models(cache, {best_hash})


@pytest.mark.usefixtures("worsening_model")
def test_a_best_model_that_only_the_archives_hold_still_limits_the_loss():
    with create_simulation(LightFleet(40, 5, 1)) as simulation:
        losses = list_served_losses(simulation, 5)
        drop_best_model(simulation)
        losses += list_served_losses(simulation, 10)
    assert max(losses) <= 0.103


@pytest.mark.usefixtures("worsening_model")
@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("mode", ["shared-tree", "cluster-parents", "cluster-aggregators"])
def test_the_best_version_survives_the_state_of_all_members_and_the_proposer(profile, mode):
    fleet = LightFleet(40, 5, 4, round_interval_seconds=900)
    settings = {"aggregation_mode": mode}
    with create_simulation(fleet, settings, profile=LINK_PROFILES[profile]) as simulation:
        simulation.run_for(2000)
        cluster_id, members = min(group_members(simulation).items(), key=lambda item: len(item[1]))
        best_hash = get_cluster_entry(simulation, cluster_id).best_hash
        for node, host in simulation.get_hosts().items():
            for index in sorted(host.specs.keys() & {*members, *host.get_proposers()}):
                set_running(simulation, [index], False)
                simulation.apply_action(SetDeviceRunning(node, index, True, wipe=True))
        simulation.run_for(5000)
        entry = get_cluster_entry(simulation, cluster_id)
        assert entry.best_hash == best_hash != entry.head.model_hash
        assert entry.head.round >= 9
    check_promises(simulation)


@pytest.mark.usefixtures("worsening_model")
def test_a_cluster_trains_although_no_disk_has_its_best_model(monkeypatch):
    with create_simulation(LightFleet(40, 5, 1)) as simulation:
        simulation.run_for(5.5)
        monkeypatch.setattr("meshfl.archive.layout.read_model", lambda *_: None)
        drop_best_model(simulation)
        run_rounds(simulation, 5)
    check_promises(simulation)


@pytest.mark.usefixtures("worsening_model")
@pytest.mark.parametrize("mode", ["shared-tree", "cluster-aggregators"])
def test_the_best_version_limits_the_loss_if_no_sampled_member_has_history(monkeypatch, mode):
    # An odd draw selects no member.
    monkeypatch.setattr("meshfl.rounds.trainer.draw_integer", lambda *_: 1)
    with create_simulation(LightFleet(40, 5, 1), {"aggregation_mode": mode}) as simulation:
        losses = list_served_losses(simulation, 12)
    assert 0.1019 < max(losses) <= 0.103
    check_promises(simulation)
