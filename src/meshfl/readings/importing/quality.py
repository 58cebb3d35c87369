"""The data-quality summary of an import."""

import math
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime, time
from statistics import median_low

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.importing.records import Meter, RawReadings
from meshfl.readings.series import DAY_SECONDS, STEP_CHOICES_SECONDS, choose_step, measure_interval
from meshfl.readings.time_zones import format_timestamp, load_zone

SPIKE_RATIO = 50


@dataclass(frozen=True)
class ImportSummary:
    meter_count: int
    reading_count: int
    first_timestamp: int
    last_timestamp: int
    step_seconds: int
    time_zone: str
    # Fraction of the steps of all meters in the time range that have a reading.
    coverage: float
    reading_counts: dict[str, int]
    other_findings: list[str]
    meters_by_finding: dict[str, list[str]]
    notes: list[str]

    def format_text(self) -> str:
        lines = [
            f"Meters     {self.meter_count:,}",
            f"Readings   {self.reading_count:,}",
            f"Range      {format_timestamp(self.first_timestamp)} to "
            f"{format_timestamp(self.last_timestamp)}",
            f"Step       {self.step_seconds // 60} minutes",
            f"Time zone  {self.time_zone}",
            f"Gaps       {1 - self.coverage:.2%} of all steps",
        ]
        findings = [f"{count:,} {text}" for text, count in self.reading_counts.items()]
        findings += self.other_findings
        for finding, device_ids in self.meters_by_finding.items():
            examples = ", ".join(map(repr, device_ids[:3])) + ", ..." * (len(device_ids) > 3)
            noun = "meter" if len(device_ids) == 1 else "meters"
            findings.append(f"{len(device_ids):,} {noun} with {finding}: {examples}")
        lines += ["Data quality", *(f"  {line}" for line in findings or ["no findings"])]
        return "\n".join([*lines, "Notes", *(f"  {note}" for note in self.notes)])


def summarize_import(
    meters: dict[str, Meter], readings: RawReadings, time_zone: str
) -> ImportSummary:
    intervals = [measure_interval(meter.timestamps) for meter in meters.values()]
    step_seconds = choose_step(intervals)
    meters_by_finding = defaultdict(list)
    for (device_id, meter), interval in zip(meters.items(), intervals, strict=True):
        for finding in _list_findings(meter, interval or step_seconds, step_seconds):
            meters_by_finding[finding].append(device_id)
    series = [meter.timestamps for meter in meters.values() if len(meter.timestamps)]
    first, last = min(int(times[0]) for times in series), max(int(times[-1]) for times in series)
    covered_steps = sum(1 + int(np.count_nonzero(np.diff(t // step_seconds))) for t in series)
    return ImportSummary(
        meter_count=len(meters),
        reading_count=sum(map(len, series)),
        first_timestamp=first,
        last_timestamp=last,
        step_seconds=_align_step(step_seconds, series),
        time_zone=time_zone,
        coverage=covered_steps / len(meters) / (last // step_seconds - first // step_seconds + 1),
        reading_counts=dict(+readings.counts),
        other_findings=readings.findings,
        meters_by_finding=dict(meters_by_finding),
        notes=readings.notes,
    )


def _align_step(step_seconds: int, series: list[NDArray[np.int64]]) -> int:
    """Return a divisor of `step_seconds` at whose multiples the intervals of `series` start.

    Steps are aligned to UTC, but the hours of a zone such as UTC+5:30 are not. A node repeats each
    reading of up to an hour over its steps.
    """
    # Timestamps may be under a minute late.
    phases = [int(np.median(times % step_seconds)) // 60 * 60 for times in series]
    aligned = math.gcd(step_seconds, median_low(phases))
    return aligned if step_seconds <= 3600 and aligned in STEP_CHOICES_SECONDS else step_seconds


def check_daily_steps(summary: ImportSummary, clock_zone: str | None) -> None:
    """Refuse days that start at a local midnight east of UTC."""
    start = datetime.fromtimestamp(summary.first_timestamp, load_zone(summary.time_zone))
    is_early = 2 * (summary.first_timestamp % DAY_SECONDS) > DAY_SECONDS
    if summary.step_seconds == DAY_SECONDS and is_early and start.time() == time():
        remedy = "pass --clock-zone UTC"
        if clock_zone == "UTC":
            remedy = "remove the offsets from the timestamps"
        raise InputError(
            f"steps of a day are aligned to UTC, so each day of {summary.time_zone} would count "
            f"for the previous step; {remedy}, and date later readings at 00:00 UTC too"
        )


def _list_findings(meter: Meter, interval: int, step_seconds: int) -> list[str]:
    if not len(meter.loads):
        return ["no readings"]
    magnitudes = np.abs(meter.loads)
    findings = {
        "under two days of readings, too few to train": len(magnitudes) * interval
        < 2 * DAY_SECONDS,
        "only zeros": not magnitudes.any(),
        "negative load": meter.loads.min() < 0,
        f"peaks above {SPIKE_RATIO} times the mean": magnitudes.max()
        > SPIKE_RATIO * magnitudes.mean(),
        "an interval longer than the step": interval > 1.1 * step_seconds,
    }
    return [finding for finding, applies in findings.items() if applies]
