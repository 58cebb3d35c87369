"""A provisioned fleet on the testbed, and the options that describe it."""

import json
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np
from scipy.spatial.distance import pdist

from benchmarks.radio_testbed.medium import Medium
from benchmarks.radio_testbed.namespaces import (
    NETWORKS,
    create_namespaces,
    find_missing_requirement,
)
from meshfl.admin.placement import plan_placement
from meshfl.api import connect_fleet
from meshfl.client.node import NodeError
from meshfl.readings.fleet import open_fleet
from meshfl.simulator.channel import Channel, draw_link_qualities
from meshfl.simulator.profiles import RadioProfile

MESH_PORT, API_PORT = 7600, 7700
MESHFL_COMMAND = [sys.executable, "-m", "meshfl"]
STEP_SECONDS = 900
STEPS_PER_DAY = 96
HISTORY_DAYS = 14
LOAD_KIND_COUNT = 3
AREA_METERS = (4000, 1000)
POLL_SECONDS = 0.5


def add_fleet_options(parser):
    parser.add_argument("init_arguments", nargs="*", help="after --: options of meshfl init")
    parser.add_argument("--devices", type=int, default=40)
    parser.add_argument("--degree", type=int, default=20, help="mean number of neighbors")
    parser.add_argument("--shadowing-db", type=float, default=0, help="6 gives dead and poor links")
    parser.add_argument(
        "--outage-share", type=float, default=0, help="of a flapping link's minutes"
    )
    parser.add_argument("--flapping-link-share", type=float, default=1)
    add_radio_options(parser)


def add_radio_options(parser):
    parser.add_argument("--bits-per-second", type=float, default=150_000)
    parser.add_argument("--hop-seconds", type=float, default=0.065)
    parser.add_argument("--loss", type=float, default=0.01)
    parser.add_argument("--addresses", choices=NETWORKS, default="ipv4")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--timeout-seconds", type=float, default=360, help="for the first model")
    parser.add_argument("--output", type=Path, help="new directory that keeps the state and logs")


def write_table(path, header, rows):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("\n".join([header, *rows, ""]))


def write_readings(fleet_directory, device_id, load_kind, end_time, seed):
    steps = int(end_time) // STEP_SECONDS + np.arange(-HISTORY_DAYS * STEPS_PER_DAY, 0)
    timestamps = np.datetime_as_string((steps * STEP_SECONDS).astype("M8[s]"), timezone="UTC")
    phases = 2 * np.pi * (steps / STEPS_PER_DAY + load_kind / LOAD_KIND_COUNT)
    loads = np.random.default_rng(seed).normal(20 + 8 * np.sin(phases))
    rows = map("{},{:.2f}".format, timestamps, loads)
    write_table(fleet_directory / f"readings/{device_id}.csv", "timestamp,load_kw", rows)


def write_fleet(directory, options, end_time):
    """Link the nearest pairs of random poles, and give each a daily cycle. Return the links."""
    generator, device_count = np.random.default_rng(options.seed), options.devices
    positions = generator.uniform((0, 0), AREA_METERS, (device_count, 2))
    pairs = np.column_stack(np.triu_indices(device_count, 1))
    links = pairs[np.argsort(pdist(positions))[: device_count * options.degree // 2]].tolist()
    directory.mkdir()
    metadata = {"format_version": 1, "step_seconds": STEP_SECONDS, "time_zone": "UTC"}
    (directory / "fleet.json").write_text(json.dumps(metadata))
    rows = (f"pole-{node},{x:.0f},{y:.0f}" for node, (x, y) in enumerate(positions))
    write_table(directory / "devices.csv", "device_id,x,y", rows)
    write_table(directory / "links.csv", "source,target", (f"pole-{a},pole-{b}" for a, b in links))
    for node in range(device_count):
        write_readings(directory, f"pole-{node}", node % LOAD_KIND_COUNT, end_time, generator)
    return links


def build_radio_profile(options):
    return RadioProfile(
        options.bits_per_second,
        options.loss,
        shadowing_db=options.shadowing_db,
        flapping_link_share=options.flapping_link_share,
        outage_share=options.outage_share,
    )


def create_link_losses(fleet_directory, options):
    """Return the `get_link_loss` of a Medium whose links are those that the simulator draws."""
    fleet, start_time = open_fleet(fleet_directory), time.monotonic()
    placement = plan_placement(fleet, range(options.devices))
    qualities = draw_link_qualities(fleet, placement, build_radio_profile(options), options.seed)
    channel, indexes = (
        Channel(placement, qualities, options.seed),
        placement.rows.argsort().tolist(),
    )

    def get_link_loss(source, target, frame_share):
        channel.time = time.monotonic() - start_time
        return channel.get_loss(indexes[source], indexes[target], frame_share) if qualities else 0.0

    return get_link_loss


class RadioFleet:
    """Node i has the address in line i of `directory`/hosts.txt."""

    def __init__(self, directory, node_count, options):
        self.directory, self.state_directory = directory, directory / "state"
        self.nodes, self.processes, self._options = range(node_count), {}, options
        self.namespaces = create_namespaces(node_count, options.addresses)
        addresses = (f"{namespace.host}:{MESH_PORT}\n" for namespace in self.namespaces)
        (directory / "hosts.txt").write_text("".join(addresses))

    def connect_nodes(self, links, get_link_loss=lambda source, target, frame_share: 0.0):
        """Start the medium. Call this once `state_directory` is provisioned."""
        options, self.links = self._options, links
        self.clients = connect_fleet(self.state_directory).nodes
        self.medium = Medium(
            self.namespaces,
            links,
            get_link_loss,
            bits_per_second=options.bits_per_second,
            hop_seconds=options.hop_seconds,
            loss=options.loss,
            seed=options.seed,
        )

    def get_config_path(self, node):
        return self.state_directory / f"node-{node}/node.toml"

    def start_node(self, node, command=None):
        command = command or [*MESHFL_COMMAND, "node", self.get_config_path(node)]
        self.medium.powered_nodes.add(node)
        with (self.directory / f"node-{node}.log").open("ab") as log:
            command = self.namespaces[node].wrap_command(command)
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_nodes(self, nodes):
        self.medium.powered_nodes -= set(nodes)
        for node in nodes:
            self.processes[node].kill()
        for node in nodes:
            self.processes.pop(node).wait()

    def get_served_round(self, node):
        """Return 0 if the device serves no model, and -1 if its node does not answer."""
        try:
            (device,) = self.clients[node].list_devices()
        except NodeError:
            if (exit_code := self.processes[node].poll()) is not None:
                log = (self.directory / f"node-{node}.log").read_text()
                raise RuntimeError(f"node-{node} exited with {exit_code}:\n{log}") from None
            return -1
        return device.serving.round if device.serving else 0

    def wait_for_round(self, round_number, timeout_seconds):
        """Return whether all running nodes reached `round_number`. Round 0 means answering."""
        deadline = time.monotonic() + timeout_seconds
        for node in self.processes:
            while self.get_served_round(node) < round_number:
                if time.monotonic() > deadline:
                    return False
                time.sleep(POLL_SECONDS)
        return True


@contextmanager
def open_testbed(node_count, options):
    if reason := find_missing_requirement():
        sys.exit(reason)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with ExitStack() as cleanup:
        directory = options.output or Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        directory.mkdir(parents=True, exist_ok=True)
        fleet = RadioFleet(directory.absolute(), node_count, options)
        cleanup.callback(lambda: fleet.kill_nodes(list(fleet.processes)))
        yield fleet


def provision_fleet(fleet, options, readings_end_time):
    links = write_fleet(fleet.directory / "fleet", options, readings_end_time)
    command = [*MESHFL_COMMAND, "init", "fleet", "--state", "state", "--hosts", "@hosts.txt"]
    command += ["--api-port", str(API_PORT), "--remote-api", *options.init_arguments]
    subprocess.run(command, cwd=fleet.directory, check=True, stdout=subprocess.DEVNULL)
    fleet.connect_nodes(links, create_link_losses(fleet.directory / "fleet", options))
