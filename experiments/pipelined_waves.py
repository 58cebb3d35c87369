"""Sequential against pipelined sums: one reply with all clusters' sums, or one reply per cluster.

python experiments/pipelined_waves.py --devices 400000
python experiments/pipelined_waves.py --devices 4000 --protocol
"""

import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.radio import describe_rounds, format_bytes
from experiments import tree_model
from meshfl.protocol.answers import CollectAnswer
from meshfl.protocol.settings import FleetSettings
from meshfl.simulator.fleet_run import FleetSimulation
from meshfl.simulator.plan import SimulationOptions
from meshfl.synthetic.generator import generate_fleet

ROUND_COUNT = 3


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
            byte_text = format_bytes(network.sent_bytes)
            print(f"{profile_name}, {name}: {network.time:.1f} s; bytes {byte_text}", flush=True)


def compare_in_simulator(fleet):
    options = SimulationOptions(0, tree_model.RADIO_PROFILES["wisun-150"], churn_per_hour=0.05)
    for is_pipelined in (False, True):
        settings = FleetSettings(
            fleet_id="waves", round_interval_seconds=0, pipelined_waves=is_pipelined
        )
        with FleetSimulation(fleet, settings, options) as simulation:
            simulation.run_rounds(ROUND_COUNT)
            lines = describe_rounds(simulation, fleet)
        print(f"Simulated, wisun-150, pipelined_waves={is_pipelined}", *lines, sep="\n", flush=True)


def main():
    parser = tree_model.build_parser(__doc__)
    parser.add_argument("--protocol", action="store_true", help="simulate the whole protocol")
    arguments = parser.parse_args()
    if not arguments.protocol:
        compare_on_static_tree(tree_model.generate_mesh(arguments))
        return
    with tempfile.TemporaryDirectory() as directory:
        fleet = generate_fleet(directory, arguments.devices, scenario=arguments.scenario)
        compare_in_simulator(fleet)


if __name__ == "__main__":
    main()
