"""The simple design: relays forward every update to the aggregator without merging.

    python experiments/unmerged_forwarding.py --devices 400000

The command computes one round's load. benchmarks/radio/bridge_load.py simulates the queues.
"""

import sys
from dataclasses import dataclass
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))

from experiments import tree_model
from meshfl.synthetic.geometry import BRIDGES_PER_GAP, TOWN_COUNT


@dataclass
class RoundResult:
    # From the round's start until its last update reaches the aggregator.
    duration_seconds: float = 0.0
    longest_queue_seconds: float = 0.0


def find_bridges(rows):
    """Return the indexes of the bridge devices, which are the last rows of a `bridges` fleet."""
    return np.argsort(rows)[-(TOWN_COUNT - 1) * BRIDGES_PER_GAP :]


def format_bridge_load(byte_counts, bridges):
    ratios = ", ".join(f"{ratio:.1f}" for ratio in byte_counts[bridges] / byte_counts.mean())
    return f"{tree_model.format_bytes(byte_counts)}; bridges at {ratios} times the mean"


def simulate_rounds(network, tree, round_count, interval_seconds):
    """Start a round every `interval_seconds`, and return a RoundResult for each."""
    update_bytes, model_bytes = tree_model.measure_message_bytes()
    results = [RoundResult() for _ in range(round_count)]
    missing_counts = [len(tree.parents)] * round_count

    def forward_update(device, round_index):
        result = results[round_index]
        if device != tree.root:
            delay_seconds = network.send_message(
                device, tree.parents[device], update_bytes, forward_update, round_index
            )
            result.longest_queue_seconds = max(result.longest_queue_seconds, delay_seconds)
            return
        missing_counts[round_index] -= 1
        if not missing_counts[round_index]:
            result.duration_seconds = network.time - round_index * interval_seconds
            tree_model.start_model_broadcast(network, tree, model_bytes)

    for round_index in range(round_count):
        for device in tree.parents:
            network.call_later(round_index * interval_seconds, forward_update, device, round_index)
    network.run_events()
    return results


def main():
    mesh = tree_model.generate_mesh(tree_model.build_parser(__doc__, ["bridges"]).parse_args())
    tree = tree_model.TreeBuilder(mesh).build_tree(mesh.center)
    update_bytes, model_bytes = tree_model.measure_message_bytes()
    subtree_sizes, byte_counts = np.ones(mesh.device_count), np.zeros(mesh.device_count)
    for device, parent in tree.parents.items():
        subtree_sizes[parent] += subtree_sizes[device]
        byte_counts[device] += subtree_sizes[device] * update_bytes
        byte_counts[parent] += len(tree.clusters[device]) * model_bytes
    bridges = find_bridges(mesh.rows)
    print(f"Computed bytes per device and round: {format_bridge_load(byte_counts, bridges)}")
    for name, profile in tree_model.RADIO_PROFILES.items():
        seconds = 8 * byte_counts[bridges].max() / profile.radio.bits_per_second
        print(f"{name}: the busiest bridge transmits for at least {seconds:,.0f} s per round")


if __name__ == "__main__":
    main()
