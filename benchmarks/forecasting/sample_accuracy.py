"""Served error of one large cluster that trains a rotating sample, over that of a larger one.

The cluster holds residential devices and, with --subgroup-fraction, a few of another kind. Samples,
updates and evaluation are the product's; every candidate is committed, without the protocol.

Exits 1 if sampling raises the cluster's error by over 0.3% for a seed, or a group's on average.
With --model analog, the random contributors of the adapter alone move a seed by up to 0.8%.
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from joblib import parallel_config
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.forecasting.forecast_accuracy import load_workload, train_round
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.fleet import open_fleet
from meshfl.report.evaluation import evaluate_models, sample_devices
from meshfl.rounds.sampling import compute_training_stride, is_sampled
from meshfl.synthetic.generator import generate_fleet

MAX_ERROR_INCREASE = 0.003
EVALUATED_DEVICES_PER_GROUP = 600
# In the scenario "skewed", 85% of the devices are residential and 1.5% industrial.
FLEET_SIZE_FACTOR = 1.4


def select_groups(fleet, arguments):
    """Return the cluster's rows by label."""
    rows = sample_devices(fleet, None).groups
    subgroup_size = round(arguments.subgroup_fraction * arguments.members)
    sizes = {"residential": arguments.members - subgroup_size, arguments.subgroup: subgroup_size}
    return {label: rows[label][:size] for label, size in sizes.items() if size}


def train_with_gossip(workload, rows, model, round_number):
    """One gossip step, in which half of `rows` exchange estimates with a uniformly drawn peer."""
    aggregation, random = workload.aggregation, np.random.default_rng(round_number)
    updates = workload.compute_updates(rows, model, round_number)
    estimates = list(updates)
    for source in np.flatnonzero(random.random(len(rows)) < 0.5):
        peer = random.integers(len(rows))
        offer, answer = estimates[source], estimates[peer]
        estimates[source] = aggregation.mix_updates(offer, offer, answer)
        estimates[peer] = aggregation.mix_updates(answer, answer, offer)
    results = workload.refine_updates(rows, model, round_number, 1, estimates)
    updates = list(map(aggregation.add_local_steps, updates, estimates, results))
    return aggregation.build_candidate(model, aggregation.merge_updates(updates))


def round_member_count(member_count):
    """The trainer passes the expected number of updates, rounded down to a power of two."""
    return 2 ** (member_count.bit_length() - 1)


def train_cluster(workload, rows, sample_size, round_count, seed):
    """Return the model, and the CPU microseconds of training per member and round."""
    stride = compute_training_stride(len(rows), None, sample_size)
    member_count = round_member_count(len(rows) // stride)
    model, start_time = None, time.process_time()
    for round_number in range(1, round_count + 1):
        sample = [row for row in rows if is_sampled(row, round_number + seed * 1000, stride)]
        if workload.aggregation.has_local_steps:
            model = train_with_gossip(workload, sample, model, round_number)
        else:
            model = train_round(workload, sample, model, round_number, member_count)
    return model, (time.process_time() - start_time) / len(rows) / round_count * 1e6


def measure_errors(fleet, settings, groups, model):
    """Return the served error of the cluster and of each group."""
    served = {
        row: (label, model)
        for label, rows in groups.items()
        for row in rows[:: -(-len(rows) // EVALUATED_DEVICES_PER_GROUP)]
    }
    evaluation = evaluate_models(fleet, settings, served, baselines=False)
    errors = {label: evaluation.error_by_cluster[label]["served"] for label in groups}
    mean = np.average(list(errors.values()), weights=list(map(len, groups.values())))
    return {"cluster": mean} | (errors if len(groups) > 1 else {})


def compare_training(arguments, seed, directory):
    """Print the errors, and return their relative increases by label."""
    device_count = round(FLEET_SIZE_FACTOR * arguments.members)
    if arguments.fleet:
        fleet = open_fleet(arguments.fleet)
        groups = {"fleet": list(range(len(fleet.device_ids)))}
    else:
        fleet = generate_fleet(Path(directory, "fleet"), device_count, seed=seed, scenario="skewed")
        groups = select_groups(fleet, arguments)
    settings, workload = load_workload(fleet, model=arguments.model, seed=seed)
    rows = sorted(row for members in groups.values() for row in members)
    errors = []
    for name, size in ("sample", arguments.sample_size), ("reference", arguments.reference_size):
        model, microseconds = train_cluster(workload, rows, size, arguments.rounds, seed)
        errors.append(measure_errors(fleet, settings, groups, model))
        print(f"seed {seed}, {name}: {microseconds:.0f} us per device-round", flush=True)
    sampled, complete = errors
    for label, error in sampled.items():
        print(
            f"seed {seed}, {label}: sample {error:.5f}, reference {complete[label]:.5f}, "
            f"{error / complete[label] - 1:+.3%}",
            flush=True,
        )
    return {label: error / complete[label] - 1 for label, error in sampled.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = FleetSettings(fleet_id="benchmark")
    parser.add_argument("--model", default="linear")
    parser.add_argument("--sample-size", type=int, default=defaults.training_sample_size)
    parser.add_argument("--reference-size", type=int, default=0, help="0 trains all members")
    parser.add_argument("--fleet", type=Path, help="an imported fleet, trained as one cluster")
    parser.add_argument("--members", type=int, default=8192)
    parser.add_argument(
        "--subgroup", default="industrial-park", help="a label of the scenario skewed"
    )
    parser.add_argument("--subgroup-fraction", type=float, default=0)
    parser.add_argument("--rounds", type=int, default=40)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2])
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        threadpool_limits(1),
        parallel_config("sequential"),
    ):
        increases = [compare_training(arguments, seed, directory) for seed in arguments.seeds]
    means = {label: np.mean([item[label] for item in increases]) for label in increases[0]}
    print(", ".join(f"mean for {label}: {mean:+.3%}" for label, mean in means.items()))
    worst = np.max([*means.values(), *(item["cluster"] for item in increases)])
    if not worst <= MAX_ERROR_INCREASE:
        sys.exit(f"error: sampling raises the served error by {worst:.2%}")


if __name__ == "__main__":
    main()
