"""Sequential against pipelined sums: one reply with all clusters' sums, or one reply per cluster.

python experiments/pipelined_waves.py --devices 400000

For the whole protocol: python benchmarks/radio/fleet_rounds.py --set pipelined_waves=false
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))

from experiments import tree_model
from meshfl.protocol.answers import CollectAnswer


def start_sequential_sums(network, tree, sum_bytes):
    header_bytes = tree_model.measure_reply_bytes(CollectAnswer())

    def list_messages(device):
        return [(None, header_bytes + len(tree.clusters[device]) * (sum_bytes - header_bytes))]

    tree_model.start_convergecast(network, tree, list_messages)


def compare_on_static_tree(mesh):
    tree = tree_model.TreeBuilder(mesh).build_tree(mesh.center)
    sum_bytes, _ = tree_model.measure_message_bytes()
    designs = {"sequential": start_sequential_sums, "pipelined": tree_model.start_pipelined_sums}
    print("Simulated on a static tree, sums only")
    for profile_name, profile in tree_model.RADIO_PROFILES.items():
        for name, start_sums in designs.items():
            network = tree_model.RadioNetwork(mesh.device_count, profile)
            start_sums(network, tree, sum_bytes)
            network.run_events()
            byte_text = tree_model.format_bytes(network.sent_bytes)
            print(f"{profile_name}, {name}: {network.time:.1f} s; bytes {byte_text}", flush=True)


if __name__ == "__main__":
    compare_on_static_tree(tree_model.generate_mesh(tree_model.build_parser(__doc__).parse_args()))
