"""Fleets of towns. The devices of a town are all linked with each other."""

from itertools import combinations

from meshfl.node.config import parse_node_number, read_node_list
from meshfl.readings.fleet import open_fleet
from meshfl.synthetic.generator import generate_fleet
from tests.support.commands import run_command
from tests.support.process_fleet import ProcessFleet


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


class TownFleet(ProcessFleet):
    """Real nodes. The column `region` names the towns "a", "b" and so on."""

    def __init__(self, directory, sizes, node_count, bridges=(), transport="stream", names="abc"):
        self.directory, self.state, self.processes = directory, directory / "state", {}
        _, self.towns = write_towns(
            directory / "fleet", sizes, bridges, lambda town, _: names[town]
        )
        options = "--nodes", node_count, "--round-interval", 0.5, "--transport", transport
        self.init_output = self.run_command("init", directory / "fleet", *options)

    def run_command(self, *arguments):
        result = run_command(*arguments, "--state", self.state)
        assert result.exit_code == 0, result.output
        return result.output

    def list_nodes(self, region):
        entries = read_node_list(self.state)
        return [parse_node_number(entry.name) for entry in entries if entry.region == region]

    def start_all(self):
        for entry in read_node_list(self.state):
            self.start_node(parse_node_number(entry.name))
        for region in dict.fromkeys(entry.region for entry in read_node_list(self.state)):
            self.wait_for_new_version(*self.list_nodes(region))
