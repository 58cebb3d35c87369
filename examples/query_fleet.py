"""Query a running fleet: its status, one forecast and the model behind it.

Usage: python examples/query_fleet.py STATE_DIRECTORY DEVICE_ID [--post LOAD_KW]
"""

import argparse

from safetensors.numpy import load

from meshfl.api import Reading, connect_fleet

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("state_directory")
parser.add_argument("device_id")
parser.add_argument("--post", type=float, metavar="LOAD_KW", help="store the next reading first")
arguments = parser.parse_args()
device_id = arguments.device_id

client = connect_fleet(arguments.state_directory)
print("Devices by state:", client.get_status().state_counts)

node = client.find_node(device_id)
if arguments.post is not None:
    timestamp = node.get_forecast(device_id).timestamps[0]
    node.post_readings(device_id, [Reading(timestamp, arguments.post)])

forecast = node.get_forecast(device_id)
print(f"Forecast from {forecast.origin.isoformat()}, by the {forecast.source} model:")
for timestamp, load_kw in zip(forecast.timestamps, forecast.load_kw, strict=True):
    print(f"  {timestamp:%H:%M}  {load_kw:.1f} kW")

if forecast.serving:
    tensors = load(node.get_served_model(device_id))
    print("Tensors:", {name: tensor.shape for name, tensor in tensors.items()})
