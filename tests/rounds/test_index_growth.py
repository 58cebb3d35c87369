import pytest

from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import get_newest_epoch, start_simulation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each list of witnesses stays")
def test_the_witness_index_stops_growing_under_churn():
    fleet, group_counts = LightFleet(90, 3, 3, round_interval_seconds=0), []
    with start_simulation(fleet, churn_per_hour=0.05) as simulation:
        simulation.run_for(1)
        for epoch_count in (100, 200):
            while get_newest_epoch(simulation).record.ancestor_count < epoch_count:
                simulation.run_for(1)
            hosts = simulation.get_hosts().values()
            group_counts.append(max(len(host.archive.list_groups()) for host in hosts))
    assert group_counts[1] <= 1.1 * group_counts[0]
