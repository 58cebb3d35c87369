"""The adverse conditions of fleet_rounds.py.

Each function returns (seconds, action) pairs. Time 0 is the start of a round, and a round takes
about `round_seconds`.
"""

from itertools import product

from meshfl.faults.actions import ReplaceDevice, SetCuts, SetDeviceRunning
from meshfl.protocol.history import Decide

INTERVAL_SECONDS = 900
MINORITY_SHARE = 0.4
FAULTY_LINK_SHARE = 0.1
OUTAGE_SECONDS = 60
STORM_SHARE = 0.3
STORM_RETURN_SECONDS = 1800
REPLACED_SHARE = 0.5


def set_running(simulation, index, is_running):
    node = int(simulation.plan.placement.device_nodes[index])
    return SetDeviceRunning(node, index, is_running)


def list_node_pairs(simulation):
    placement = simulation.plan.placement
    nodes = range(len(placement.node_ranges))
    return [
        (node, peer) for node in nodes for peer in placement.get_peer_nodes(node) if node < peer
    ]


def kill_proposer(simulation, random, round_seconds, duration_seconds):
    """The proposer dies in the middle of a round."""
    decision = next(e for e in reversed(simulation.entries) if isinstance(e.event, Decide))
    return [(round_seconds / 2, set_running(simulation, decision.devices[0], False))]


def cut_mesh(simulation, random, round_seconds, duration_seconds):
    """40% of the nodes are cut off after one round, and reconnected two rounds later."""
    nodes = range(len(simulation.plan.placement.node_ranges))
    boundary = round(MINORITY_SHARE * len(nodes))
    minority, majority = nodes[:boundary], nodes[boundary:]
    cut = SetCuts(frozenset((*product(minority, majority), *product(majority, minority))))
    return [(0.3 * INTERVAL_SECONDS, cut), (2.3 * INTERVAL_SECONDS, SetCuts(frozenset()))]


def flap_links(simulation, random, round_seconds, duration_seconds):
    """At any time 10% of the links are down, each for a minute."""
    pairs, batches, actions = list_node_pairs(simulation), [], []
    for seconds in range(0, int(duration_seconds), OUTAGE_SECONDS // 4):
        batches = [*batches[-3:], random.sample(pairs, round(FAULTY_LINK_SHARE * len(pairs) / 4))]
        blocked = (pair for batch in batches for a, b in batch for pair in ((a, b), (b, a)))
        actions.append((seconds, SetCuts(frozenset(blocked))))
    return actions


def make_links_one_way(simulation, random, round_seconds, duration_seconds):
    """10% of the links lose one direction for good."""
    pairs = list_node_pairs(simulation)
    chosen = random.sample(pairs, round(FAULTY_LINK_SHARE * len(pairs)))
    return [(0, SetCuts(frozenset(pair[:: random.choice((1, -1))] for pair in chosen)))]


def stop_devices(simulation, random, round_seconds, duration_seconds):
    """A storm takes 30% of the devices during a round. From the next, they return over 30 min."""
    device_count = len(simulation.plan.placement.device_ids)
    actions = []
    for index in random.sample(range(device_count), round(STORM_SHARE * device_count)):
        return_seconds = INTERVAL_SECONDS + random.uniform(0, STORM_RETURN_SECONDS)
        actions.append((random.uniform(0, 60), set_running(simulation, index, False)))
        actions.append((return_seconds, set_running(simulation, index, True)))
    return actions


def stop_majority(simulation, random, round_seconds, duration_seconds):
    """60% of the mesh stops for good, which leaves no quorum."""
    indexes = range(round((1 - MINORITY_SHARE) * len(simulation.plan.placement.device_ids)))
    return [(0, set_running(simulation, index, False)) for index in indexes]


def replace_devices(simulation, random, round_seconds, duration_seconds):
    """Half of the devices get successors under new identifiers, in the first half of the run."""
    device_count = len(simulation.plan.placement.device_ids)
    return [
        (random.uniform(0, duration_seconds / 2), ReplaceDevice(site))
        for site in random.sample(range(device_count), round(REPLACED_SHARE * device_count))
    ]


FAULTS = {
    "proposer": kill_proposer,
    "cut": cut_mesh,
    "flapping": flap_links,
    "one-way": make_links_one_way,
    "storm": stop_devices,
    "replacement": replace_devices,
    "no-quorum": stop_majority,
}
# These start with the fleet. They act on pairs of nodes, so every device is a node.
LINK_FAULTS = {"flapping", "one-way"}
