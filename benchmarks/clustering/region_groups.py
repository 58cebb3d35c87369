"""Groups, served error and border traffic of a fleet in regions, through the simulated protocol.

    python -m benchmarks.clustering.region_groups skewed --devices 50000 --region-size 12500 \\
        --rounds 8
    python -m benchmarks.clustering.region_groups regional --region-size 150 --variants all
    python -m benchmarks.clustering.region_groups regional --region-size 150 --variants all \\
        --young-days 3
    python -m benchmarks.clustering.region_groups regional --link-profile wisun-150-imperfect \\
        --traffic

Error is that of served_accuracy.py, by true group or else by the clusters of one log.
Disagreement is the mean difference between the forecasts of a device's own model and those of its
group's largest cluster. With --young-days, every second region has only that much training history,
and only those regions are scored, in the first day after training.
"""

import argparse
import shutil
import sys
import tempfile
from collections import Counter, defaultdict
from contextlib import ExitStack
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.clustering.cluster_pipeline import score_clusters
from benchmarks.forecasting.forecast_accuracy import TRAIN_FRACTION, open_or_generate_fleet
from benchmarks.forecasting.served_accuracy import OriginSample
from meshfl.admin.region_division import divide_mesh
from meshfl.archive.layout import read_newest_epoch
from meshfl.groups.catalog import list_group_ids
from meshfl.groups.neighbor_models import NeighborModels
from meshfl.groups.wire.messages import BorderTransit
from meshfl.host.border_router import BorderRouter, compute_address
from meshfl.host.port import DevicePort
from meshfl.protocol.frames import MAX_PART_BYTES, deflate_message, encode_message
from meshfl.protocol.settings import MAX_DEVICE_COUNT, FleetSettings
from meshfl.readings.fleet import open_fleet
from meshfl.report.served import collect_served_models
from meshfl.simulator.fleet_run import FleetSimulation
from meshfl.simulator.medium import Medium
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.store import MemoryStore

VARIANTS = "one log", "no models cross", "no averaging", "default"
# An upper bound on the headers of a packet and of its acknowledgment.
PACKET_OVERHEAD_BYTES = 280


def write_young_fleet(fleet, rows, day_count, output_directory):
    """Copy `fleet`, and leave `rows` only the last `day_count` days of the training range."""
    shutil.copytree(fleet.path, output_directory, ignore=shutil.ignore_patterns("recipe.npy"))
    loads = fleet.load_series(range(len(fleet.device_ids))).values
    kept_count = day_count * 86_400 // fleet.step_seconds
    loads[rows, : fleet.get_train_step_count(TRAIN_FRACTION) - kept_count] = np.nan
    order = np.argsort(fleet.device_ids)
    indexes, steps = np.nonzero(np.isfinite(loads[order]))
    seconds = (fleet.first_step + steps) * fleet.step_seconds
    columns = {
        "device_id": pa.array(fleet.device_ids).take(order[indexes]),
        "timestamp": pa.array(seconds, pa.timestamp("s", "UTC")),
        "load_kw": loads[order[indexes], steps],
    }
    pq.write_table(pa.table(columns), output_directory / "readings.parquet")
    return open_fleet(output_directory)


class BorderTraffic:
    """Counts what each device sends for the exchange, with handshakes and as a relay."""

    def __init__(self, stack):
        self.simulation = None
        # By role, address of a device, and round of the fleet.
        self.byte_counts = defaultdict(lambda: defaultdict(Counter))
        self._node_names = {}
        route_packet, send, send_flight = (
            BorderRouter.route_packet,
            DevicePort.send,
            Medium._send_flight,
        )

        def count_packet(router, source, target, packet, now):
            radio = self.simulation.plan.options.profile.radio
            size_bytes = len(encode_message([(source, target, packet)]))
            self.add_bytes(router, source, size_bytes + (radio.header_bytes if radio else 0))
            route_packet(router, source, target, packet, now)

        def count_transit(port, target, message):
            if isinstance(message, BorderTransit):
                size_bytes = len(deflate_message(encode_message(message)))
                size_bytes += -(-size_bytes // MAX_PART_BYTES) * PACKET_OVERHEAD_BYTES
                self.add_bytes(port._queues.borders, port.index, size_bytes, "in the tree")
            send(port, target, message)

        def count_flight(medium, sender, receiver, size_bytes, *times):
            if max(sender, receiver) >= MAX_DEVICE_COUNT:
                self.add_bytes(
                    medium.host.borders, sender, medium.radios.count_wire_bytes(size_bytes)
                )
            return send_flight(medium, sender, receiver, size_bytes, *times)

        stack.enter_context(mock.patch.object(BorderRouter, "route_packet", count_packet))
        stack.enter_context(mock.patch.object(DevicePort, "send", count_transit))
        stack.enter_context(mock.patch.object(Medium, "_send_flight", count_flight))

    def add_bytes(self, router, device, byte_count, role="on border links"):
        if router not in self._node_names:
            hosts = self.simulation.get_hosts().items()
            self._node_names = {host.borders: f"node-{node}" for node, host in hosts}
        if device < MAX_DEVICE_COUNT:
            device = compute_address(self._node_names[router], device)
        for key in (role, "both"):
            self.byte_counts[key][device][self.simulation.observer.completed_round] += byte_count

    def print_summary(self, round_count):
        round_bytes = self.simulation.observer.get_bytes_per_round().mean()
        print(f"  a round: mean {round_bytes:,.0f} B per device")
        for role, devices in self.byte_counts.items():
            means = np.array([counts.total() for counts in devices.values()]) / round_count
            # Round 0 spans the bootstrap's epochs.
            turns = [counts[n] for counts in devices.values() for n in counts if n]
            print(
                f"  exchange, {role}: {len(devices)} devices, mean {means.mean():,.0f} B per "
                f"round, busiest {means.max():,.0f} B; in one round with traffic, median "
                f"{np.median(turns):,.0f} B, most {max(turns):,} B"
            )


def simulate_variant(fleet, settings, variant, arguments):
    """Return, by row of the fleet, the group, the cluster and the served model."""
    division = divide_mesh(fleet, None if variant == "one log" else arguments.region_size)
    if variant == "no averaging":
        settings = replace(settings, averaging_interval_rounds=0)
    profile = LINK_PROFILES[arguments.link_profile]
    options = SimulationOptions(arguments.seed, profile, worker_count=arguments.workers)
    with ExitStack() as stack:
        if variant == "no models cross":
            stack.enter_context(mock.patch.object(NeighborModels, "build_queries", lambda *_: ()))
        traffic = BorderTraffic(stack) if arguments.traffic else None
        with FleetSimulation(
            fleet,
            settings,
            options,
            division=division,
            replay_steps=arguments.replay_steps,
            keep_history=False,
        ) as simulation:
            if traffic:
                traffic.simulation = simulation
            simulation.run_rounds(arguments.rounds)
    group_ids = {}
    epochs = (
        read_newest_epoch(MemoryStore(o.disk_images[-1].rows)) for o in simulation.outcomes.values()
    )
    for epoch in sorted(epochs, key=lambda epoch: epoch.number):
        own_ids = list_group_ids(epoch.partition, epoch.record.catalog)
        group_ids |= zip(epoch.cluster_indexes, own_ids, strict=True)
    observer = simulation.observer
    served = collect_served_models(observer, observer.get_served_positions(), simulation.read_model)
    devices = {row: (group_ids[name], name, model) for row, (name, model) in served.items()}
    print(f"{variant}: {len(division.regions)} regions, {len(group_ids)} clusters", flush=True)
    if labels := fleet.load_labels():
        score = score_clusters([labels[row] for row in devices], [d[0] for d in devices.values()])
        print(
            f"  {score.cluster_count} groups for {score.group_count} kinds, adjusted Rand index "
            f"{score.rand_index:.4f}, lowest recall {score.min_recall:.3f}"
        )
    if traffic and variant != "one log":
        traffic.print_summary(arguments.rounds)
    return devices


def map_largest_models(devices):
    """Return, by row, the model of the largest cluster of its group."""
    counts = defaultdict(Counter)
    for group_id, _, model in devices.values():
        counts[group_id][model] += 1
    largest = {group_id: models.most_common(1)[0][0] for group_id, models in counts.items()}
    return {row: largest[group_id] for row, (group_id, _, _) in devices.items()}


def compare_errors(fleet, settings, results, young_rows):
    sample = OriginSample(fleet)
    if young_rows is not None:
        split, random = fleet.get_train_step_count(TRAIN_FRACTION), np.random.default_rng(0)
        sample.rows = random.choice(np.intersect1d(young_rows, sample.rows), len(sample.rows))
        sample.columns = split + random.integers(
            86_400 // fleet.step_seconds, size=len(sample.rows)
        )
        sample.scales = np.nanmean(np.abs(sample.loads[:, :split]), axis=1)[sample.rows]
    labels = fleet.load_labels() or {row: d[0] for row, d in results["one log"].items()}
    groups = np.unique([labels[row] for row in sample.rows.tolist()], return_inverse=True)[1]
    for variant, devices in results.items():
        medians = sample.forecast_loads(settings, {row: d[2] for row, d in devices.items()})[1]
        errors = np.bincount(groups, sample.measure_errors(medians))
        if variant == "one log":
            reference = errors
            continue
        other_medians = sample.forecast_loads(settings, map_largest_models(devices))[1]
        difference = (np.abs(medians - other_medians).mean(axis=1) / sample.scales).sum()
        print(
            f"{variant}: error over one log {errors.sum() / reference.sum():.4f}, worst group "
            f"{(errors / reference).max():.4f}, "
            f"disagreement {difference / errors.sum():.1%} of the error",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", metavar="SCENARIO_OR_FLEET")
    parser.add_argument("--devices", type=int, default=1200)
    parser.add_argument("--region-size", type=int, default=300)
    parser.add_argument("--rounds", type=int, default=64)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--link-profile", choices=LINK_PROFILES, default="lan")
    parser.add_argument("--variants", choices=["default", "pair", "all"], default="default")
    parser.add_argument("--young-days", type=int)
    parser.add_argument("--replay-steps", type=int, default=0, help="new readings per round")
    parser.add_argument("--traffic", action="store_true", help="needs one worker")
    parser.add_argument("--workers", type=int, default=1)
    arguments = parser.parse_args()
    variants = {"default": VARIANTS[-1:], "pair": VARIANTS[::3], "all": VARIANTS}[
        arguments.variants
    ]
    with tempfile.TemporaryDirectory() as directory:
        fleet = open_or_generate_fleet(
            arguments.fleet, directory, arguments.devices, arguments.seed
        )
        young_rows = None
        if arguments.young_days:
            regions = divide_mesh(fleet, arguments.region_size).regions
            young_rows = np.concatenate([region.fleet_rows for region in regions[::2]])
            fleet = write_young_fleet(
                fleet, young_rows, arguments.young_days, Path(directory, "young")
            )
        settings = FleetSettings(
            fleet_id="benchmark",
            step_seconds=fleet.step_seconds,
            time_zone=fleet.time_zone,
            train_fraction=TRAIN_FRACTION,
        )
        results = {name: simulate_variant(fleet, settings, name, arguments) for name in variants}
        if len(results) > 1:
            compare_errors(fleet, settings, results, young_rows)


if __name__ == "__main__":
    main()
