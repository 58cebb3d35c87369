"""Forecast accuracy without the protocol: rounds to the reference, baselines and history length.

Each FLEET is a fleet directory or the name of a generator scenario. Clusters are the true groups,
or with --found-clusters the partition that the product computes from the signatures.
"""

import argparse
import shutil
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.clustering.cluster_pipeline import build_tree, cluster_devices
from meshfl.learning.workload import ForecastWorkload
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.buffer import load_buffer
from meshfl.readings.fleet import Fleet, open_fleet
from meshfl.report.collaboration import compare_by_history
from meshfl.report.evaluation import compute_reference, evaluate_models, sample_devices
from meshfl.synthetic.generator import generate_fleet

TRAIN_FRACTION = 0.8
# Devices whose held-out load exceeds this multiple of their training load are reported separately.
MAX_LOAD_GROWTH = 5
HISTORY_SAMPLE_SIZE = 150


def open_or_generate_fleet(name: str, directory: str, device_count: int, seed: int) -> Fleet:
    if Path(name).is_dir():
        return open_fleet(name)
    return generate_fleet(Path(directory, name), device_count, seed=seed, scenario=name)


def load_workload(fleet: Fleet, **options) -> tuple[FleetSettings, ForecastWorkload]:
    """Return a workload for the whole fleet, in which device indexes are rows."""
    timing = {
        "step_seconds": fleet.step_seconds,
        "time_zone": fleet.time_zone,
        "train_fraction": TRAIN_FRACTION,
    }
    settings = FleetSettings(fleet_id="benchmark", **timing, **options)
    buffer = load_buffer(fleet.path, dict(enumerate(fleet.device_ids)), **timing)
    buffer.load_histories(range(len(fleet.device_ids)))
    return settings, ForecastWorkload(settings, buffer)


def find_clusters(fleet: Fleet, workload: ForecastWorkload) -> dict[str, list[int]]:
    """Partition as the fleet does. A device without a signature joins the largest cluster."""
    signatures = workload.compute_signatures(range(len(fleet.device_ids)))
    clusters = defaultdict(list)
    for row, cluster_id in enumerate(cluster_devices(build_tree(fleet), signatures)):
        clusters[cluster_id].append(row)
    unassigned = clusters.pop(None, [])
    max(clusters.values(), key=len).extend(unassigned)
    return dict(clusters)


def train_round(
    workload, rows, model: bytes | None, round_number: int, member_count: int = 1
) -> bytes | None:
    updates = list(filter(None, workload.compute_updates(rows, model, round_number, member_count)))
    if not updates:
        return model
    return workload.aggregation.build_candidate(model, workload.aggregation.merge_updates(updates))


def list_served(clusters, models) -> dict[int, tuple[str, bytes]]:
    return {row: (str(name), models[name]) for name, rows in clusters.items() for row in rows}


def find_grown_rows(fleet: Fleet) -> set[int]:
    loads = np.ma.masked_invalid(np.abs(fleet.load_series(range(len(fleet.device_ids))).values))
    split = fleet.get_train_step_count(TRAIN_FRACTION)
    has_grown = loads[:, split:].mean(axis=1) > MAX_LOAD_GROWTH * loads[:, :split].mean(axis=1)
    return set(np.flatnonzero(has_grown.filled(False)).tolist())


def format_errors(device_errors: dict[str, dict[int, float]], rows: set[int]) -> str:
    scored = rows & device_errors["served"].keys()
    means = {
        name: np.mean([errors[row] for row in scored]) for name, errors in device_errors.items()
    }
    best_baseline = min(means["local"], means["global_ridge"], means["persistence"])
    listing = ", ".join(f"{name} {mean:.4f}" for name, mean in means.items())
    return f"{len(scored)} devices: {listing}; served/best {means['served'] / best_baseline:.3f}"


def report_fleet(fleet: Fleet, arguments: argparse.Namespace) -> None:
    settings, workload = load_workload(fleet, model=arguments.model, horizon=arguments.horizon)
    rows = range(len(fleet.device_ids))
    clusters = sample_devices(fleet, None).groups
    if arguments.found_clusters:
        clusters = find_clusters(fleet, workload)
    reference = compute_reference(fleet, settings)
    print(f"{fleet.path.name}: {len(clusters)} clusters, reference {reference.error:.4f}")
    models = dict.fromkeys(clusters)
    for round_number in range(1, arguments.rounds + 1):
        for name, members in clusters.items():
            member_count = arguments.members or len(members)
            models[name] = train_round(workload, members, models[name], round_number, member_count)
        is_last = round_number == arguments.rounds
        evaluation = evaluate_models(
            fleet, settings, list_served(clusters, models), baselines=is_last, serving=is_last
        )
        fleet_ratio, group_ratios = reference.compute_ratios(evaluation)
        worst = max(group_ratios, key=group_ratios.get)
        print(
            f"  round {round_number}: error {evaluation.error['cluster']:.4f}, over the reference: "
            f"fleet {fleet_ratio:.3f}, worst group {group_ratios[worst]:.3f} ({worst})"
        )
    ratios = [e["cluster"] / e["global"] for e in evaluation.error_by_cluster.values() if e]
    print(f"  cluster/global by cluster: {min(ratios):.3f} to {max(ratios):.3f}")
    grown_rows = find_grown_rows(fleet) & evaluation.device_errors["served"].keys()
    print("  " + format_errors(evaluation.device_errors, set(rows) - grown_rows))
    if grown_rows:
        print("  grown, " + format_errors(evaluation.device_errors, grown_rows))
        print("  all, " + format_errors(evaluation.device_errors, set(rows)))
    served = {
        row: head for row, head in list_served(clusters, models).items() if row not in grown_rows
    }
    for name, errors in compare_by_history(
        fleet, settings, served, arguments.rounds, HISTORY_SAMPLE_SIZE
    ).items():
        print(f"  {name}:", ", ".join(f"{key} {value:.4g}" for key, value in errors.items()))


def shorten_histories(fleet: Fleet, directory: str) -> Fleet:
    """Copy `fleet`, leaving 3, 5 or 10 training days on one device in eight each."""
    path = Path(directory, f"{fleet.path.name}-shortened")
    shutil.copytree(fleet.path, path)
    readings = pq.read_table(path / "readings.parquet")
    rows = pc.index_in(readings["device_id"], pa.array(fleet.device_ids)).to_numpy()
    seconds = readings["timestamp"].to_numpy().astype("datetime64[s]").astype(int)
    split = (fleet.first_step + fleet.get_train_step_count(TRAIN_FRACTION)) * fleet.step_seconds
    kept_days = np.array([3, 5, 10, *[np.inf] * 5])[rows % 8]
    pq.write_table(
        readings.filter(seconds >= split - kept_days * 86_400), path / "readings.parquet"
    )
    return open_fleet(path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleets", nargs="+", metavar="FLEET")
    parser.add_argument("--devices", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--model", default="analog")
    parser.add_argument("--horizon", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--members", type=int, help="use the minibatch of a cluster this large")
    parser.add_argument("--found-clusters", action="store_true")
    parser.add_argument("--shorten-histories", action="store_true", help="for an imported fleet")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, threadpool_limits(1):
        for name in arguments.fleets:
            fleet = open_or_generate_fleet(name, directory, arguments.devices, arguments.seed)
            if arguments.shorten_histories:
                fleet = shorten_histories(fleet, directory)
            report_fleet(fleet, arguments)


if __name__ == "__main__":
    main()
