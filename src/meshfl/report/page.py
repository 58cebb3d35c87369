"""The HTML report: one self-contained page without scripts."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass
from itertools import islice
from typing import Any

import jinja2
import numpy as np

from meshfl.checker.verdict import Verdict
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.fleet import Fleet
from meshfl.report import charts
from meshfl.report.evaluation import evaluate_models
from meshfl.report.progress import MAX_LISTED_CLUSTERS
from meshfl.report.regional_observer import Observer
from meshfl.report.served import (
    ModelReader,
    collect_served_models,
    count_label_pairs,
    get_row_clusters,
)

# Each point of the error curve costs one evaluation, so both dimensions are sampled.
CURVE_DEVICE_COUNT = 100
CURVE_ROUND_COUNT = 12

PROMISES = {
    "P1": ("Durability", "A version counts as saved once it is durably on at least 3 members."),
    "P2": ("Single chain", "Each cluster has one chain, and a served version never goes down."),
    "P3": ("Membership", "A device is in one cluster per epoch, and trains only once committed."),
    "P4": ("Partitions", "A minority does not fork, and catches up once it is reconnected."),
}


@dataclass(frozen=True)
class ErrorCurve:
    errors_by_round: dict[int, dict[str, float]]
    # Errors of the last round and of the baselines, on the same devices.
    final: dict[str, float]
    device_count: int


def render_page(
    summary: Mapping[str, Any],
    observer: Observer,
    fleet: Fleet,
    settings: FleetSettings,
    read_model: ModelReader,
    verdict: Verdict | None,
) -> str:
    cluster_ids = [head.cluster_id for head in observer.heads]
    cluster_ids += [version.cluster_id for version in observer.versions]
    colors = charts.assign_colors(list(dict.fromkeys(cluster_ids)))
    images = {"traffic": charts.draw_traffic(observer.get_bytes_per_round())}
    if fleet.positions is not None and len(rows := observer.find_member_rows()):
        clusters = get_row_clusters(observer)
        images["map"] = charts.draw_map(fleet.positions[rows], [clusters[i] for i in rows], colors)
    if observer.versions:
        first_colors = dict(islice(colors.items(), MAX_LISTED_CLUSTERS))
        images["timeline"] = charts.draw_timeline(observer, first_colors)
    curve = compute_error_curve(observer, fleet, settings, read_model)
    if curve is not None:
        images["errors"] = charts.draw_errors(curve.errors_by_round, curve.final)
    environment = jinja2.Environment(loader=jinja2.PackageLoader("meshfl.report"), autoescape=True)
    environment.filters["number"] = format_number
    return environment.get_template("report.html").render(
        fleet_name=fleet.path.resolve().name,
        summary=summary,
        elapsed_seconds=observer.elapsed_seconds,
        colors=colors,
        charts=images,
        curve=curve,
        main_labels=describe_main_labels(observer, fleet),
        cluster_errors=summary.get("error_by_cluster"),
        checks=describe_promises(verdict) if verdict else [],
        notes=verdict.notes if verdict else (),
    )


def format_number(value: float | None, decimal_count: int = 0) -> str:
    return "n/a" if value is None else f"{value:,.{decimal_count}f}"


def compute_error_curve(
    observer: Observer, fleet: Fleet, settings: FleetSettings, read_model: ModelReader
) -> ErrorCurve | None:
    """Evaluate what devices served at the end of some rounds, most densely the first ones."""
    current_rounds = observer.rounds[observer.first_round_index :]
    if settings.train_fraction == 1 or not current_rounds:
        return None
    snapshots = {
        completed.round: completed.served_positions
        for completed in current_rounds
        if completed.served_positions is not None
    }
    snapshots.setdefault(observer.completed_round, observer.get_served_positions())
    is_available = np.array([*(bool(read_model(v.model_hash)) for v in observer.versions), True])
    # Size-limited archives may lack the models of some rounds.
    rounds = [number for number, positions in snapshots.items() if is_available[positions].all()]
    if not rounds:
        return None
    if len(rounds) > CURVE_ROUND_COUNT:
        ordinals = np.geomspace(1, len(rounds), CURVE_ROUND_COUNT).round().astype(int)
        rounds = [rounds[ordinal - 1] for ordinal in np.unique(ordinals)]
    errors_by_round = {}
    for round_number in rounds:
        evaluation = evaluate_models(
            fleet,
            settings,
            collect_served_models(observer, snapshots[round_number], read_model),
            baselines=round_number == rounds[-1],
            serving=round_number == rounds[-1],
            max_devices=CURVE_DEVICE_COUNT,
        )
        if not evaluation.error:
            return None
        errors_by_round[round_number] = evaluation.error
    return ErrorCurve(errors_by_round, evaluation.error, len(evaluation.device_errors["served"]))


def describe_main_labels(observer: Observer, fleet: Fleet) -> dict[str, str]:
    """Return each cluster's most common label, with its share of the labeled members."""
    counts = count_label_pairs(observer, fleet)
    member_counts = Counter(cluster_id for _, cluster_id in counts.elements())
    return {
        cluster_id: f"{label} ({count / member_counts[cluster_id]:.0%})"
        for (label, cluster_id), count in reversed(counts.most_common())
    }


def describe_promises(verdict: Verdict) -> list[dict[str, str]]:
    checks = []
    default_outcome = "undetermined" if verdict.status in ("partial", "incomplete") else "held"
    for promise, (name, statement) in PROMISES.items():
        messages = [found.message for found in verdict.violations if found.promise == promise]
        checks.append(
            {
                "name": f"{promise} {name}",
                "statement": statement,
                "detail": "\n".join(messages),
                "outcome": "violated" if messages else default_outcome,
            }
        )
    return checks
