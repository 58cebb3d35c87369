"""Figures of the HTML report. Each function returns a data URL, so the page needs no other file."""

import base64
import io
from bisect import bisect_right
from collections.abc import Mapping, Sequence
from operator import itemgetter

import matplotlib
import numpy as np
from matplotlib.axes import Axes
from matplotlib.colors import to_hex
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator
from numpy.typing import NDArray

from meshfl.report.regional_observer import Observer

UNASSIGNED_COLOR = "#c4c9d1"
# Events within this fraction of the time axis share one label, which is at most as wide.
EVENT_LABEL_FRACTION = 0.06
# Markers of the default size touch when a row has this many.
MAX_FULL_SIZE_MARKER_COUNT = 60
# In SVG, a marker takes 200 bytes. A longer row is embedded as an image.
MAX_VECTOR_MARKER_COUNT = 200

_TEXT_COLOR = "#1c2430"
_LABEL_COLOR = "#667085"
_ACCENT_COLOR = "#1f6feb"
# Label, color and line style of each method.
_ERROR_SERIES = {
    "cluster": ("cluster model", _ACCENT_COLOR, "o-"),
    "served": ("served forecast", "#0f9d6b", "D"),
}
_BASELINES = {
    "persistence": ("persistence", _LABEL_COLOR, "-."),
    "global": ("one global model", "#d1495b", "--"),
    "local": ("local only", "#e08e0b", ":"),
}


def assign_colors(cluster_ids: Sequence[str]) -> dict[str, str]:
    paired = matplotlib.colormaps["tab20"]
    # Saturated colors first. Positions 14 and 15 are grays, which stand for no cluster.
    palette = [paired(i) for i in (*range(0, 20, 2), *range(1, 20, 2)) if i not in (14, 15)]
    palette += [matplotlib.colormaps["tab20b"](i) for i in range(0, 20, 2)]
    return {name: to_hex(palette[i % len(palette)]) for i, name in enumerate(cluster_ids)}


def draw_map(
    positions: NDArray[np.floating], clusters: Sequence[str | None], colors: Mapping[str, str]
) -> str:
    figure, axes = _create_axes(6.0, 5.6, "x (km)", "y (km)")
    axes.scatter(
        positions[:, 0] / 1000,
        positions[:, 1] / 1000,
        c=[UNASSIGNED_COLOR if name is None else colors[name] for name in clusters],
        s=float(np.clip(36_000 / len(positions), 0.3, 60)),
        linewidths=0,
    )
    axes.set_aspect("equal", adjustable="datalim")
    axes.grid(False)
    return _encode_figure(figure, "png")


def draw_errors(
    errors_by_round: Mapping[int, Mapping[str, float]], baselines: Mapping[str, float]
) -> str:
    """Draw two panels, because persistence is often far above the trained models."""
    figure = Figure(figsize=(10.5, 3.9), layout="constrained")
    overview, detail = figure.subplots(1, 2)
    for axes, title in ((overview, "All methods"), (detail, "Detail: trained models")):
        _style_axes(axes, "round", "normalized MAE")
        axes.set_title(title, loc="left", color=_LABEL_COLOR, fontsize=10)
        for name, (label, color, style) in _BASELINES.items():
            if axes is overview or name != "persistence":
                axes.axhline(baselines[name], color=color, linestyle=style, label=label)
        for name, (label, color, style) in _ERROR_SERIES.items():
            errors = [error.get(name, float("nan")) for error in errors_by_round.values()]
            axes.plot(list(errors_by_round), errors, style, color=color, label=label)
        axes.xaxis.set_major_locator(MaxNLocator(integer=True, min_n_ticks=1))
    overview.set_ylim(0, 1.05 * overview.get_ylim()[1])
    figure.legend(handles=overview.lines, loc="outside upper center", ncols=5, frameon=False)
    return _encode_figure(figure)


def draw_timeline(observer: Observer, colors: Mapping[str, str]) -> str:
    """Draw one row per cluster: a marker where each version was first served, filled if saved."""
    figure, axes = _create_axes(10.5, 1.2 + 0.33 * len(colors), "seconds since the start", "")
    for row, (cluster_id, color) in enumerate(colors.items()):
        versions = [version for version in observer.versions if version.cluster_id == cluster_id]
        saved = {save.version for _, save in observer.saves.get(cluster_id, ())}
        seconds = [version.first_served_seconds for version in versions]
        rows = [row] * len(versions)
        fills = [color if version.version in saved else "white" for version in versions]
        axes.plot(seconds, rows, color=color, linewidth=1, alpha=0.5)
        size = max(30 * min(MAX_FULL_SIZE_MARKER_COUNT / max(len(rows), 1), 1) ** 2, 4)
        markers = axes.scatter(seconds, rows, s=size, facecolors=fills, edgecolors=color, zorder=3)
        markers.set_rasterized(len(rows) > MAX_VECTOR_MARKER_COUNT)
        for version in versions[:1]:
            _label_version(axes, version.version, (seconds[0], row), -7)
        for version in versions[1:][-1:]:
            _label_version(axes, version.version, (seconds[-1], row), 7)
    event_times = [seconds for seconds, _ in sorted(observer.annotations, key=itemgetter(0))]
    for event_seconds, label in label_events(event_times, observer.elapsed_seconds):
        axes.axvline(event_seconds, color=_TEXT_COLOR, linestyle=":", linewidth=1)
        axes.annotate(
            label,
            (event_seconds, 1),
            (0, 7),
            xycoords=axes.get_xaxis_transform(),
            textcoords="offset points",
            ha="center",
            color="white",
            fontsize=8,
            bbox={"boxstyle": "round", "color": _TEXT_COLOR},
        )
    axes.set_yticks(range(len(colors)), list(colors), parse_math=False)
    # The margins hold the labels of the first and the last version.
    margin = 0.02 + 0.009 * len(f"v{max(version.version for version in observer.versions)}")
    limits = np.array([-margin, 1 + margin]) * observer.elapsed_seconds
    axes.set_xticks(MaxNLocator().tick_values(0, observer.elapsed_seconds))
    axes.set(xlim=limits, ylim=(len(colors) - 0.4, -0.6))
    axes.grid(False, axis="y")
    return _encode_figure(figure)


def label_events(event_times: Sequence[float], run_seconds: float) -> list[tuple[float, str]]:
    """Return (time, label) pairs that cannot overlap. A label such as 3-5 covers close events."""
    labels, start = [], 0
    while start < len(event_times):
        stop = bisect_right(event_times, event_times[start] + EVENT_LABEL_FRACTION * run_seconds)
        labels.append(
            (event_times[start], f"{start + 1}-{stop}" if stop > start + 1 else f"{stop}")
        )
        start = stop
    return labels


def draw_traffic(bytes_per_round: NDArray[np.floating]) -> str:
    figure, axes = _create_axes(10.5, 3.0, "kB sent per round", "devices")
    kilobytes = bytes_per_round / 1000
    axes.hist(kilobytes, bins=60, color=_ACCENT_COLOR, log=True, rwidth=0.88)
    axes.axvline(
        float(kilobytes.mean()), color=_TEXT_COLOR, linestyle="--", linewidth=1.2, label="mean"
    )
    axes.yaxis.set_major_formatter("{x:,g}")
    axes.set_xlim(left=0)
    axes.legend(frameon=False)
    return _encode_figure(figure)


def _label_version(axes: Axes, version: int, point: tuple[float, float], offset: float) -> None:
    axes.annotate(
        f"v{version}",
        point,
        (offset, 0),
        textcoords="offset points",
        ha="left" if offset > 0 else "right",
        va="center",
        color=_LABEL_COLOR,
        fontsize=8,
    )


def _create_axes(width: float, height: float, x_label: str, y_label: str) -> tuple[Figure, Axes]:
    figure = Figure(figsize=(width, height), layout="constrained")
    axes = figure.subplots()
    _style_axes(axes, x_label, y_label)
    return figure, axes


def _style_axes(axes: Axes, x_label: str, y_label: str) -> None:
    axes.set_xlabel(x_label, color=_LABEL_COLOR)
    axes.set_ylabel(y_label, color=_LABEL_COLOR)
    axes.spines[["top", "right"]].set_visible(False)
    axes.spines[["left", "bottom"]].set_color(UNASSIGNED_COLOR)
    axes.tick_params(which="both", color=UNASSIGNED_COLOR, labelcolor=_LABEL_COLOR)
    axes.grid(color="#eceef2")
    axes.set_axisbelow(True)


def _encode_figure(figure: Figure, image_format: str = "svg") -> str:
    stream = io.BytesIO()
    figure.savefig(stream, format=image_format, dpi=190)
    media_type = {"svg": "image/svg+xml", "png": "image/png"}[image_format]
    return f"data:{media_type};base64,{base64.b64encode(stream.getvalue()).decode()}"
