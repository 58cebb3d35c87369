from random import Random

import pytest

from benchmarks.radio.weather_traffic import (
    build_issues,
    count_sent_bytes,
    measure_publication,
    wait_for_publication,
)
from meshfl.faults.actions import SetCuts, SetDeviceRunning, StartNode, StopNode
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation
from meshfl.simulator.weather import build_weather_post
from meshfl.weather.issues import select_retained_issues

ZONES = list(map(str, range(9)))


def start_simulation(profile, round_seconds, seed=0, device_count=120, **options):
    options = {"zones_per_axis": 3, "round_interval_seconds": round_seconds} | options
    fleet = LightFleet(device_count, 6, **options)
    plan = plan_light_fleet(fleet, SimulationOptions(seed, LINK_PROFILES[profile]))
    return Simulation(plan, keep_history=False)


def check_issues(simulation, issues):
    """Assert that each device has exactly the retained issues of its zone."""
    expected = {zone: select_retained_issues(i for i in issues if i.zone == zone) for zone in ZONES}
    for host in simulation.get_hosts().values():
        assert host.counters.device_errors == host.counters.invalid_messages == 0
        for index, spec in host.specs.items():
            log = host.weather.find_store(index).logs.get(spec.weather_zone)
            assert log is not None, f"device {index} has no log of its zone"
            assert [signed.issue for signed in log.decode_issues()] == expected[spec.weather_zone]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("region_size", [None, 40])
@pytest.mark.parametrize(("profile", "round_seconds"), [("lan", 2), ("wisun-150", 300)])
def test_every_device_catches_up_after_faults(profile, round_seconds, region_size, seed):
    random, issues = Random(seed), []
    with start_simulation(profile, round_seconds, seed, region_size=region_size) as simulation:
        simulation.run_for(2 * round_seconds)
        gateway_node = int(simulation.plan.list_regions()[0].placement.get_nodes([0])[0])
        ranges = {node: list(host.specs) for node, host in simulation.get_hosts().items()}
        for number in range(1, 5):
            new_issues = build_issues(ZONES, range(4 * number, 4 * number + 4))
            issues += new_issues
            node, cut_node, other = random.sample(sorted(ranges.keys() - {gateway_node}), 3)
            stopped = [(other, index) for index in random.sample(ranges[other], 4)]
            pairs = [(cut_node, peer) for peer in ranges if peer != cut_node]
            faults = [
                StopNode(node, "power_loss"),
                SetCuts(frozenset([*pairs, *(pair[::-1] for pair in pairs)])),
                *(SetDeviceRunning(*device, False) for device in stopped),
            ]
            random.shuffle(faults)
            simulation.apply_action(faults.pop())
            simulation.post_weather(build_weather_post(0, number, new_issues))
            for fault in faults:
                simulation.run_for(random.random() * round_seconds / 300)
                simulation.apply_action(fault)
            simulation.run_for(random.random() * round_seconds + 1)
            simulation.apply_action(StopNode(gateway_node, "crash"))
            simulation.apply_action(SetCuts(frozenset()))
            simulation.apply_action(StartNode(node, random.choice(["same", "blank"])))
            for device in stopped:
                simulation.apply_action(SetDeviceRunning(*device, True, random.random() < 0.5))
            simulation.run_for(random.random() * round_seconds)
            simulation.apply_action(StartNode(gateway_node))
            assert wait_for_publication(simulation, number, 20 * round_seconds, round_seconds / 10)
            check_issues(simulation, issues)


def test_more_zones_cost_a_device_little_and_an_idle_relay_is_silent():
    means = []
    for zones_per_axis in (1, 4):
        options = {"device_count": 300, "zones_per_axis": zones_per_axis}
        with start_simulation("wisun-150", 86_400, **options) as simulation:
            simulation.run_for(3600)
            hosts, zones = simulation.get_hosts().values(), list(map(str, range(16)))
            assert not any(host.weather.find_store(index) for host in hosts for index in host.specs)
            means.append(measure_publication(simulation, zones, [0])[1].mean())
            start_bytes = count_sent_bytes(simulation).sum()
            simulation.run_for(3600)
            assert count_sent_bytes(simulation).sum() == start_bytes
            stores = [host.weather.find_store(i) for host in hosts for i in host.specs if i]
            assert all(len(store.logs) == 1 for store in stores)
    assert 300 < means[0] < means[1] < min(2 * means[0], 30_000 / 4)


@pytest.mark.parametrize("is_repeated", [True, False])
def test_a_returning_device_gets_the_zone_of_an_earlier_gateway(is_repeated):
    with start_simulation("wisun-150", 300, device_count=60, zones_per_axis=30) as simulation:
        simulation.run_for(600)
        hosts = simulation.get_hosts()
        node, host = list(hosts.items())[len(hosts) // 2]
        index, neighbor = list(host.specs)[:2]
        issues = build_issues([zone := host.specs[index].weather_zone], [0])
        simulation.apply_action(SetDeviceRunning(node, index, False))
        for post in (59, 1, issues), (neighbor, 2, build_issues(["other"], [0])):
            simulation.post_weather(build_weather_post(*post))
            simulation.run_for(600)
        simulation.apply_action(SetDeviceRunning(node, index, True))
        simulation.run_for(1800)
        if is_repeated:
            simulation.post_weather(build_weather_post(59, 3, []))
            simulation.run_for(600)
        logs = host.weather.get_store(index).logs
        assert zone in logs and [signed.issue for signed in logs[zone].decode_issues()] == issues


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("region_size", [None, 40])
@pytest.mark.parametrize(("profile", "round_seconds"), [("lan", 2), ("wisun-150", 300)])
def test_each_zone_arrives_although_three_gateways_publish_in_quick_succession(
    profile, round_seconds, region_size, seed
):
    """A node is down during each pass, and then returns with a blank disk."""
    random, issues = Random(seed), []
    with start_simulation(profile, round_seconds, seed, region_size=region_size) as simulation:
        simulation.run_for(2 * round_seconds)
        hosts = simulation.get_hosts()
        *gateway_nodes, stopped_node = random.sample(sorted(hosts), 4)
        for pass_index in range(2):
            simulation.apply_action(StopNode(stopped_node, "crash"))
            for number, node in enumerate(gateway_nodes):
                issues += (new_issues := build_issues(ZONES[number::3], [pass_index]))
                post = build_weather_post(
                    min(hosts[node].specs), 3 * pass_index + number + 1, new_issues
                )
                simulation.post_weather(post, simulation.plan.node_regions[node])
                simulation.run_for(random.random() * round_seconds / 300)
            simulation.run_for(round_seconds)
            simulation.apply_action(StartNode(stopped_node, "blank"))
            simulation.run_for(5 * round_seconds)
            check_issues(simulation, issues)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/known-issues.md")
def test_a_zone_arrives_although_each_region_has_a_later_gateway():
    with start_simulation("lan", 2, region_size=40) as simulation:
        simulation.run_for(4)
        hosts, regions = simulation.get_hosts(), simulation.plan.node_regions
        node = max(hosts, key=lambda node: (regions[node], min(hosts[node].specs)))
        simulation.apply_action(StopNode(node, "crash"))
        simulation.post_weather(build_weather_post(0, 1, issues := build_issues(ZONES, [0])))
        simulation.run_for(4)
        simulation.apply_action(StartNode(node, "blank"))
        for region in range(len(simulation.plan.list_regions())):
            simulation.post_weather(build_weather_post(0, 2, []), region)
        simulation.run_for(10)
        check_issues(simulation, issues)
