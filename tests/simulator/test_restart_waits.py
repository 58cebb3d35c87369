"""Restarted devices keep the bound of P4 through the faults of a run on many machines."""

from collections import defaultdict

from benchmarks.many_machines.schedule import CHURN_PER_HOUR, plan_faults
from benchmarks.many_machines.simulate import SimulatedRun
from meshfl.checker.liveness import MAX_LAG_ROUNDS
from meshfl.protocol.history import Save, Serve, Start, Stop
from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import check_promises, start_simulation


def count_missed_versions(entries, cut):
    """Yield, for each boot, its cluster's versions that were saved while it could have served."""
    start_times, cluster_ids, save_times = {}, {}, defaultdict(dict)

    def count_versions(index, end_time):
        start_time, node = start_times.pop(index)
        is_cut_off = int(node.removeprefix("node-")) in cut.nodes
        return sum(
            start_time < time < end_time
            for time in save_times[cluster_ids.get(index)].values()
            if not (is_cut_off and cut.start_time < time < cut.end_time)
        )

    for entry in sorted(entries, key=lambda entry: entry.time):
        event, indexes = entry.event, entry.devices
        if isinstance(event, Save):
            save_times[event.cluster_id].setdefault(event.version, entry.time)
        elif isinstance(event, Start):
            start_times |= dict.fromkeys(indexes, (entry.time, entry.node))
        elif isinstance(event, Serve | Stop):
            for index in start_times.keys() & indexes:
                if isinstance(event, Serve):
                    cluster_ids[index] = event.cluster_id
                yield count_versions(index, entry.time)
    yield from (count_versions(index, entry.time) for index in list(start_times))


def test_devices_that_restart_around_a_cut_of_100_machines_miss_at_most_three_rounds():
    fleet = LightFleet(800, 100, 3, round_interval_seconds=0)
    _, cut = plan_faults(100, 0, 1, seed=0, fault_seconds=3, recovery_seconds=0)
    with start_simulation(fleet, "datacenter", churn_per_hour=CHURN_PER_HOUR) as simulation:
        SimulatedRun(simulation, is_verbose=False).run_fault(cut, recovery_seconds=3)
    missed_counts = list(count_missed_versions(simulation.entries, cut))
    assert len(missed_counts) > fleet.device_count + 200
    assert max(missed_counts) <= MAX_LAG_ROUNDS
    check_promises(simulation)
