"""Synthetic positions and connected geometric meshes. Importing this module loads SciPy."""

import numpy as np
from numpy.typing import NDArray
from scipy.spatial import KDTree

from meshfl.readings.components import label_components
from meshfl.synthetic.scenarios import Territory

Positions = NDArray[np.float64]
Links = NDArray[np.int64]

MEAN_DEGREE = 20
# One device per square of this side.
SPACING_METERS = 100.0
LINE_ASPECT_RATIO = 9.6
TOWN_COUNT = 4
TOWN_GAP_METERS = 12 * SPACING_METERS
BRIDGES_PER_GAP = 2
BRIDGE_LINKS_PER_TOWN = 4


def generate_mesh(
    device_count: int,
    territory: Territory,
    random: np.random.Generator,
    mean_degree: float = MEAN_DEGREE,
) -> tuple[Positions, Links]:
    if territory == "towns" and device_count >= TOWN_COUNT * (BRIDGES_PER_GAP + 1):
        return _generate_towns(device_count, random, mean_degree)
    points = _draw_points(device_count, random)
    if territory == "line":
        points *= np.sqrt([LINE_ASPECT_RATIO, 1 / LINE_ASPECT_RATIO])
    elif territory == "city":
        centered = points - 0.5
        points = 0.5 + centered * (0.55 + 0.6 * np.linalg.norm(centered, axis=1, keepdims=True))
    positions = np.round(points * SPACING_METERS * np.sqrt(device_count), 1)
    return positions, build_mesh(positions, mean_degree)


def build_mesh(positions: Positions, mean_degree: float = MEAN_DEGREE) -> Links:
    """Link all pairs within the radius that gives `mean_degree`, then join the components."""
    return _join_components(positions, _link_neighbors(positions, mean_degree))


def order_by_region(
    positions: Positions, region_count: int, random: np.random.Generator
) -> NDArray[np.intp]:
    """Return the rows ordered so that any run of them covers few random Voronoi regions."""
    centers = random.choice(positions, min(region_count, len(positions)), replace=False)
    order: NDArray[np.intp] = np.lexsort((positions[:, 0], KDTree(centers).query(positions)[1]))
    return order


def _draw_points(count: int, random: np.random.Generator) -> Positions:
    """Return uniform points in the unit square, sorted in strips for locality in memory."""
    points = random.random((count, 2))
    strips = np.floor(points[:, 0] * np.sqrt(count) / 8)
    return points[np.argsort(strips + points[:, 1])]


def _link_neighbors(positions: Positions, mean_degree: float) -> Links:
    if len(positions) < 2:
        return np.empty((0, 2), np.int64)
    tree = KDTree(positions, balanced_tree=False)
    sample = positions[:: max(1, len(positions) // 4000)]
    neighbor_count = min(len(positions) - 1, int(5 * mean_degree))
    distances = tree.query(sample, neighbor_count + 1)[0][:, 1:]
    radius = np.quantile(distances, min(1, mean_degree / neighbor_count))
    return np.asarray(tree.query_pairs(radius * (1 + 1e-9), output_type="ndarray"), np.int64)


def _join_components(positions: Positions, links: Links) -> Links:
    """Link each component but the largest to its nearest outside device, until one remains."""
    while (labels := label_components(len(positions), links)).any():
        tree, sizes = KDTree(positions, balanced_tree=False), np.bincount(labels)
        additions = set()
        for component in np.argsort(sizes, kind="stable")[:-1]:
            members = np.flatnonzero(labels == component)
            if len(members) < 500:
                distances, targets = tree.query(positions[members], len(members) + 1)
                distances[labels[targets] == component] = np.inf
            else:
                others = np.flatnonzero(labels != component)
                distances, nearest = KDTree(positions[others]).query(positions[members], [1])
                targets = others[nearest]
            row, column = np.unravel_index(distances.argmin(), distances.shape)
            additions.add(tuple(sorted((members[row], targets[row, column]))))
        links = np.concatenate([links, sorted(additions)])
    return links


def _generate_towns(
    device_count: int, random: np.random.Generator, mean_degree: float
) -> tuple[Positions, Links]:
    """Return square towns in a row. The last rows are the bridges, their only connection."""
    resident_count = device_count - (TOWN_COUNT - 1) * BRIDGES_PER_GAP
    towns = np.array_split(np.arange(resident_count), TOWN_COUNT)
    side = SPACING_METERS * np.sqrt(len(towns[0]))
    pitch = side + TOWN_GAP_METERS
    positions = np.empty((device_count, 2))
    links = []
    for index, rows in enumerate(towns):
        positions[rows] = _draw_points(len(rows), random) * side + np.array([index * pitch, 0])
        links.append(rows[build_mesh(positions[rows], mean_degree)])
    for bridge in range(resident_count, device_count):
        gap, lane = divmod(bridge - resident_count, BRIDGES_PER_GAP)
        positions[bridge, 0] = (gap + 1) * pitch - TOWN_GAP_METERS / 2
        positions[bridge, 1] = side * (lane + 1) / (BRIDGES_PER_GAP + 1)
        for rows in towns[gap : gap + 2]:
            distances = np.linalg.norm(positions[rows] - positions[bridge], axis=1)
            nearest = rows[np.argsort(distances)[:BRIDGE_LINKS_PER_TOWN]]
            links.append(np.column_stack([nearest, np.full(len(nearest), bridge)]))
    return np.round(positions, 1), np.concatenate(links)
