"""A model of waves on static trees, small enough to run 400,000 devices on one core.

It uses the product's mesh generator, placement, message encoding and radio model. It has no churn,
no computation time and no protocol, and its clusters are the generator's groups.
"""

import argparse
import heapq
import tempfile
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import count

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from benchmarks.forecasting.forecast_accuracy import load_workload
from meshfl.admin.placement import plan_placement
from meshfl.host.router import ENVELOPE_BYTES
from meshfl.mesh.load import CHILD_LOAD, MAX_LOAD, MIN_CHILD_COUNT
from meshfl.protocol.answers import CollectAnswer
from meshfl.protocol.frames import encode_message
from meshfl.protocol.mesh_messages import Reply
from meshfl.protocol.round_messages import ModelTransfer
from meshfl.rounds.wire.reports import ClusterSum, TrainingReport
from meshfl.simulator.fleet_run import choose_node_count
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.radio import Radios
from meshfl.synthetic.generator import generate_fleet

RADIO_PROFILES = {name: profile for name, profile in LINK_PROFILES.items() if profile.radio}


class Mesh:
    """A fleet's links, positions and groups, by device index."""

    def __init__(self, fleet):
        self.device_count = len(fleet.device_ids)
        placement = plan_placement(fleet, range(choose_node_count(self.device_count)))
        self.rows = placement.rows
        self.get_neighbors = placement.get_neighbors
        self.center = int(placement.election_ranks.argmin())
        self.positions = fleet.positions[self.rows]
        self.clusters = np.unique(fleet.load_labels(), return_inverse=True)[1][self.rows]
        targets = placement.neighbor_indexes
        self.graph = csr_array((np.ones(len(targets)), targets, placement.neighbor_offsets))


@dataclass
class Tree:
    root: int
    # A device precedes its parent.
    parents: dict[int, int]
    children: dict[int, list[int]]
    # The clusters with members in each device's subtree.
    clusters: dict[int, set[int]]


class TreeBuilder:
    """Chooses parents under the product's load limit, which all trees of one builder share."""

    def __init__(self, mesh, max_load=MAX_LOAD):
        self._mesh = mesh
        self._max_load = max_load
        self._loads = [0] * mesh.device_count
        self._child_counts = [0] * mesh.device_count

    def build_tree(self, root, cluster=None):
        """Connect `root` to the members of `cluster`, or to all devices if it is None."""
        mesh = self._mesh
        depths = dijkstra(mesh.graph, indices=root, unweighted=True)
        # A random order within each depth stands for the arrival order of a flood.
        order = np.lexsort((np.random.default_rng(root).random(len(depths)), depths))
        ranks, own_clusters = np.argsort(order).tolist(), mesh.clusters.tolist()
        tree = Tree(root, {}, defaultdict(list), defaultdict(set))
        for device in order[np.isfinite(depths).sum() - 1 : 0 : -1].tolist():
            if cluster in (None, own_clusters[device]):
                tree.clusters[device].add(own_clusters[device])
            if clusters := tree.clusters.get(device):
                earlier = [n for n in mesh.get_neighbors(device) if ranks[n] < ranks[device]]
                parent = self._reserve_parent(sorted(earlier, key=ranks.__getitem__), len(clusters))
                tree.parents[device] = parent
                tree.children[parent].append(device)
                tree.clusters[parent] |= clusters
        return tree

    def _reserve_parent(self, candidates, cluster_count):
        loads, load = self._loads, CHILD_LOAD + cluster_count
        for parent in candidates:
            if (
                self._child_counts[parent] < MIN_CHILD_COUNT
                or loads[parent] + load <= self._max_load
            ):
                break
        else:
            parent = min(candidates, key=loads.__getitem__)
        loads[parent] += load
        self._child_counts[parent] += 1
        return parent


class RadioNetwork:
    """An event loop around the simulator's radios."""

    def __init__(self, device_count, profile):
        self.time = 0.0
        self.sent_bytes = np.zeros(device_count)
        self.radios = Radios(profile.radio, profile.hop_seconds)
        self._events = []
        self._event_ids = count()

    def call_later(self, delay_seconds, callback, *arguments):
        event = self.time + delay_seconds, next(self._event_ids), callback, arguments
        heapq.heappush(self._events, event)

    def send_message(self, source, target, size_bytes, on_arrival, *arguments):
        """Schedule `on_arrival(target, *arguments)`, and return its delay in seconds."""
        self.sent_bytes[source] += size_bytes
        (delay_seconds,) = self.radios.get_delays(source, target, size_bytes, False, self.time)
        self.call_later(delay_seconds, on_arrival, target, *arguments)
        return delay_seconds

    def run_events(self):
        while self._events:
            self.time, _, callback, arguments = heapq.heappop(self._events)
            callback(*arguments)


def start_convergecast(network, tree, list_messages, processing_seconds=0.0):
    """Send each (key, size_bytes) of `list_messages(device)` once its children's have arrived."""
    sizes = {(device, key): size for device in tree.parents for key, size in list_messages(device)}
    pending_counts = Counter((tree.parents[device], key) for device, key in sizes)

    def send_reply(device, key):
        network.send_message(device, tree.parents[device], sizes[device, key], receive_reply, key)

    def receive_reply(device, key):
        pending_counts[device, key] -= 1
        if not pending_counts[device, key] and device != tree.root:
            network.call_later(processing_seconds, send_reply, device, key)

    for device, key in sizes:
        if (device, key) not in pending_counts:
            send_reply(device, key)


def start_pipelined_sums(network, tree, sum_bytes):
    start_convergecast(
        network, tree, lambda device: [(cluster, sum_bytes) for cluster in tree.clusters[device]]
    )


def start_model_broadcast(network, tree, model_bytes):
    def forward_model(device, cluster):
        for child in tree.children[device]:
            if cluster in tree.clusters[child]:
                network.send_message(device, child, model_bytes, forward_model, cluster)

    for cluster in tree.clusters[tree.root]:
        forward_model(tree.root, cluster)


def format_bytes(byte_counts):
    mean, busiest = byte_counts.mean(), byte_counts.max()
    return f"mean {mean:,.0f}, busiest {busiest:,.0f} ({busiest / mean:.1f} times the mean)"


def measure_reply_bytes(answer):
    return len(encode_message(Reply(1 << 62, True, 1, 1, 1, (0,), answer))) + ENVELOPE_BYTES


def measure_message_bytes():
    """Return the wire sizes of one cluster's sum and one model, in round 2 of the default model."""
    with tempfile.TemporaryDirectory() as directory:
        _, workload = load_workload(generate_fleet(directory, 10))
        model = workload.aggregation.build_candidate(None, *workload.compute_updates([0], None, 1))
        (update,) = workload.compute_updates([0], model, 2)
    sum_bytes = measure_reply_bytes(CollectAnswer(TrainingReport((ClusterSum(0, 1, 1, update),))))
    return sum_bytes, len(encode_message(ModelTransfer(model))) + ENVELOPE_BYTES


def build_parser(description, scenarios=("regional", "bridges", "rural-line")):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--devices", type=int, default=400_000)
    parser.add_argument("--scenario", choices=scenarios, default=scenarios[0])
    return parser


def generate_mesh(arguments):
    with tempfile.TemporaryDirectory() as directory:
        return Mesh(generate_fleet(directory, arguments.devices, scenario=arguments.scenario))
