"""A campaign's run with a replaced or copied node whose old process never stops.

A simulated node has one process at a time. So the two processes take turns, each on one side of a
moving cut, and neither side has a majority without the node.
"""

from collections import Counter, defaultdict
from dataclasses import replace
from itertools import permutations
from random import Random

from meshfl.faults.actions import SetCuts, StartNode
from meshfl.faults.schedule import FaultSchedule
from meshfl.protocol.history import Decide, Entry, Propose
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.liveness import LivenessCheck
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.simulation import Simulation

# One campaign seed in this many has the run, on stream links.
SEED_STRIDE = 9
MOVE_COUNT = 5
LIVENESS_ROUND_COUNT = 120


def has_replacement(options: SimulationOptions) -> bool:
    return options.seed % SEED_STRIDE == SEED_STRIDE // 2 and options.profile.radio is None


def run_replacement(options: SimulationOptions, is_copy: bool = False) -> list[tuple[str, str]]:
    """Return the rule and the description of each failed check."""
    random = Random(f"{options.seed}/replacement")
    nodes = range(random.choice([3, 5, 7]))
    fleet = LightFleet(len(nodes) * random.randint(2, 6), len(nodes), 1, round_interval_seconds=1)
    replaced = random.choice(nodes)
    others = [node for node in nodes if node != replaced]
    plan = plan_light_fleet(fleet, replace(options, faults=FaultSchedule(())))
    with Simulation(plan) as simulation:
        liveness = LivenessCheck(simulation)
        liveness.run_until_live(LIVENESS_ROUND_COUNT)
        for _ in range(MOVE_COUNT):
            side = {
                replaced,
                *random.sample(others, random.choice([len(others), len(others) // 2])),
            }
            cuts = ((a, b) for a, b in permutations(nodes, 2) if (a in side) != (b in side))
            simulation.apply_action(SetCuts(frozenset(cuts)))
            simulation.switch_incarnation(replaced, is_copy)
            simulation.run_for(random.uniform(1, 20))
        simulation.apply_action(SetCuts(frozenset()))
        # After an odd MOVE_COUNT, the new incarnation runs.
        simulation.apply_action(StartNode(replaced))
        is_live = liveness.run_until_live(LIVENESS_ROUND_COUNT)
        states = Counter((s.state, s.reason) for s in simulation.get_statuses().values())
    if has_forked(simulation.entries):
        return [("epoch_fork", f"the two processes of node {replaced} forked the chain")]
    return (
        []
        if is_live
        else [("stuck", f"after a {'copy' if is_copy else 'replacement'}: {states.most_common(6)}")]
    )


def has_forked(entries: list[Entry]) -> bool:
    decided = {entry.event.epoch_hash for entry in entries if isinstance(entry.event, Decide)}
    successors = defaultdict(set)
    for entry in entries:
        if isinstance(entry.event, Propose) and entry.event.epoch_hash in decided:
            successors[entry.event.parent_hash].add(entry.event.epoch_hash)
    return any(len(hashes) > 1 for hashes in successors.values())
