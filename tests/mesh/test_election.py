"""Elections among bare trees, whose messages are delayed at random and overtake each other.

Each link keeps its own order, as real links do. A census is reduced to its header.
"""

import heapq
from collections import Counter
from functools import partial
from itertools import count
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from meshfl.mesh.position import ATTACHED
from meshfl.mesh.tree import Tree
from meshfl.mesh.waves import Waves
from meshfl.protocol.levels import MAX_LEVEL
from meshfl.protocol.mesh_messages import (
    Beacon,
    DetourRequest,
    PathReply,
    PathRequest,
    WaveHeader,
)
from meshfl.protocol.settings import DeviceSpec

WIDTH = 7
DEVICE_COUNT = WIDTH * WIDTH
HOP_SECONDS = 0.1
CENSUS_SECONDS = 4.0
FIRST_ROOT = 0


def list_neighbors(index):
    row, column = divmod(index, WIDTH)
    cells = (row - 1, column), (row, column - 1), (row + 1, column), (row, column + 1)
    return tuple(r * WIDTH + c for r, c in cells if 0 <= r < WIDTH and 0 <= c < WIDTH)


class GridDevice:
    """The port and the listener of one tree."""

    has_field_links = False

    def __init__(self, grid, index, rank):
        self.grid, self.index = grid, index
        self.waves = Waves(self, HOP_SECONDS)
        self.position = self.waves.position
        spec = DeviceSpec(index, "d", list_neighbors(index), rank)
        self.tree = Tree(self, self.waves, self, spec, 1000 * index)

    def get_time(self):
        return self.grid.time

    def call_later(self, delay_seconds, callback):
        self.grid.schedule_call(self.grid.time + delay_seconds, self.index, callback)

    def send(self, target, message):
        self.grid.send_message(self.index, target, message)

    def multicast(self, targets, message):
        for target in list(targets):
            self.send(target, message)

    def is_remote(self, neighbor):
        return False

    def is_node_connected(self, neighbor):
        return True

    def probe_link(self, neighbor):
        pass

    def get_head(self):
        record = SimpleNamespace(level=MAX_LEVEL)
        return SimpleNamespace(number=0, branch_id=0, roster=range(DEVICE_COUNT), record=record)

    def handle_parent_change(self):
        pass

    def start_proposing(self):
        self.grid.created_tree_count += 1

    def stop_proposing(self):
        self.grid.resigned_roots.append(self.index)

    def start_census(self):
        tree_id, sequence = self.position.tree_id, self.waves.sequence + 1
        self._forward_header(WaveHeader(tree_id, self.tree.term, sequence, 1, 0, 0, 0, 0, b""))

    def receive_message(self, source, message):
        handlers = {
            Beacon: self.tree.handle_beacon,
            DetourRequest: self.tree.handle_detour_request,
            PathReply: self.tree.handle_path_reply,
            PathRequest: self.tree.handle_path_request,
            WaveHeader: self._handle_header,
        }
        former_tree_id = self.position.tree_id
        if source in self.tree.links and type(message) in handlers:
            handlers[type(message)](source, message)
        if self.position.tree_id != former_tree_id:
            self.grid.entry_counts[self.position.tree_id] += 1

    def _handle_header(self, source, header):
        if self.tree.admit_wave(source, header):
            self._forward_header(header)

    def _forward_header(self, header):
        self.waves.sequence = header.sequence
        self.multicast(self.waves.children, header)


class Grid:
    """Starts with one tree of term 1, whose root is FIRST_ROOT."""

    def __init__(self, seed, ranks):
        self.time, self.random = 0.0, Random(seed)
        self.created_tree_count, self.resigned_roots, self.entry_counts = 0, [], Counter()
        self._calls, self._call_numbers, self._arrival_times = [], count(), {}
        self.devices = {index: GridDevice(self, index, rank) for index, rank in enumerate(ranks)}
        for index, device in self.devices.items():
            device.tree.start(list_neighbors(index))
        self.run_for(20)
        self.devices[FIRST_ROOT].tree.set_quorum(None)
        self.devices[FIRST_ROOT].start_census()
        self.run_for(20)
        assert self.list_roots() == [FIRST_ROOT]
        self.created_tree_count = 0
        self.entry_counts.clear()

    def schedule_call(self, time, index, callback):
        heapq.heappush(self._calls, (time, next(self._call_numbers), index, callback))

    def send_message(self, source, target, message):
        if target in self.devices:
            # One message in ten needs several retries.
            delay_seconds = HOP_SECONDS * self.random.uniform(
                0, 2 + 8 * (self.random.random() < 0.1)
            )
            time = max(self.time + delay_seconds, self._arrival_times.get((source, target), 0))
            self._arrival_times[source, target] = time
            self.schedule_call(
                time, target, partial(self.devices[target].receive_message, source, message)
            )

    def run_for(self, seconds):
        end_time = self.time + seconds
        while self._calls and self._calls[0][0] <= end_time:
            self.time, _, index, callback = heapq.heappop(self._calls)
            if index in self.devices:
                callback()
        self.time = end_time

    def schedule_contacts(self, seconds):
        """Send a beacon over each link at a random time, as searches and parent changes do."""
        for index, device in self.devices.items():
            for neighbor in device.tree.links:
                time = self.time + self.random.uniform(0, seconds)
                self.schedule_call(time, index, partial(device.tree.send_beacon, neighbor))

    def list_roots(self):
        return [index for index, device in self.devices.items() if device.position.is_root]

    def has_one_tree(self):
        positions = [device.position for device in self.devices.values()]
        attached_count = sum(position.state is ATTACHED for position in positions)
        tree_ids = {position.tree_id for position in positions}
        return len(self.list_roots()) == len(tree_ids) == len(positions) - attached_count == 1


@pytest.mark.parametrize("seed", range(40))
def test_no_device_returns_to_the_tree_of_a_dead_root(seed):
    grid = Grid(seed, Random(seed).sample(range(DEVICE_COUNT), DEVICE_COUNT))
    dead_tree_id = grid.devices.pop(FIRST_ROOT).position.tree_id
    for index in list_neighbors(FIRST_ROOT):
        handle_link_down = partial(grid.devices[index].tree.handle_link_down, FIRST_ROOT)
        grid.schedule_call(grid.time + grid.random.uniform(0, 5), index, handle_link_down)
    for _ in range(15):
        grid.schedule_contacts(CENSUS_SECONDS)
        grid.run_for(CENSUS_SECONDS)
    assert grid.has_one_tree()
    assert grid.entry_counts[dead_tree_id] == 0
    assert grid.created_tree_count <= 4


def split_grid(seed):
    """Return a grid whose root has the worst rank, and the root of a fragment with term 0."""
    grid = Grid(seed, range(DEVICE_COUNT, 0, -1))
    root, orphan = grid.devices[FIRST_ROOT], grid.devices[1]
    root.tree.handle_link_down(orphan.index)
    del orphan.tree.links[FIRST_ROOT]
    orphan.tree.become_root(0)
    grid.run_for(20)
    assert grid.list_roots() == [FIRST_ROOT, orphan.index]
    return grid, root, orphan


@pytest.mark.parametrize("seed", range(40))
def test_a_root_that_has_just_lost_its_term_and_a_fragment_do_not_resign_to_each_other(seed):
    grid, root, _ = split_grid(seed)
    # The root keeps the first column. The trees meet at its far end, and then next to the root.
    grid.devices[DEVICE_COUNT - WIDTH].tree.send_beacon(DEVICE_COUNT - WIDTH + 1)
    grid.run_for(grid.random.uniform(1, 4))
    root.tree.set_quorum((7, 25))
    root.start_census()
    grid.devices[WIDTH + 1].tree.send_beacon(WIDTH)
    for _ in range(10):
        grid.run_for(CENSUS_SECONDS)
        grid.schedule_contacts(CENSUS_SECONDS)
    assert grid.has_one_tree()
    assert FIRST_ROOT not in grid.resigned_roots
    # Reversals that cross can close a loop, whose orphan is a root for a moment.
    assert grid.created_tree_count <= 2


def test_a_root_that_has_long_lacked_a_quorum_resigns_to_a_lower_rank():
    grid, root, orphan = split_grid(0)
    for _ in range(2):
        root.tree.set_quorum((7, 25))
        root.start_census()
        grid.run_for(20)
    grid.schedule_contacts(CENSUS_SECONDS)
    grid.run_for(20)
    assert grid.has_one_tree() and grid.list_roots() == [orphan.index]


def test_on_field_links_a_large_orphan_wins_against_a_single_one_with_a_lower_rank():
    grid = Grid(0, [0, *range(DEVICE_COUNT - 1, 0, -1)])
    del grid.devices[FIRST_ROOT]
    large, single = grid.devices[1], grid.devices[DEVICE_COUNT - 1]
    large.waves.children[2] = replace(large.waves.children[2], device_count=DEVICE_COUNT // 2)
    large.tree.neighbors.spec = replace(large.tree.neighbors.spec, election_rank=5)
    parent = grid.devices[single.position.parent]
    for orphan in (large, single):
        orphan.waves.has_field_links = True
        orphan.position.drop_parent()
        orphan.tree.become_root(0)
        grid.run_for(20)
    parent.tree.send_beacon(single.index)
    grid.run_for(20)
    assert single.position.tree_id == large.position.tree_id and large.position.is_root
