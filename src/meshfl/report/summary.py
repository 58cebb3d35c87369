"""The report of a run, from either driver."""

from collections import Counter
from collections.abc import Mapping, Sequence
from operator import itemgetter
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from meshfl.checker.verdict import Verdict
from meshfl.errors import MeshflError
from meshfl.protocol.history import VisibleRange
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.fleet import Fleet
from meshfl.report.progress import MAX_LISTED_CLUSTERS
from meshfl.report.regional_observer import Observer, RegionalObserver
from meshfl.report.scoring import score_contingency_table
from meshfl.report.served import ModelReader, collect_served_models, count_label_pairs

REPORT_FORMAT_VERSION = 1
ERROR_NAMES = ("served", "cluster", "local", "global", "persistence")
# Larger fleets are evaluated on a sample of this size, unless predictions are written.
MAX_EVALUATED_DEVICES = 4_000


def write_outputs(
    observer: Observer,
    fleet: Fleet,
    settings: FleetSettings,
    read_model: ModelReader,
    *,
    report_path: Path | None,
    predictions_path: Path | None = None,
    html_path: Path | None = None,
    verdict: Verdict | None = None,
    replay_steps: int = 0,
    extra_fields: Mapping[str, Any] | None = None,
    evaluate: bool = False,
) -> dict[str, Any]:
    """Write the files of --report, --predictions and --html, where given. Return the summary.

    With `evaluate`, the summary has the errors even if no file needs them.
    """
    settings = resolve_settings(observer, fleet, settings, replay_steps)
    summary = build_summary(observer, fleet, settings) | dict(extra_fields or {})
    if verdict is not None:
        summary["verdict"] = msgspec.to_builtins(verdict)
    if evaluate or report_path or predictions_path or html_path:
        summary |= evaluate_run(observer, fleet, settings, read_model, predictions_path)
    if report_path is not None:
        write_json_report(report_path, summary)
    if html_path is not None:
        from meshfl.report.page import render_page

        page = render_page(summary, observer, fleet, settings, read_model, verdict)
        html_path.write_text(page, encoding="utf-8")
    if predictions_path is not None and "evaluated_device_count" not in summary:
        raise MeshflError(
            f"{predictions_path} was not written: "
            + (
                "the devices have trained on all readings"
                if settings.train_fraction == 1
                else "no model was served under the fleet's present settings"
            )
        )
    return summary


def resolve_settings(
    observer: Observer, fleet: Fleet, settings: FleetSettings, replay_steps: int = 0
) -> FleetSettings:
    """Return `settings` with the newest epoch's values and the range that was trained on.

    `replay_steps` is for histories without VisibleRange: the simulator's, and those of 0.3.0.
    """
    # An upper bound, if earlier runs left out epoch numbers too.
    step_count = replay_steps * (observer.epoch - observer.epochs.skipped_count - 1)
    observer.trained_range.add_range(VisibleRange(settings.train_fraction, step_count))
    settings = observer.epochs.override_settings(settings)
    return observer.trained_range.override_settings(settings, fleet)


def write_json_report(path: Path, summary: Mapping[str, Any]) -> None:
    path.write_bytes(msgspec.json.format(msgspec.json.encode(summary)) + b"\n")


def build_summary(observer: Observer, fleet: Fleet, settings: FleetSettings) -> dict[str, Any]:
    """Return the report's fields that need no readings. Each error is None."""
    byte_rates = observer.get_bytes_per_round()
    unfinished_seconds = observer.list_unfinished_rounds(settings.round_interval_seconds)
    wave_seconds: dict[str, list[float]] = {}
    for _, wave in observer.waves:
        wave_seconds.setdefault(wave.kind, []).append(wave.duration_seconds)
    timeout_counts = Counter(wave.kind for _, wave in observer.waves if wave.timed_out)
    return {
        "format_version": REPORT_FORMAT_VERSION,
        "device_count": observer.member_count,
        "node_count": observer.count_nodes(),
        "epoch": observer.epoch,
        "clusters": [
            {
                "cluster_id": head.cluster_id,
                "group_id": head.group_id or head.cluster_id,
                "member_count": head.member_count + head.learner_count,
                "version": head.version,
                "round": head.round,
                "saved_round": max(
                    (save.round for _, save in observer.saves.get(head.cluster_id, ())), default=0
                ),
                "model_hash": head.model_hash,
            }
            for head in observer.heads
        ],
        "adjusted_rand_index": score_clusters(observer, fleet),
        "startup_seconds": observer.startup_seconds,
        "bootstrap_seconds": observer.bootstrap_seconds,
        "rounds": [
            {
                "round": completed.round,
                "start_seconds": completed.start_seconds,
                "elapsed_seconds": completed.elapsed_seconds,
                "saved_seconds": observer.get_saved_seconds(completed),
                "connected_count": completed.connected_count,
            }
            for completed in observer.rounds
        ],
        "round_seconds": compute_percentiles(
            [completed.duration_seconds for completed in observer.rounds] + unfinished_seconds
        ),
        "unfinished_round_count": len(unfinished_seconds),
        "stalled_seconds": max(unfinished_seconds, default=0.0),
        "never_served_count": observer.count_never_served(),
        "restart_rounds": observer.summarize_restarts(),
        "wave_seconds": {
            kind: compute_percentiles(durations)
            | {"count": len(durations), "timeout_count": timeout_counts[kind]}
            for kind, durations in wave_seconds.items()
        },
        "bytes_per_device_round": {
            "mean": round(byte_rates.mean()),
            "max": round(byte_rates.max()),
        },
        "events": [
            {"seconds": seconds, "text": text}
            for seconds, text in sorted(observer.annotations, key=itemgetter(0))
        ],
        "error": dict.fromkeys(ERROR_NAMES),
        "load_error": None,
    } | summarize_regions(observer, settings)


def summarize_regions(observer: Observer, settings: FleetSettings) -> dict[str, Any]:
    """Return the field `regions`, unless the fleet has only one."""
    if not isinstance(observer, RegionalObserver):
        return {}
    stalled_names = observer.list_stalled_regions(settings.round_interval_seconds)
    regions = [
        {
            "region": name,
            "device_count": region.member_count,
            "epoch": region.epoch,
            "round": region.completed_round,
            "stalled": name in stalled_names,
        }
        for name, region in observer.regions.items()
    ]
    unknown = {"device_count": None, "epoch": None, "round": None, "stalled": True}
    return {"regions": regions + [{"region": name} | unknown for name in observer.missing_names]}


def evaluate_run(
    observer: Observer,
    fleet: Fleet,
    settings: FleetSettings,
    read_model: ModelReader,
    predictions_path: Path | None = None,
) -> dict[str, Any]:
    """Return the report's error fields; none without a held-out range or a served model."""
    from meshfl.report.collaboration import compare_by_history
    from meshfl.report.evaluation import evaluate_models

    if settings.train_fraction == 1:
        return {}
    served = collect_served_models(observer, observer.get_served_positions(), read_model)
    if not served:
        return {}
    round_count = max(observer.versions[i].round for i in observer.list_servable_positions())
    evaluation = evaluate_models(
        fleet,
        settings,
        served,
        predictions_path=predictions_path,
        max_devices=MAX_EVALUATED_DEVICES,
    )
    return {
        "error": dict.fromkeys(ERROR_NAMES) | evaluation.error,
        "load_error": evaluation.load_error,
        "error_by_cluster": evaluation.error_by_cluster,
        "error_by_group": evaluation.error_by_group,
        "error_by_history": compare_by_history(fleet, settings, served, round_count),
        "evaluated_device_count": len(evaluation.device_errors.get("served", ())),
    }


def score_clusters(observer: Observer, fleet: Fleet) -> float | None:
    """Return the adjusted Rand index of `group_id`, over the labeled devices that served."""
    group_ids = {head.cluster_id: head.group_id for head in observer.heads}
    table: Counter[tuple[str, str]] = Counter()
    for (label, cluster_id), count in count_label_pairs(observer, fleet).items():
        table[label, group_ids.get(cluster_id) or cluster_id] += count
    return score_contingency_table(table) if table else None


def compute_percentiles(values: Sequence[float]) -> dict[str, float | None]:
    return {
        f"p{percent}": float(np.percentile(values, percent)) if values else None
        for percent in (50, 99)
    }


def describe_delays(summary: Mapping[str, Any]) -> list[str]:
    lines = []
    if summary["unfinished_round_count"]:
        lines.append(
            f"Stalled for the last {summary['stalled_seconds']:,.1f} s; "
            f"rounds that never completed: {summary['unfinished_round_count']:,}"
        )
    regions = summary.get("regions", [])
    if names := [entry["region"] for entry in regions if entry["epoch"] is None]:
        lines.append(f"Regions without a history: {', '.join(names)}")
    if names := [e["region"] for e in regions if e["stalled"] and e["epoch"] is not None]:
        lines.append(f"Stalled regions: {', '.join(names)}")
    if summary["never_served_count"]:
        lines.append(f"Devices that never served a version: {summary['never_served_count']:,}")
    if summary["restart_rounds"]["count"]:
        text = (
            "Rounds until a restarted device serves: p50 {p50}, p99 {p99}, max {max}; "
            "{count:,} restarts, {unserved_count:,} never served"
        )
        lines.append(text.format(**summary["restart_rounds"]))
    return lines


def format_summary(summary: Mapping[str, Any]) -> str:
    """Return the lines that a command prints at the end of a run."""
    if not summary["clusters"]:
        return "The run ended before it decided an epoch with clusters."
    lines = ["Clusters of {device_count:,} devices at epoch {epoch}:".format(**summary)]
    if regions := summary.get("regions"):
        lines = [f"Clusters of {summary['device_count']:,} devices in {len(regions):,} regions:"]
    lines += [
        "  {cluster_id}: {member_count:,} members, round {round}, version {version}".format(**entry)
        for entry in summary["clusters"][:MAX_LISTED_CLUSTERS]
    ]
    if (omitted_count := len(summary["clusters"]) - MAX_LISTED_CLUSTERS) > 0:
        lines.append(f"  {omitted_count:,} more clusters are in the output of --report")
    if summary["adjusted_rand_index"] is not None:
        lines.append(
            f"Adjusted Rand index against the labels: {summary['adjusted_rand_index']:.3f}"
        )
    if summary["bootstrap_seconds"] is not None:
        text = "Bootstrap: {bootstrap_seconds:.2f} s, including {startup_seconds:.2f} s of startup"
        lines.append(text.format(**summary))
    if summary["rounds"]:
        text = "Round: p50 {p50:.2f} s, p99 {p99:.2f} s".format(**summary["round_seconds"])
        lines.append(text + (" (lower bounds)" if summary["unfinished_round_count"] else ""))
        traffic = summary["bytes_per_device_round"]
        lines.append("Bytes per device and round: mean {mean:,}, max {max:,}".format(**traffic))
    lines += describe_delays(summary)
    errors = [
        f"{name} {error:.4f}" for name, error in summary["error"].items() if error is not None
    ]
    if errors:
        lines.append(f"Held-out normalized MAE: {', '.join(errors)}")
    text = "Held-out {}: RMSE {rmse:.4f}; total: MAE {total_mae:.2%}, bias {total_bias:+.2%}"
    for name, scores in (summary.get("load_error") or {}).items():
        lines.append(text.format(name, **scores))
    return "\n".join(lines)
