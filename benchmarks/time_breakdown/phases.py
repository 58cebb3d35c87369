"""Splits a traced run into phases, and prints where the nodes' time went in each.

A phase ends when the root closes a wave, so it includes the root's work before that wave. A node
has finished a wave when it has sent its last answer, which also waits for the nodes below it.

The columns are:
- 50%, 90%, last: the seconds from the phase's start until that many nodes had finished it.
- The shares of the time up to 90%, in percent. A node computes the `protocol`, `learning` or `io`,
  or waits for a `core`, the `disk`, the wave's `request` or `replies`. `io` is sockets, TLS, codecs
  and HTTP; in the phase `start`, it is the imports and opening the store.
- CPU mean/max: the nodes' CPU seconds in the whole phase.
- tail: the last 10% of the nodes against the median, as CPU time and as the delay of their request.
"""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from benchmarks.time_breakdown.traced_node import COLUMNS, TICK_SECONDS, TIME_COLUMNS
from meshfl.protocol.history import Boot, Serve, WaveEnd

SHARE_NAMES = ("protocol", "learning", "io", "core", "disk", "request", "replies")


class NodeTrace:
    """The cumulative values of one node's processes."""

    def __init__(self, text, entries):
        parts = text.split(",".join(COLUMNS))[1:]
        parts = [np.loadtxt(part.splitlines(), delimiter=",", ndmin=2) for part in parts]
        self._rows = dict(zip(COLUMNS, np.concatenate(parts).cumsum(0).T, strict=True))
        # The first row of each process has the Unix time.
        self._rows["time"] = np.concatenate([part[:, 0].cumsum() for part in parts])
        for name in TIME_COLUMNS:
            self._rows[name] *= TICK_SECONDS
        self.start_time, self.end_time = self._rows["time"][[0, -1]]
        self.waves, self.boot_time, serve_times = [], None, []
        for entry in entries:
            if isinstance(entry.event, WaveEnd):
                self.waves.append((entry.time, entry.event))
            elif isinstance(entry.event, Boot) and self.boot_time is None:
                self.boot_time = entry.time
            elif isinstance(entry.event, Serve):
                serve_times.append((entry.event.version, entry.time, len(entry.devices)))
        first_version = min((version for version, _, _ in serve_times), default=None)
        times = [[time] * count for version, time, count in serve_times if version == first_version]
        # When 99% of the devices that ever serve the node's first version do so.
        self.serve_time = np.percentile(np.concatenate(times), 99) if times else np.inf

    def get_increase(self, name, start_time, end_time):
        start, end = np.interp([start_time, end_time], self._rows["time"], self._rows[name])
        return end - start

    def list_event_times(self, name, start_time, end_time):
        times = self._rows["time"][np.diff(self._rows[name], prepend=0) > 0]
        return times[(start_time < times) & (times <= end_time)]

    def split_time(self, start_time, request_time, end_time):
        """Return the seconds of each of SHARE_NAMES."""

        def get_idle_seconds(start, end):
            busy = sum(self.get_increase(n, start, end) for n in ("cpu", "run_queue", "disk"))
            return max(0.0, end - start - busy)

        cpu, host, learning, core, disk = (
            self.get_increase(name, start_time, end_time) for name in TIME_COLUMNS[1:]
        )
        request_time = min(request_time, end_time)
        return (
            *(host - learning, learning, cpu - host, core, disk),
            get_idle_seconds(start_time, request_time),
            get_idle_seconds(request_time, end_time),
        )


class Phase(NamedTuple):
    name: str
    start_time: float
    end_time: float


def measure_phase(phase, traces):
    """Return the figures of one row of the table."""
    name, start_time, end_time = phase
    traces = [trace for trace in traces if trace.end_time >= end_time]
    request_times, finish_times = [], []
    for trace in traces:
        requests = trace.list_event_times("requests", start_time, end_time)
        request_times.append(requests[-1] if len(requests) else start_time)
        if name in ("start", "serve"):
            finish_times.append(trace.boot_time if name == "start" else trace.serve_time)
        else:
            replies = trace.list_event_times("replies", start_time, end_time)
            finish_times.append(replies[-1] if len(replies) else start_time)
    finish_times = np.clip(finish_times, start_time, end_time)
    half_time, most_time = np.percentile(finish_times, [50, 90])
    seconds = np.sum(
        [
            trace.split_time(start_time, request_time, most_time)
            for trace, request_time in zip(traces, request_times, strict=True)
        ],
        axis=0,
    )
    is_last = finish_times >= most_time
    cpu_seconds = np.array([trace.get_increase("cpu", start_time, end_time) for trace in traces])
    request_times = np.array(request_times)
    return [
        *(np.array([half_time, most_time, end_time]) - start_time),
        *(100 * seconds / max(seconds.sum(), TICK_SECONDS)),
        cpu_seconds[is_last].mean() / np.median(cpu_seconds),
        request_times[is_last].mean() - np.median(request_times),
        cpu_seconds.mean(),
        cpu_seconds.max(),
    ]


def list_rounds(traces):
    """Return the phases of each epoch, from the waves that covered most devices."""
    waves = sorted((wave for trace in traces for wave in trace.waves), key=lambda wave: wave[0])
    device_count = max(wave.reply_count for _, wave in waves)
    rounds, start_time = [[]], max(trace.boot_time for trace in traces)
    for end_time, wave in waves:
        if 2 * wave.tree_size > device_count and end_time > start_time:
            rounds[-1].append(Phase(wave.kind, start_time, end_time))
            start_time = end_time
            if wave.kind == "propose":
                rounds.append([])
    return rounds[:-1]


def get_serve_time(traces):
    return max(trace.serve_time for trace in traces if np.isfinite(trace.serve_time))


def format_row(name, values):
    half, most, last, *shares, cpu_ratio, delay_seconds, mean_cpu, max_cpu = values
    cells = [f"{half:.2f}", f"{most:.2f}", f"{last:.2f}", *(f"{share:.0f}" for share in shares)]
    cells += [f"{mean_cpu:.2f}/{max_cpu:.2f}", f"{cpu_ratio:.1f}x {delay_seconds:+.2f}"]
    return "|".join([name, *cells])


def format_table(traces, fault_time=np.inf):
    """Return the cold start, the median of the later rounds, and the slowest round.

    The median is that of the rounds before `fault_time`. `traces` are those of one region.
    """
    rounds = list_rounds(traces)
    first_time = min(trace.start_time for trace in traces)
    cold_phases = [Phase("start", first_time, rounds[0][0].start_time), *rounds[0], *rounds[1]]
    cold_phases.append(Phase("serve", rounds[1][-1].end_time, get_serve_time(traces)))
    lines = ["|".join(["phase", "50%", "90%", "last", *SHARE_NAMES, "CPU mean/max", "tail"])]
    lines += [format_row(f"cold {p.name}", measure_phase(p, traces)) for p in cold_phases]
    rows = defaultdict(list)
    for phase in (phase for phases in rounds[2:] for phase in phases):
        if phase.end_time < fault_time:
            rows[phase.name].append(measure_phase(phase, traces))
    lines += [format_row(f"median {name}", np.median(rows[name], axis=0)) for name in rows]
    slowest = max(rounds[2:], key=lambda ps: ps[-1].end_time - ps[0].start_time, default=[])
    lines += [format_row(f"slowest {p.name}", measure_phase(p, traces)) for p in slowest]
    return "\n".join(lines)
