"""Prints where the time went in a run of `python -m benchmarks.radio_field --trace DIRECTORY`.

    python -m benchmarks.radio_field.breakdown DIRECTORY

A row has a wave of a root with over a tenth of the fleet, or the commit of a version. The times are
seconds since its start, and the states are shares of the sampled devices until 90% had finished.
A commit's percentiles are over the devices that served its version.
"""

import argparse
import math
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
from msgspec import msgpack

from benchmarks.radio_field.trace import SAMPLE_SECONDS, read_frames
from meshfl.protocol.history import Entry, Serve, WaveEnd

SHARES = 0.5, 0.9, 0.99


def read_history(directory):
    """Return the entries of the waves, and by version the times at which devices served it."""
    waves, serve_times = [], defaultdict(list)
    decode = msgpack.Decoder(list[Entry]).decode
    for path in directory.glob("*.entries"):
        frames = (frame for frame in read_frames(path) if b"wave" in frame or b"serve" in frame)
        for entry in (entry for frame in frames for entry in decode(frame)):
            if isinstance(entry.event, WaveEnd):
                waves.append(entry)
            elif isinstance(entry.event, Serve) and entry.event.round:
                serve_times[entry.event.version] += [entry.time] * len(entry.devices)
    return sorted(waves, key=lambda entry: entry.time), serve_times


def read_samples(directory):
    """Return the counts by (wave, is open, state), at each time that all workers sampled."""
    samples, worker_counts = defaultdict(Counter), Counter()
    paths = list(directory.glob("*.samples"))
    for path in paths:
        for time, groups in map(msgpack.decode, read_frames(path)):
            samples[time].update({tuple(group): count for *group, count in groups})
            worker_counts[time] += 1
    return {time: samples[time] for time in sorted(samples) if worker_counts[time] == len(paths)}


def find_wave_id(samples, start_time, end_time):
    """Return the most widespread of the waves that first appear between these times."""
    earlier_ids, counts = set(), Counter()
    for time, sample in samples.items():
        if time < start_time - SAMPLE_SECONDS:
            earlier_ids.update(wave_id for wave_id, *_ in sample)
        elif time < end_time:
            for (wave_id, *_), count in sample.items():
                counts[wave_id] += count * (wave_id not in earlier_ids)
    return max(counts, key=counts.get, default=None)


def find_share_times(samples, wave_id, *, needs_reply):
    """Return when each of SHARES of the running devices had the wave's request, or had replied."""
    times = dict.fromkeys(SHARES, math.inf)
    for time, sample in samples.items():
        count = sum(
            count
            for (key, is_open, _), count in sample.items()
            if key == wave_id and not (is_open and needs_reply)
        )
        for share in (share for share in SHARES if count >= share * sample.total()):
            times[share] = min(times[share], time)
    return list(times.values())


def format_states(samples, wave_id, start_time, end_time):
    counts = Counter()
    for sample in (sample for time, sample in samples.items() if start_time <= time <= end_time):
        for (key, _, state), count in sample.items():
            # The samples name the newest wave of each device, which may not be this one.
            counts["request" if state == "other replies" and key != wave_id else state] += count
    shares = ((state, count / counts.total()) for state, count in counts.most_common())
    return ", ".join(f"{state} {share:.1%}" for state, share in shares if share >= 0.0005)


def format_times(times, start_time):
    return " / ".join(f"{time - start_time:.0f}" if time < math.inf else "-" for time in times)


def format_wave(entry, samples):
    wave, start_time = entry.event, entry.time - entry.event.duration_seconds
    wave_id = find_wave_id(samples, start_time, entry.time)
    reply_times = find_share_times(samples, wave_id, needs_reply=True)
    columns = (
        f"{wave.kind} of {entry.devices[0]}{', flushed' if wave.timed_out else ''}",
        f"{start_time:.0f}",
        f"{wave.duration_seconds:.0f}",
        f"{wave.reply_count:,}",
        format_times(find_share_times(samples, wave_id, needs_reply=False), start_time),
        format_times(reply_times, start_time),
        format_states(samples, wave_id, start_time, min(reply_times[1], entry.time)),
    )
    return start_time, columns


def format_commit(version, times, samples):
    start_time, quantiles = min(times), np.quantile(times, (*SHARES, 1))
    columns = (
        f"commit of version {version}",
        f"{start_time:.0f}",
        f"{quantiles[2] - start_time:.0f}",
        f"{len(times):,}",
        "",
        format_times(quantiles, start_time),
        format_states(samples, None, start_time, quantiles[1]),
    )
    return start_time, columns


def main():
    parser = argparse.ArgumentParser(usage=__doc__.replace("%", "%%"))
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    (waves, serve_times), samples = read_history(directory), read_samples(directory)
    min_size = max(entry.event.tree_size for entry in waves) / 10
    rows = [format_wave(entry, samples) for entry in waves if entry.event.tree_size > min_size]
    rows += [format_commit(version, times, samples) for version, times in serve_times.items()]
    print("| Phase | Start | Seconds | Devices | Reached | Finished | States |")
    for _, columns in sorted(rows):
        print("|", " | ".join(columns), "|")


if __name__ == "__main__":
    main()
