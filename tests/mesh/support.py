from dataclasses import replace

import numpy as np
from msgspec import structs

from meshfl.admin.placement import Placement, plan_placement
from meshfl.faults.actions import SetDeviceRunning
from meshfl.simulator.light_fleet import LightFleet, Mesh, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES

STEP_SECONDS = 1.0


def plan_fleet(
    device_count,
    node_count=5,
    profile="wisun-150",
    *,
    links=None,
    round_seconds=900,
    **fleet_options,
):
    """`links` replaces the generated mesh."""
    fleet = LightFleet(
        device_count, node_count, 1, round_interval_seconds=round_seconds, **fleet_options
    )
    plan = plan_light_fleet(fleet, SimulationOptions(profile=LINK_PROFILES[profile]))
    if links is None:
        return plan
    mesh = Mesh([f"d{row}" for row in range(device_count)], None, np.array(links))
    return replace(plan, placement=plan_placement(mesh, range(node_count)))


def remove_uplinks(monkeypatch):
    build_specs = Placement.build_specs
    monkeypatch.setattr(
        Placement,
        "build_specs",
        lambda *arguments: [structs.replace(s, uplinks=None) for s in build_specs(*arguments)],
    )


def list_served_rounds(simulation):
    statuses = simulation.get_statuses().values()
    return {status.serving.round if status.serving else 0 for status in statuses} or {0}


def wait_until(simulation, condition, timeout_seconds):
    deadline = simulation.time + timeout_seconds
    while not condition():
        assert simulation.time < deadline, list_served_rounds(simulation)
        simulation.run_for(STEP_SECONDS)


def wait_until_served(simulation, round_number, timeout_seconds):
    """Run until every running device serves `round_number` or a later round."""
    wait_until(
        simulation, lambda: min(list_served_rounds(simulation)) >= round_number, timeout_seconds
    )


def run_to_round(simulation, round_number):
    """Return the statuses once every running device serves exactly `round_number`."""
    wait_until_served(simulation, round_number, 2000)
    assert list_served_rounds(simulation) == {round_number}
    return simulation.get_statuses()


def list_sent_bytes(simulation):
    hosts = simulation.get_hosts().values()
    return {index: host.get_sent_bytes(index) for host in hosts for index in host.specs}


def list_roots(simulation):
    return [index for host in simulation.get_hosts().values() for index in host.get_proposers()]


def set_running(simulation, index, is_running):
    node = int(simulation.plan.placement.device_nodes[index])
    simulation.apply_action(SetDeviceRunning(node, int(index), is_running))
