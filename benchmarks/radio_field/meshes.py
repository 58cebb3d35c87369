"""Generates the fleet of a case."""

import math

import numpy as np

from meshfl.readings.fleet import open_fleet
from meshfl.readings.topology import write_topology
from meshfl.synthetic.generator import generate_fleet
from meshfl.synthetic.geometry import build_mesh

MESHES = ("regional", "streets", "bridges", "feeders")


def generate_street_positions(device_count, random):
    """Return poles about 60 m apart on a grid of streets that are 400 m apart."""
    street_count = max(2, round(math.sqrt(device_count * 60 / 800) + 0.5))
    along = random.random(device_count) * 400 * (street_count - 1)
    across = 400 * random.integers(street_count, size=device_count)
    is_horizontal = random.random((device_count, 1)) < 0.5
    positions = np.where(is_horizontal, np.c_[along, across], np.c_[across, along])
    return positions + random.normal(0, 3, positions.shape)


def generate_feeder_positions(device_count, random):
    """Return poles 80 m apart on lines of 15 to 40 poles, each branching from an earlier pole."""
    points = [0j]
    while len(points) < device_count:
        point, angle = points[random.integers(len(points))], random.random() * 2 * math.pi
        for _ in range(random.integers(15, 41)):
            angle += random.normal(0, 0.08)
            point += 80 * np.exp(1j * angle)
            points.append(point)
    points = np.array(points[:device_count])
    return np.c_[points.real, points.imag] + random.normal(0, 3, (device_count, 2))


def generate_line_positions(device_count, random):
    """Return poles 80 m apart on one line."""
    positions = np.c_[80 * np.arange(device_count), np.zeros(device_count)]
    return positions + random.normal(0, 3, positions.shape)


def create_fleet(case, directory):
    layouts = {
        "streets": (generate_street_positions, 16),
        "feeders": (generate_feeder_positions, 14),
        "line": (generate_line_positions, 6),
    }
    scenario = "regional" if case.mesh in layouts else case.mesh
    fleet = generate_fleet(directory, case.devices, seed=case.seed, scenario=scenario, days=14)
    if case.mesh in layouts:
        generate_positions, mean_degree = layouts[case.mesh]
        positions = generate_positions(case.devices, np.random.default_rng(case.seed))
        positions = positions[np.argsort(positions[:, 0])].round(1)
        write_topology(directory, fleet.device_ids, positions, build_mesh(positions, mean_degree))
    return open_fleet(directory)
