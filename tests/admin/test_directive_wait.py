"""The wait for a stored directive outlasts its gateway, and the name of its cluster."""

import pytest
from msgspec.structs import replace

from meshfl import api
from meshfl.admin import control
from meshfl.client.fleet import FleetClient
from meshfl.client.schema import RollbackInfo


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_killed_gateway_does_not_fail_a_stored_directive(create_fleet, monkeypatch, is_restarted):
    fleet = create_fleet(6, 1)
    fleet.start_all()
    fleet.wait_for_new_version(0)
    wait_for_directive, get_fleet = control._wait_for_directive, FleetClient.get_fleet

    def restart_after_failure(client):
        monkeypatch.setattr(FleetClient, "get_fleet", get_fleet)
        try:
            return get_fleet(client)
        finally:
            fleet.start_node(0)

    def kill_before_wait(*arguments):
        fleet.kill_nodes(0)
        if is_restarted:
            monkeypatch.setattr(FleetClient, "get_fleet", restart_after_failure)
        return wait_for_directive(*arguments)

    monkeypatch.setattr(control, "_wait_for_directive", kill_before_wait)
    result = api.set_frozen(fleet.state, True, wait_seconds=120 if is_restarted else 0.5)
    assert result.clusters[0].frozen if is_restarted else result is None


@pytest.mark.parametrize("state", ["committed", "failed"])
def test_a_rollback_follows_the_new_name_of_its_cluster(create_fleet, monkeypatch, state):
    fleet = create_fleet(6, 1)
    fleet.start_all()
    get_fleet, states = FleetClient.get_fleet, ["pending", "pending", state]

    def get_renamed_fleet(client):
        info = get_fleet(client)
        if not info.applied_change_count:
            return info
        rollback = RollbackInfo(version, states.pop(0))
        return replace(
            info, clusters=[replace(info.clusters[0], cluster_id="g7-1", rollback=rollback)]
        )

    version = fleet.get_client(0).get_fleet().clusters[0].version
    monkeypatch.setattr(FleetClient, "get_fleet", get_renamed_fleet)
    if state == "failed":
        with pytest.raises(api.MeshflError, match="no reachable device has saved"):
            api.roll_back_cluster(fleet.state, "c1", version)
    else:
        assert api.roll_back_cluster(fleet.state, "c1", version).clusters[0].rollback.state == state
