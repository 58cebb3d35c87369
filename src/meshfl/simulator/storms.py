"""A campaign's final fault phase: a storm, the operator's statement, and faults while it applies.

The statement lists the lost nodes, and the devices that they separate from the other survivors. In
half of the seeds it is false: the lost nodes run on behind a cut, which heals at a random time. In
others, clusters are frozen or wait for a rollback when the storm comes, or a second storm follows.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import product
from random import Random

from pyroaring import BitMap

from meshfl.admin.recovery import EPOCH_STRIDE, find_largest_component
from meshfl.checker.evidence import expand_ranges
from meshfl.checker.members import list_learners
from meshfl.faults.actions import SetCuts, SnapshotDisk, StartNode, StopNode
from meshfl.protocol.history import Commit, Decide, Propose
from meshfl.protocol.index_sets import decode_indexes
from meshfl.protocol.policy import Directive, Rollback, SetFrozen
from meshfl.protocol.records import NO_EPOCH, Epoch, get_cluster_number
from meshfl.simulator.simulation import Simulation

# One campaign seed in this many has the phase, if over half of its devices can stay connected.
SEED_STRIDE = 4
CRASH_COUNT = 3
SECOND_STORM_SHARE = 1 / 3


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


def run_storms(simulation: Simulation) -> Iterator[int]:
    """Run the seed's storms, if any, on a live fleet. Yield each one's `first_epoch` as it ends.

    The caller then waits for `has_resumed`. Each freeze ends after the last storm.
    """
    seed = simulation.plan.options.seed
    random, sequence = Random(f"{seed}/storm"), Random(f"{seed}/storm_sequence")
    if random.randrange(SEED_STRIDE):
        return
    directives = _draw_directives(simulation, sequence)
    if not _run_storm(simulation, random, EPOCH_STRIDE, directives):
        return
    yield EPOCH_STRIDE
    if sequence.random() < SECOND_STORM_SHARE and _run_storm(simulation, random, 3 * EPOCH_STRIDE):
        yield 3 * EPOCH_STRIDE
    if directives:
        voter = _get_newest_epoch(simulation).roster.min()
        node = next(node for node, host in simulation.get_hosts().items() if voter in host.specs)
        simulation.issue_directive(node, SetFrozen(False))


def _draw_directives(simulation: Simulation, random: Random) -> Sequence[Directive]:
    head = random.choice(_get_newest_epoch(simulation).record.clusters).head
    freeze, rollback = SetFrozen(True, head.cluster_id), Rollback(head.cluster_id, head.version)
    choices: list[list[Directive]] = [[], [], [], [SetFrozen(True)], [freeze], [freeze, rollback]]
    return random.choice(choices)


def _run_storm(
    simulation: Simulation, random: Random, first_epoch: int, directives: Sequence[Directive] = ()
) -> bool:
    """Return False if no node can be lost. `directives` precede the storm."""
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
    for directive in directives:
        simulation.issue_directive(nodes[0], directive)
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
    simulation.declare_destroyed(random.choice(nodes), sorted(destroyed), first_epoch)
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


def has_resumed(simulation: Simulation, first_epoch: int) -> bool:
    """Return whether each cluster of the generation has a version, which each survivor serves.

    The revoked devices must also have stopped, or the next storm would count them as relays.
    """
    epoch = _get_newest_epoch(simulation)
    if epoch.number < first_epoch or not all(entry.head.round for entry in epoch.record.clusters):
        return False
    statuses = simulation.get_statuses()
    if simulation.revoked_devices.intersect(BitMap(statuses)):
        return False
    served = (status.serving for index, status in statuses.items() if index in epoch.roster)
    return all(version and version.version > first_epoch for version in served)


def find_generation_losses(simulation: Simulation) -> Iterator[tuple[str, str]]:
    """Yield a rule and a description for each part of its parent that a generation has lost."""
    events = [entry.event for entry in simulation.entries]
    records = {event.epoch_hash: event for event in events if isinstance(event, Propose)}
    # By epoch hash and cluster number, the devices that committed the epoch in that cluster.
    members: dict[str, dict[str, BitMap]] = defaultdict(lambda: defaultdict(BitMap))
    for entry in simulation.entries:
        if isinstance(commit := entry.event, Commit) and commit.cluster_id:
            members[commit.epoch_hash][get_cluster_number(commit.cluster_id)].update(entry.devices)
    for record in (records[e.epoch_hash] for e in events if isinstance(e, Decide)):
        if not record.starts_generation:
            continue
        parent, name = records[record.parent_hash], f"the generation of epoch {record.epoch}"
        roster = expand_ranges(record.roster)
        for former, head in zip(parent.heads, record.heads, strict=True):
            if head.model_hash != former.model_hash:
                yield "forgotten_model", f"{name} lacks the model of {former.cluster_id}"
            was_frozen = former.cluster_id in (parent.frozen_ids or ())
            if was_frozen != (head.cluster_id in (record.frozen_ids or ())):
                yield "forgotten_freeze", f"{name} changes the freeze of {former.cluster_id}"
            survivors = members[parent.epoch_hash][get_cluster_number(former.cluster_id)] & roster
            survivors -= list_learners(parent)
            if len(survivors) > head.member_count or survivors & decode_indexes(record.unlabeled):
                yield "forgotten_members", f"{name} lacks members of {former.cluster_id}"


def _get_newest_epoch(simulation: Simulation) -> Epoch:
    epochs = (host.newest_epoch for host in simulation.get_hosts().values())
    return max(epochs, key=lambda epoch: epoch.number, default=NO_EPOCH)
