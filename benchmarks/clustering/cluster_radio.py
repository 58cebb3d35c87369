"""Times of the communication patterns of partitioning, on the simulator's radio model."""

import heapq
from collections import Counter

from benchmarks.clustering.cluster_pipeline import assign_devices, run_convergecast
from meshfl.clustering.partition import plan_partition
from meshfl.simulator.radio import Radios


def create_link(profile):
    """Return a function that sends one message on idle radios and returns its arrival time."""
    radios = Radios(profile.radio, profile.hop_seconds)
    return lambda source, target, size, now: (
        now + radios.get_delays(source, target, int(size), False, now)[0]
    )


def simulate_convergecast(tree, sent_bytes, profile):
    """Return the seconds until the root has all replies. A relay waits for all of its children."""
    send, root = create_link(profile), tree.order[0]
    child_counts = Counter(tree.parents[row] for row in tree.order)
    ready = sorted((0.0, row) for row in tree.order if not child_counts[row])
    arrival_times = dict.fromkeys(tree.order, 0.0)
    while ready[0][1] != root:
        now, row = heapq.heappop(ready)
        parent = tree.parents[row]
        arrival_times[parent] = max(arrival_times[parent], send(row, parent, sent_bytes[row], now))
        child_counts[parent] -= 1
        if not child_counts[parent]:
            heapq.heappush(ready, (arrival_times[parent], parent))
    return arrival_times[root]


def simulate_broadcast(tree, size_bytes, profile):
    send, arrival_times = create_link(profile), {tree.order[0]: 0.0}
    for row in tree.order[1:]:
        parent = tree.parents[row]
        arrival_times[row] = send(parent, row, size_bytes, arrival_times[parent])
    return max(arrival_times.values())


def simulate_exchange(links, size_bytes, profile):
    """Return the seconds of one synchronous step in which every device sends to each neighbor."""
    send = create_link(profile)
    return max(
        max(send(first, second, size_bytes, 0.0), send(second, first, size_bytes, 0.0))
        for first, second in links.tolist()
    )


def simulate_coarsened_cuts(tree, signatures, profile):
    """Return the clusters, the mean bytes sent per device and the radio seconds."""
    convergecast = run_convergecast(tree, signatures)
    partition = plan_partition(convergecast.summary, None)
    seconds = simulate_convergecast(tree, convergecast.sent_bytes, profile)
    seconds += simulate_broadcast(tree, len(partition), profile)
    mean_bytes = convergecast.sent_bytes.mean() + len(partition)
    return assign_devices(partition, signatures), mean_bytes, seconds
