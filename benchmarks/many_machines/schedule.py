"""The faults of a run. Every machine derives the same schedule from the seed."""

from itertools import cycle
from math import ceil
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
# The share of the machines that lose power, by fault kind.
POWER_LOSS_SHARES = {"outage": 0.25, "blackout": 1}
BLANK_DISK_SHARE = 0.1
# A machine loses its disk when its history first has one of these event types.
BLANK_DISK_TRIGGERS = ("start", "cluster_choice", "vote", "commit", "serve")


class Fault(NamedTuple):
    # "freeze", "cut", or a key of POWER_LOSS_SHARES.
    kind: str
    start_time: float
    end_time: float
    # The frozen or powerless nodes, apart from each region's proposer's, or the minority.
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


def plan_power_losses(node_count, first_time, kinds, outage_seconds, restart_seconds):
    """Each fault is followed by `restart_seconds` without one."""
    faults = []
    for index, kind in enumerate(kinds):
        start_time = first_time + index * (outage_seconds + restart_seconds)
        nodes = frozenset(range(int(POWER_LOSS_SHARES[kind] * node_count)))
        faults.append(Fault(kind, start_time, start_time + outage_seconds, nodes))
    return faults


def plan_blank_disks(node_count, seed):
    """Return the trigger of each node that loses its disk during the cold start."""
    nodes = Random(seed).sample(range(node_count), ceil(BLANK_DISK_SHARE * node_count))
    return dict(zip(nodes, cycle(reversed(BLANK_DISK_TRIGGERS))))
