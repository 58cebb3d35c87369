"""The clustering pipeline without the protocol: signatures, coarsening up a tree, assignment."""

import time
from collections import defaultdict
from dataclasses import dataclass, replace

import numpy as np
import scipy.sparse as sparse
from scipy.sparse.csgraph import breadth_first_order

from meshfl.clustering.assignment import assign_cluster
from meshfl.clustering.partition import plan_partition
from meshfl.clustering.summary import merge_summaries, summarize_signature
from meshfl.learning.signature import compute_signatures
from meshfl.readings.buffer import MAX_WINDOW_STEPS
from meshfl.report.scoring import compute_adjusted_rand_index, compute_group_recalls


@dataclass
class Tree:
    # Rows in breadth-first order, so order[0] is the root.
    order: list[int]
    parents: list[int]
    device_ids: list[str]


@dataclass
class Convergecast:
    summary: bytes
    # By row.
    sent_bytes: np.ndarray
    merge_seconds: np.ndarray


@dataclass
class Score:
    device_count: int
    group_count: int
    cluster_count: int
    rand_index: float
    min_recall: float

    @property
    def is_passed(self):
        is_accurate = self.rand_index >= 0.95 and self.min_recall >= 0.9
        return is_accurate and self.cluster_count <= 1.5 * self.group_count


def score_clusters(labels, clusters):
    return Score(
        len(labels),
        len(set(labels)),
        len(set(clusters)),
        compute_adjusted_rand_index(labels, clusters),
        min(compute_group_recalls(labels, clusters).values()),
    )


def score_assigned_devices(labels, clusters):
    """Omit the devices with under two days of readings, which have no cluster."""
    labels = [label for label, cluster in zip(labels, clusters, strict=True) if cluster]
    return score_clusters(labels, list(filter(None, clusters)))


def build_adjacency(fleet, link_weights=1):
    weights = np.ones(len(fleet.links)) * link_weights
    links = sparse.coo_array((weights, fleet.links.T), shape=(len(fleet.device_ids),) * 2)
    return (links + links.T).tocsr()


def build_tree(fleet, root=None):
    """Return a breadth-first tree from `root`, by default the most central device."""
    if root is None and fleet.positions is not None:
        root = np.abs(fleet.positions - np.median(fleet.positions, axis=0)).sum(axis=1).argmin()
    order, parents = breadth_first_order(build_adjacency(fleet), root or 0)
    return Tree(order.tolist(), parents.tolist(), list(map(str, fleet.device_ids)))


def iterate_batches(fleet, end_step):
    """Yield the windows that devices hold after the first `end_step` steps of the fleet's range."""
    start_step, rows = max(0, end_step - MAX_WINDOW_STEPS), range(len(fleet.device_ids))
    for first_row in rows[::256]:
        batch = fleet.load_series(rows[first_row : first_row + 256])
        values = batch.values[:, start_step:end_step]
        yield replace(batch, values=values, first_step=batch.first_step + start_step)


def compute_fleet_signatures(fleet, end_step, seed=0):
    batches = iterate_batches(fleet, end_step)
    return [signature for batch in batches for signature in compute_signatures(batch, seed)]


def run_convergecast(tree, signatures):
    inboxes = defaultdict(list)
    sent_bytes, merge_seconds = np.zeros((2, len(signatures)))
    for row in reversed(tree.order):
        signature, device_id = signatures[row], tree.device_ids[row]
        own = [summarize_signature(signature, device_id, len(signatures))] if signature else []
        start = time.thread_time()
        summary = merge_summaries(own + inboxes.pop(row, []))
        merge_seconds[row], sent_bytes[row] = time.thread_time() - start, len(summary)
        inboxes[tree.parents[row]].append(summary)
    return Convergecast(summary, sent_bytes, merge_seconds)


def assign_devices(partition, signatures, current=None):
    return [
        assign_cluster(partition, signature, cluster_id)[0] if signature else None
        for signature, cluster_id in zip(
            signatures, current or [None] * len(signatures), strict=True
        )
    ]


def cluster_devices(tree, signatures):
    partition = plan_partition(run_convergecast(tree, signatures).summary, None)
    return assign_devices(partition, signatures)
