from msgspec import msgpack

from meshfl.archive.layout import INDEX_PREFIX
from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import get_newest_epoch, start_simulation


def test_the_archive_index_and_the_record_stop_growing_under_churn():
    fleet, index_sizes = LightFleet(90, 3, 3, round_interval_seconds=0), []
    with start_simulation(fleet, churn_per_hour=0.05) as simulation:
        simulation.run_for(1)
        for epoch_count in (100, 200):
            while get_newest_epoch(simulation).record.ancestor_count < epoch_count:
                simulation.run_for(1)
            stores = (host.archive._store for host in simulation.get_hosts().values())
            rows = [row for store in stores for row in store.scan_prefix(INDEX_PREFIX)]
            chains = msgpack.encode(get_newest_epoch(simulation).record.chains)
            index_sizes.append((len(rows), len(chains)))
    assert all(second <= 1.1 * first for first, second in zip(*index_sizes, strict=True))
