"""Runs the code blocks of docs/getting-started/pilot.md on five sensors of the radio testbed.

    python -m benchmarks.radio_testbed.pilot [--addresses ipv6]

The sensors share one file system, so each runs its node directly instead of under systemd, and its
node directory stands for /etc/meshfl. Exits with 1 unless every sensor ends with a cluster's model.
"""

import argparse
import csv
import os
import re
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.radio_testbed.fleet import (
    MESHFL_COMMAND,
    POLL_SECONDS,
    add_radio_options,
    open_testbed,
    write_readings,
)
from meshfl.api import connect_fleet

PILOT_PATH = Path(__file__).parents[2] / "docs/getting-started/pilot.md"
DEVICE_IDS = [f"pole-{number}" for number in range(1, 6)]
# The row of the device to which the page posts a reading.
POSTING_NODE = 2


def run_shell(script, wrap_command=list):
    command = wrap_command(["bash", "-e", "-c", script])
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE).stdout


def wait_for_output(script, expected_text, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while expected_text not in (output := run_shell(f"({script}) 2>&1 || true")):
        if time.monotonic() > deadline:
            sys.exit(f"expected {expected_text!r} in the output of {script}:\n{output}")
        time.sleep(POLL_SECONDS)


def run_rehearsal(up_script, post_program, query_script, timeout_seconds):
    status_script = query_script.splitlines()[0]
    with subprocess.Popen(["bash", "-c", f"exec {up_script}"]) as launcher:
        try:
            wait_for_output(status_script, "insufficient_history", timeout_seconds)
            for client in connect_fleet("rehearsal").nodes:
                wait_for_output(f"curl -s {client.url}/v1/devices", "pole-", timeout_seconds)
            subprocess.run([sys.executable, "-c", post_program], check=True)
            wait_for_output(status_script, "training", timeout_seconds)
            print(run_shell(query_script))
        finally:
            launcher.terminate()


def run_pilot(fleet, timeout_seconds):
    blocks = re.findall(r"```\w+\n(.*?)```", PILOT_PATH.read_text(), re.DOTALL)
    topology_script, *rehearsal_blocks, init_script, post_script, gateway_script = blocks
    run_shell(topology_script)
    run_rehearsal(*rehearsal_blocks, timeout_seconds)
    run_shell(init_script)
    with open("pilot/links.csv") as file:
        fleet.connect_nodes(
            [[*map(DEVICE_IDS.index, row.values())] for row in csv.DictReader(file)]
        )
    for node, device_id in enumerate(DEVICE_IDS):
        write_readings(Path(device_id), device_id, 0, time.time() - 3600, node)
        command = [*MESHFL_COMMAND, "node", fleet.get_config_path(node), "--fleet", device_id]
        fleet.start_node(node, command)
    if not fleet.wait_for_round(1, timeout_seconds):
        sys.exit(f"a sensor has no model after {timeout_seconds} s")
    script = post_script.replace("/etc/meshfl", str(fleet.get_config_path(POSTING_NODE).parent))
    client, device_id = fleet.clients[POSTING_NODE], DEVICE_IDS[POSTING_NODE]
    os.environ["TOKEN"] = fleet.get_config_path(POSTING_NODE).with_name("write.token").read_text()
    previous_origin = client.get_forecast(device_id).origin
    print(run_shell(script, fleet.namespaces[POSTING_NODE].wrap_command))
    forecast = client.get_forecast(device_id)
    if forecast.origin <= previous_origin or forecast.source != "cluster":
        sys.exit(f"the forecast lacks the posted reading or the cluster's model: {forecast}")
    os.environ["GATEWAY"] = fleet.clients[0].url
    print(run_shell(gateway_script))


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    add_radio_options(parser)
    options = parser.parse_args()
    os.environ["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    # The testbed's namespaces have no route to a proxy.
    os.environ["no_proxy"] = "*"
    with open_testbed(len(DEVICE_IDS), options) as fleet:
        os.chdir(fleet.directory)
        run_pilot(fleet, options.timeout_seconds)


if __name__ == "__main__":
    main()
