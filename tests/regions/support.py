"""Fleets of towns. The devices of a town are all linked with each other."""

from itertools import combinations

from meshfl.readings.fleet import open_fleet
from meshfl.synthetic.generator import generate_fleet


def write_towns(directory, sizes, bridges=(), get_region=None):
    """Return the fleet and each town's identifiers. A bridge is a pair of (town, member) pairs."""
    generated = generate_fleet(directory, sum(sizes), days=7, scenario="uniform")
    device_ids = iter(generated.device_ids)
    towns = [[next(device_ids) for _ in range(size)] for size in sizes]
    lines = ["device_id,x,y" + ",region" * bool(get_region)]
    for number, town in enumerate(towns):
        for member, device_id in enumerate(town):
            region = f",{get_region(number, member)}" if get_region else ""
            lines.append(f"{device_id},{10_000 * number + member},0{region}")
    (directory / "devices.csv").write_text("\n".join(lines), "utf-8")
    links = [pair for town in towns for pair in combinations(town, 2)]
    links += [(towns[a][i], towns[b][j]) for (a, i), (b, j) in bridges]
    (directory / "links.csv").write_text("\n".join(["source,target", *map(",".join, links)]))
    return open_fleet(directory), towns
