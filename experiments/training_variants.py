"""Compares the product's training with gossip alone, IFCA, DFCA and unclustered gossip learning.

The algorithms run in lockstep on the product's kernels, without the protocol. Bytes count models
and updates only. Radio time is computed: sequential sends times (65 ms + airtime at 150 kbit/s).
IFCA and DFCA are given the true number of groups, and start from models of single random devices.
"""

import argparse
import sys
from pathlib import Path

import numpy as np
from scipy.sparse.csgraph import shortest_path
from sklearn.metrics import adjusted_rand_score
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.clustering.cluster_pipeline import build_adjacency
from benchmarks.forecasting.forecast_accuracy import find_clusters, load_workload, train_round
from meshfl.learning.codec import decode_update
from meshfl.readings.fleet import open_fleet
from meshfl.report.evaluation import evaluate_models
from meshfl.simulator.profiles import LINK_PROFILES

HOP_SECONDS = LINK_PROFILES["wisun-150"].hop_seconds
BYTES_PER_SECOND = LINK_PROFILES["wisun-150"].radio.bits_per_second / 8


class Experiment:
    """Each train_* method returns the devices' clusters and models, and the round's cost.

    The cost is the bytes that a device sends, and the size of each send on the critical path.
    """

    def __init__(self, path: str, model: str, round_count: int) -> None:
        self.fleet = open_fleet(path)
        self.settings, self.workload = load_workload(self.fleet, model=model, gossip_steps=0)
        self.aggregation = self.workload.aggregation
        self.rounds = range(1, round_count + 1)
        self.rows = range(len(self.fleet.device_ids))
        self.random = np.random.default_rng(0)
        self.labels = self.fleet.load_labels()
        self.found = np.zeros(len(self.rows), int)
        for key, rows in enumerate(find_clusters(self.fleet, self.workload).values()):
            self.found[rows] = key
        mesh = build_adjacency(self.fleet)
        self.neighbors = np.split(mesh.indices, mesh.indptr[1:-1])
        self.depth = int(shortest_path(mesh, unweighted=True).max(axis=1).min())
        model_bytes = train_round(self.workload, self.rows[:10], None, 1)
        self.model_size = len(model_bytes)
        self.update_size = len(self.workload.compute_updates([0], model_bytes, 2)[0])

    def draw_pairs(self, clusters) -> list[tuple[int, int]]:
        """Half of the devices choose a neighbor in their cluster, as in the product."""
        pairs = []
        for row in self.random.permutation(self.rows)[::2]:
            peers = self.neighbors[row][clusters[self.neighbors[row]] == clusters[row]]
            if len(peers):
                pairs.append((row, self.random.choice(peers)))
        return pairs

    def average_models(self, first: bytes, second: bytes) -> bytes:
        return self.aggregation.build_damped_candidate(first, second, 1)

    def print_disagreement(self) -> None:
        updates = self.workload.compute_updates(self.rows, None, 1)
        deviations = []
        for _ in range(257):
            vectors = np.array(list(map(decode_update, updates)))
            for key in set(self.found):
                vectors[self.found == key] -= vectors[self.found == key].mean(axis=0)
            deviations.append(np.linalg.norm(vectors))
            for row, peer in self.draw_pairs(self.found):
                mixed = self.aggregation.mix_updates(updates[row], updates[row], updates[peer])
                updates[row] = updates[peer] = mixed
        steps = [1, 2, 3, 4, 8, 16, 64, 256]
        print(
            "disagreement by step:", *(f"{s}: {deviations[s] / deviations[0]:.2f}" for s in steps)
        )

    def train_by_sum(self):
        models = dict.fromkeys(self.found)
        for number in self.rounds:
            self._train_clusters(self.found, models, number)
        sends = [self.update_size, self.model_size]
        return self.found, [models[key] for key in self.found], sum(sends), sends * self.depth

    def train_by_gossip(self, clusters, step_count: int):
        models, pair_count = [None] * len(self.rows), 0
        for number in self.rounds:
            models = [train_round(self.workload, [row], models[row], number) for row in self.rows]
            for _ in range(step_count):
                for row, peer in self.draw_pairs(clusters):
                    models[row] = models[peer] = self.average_models(models[row], models[peer])
                    pair_count += 1
        sent = 2 * pair_count * self.model_size / len(self.rows) / len(self.rounds)
        return clusters, models, sent, [self.model_size] * 2 * step_count

    def train_by_ifca(self):
        """Every device receives all models, and trains the one with its lowest loss."""
        models = dict(enumerate(self._draw_initial_models()))
        for number in self.rounds:
            losses = self.workload.score_models(self.rows, list(models.values()))
            clusters = np.argmin(losses, axis=1)
            self._train_clusters(clusters, models, number)
        sends = [self.update_size, len(models) * self.model_size]
        return clusters, [models[key] for key in clusters], sum(sends), sends * self.depth

    def train_by_dfca(self, peer_count: int = 4):
        """Every device keeps all models, trains its best and sends it to `peer_count` neighbors."""
        initial_models = self._draw_initial_models()
        models = [list(initial_models) for _ in self.rows]
        clusters = np.zeros(len(self.rows), int)
        for number in self.rounds:
            for row, own in enumerate(models):
                key = clusters[row] = np.argmin(self.workload.score_models([row], own))
                own[key] = train_round(self.workload, [row], own[key], number)
            for row, key in enumerate(clusters):
                for peer in self.random.permutation(self.neighbors[row])[:peer_count]:
                    models[peer][key] = self.average_models(models[peer][key], models[row][key])
        sends = [self.model_size] * peer_count
        return clusters, [models[row][clusters[row]] for row in self.rows], sum(sends), sends

    def _draw_initial_models(self) -> list[bytes]:
        rows = self.random.choice(self.rows, len(set(self.labels)), replace=False).tolist()
        return [train_round(self.workload, [row], None, 1) for row in rows]

    def _train_clusters(self, clusters, models, round_number: int) -> None:
        for key, model in models.items():
            rows = np.flatnonzero(clusters == key).tolist()
            models[key] = train_round(self.workload, rows, model, round_number)

    def print_result(self, name: str, clusters, models, sent_bytes, critical_sends) -> None:
        served = {row: (str(clusters[row]), models[row]) for row in self.rows}
        error = evaluate_models(self.fleet, self.settings, served, baselines=False).error
        seconds = len(critical_sends) * HOP_SECONDS + sum(critical_sends) / BYTES_PER_SECOND
        print(
            f"{name}: error {error['cluster']:.4f}, corrected {error['served']:.4f}, "
            f"ARI {adjusted_rand_score(self.labels, clusters):.2f}, {len(set(models))} models, "
            f"{sent_bytes:.0f} bytes per device-round, {seconds:.1f} s per round",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", metavar="FLEET", help="labeled, with two days on every device")
    parser.add_argument("--model", default="mlp")
    parser.add_argument("--rounds", type=int, default=8)
    arguments = parser.parse_args()
    threadpool_limits(1)
    run = Experiment(arguments.fleet, arguments.model, arguments.rounds)
    run.print_disagreement()
    run.print_result("exact sum", *run.train_by_sum())
    run.print_result("no communication", *run.train_by_gossip(run.found, 0))
    run.print_result("gossip alone", *run.train_by_gossip(run.found, 4))
    run.print_result("unclustered gossip", *run.train_by_gossip(0 * run.found, 4))
    run.print_result("IFCA", *run.train_by_ifca())
    run.print_result("DFCA", *run.train_by_dfca())


if __name__ == "__main__":
    main()
