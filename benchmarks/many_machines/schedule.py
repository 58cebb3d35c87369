"""The faults of a run. Every machine derives the same schedule from the seed."""

from random import Random
from typing import NamedTuple

# Each exceeds its target by at least 3 s, so that a miss is measured and not only counted.
FAULT_SECONDS = 8.0
RECOVERY_SECONDS = 7.0
# A random delay of up to about two rounds precedes each fault.
MAX_PHASE_SECONDS = 2.0
FROZEN_SHARE = 0.05
MINORITY_SHARE = 0.4
CHURN_PER_HOUR = 0.05


class Fault(NamedTuple):
    # "freeze" or "cut".
    kind: str
    start_time: float
    end_time: float
    # The frozen nodes, apart from each region's proposer's, or the minority.
    nodes: frozenset[int]


def plan_faults(
    node_count,
    first_time,
    trial_count,
    seed,
    fault_seconds=FAULT_SECONDS,
    recovery_seconds=RECOVERY_SECONDS,
):
    """Alternate freezes and cuts. Node indexes follow the mesh, so a range of them is one area."""
    random, nodes = Random(seed), range(node_count)
    minority_count = int(MINORITY_SHARE * node_count)
    faults, start_time = [], first_time
    for trial in range(trial_count):
        frozen = random.sample(nodes, int(FROZEN_SHARE * node_count))
        minority = nodes[-minority_count:] if trial % 2 else nodes[:minority_count]
        for kind, targets in (("freeze", frozen), ("cut", minority)):
            start_time += random.uniform(0, MAX_PHASE_SECONDS)
            faults.append(Fault(kind, start_time, start_time + fault_seconds, frozenset(targets)))
            start_time += fault_seconds + recovery_seconds
    return faults
