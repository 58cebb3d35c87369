"""Writes a fleet built to favor the pooled ridge reference, independently of meshfl's generator.

All devices of a group share one exact calendar profile, so that a device's own history says nothing
that pooled calendar terms do not. Groups differ in shape, weekly pattern, cycles and noise.
"""

import argparse
from itertools import pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from scipy.signal import lfilter

# Monday, 2024-03-18.
START_SECONDS = 1_710_720_000


def generate_groups(size: int, days: int, step_seconds: int, seed: int) -> dict[str, np.ndarray]:
    random = np.random.default_rng(seed)
    hours = np.arange(days * 86_400 // step_seconds) * step_seconds / 3600
    hour, weekday = hours % 24, hours // 24 % 7
    shape = (size, len(hours))

    def draw_noise(deviation, memory=0.0, count=size):
        innovations = random.normal(0, deviation, (count, len(hours)))
        return lfilter([(1 - memory**2) ** 0.5], [1, -memory], innovations)

    def compute_peak(center, width):
        return np.exp(-0.5 * ((hour - center) / width) ** 2)

    def draw_cycle(period_hours):
        return (hours / period_hours + random.random((size, 1))) % 1 < 0.4

    def draw_sine(period_hours):
        return np.sin(2 * np.pi * (hours / period_hours + random.random((size, 1))))

    shift = (hour >= 6) & (hour < 18)
    homes = 0.6 + 0.5 * compute_peak(7.5, 1) + compute_peak(19, 2)
    sun = np.maximum(np.sin((hour - 6) / 12 * np.pi), 0)
    clearness = (0.7 + draw_noise(0.25, 0.97, 1) + draw_noise(0.1, 0.7)).clip(0.05, 1)
    resonance = lfilter([1], [1, -1.6, 0.9], draw_noise(0.05))
    # Sunrise and sunset move by 1.5 minutes a day.
    night_hours = np.abs(hour - 12) - 5 - hours / 24 / 40
    darkness = (night_hours * 3600 / step_seconds).clip(0, 1)
    defects = random.choice([1, 0, 8], shape, p=[0.993, 0.004, 0.003])
    return {
        "dusk-to-dawn": 0.03 + darkness * (1 + draw_noise(0.01)),
        "defects": (homes + draw_noise(0.05, 0.8)) * defects,
        "defects-cycle": (1 + 0.3 * draw_cycle(3.3) + draw_noise(0.03)) * defects,
        "shifts": 0.4 + shift * (weekday < 5) + draw_noise(0.02),
        "six-day": 0.4 + shift * (weekday < 6) + draw_noise(0.08, 0.8),
        "closed-monday": 0.4 + shift * (weekday > 0) + draw_noise(0.03),
        "noisy-homes": homes + draw_noise(0.3),
        "smooth-homes": homes * (1 + draw_noise(0.1, 0.95)),
        "skewed-homes": homes * np.exp(draw_noise(0.8, 0.6)),
        "solar": homes - 3 * sun * clearness + draw_noise(0.05),
        "fixed-cycle": 0.5 + draw_cycle(5) + draw_noise(0.05),
        "varied-cycle": 0.5 + draw_cycle(random.uniform(2, 5, (size, 1))) + draw_noise(0.05),
        "switching": 0.2 + (random.random(shape) < 0.05).cumsum(axis=1) % 2 + draw_noise(0.03),
        "resonant": 1 + resonance + draw_noise(0.05),
        "flat": 1 + draw_noise(0.01, 0.5),
        "lighting": ((hour < 6) | (hour >= 19)) * (1 + draw_noise(0.02)),
        "spikes": 0.2 + (random.random(shape) < 0.1 * homes) * random.exponential(2, shape),
        "sine": 1 + 0.5 * np.sin(2 * np.pi * hours / 24) + draw_noise(0.01),
        "shifted-sine": 1 + 0.5 * draw_sine(24) + draw_noise(0.05),
        "weekly-sine": 1 + 0.4 * np.sin(2 * np.pi * hours / 168) + draw_noise(0.03),
        "weekday-levels": 1 + weekday * 3 % 7 / 7 + draw_noise(0.05, 0.5),
        "three-shifts": 0.3 + (1 + (hour + 2) // 8 % 3) * (weekday < 5) + draw_noise(0.05, 0.6),
        "common-cycle": 0.5 + (hours % 7 < 3) + draw_noise(0.05),
        "homes-and-cycle": homes + 0.5 * draw_cycle(5) + draw_noise(0.05),
        "homes-and-sine": homes + 0.3 * draw_sine(3.7) + draw_noise(0.03),
        "slow-sine": 1 + 0.5 * draw_sine(17) + draw_noise(0.02),
        "alternating": homes + draw_noise(0.15, -0.7),
        "echo": homes + lfilter([1], [1, -0.3, 0, 0, 0, 0, 0, 0, -0.6], draw_noise(0.08)),
        "random-walk": 2 + homes + draw_noise(0.4, 0.998),
        "trend": homes * (1 + hours / 1500) + draw_noise(0.03),
        "quiet-homes": homes * (1 + 0.2 * (weekday > 4)) + draw_noise(0.01, 0.7),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("--group-size", type=int, default=40)
    parser.add_argument("--days", type=int, default=28)
    parser.add_argument("--step-seconds", type=int, default=900)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    size, step_seconds, output = arguments.group_size, arguments.step_seconds, arguments.output
    groups = generate_groups(size, arguments.days, step_seconds, arguments.seed)
    loads = np.concatenate(list(groups.values()), dtype=np.float32)
    device_ids = [f"d{row:05}" for row in range(len(loads))]
    seconds = START_SECONDS + np.arange(loads.shape[1]) * step_seconds
    output.mkdir(parents=True)
    readings = {
        "device_id": np.repeat(device_ids, len(seconds)),
        "timestamp": pa.array(np.tile(seconds, len(loads)), pa.timestamp("s", "UTC")),
        "load_kw": loads.ravel(),
    }
    pq.write_table(pa.table(readings), output / "readings.parquet")
    labels = zip(device_ids, np.repeat(list(groups), size), strict=True)
    for name, rows in {
        "devices.csv": ["device_id", *device_ids],
        "links.csv": ["source,target", *map(",".join, pairwise(device_ids))],
        "labels.csv": ["device_id,label", *map(",".join, labels)],
    }.items():
        (output / name).write_text("\n".join(rows) + "\n")


if __name__ == "__main__":
    main()
