"""The fleet's health describes the devices under the record with which it is published."""

from collections import Counter

import pytest

from meshfl.consensus.majority import lacks_majority
from meshfl.protocol.health import CAUSES, COUNT_NAMES, Health, HealthGroup, merge_health_groups
from meshfl.protocol.policy import SetFrozen
from meshfl.simulator.light_fleet import LightFleet
from tests.mesh.support import list_roots, run_to_round
from tests.support.simulated_fleet import (
    cut_off_nodes,
    find_smallest_cluster,
    get_newest_epoch,
    set_running,
    start_simulation,
)

FLEET = LightFleet(120, 4, 3, round_interval_seconds=900)


def get_health(simulation):
    reports = filter(None, (host.health.newest_report for host in simulation.get_hosts().values()))
    health = max(reports, key=lambda report: report.arrival_time).health
    counts = +Counter(dict(zip(COUNT_NAMES, health.counts, strict=True)))
    return counts, {CAUSES[problem.cause_index] for problem in health.worst}


def count_states(simulation):
    return Counter(status.state for status in simulation.get_statuses().values())


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("restart_count", [10, 50, 90, 120])
def test_restarted_devices_are_reported_as_training(profile, restart_count):
    indexes = list(range(120 - restart_count, 120))
    with start_simulation(FLEET, profile) as simulation:
        run_to_round(simulation, 3)
        set_running(simulation, indexes, False)
        simulation.run_for(20)
        set_running(simulation, indexes, True)
        for _ in range(40):
            simulation.run_for(30)
            if count_states(simulation) == {"training": 120}:
                break
        assert count_states(simulation) == {"training": 120}
        assert get_health(simulation) == ({"training": 120}, set())


def test_the_round_that_ends_a_long_outage_reports_no_overdue_devices():
    with start_simulation(FLEET) as simulation:
        run_to_round(simulation, 3)
        cut_off_nodes(simulation, {0, 1})
        simulation.run_for(2500)
        assert count_states(simulation) == {"paused": 120}
        cut_off_nodes(simulation, set())
        simulation.run_for(300)
        assert get_health(simulation) == ({"training": 120}, set())


def test_a_pause_that_continues_is_reported():
    with start_simulation(FLEET) as simulation:
        run_to_round(simulation, 3)
        _, members = find_smallest_cluster(simulation)
        set_running(simulation, sorted(set(members) - set(list_roots(simulation)))[2:], False)
        simulation.run_for(2000)
        states = count_states(simulation)
        assert states["paused"] >= 2
        assert get_health(simulation) == ({**states, "stale": states["paused"]}, {"paused"})


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_the_round_that_begins_a_pause_reports_it(profile):
    with start_simulation(FLEET, profile) as simulation:
        run_to_round(simulation, 3)
        _, members = find_smallest_cluster(simulation)
        stopped = sorted(set(members) - set(list_roots(simulation)))[2:]
        set_running(simulation, stopped, False)
        assert simulation.run_until(
            lambda: any(map(lacks_majority, get_newest_epoch(simulation).record.clusters)), 2000
        )
        paused_count = len(members) - len(stopped)
        expected = {"training": 120 - len(members), "paused": paused_count, "stale": paused_count}
        assert get_health(simulation) == (expected, {"paused"})


def test_the_epoch_that_freezes_a_cluster_reports_its_pause_without_a_fault():
    with start_simulation(FLEET) as simulation:
        run_to_round(simulation, 3)
        cluster_id, members = find_smallest_cluster(simulation)
        simulation.issue_directive(0, SetFrozen(True, cluster_id))
        assert simulation.run_until(
            lambda: get_newest_epoch(simulation).record.policy.is_cluster_frozen(cluster_id), 60
        )
        expected = {"training": 120 - len(members), "paused": len(members), "stale": len(members)}
        assert get_health(simulation) == (expected, {"none"})


def test_merged_groups_carry_the_busiest_relays_of_all_clusters_once():
    counts = (1,) * len(COUNT_NAMES)
    groups = [HealthGroup(Health(counts, (), ((i, f"d{i}"),)), (i % 4, 0)) for i in range(12)]
    merged = merge_health_groups(merge_health_groups(groups[:10]) + tuple(groups[10:]))
    assert [group.health.counts[0] for group in merged] == [3] * 4
    assert [name for group in merged for _, name in group.health.relays] == ["d11", "d10", "d9"]
