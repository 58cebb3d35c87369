"""Controls and queries for a running simulation of a light fleet."""

from collections import defaultdict

from meshfl.checker.verify import verify_entries
from meshfl.faults.actions import SetCuts, SetDeviceRunning
from meshfl.membership.member_entries import plan_members
from meshfl.protocol.history import Decide
from meshfl.protocol.member_table import UNKNOWN
from meshfl.protocol.policy import SetFrozen
from meshfl.simulator.light_fleet import LightWorkload, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation


def start_simulation(fleet, profile="lan", seed=0, **options):
    return Simulation(
        plan_light_fleet(fleet, SimulationOptions(seed, LINK_PROFILES[profile], **options))
    )


def control_signatures(monkeypatch, signatures):
    """Make a one-node fleet read `signatures`. Return a function that reports changed indexes."""
    changes = []
    monkeypatch.setattr(
        LightWorkload, "compute_signatures", lambda _, devices: [signatures[i] for i in devices]
    )
    monkeypatch.setattr(
        LightWorkload, "take_changed_devices", lambda _: changes.pop() if changes else []
    )
    return changes.append


def collect_entries(simulation, seconds, event_type=Decide):
    """Run for `seconds`, and return that time's entries of `event_type`."""
    start = len(simulation.entries)
    simulation.run_for(seconds)
    return [entry for entry in simulation.entries[start:] if isinstance(entry.event, event_type)]


def get_newest_epoch(simulation):
    epochs = (host.newest_epoch for host in simulation.get_hosts().values())
    return max(epochs, key=lambda epoch: epoch.number)


def get_cluster_entry(simulation, cluster_id):
    epoch = get_newest_epoch(simulation)
    return epoch.record.clusters[epoch.cluster_indexes[cluster_id]]


def group_members(simulation):
    """Return the indexes of the running devices, by cluster identifier."""
    clusters = defaultdict(list)
    for index, status in simulation.get_statuses().items():
        clusters[status.cluster_id].append(index)
    return clusters


def find_smallest_cluster(simulation):
    """Return its identifier and its members."""
    return min(group_members(simulation).items(), key=lambda item: len(item[1]))


def set_running(simulation, indexes, is_running):
    for index, node in zip(indexes, simulation.plan.placement.get_nodes(indexes), strict=True):
        simulation.apply_action(SetDeviceRunning(int(node), index, is_running))


def set_paused(simulation, cluster_id, majority, is_frozen, is_paused):
    """Lock or unlock `cluster_id`, by a freeze or by stopping the devices of its `majority`."""
    if is_frozen:
        simulation.issue_directive(0, SetFrozen(is_paused, cluster_id))
    else:
        set_running(simulation, majority, not is_paused)
    simulation.run_for(10)


def cut_off_nodes(simulation, side):
    nodes = range(len(simulation.plan.placement.node_ranges))
    pairs = ((a, b) for a in nodes for b in nodes if (a in side) != (b in side))
    simulation.apply_action(SetCuts(frozenset(pairs)))


def check_promises(simulation):
    verdict = verify_entries(simulation.entries, assume_complete=True)
    assert verdict.passed, verdict.format_text()


def remove_labels(simulation, monkeypatch, indexes, label=UNKNOWN):
    """Run until an epoch gives `indexes` `label`, as earlier releases did; return that epoch."""

    def plan_unlabeled_members(*arguments):
        entries, table = plan_members(*arguments)
        return entries, bytes(label if i in indexes else known for i, known in enumerate(table))

    with monkeypatch.context() as patch:
        patch.setattr("meshfl.membership.planner.plan_members", plan_unlabeled_members)
        assert simulation.run_until(lambda: label in get_newest_epoch(simulation).member_table, 60)
        number = get_newest_epoch(simulation).number
        # The next proposal spreads the commit.
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number > number, 60)
    return get_newest_epoch(simulation)
