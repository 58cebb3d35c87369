"""A campaign's final fault phase: a storm, the operator's statement, and faults while it applies.

The statement lists the lost nodes, and the devices that they separate from the other survivors. In
half of the seeds it is false: the lost nodes run on behind a cut, which heals at a random time.
"""

from collections.abc import Iterator
from itertools import product
from random import Random

from meshfl.admin.recovery import EPOCH_STRIDE, find_largest_component
from meshfl.checker.evidence import expand_ranges
from meshfl.faults.actions import SetCuts, SnapshotDisk, StartNode, StopNode
from meshfl.protocol.history import Decide, Propose
from meshfl.protocol.records import NO_EPOCH, Epoch
from meshfl.simulator.simulation import Simulation

# One campaign seed in this many has the phase, if over half of its devices can stay connected.
SEED_STRIDE = 4
CRASH_COUNT = 3


def select_storm_losses(simulation: Simulation, random: Random) -> tuple[list[int], set[int]]:
    """Return as many lost nodes as leave a connected majority, and the devices outside it."""
    hosts = simulation.get_hosts()
    neighbors: dict[int, set[int]] = {i: set() for host in hosts.values() for i in host.specs}
    for spec in (spec for host in hosts.values() for spec in host.specs.values()):
        for neighbor in neighbors.keys() & spec.neighbors:
            neighbors[spec.index].add(neighbor)
            neighbors[neighbor].add(spec.index)
    roster = _get_newest_epoch(simulation).roster
    lost_nodes, survivors = [], set(neighbors)
    for node in random.sample(sorted(hosts), len(hosts)):
        remaining = survivors - hosts[node].specs.keys()
        remaining = find_largest_component({index: neighbors[index] for index in remaining})
        if 2 * len(remaining.intersection(roster)) > len(neighbors.keys() | roster):
            lost_nodes.append(node)
            survivors = remaining
    return lost_nodes, neighbors.keys() - survivors


def run_storm_phase(simulation: Simulation) -> bool:
    """Run the phase's faults on a live fleet. Return False if its seed has no such phase."""
    seed = simulation.plan.options.seed
    random = Random(f"{seed}/storm")
    if random.randrange(SEED_STRIDE):
        return False
    lost_nodes, destroyed = select_storm_losses(simulation, random)
    if not destroyed:
        return False
    hosts = simulation.get_hosts()
    nodes = [node for node, host in hosts.items() if host.specs.keys() - destroyed]
    round_seconds, is_false = simulation.plan.settings.round_interval_seconds, random.random() < 0.5

    def run_briefly() -> None:
        simulation.run_for(round_seconds * 2 ** random.uniform(-6, 3))

    # A device that is enrolled during the cut may have no surviving neighbor.
    simulation.action_listeners.clear()
    for node in nodes:
        simulation.apply_action(SnapshotDisk(node, 0))
    # Any number of old disks is safe, unless they can be a quorum without the statement.
    running_count = sum(len(hosts[node].specs) for node in nodes)
    may_be_old = 4 * running_count <= 3 * len(_get_newest_epoch(simulation).roster)
    old_share = random.choice([0, 0.5, 1]) * may_be_old
    run_briefly()
    if is_false:
        pairs = [*product(lost_nodes, nodes), *product(nodes, lost_nodes)]
        simulation.apply_action(SetCuts(frozenset(pairs)))
    # Survivors that run on may keep a majority.
    restarted = random.sample(nodes, random.choice([len(nodes), random.randint(0, len(nodes))]))
    for node in (*restarted, *(() if is_false else lost_nodes)):
        simulation.apply_action(StopNode(node, "power_loss"))
    run_briefly()
    for node in restarted:
        simulation.apply_action(StartNode(node, "old" if random.random() < old_share else "same"))
    run_briefly()
    simulation.declare_destroyed(random.choice(nodes), sorted(destroyed), EPOCH_STRIDE)
    for _ in range(random.randint(0, CRASH_COUNT)):
        run_briefly()
        simulation.apply_action(StopNode(node := random.choice(nodes), "crash"))
        run_briefly()
        simulation.apply_action(StartNode(node))
    run_briefly()
    simulation.apply_action(SetCuts(frozenset()))
    # The operator repeats the command, since its gateway may have crashed, and stops the listed
    # devices that still run.
    for node in hosts:
        simulation.post_changes(node)
    return True


def has_resumed(simulation: Simulation) -> bool:
    """Return whether the generation has started, and each cluster has a version or has ended."""
    epoch = _get_newest_epoch(simulation)
    return epoch.number > EPOCH_STRIDE and all(entry.head.round for entry in epoch.record.clusters)


def find_unsigned_generations(simulation: Simulation) -> Iterator[str]:
    """Compare the proposers' claims with what the operator has signed, which no history records."""
    operator = simulation.operators[0]
    for entry in simulation.entries:
        event = entry.event
        if isinstance(event, Propose):
            if event.starts_generation and entry.time < operator.statement_time:
                yield f"epoch {event.epoch} starts a generation without a statement"
        elif isinstance(event, Decide) and event.survivors:
            omitted = expand_ranges(event.previous_roster) - expand_ranges(event.survivors)
            if unrevoked := omitted - operator.revoked_devices:
                yield (
                    f"the survivors of epoch {event.epoch} omit device index {unrevoked.min()}, "
                    "which is not revoked"
                )


def _get_newest_epoch(simulation: Simulation) -> Epoch:
    epochs = (host.newest_epoch for host in simulation.get_hosts().values())
    return max(epochs, key=lambda epoch: epoch.number, default=NO_EPOCH)
