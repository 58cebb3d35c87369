from collections import defaultdict
from dataclasses import replace

from msgspec import structs

from meshfl.archive.layout import list_versions, read_model
from meshfl.faults.actions import StartNode, StopNode
from meshfl.protocol.history import Save
from meshfl.protocol.records import compute_hash
from meshfl.rounds.model_sets import open_model_set
from meshfl.simulator.light_fleet import plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.simulation import Simulation
from meshfl.simulator.store import MemoryStore
from tests.support.simulated_fleet import get_newest_epoch


def create_simulation(fleet, settings=None, **options):
    plan = plan_light_fleet(fleet, SimulationOptions(**options))
    return Simulation(replace(plan, settings=structs.replace(plan.settings, **settings or {})))


def get_rounds(simulation):
    statuses = simulation.get_statuses().items()
    return {index: status.serving.round if status.serving else 0 for index, status in statuses}


def run_to_round(simulation, round_number, timeout_seconds=600):
    """Run until every running device serves `round_number` or a later one."""
    deadline = simulation.time + timeout_seconds
    while min(get_rounds(simulation).values(), default=0) < round_number:
        assert simulation.time < deadline, set(simulation.get_statuses().values())
        simulation.run_for(max(0.05, simulation.plan.options.profile.hop_seconds * 10))


def list_events(simulation, event_type):
    return [entry.event for entry in simulation.entries if isinstance(entry.event, event_type)]


def restart_node(simulation, node, *disk):
    simulation.apply_action(StopNode(node, "power_loss"))
    simulation.apply_action(StartNode(node, *disk))
    simulation.run_for(1e-3)


def run_until_ready(simulation, node, timeout_seconds=3000):
    host = simulation.get_hosts()[node]

    def is_ready():
        is_confirmed = all(host.get_status(index).epoch is not None for index in host.specs)
        return is_confirmed and not host.is_restoring()

    assert simulation.run_until(is_ready, timeout_seconds)


def list_missing_copies(simulation, saves):
    """Return the `saves` whose copies span fewer nodes or domains than the fleet, up to 3."""
    domains, holders = simulation.plan.placement.failure_domains, defaultdict(set)
    for node, outcome in simulation.outcomes.items():
        store = MemoryStore(outcome.disk_images[-1].rows)
        for stored in list_versions(store):
            version = stored.version
            assert compute_hash(read_model(store, version.model_hash)) == version.model_hash
            holders[version.cluster_id, version.version, stored.holders].add(node)

    def count_spread(nodes):
        return min(3, len(nodes)), min(3, len({domains[node] for node in nodes}))

    return [
        save
        for save in saves
        if count_spread(holders[save.cluster_id, save.version, save.witnesses])
        != count_spread(simulation.outcomes)
    ]


def list_replica_nodes(simulation, cluster_id="c1"):
    """Return the nodes that have reported as replicas, by the newest epoch."""
    replicas = get_newest_epoch(simulation).chains[cluster_id].replicas
    indexes = [replica.device_index for replica in replicas if replica.device_index is not None]
    return [int(node) for node in simulation.plan.placement.get_nodes(indexes)]


def is_fleet_ready(simulation, nodes):
    hosts = simulation.get_hosts()
    return not any(hosts[node].is_restoring() for node in nodes)


def list_saves(simulation, last_round):
    return [save for save in list_events(simulation, Save) if save.round <= last_round]


def find_nodes(simulation, device_ids):
    placement = simulation.plan.placement
    indexes = [list(placement.device_ids).index(device_id) for device_id in device_ids]
    return [int(node) for node in placement.get_nodes(indexes)]


def run_rounds(simulation, round_count):
    run_to_round(simulation, max(get_rounds(simulation).values()) + round_count)


def list_held_versions(simulation, nodes):
    """Return the versions on the last disks of `nodes` in a finished simulation."""
    stores = (MemoryStore(simulation.outcomes[node].disk_images[-1].rows) for node in nodes)
    return {
        (stored.version.cluster_id, stored.version.version)
        for store in stores
        for stored in list_versions(store)
        if stored.holders and read_model(store, stored.version.model_hash)
    }


def revoke_devices(simulation, device_ids):
    for device_id in device_ids:
        simulation.revoke_device(list(simulation.plan.placement.device_ids).index(device_id))
    simulation.run_for(1e-3)


def drop_models(cache, model_hashes):
    """Replace the set of `cache`. Changing it would affect other devices and cached transitions."""
    kept = tuple(model for model in cache.models.values() if model.hash not in model_hashes)
    cache._set_models(open_model_set(kept, cache.held.pinned.intersection(kept)))
