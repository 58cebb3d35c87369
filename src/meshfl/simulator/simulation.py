"""Runs hosts on a seeded virtual clock. It contains no protocol logic.

Time advances in conservative windows. No frame arrives sooner than one hop latency after it is
sent, so within a window of that length every node runs independently of the others. Faults are
injected between windows. Window boundaries depend only on event times, so the trace is the same
for any number of worker processes.
"""

import math
from collections.abc import Callable, Sequence
from itertools import count
from operator import attrgetter
from typing import Self

from pyroaring import BitMap

from meshfl.archive.layout import read_model
from meshfl.faults.actions import Action, ReplaceDevice, SetCuts, SetPaused, StartNode, StopNode
from meshfl.faults.injector import FaultInjector
from meshfl.host.host import Host
from meshfl.inspection.wire.messages import Query, QueryResult
from meshfl.node.changes import CertificateRevocation, PolicyChange, format_node_name
from meshfl.protocol.history import Entry
from meshfl.protocol.index_sets import encode_indexes
from meshfl.protocol.policy import Directive, StartGeneration
from meshfl.protocol.settings import DeviceSpec
from meshfl.protocol.status import DeviceStatus
from meshfl.simulator.events import (
    CONTROLLER,
    Enroll,
    Event,
    PostChanges,
    Revoke,
    StartQuery,
    SwitchIncarnation,
)
from meshfl.simulator.network import Network
from meshfl.simulator.outcome import NodeOutcome
from meshfl.simulator.plan import SimulationPlan
from meshfl.simulator.process import SimulatedProcess
from meshfl.simulator.shard import Shard
from meshfl.simulator.signing import ChangeSigner
from meshfl.simulator.store import MemoryStore
from meshfl.simulator.weather import PostWeather
from meshfl.simulator.workers import WorkerPool

# From this size, listeners get the entries of a radio window while the workers run the next one,
# and faults shorten no window. A fault or a condition on the entries can then act one window late.
MIN_DEFERRING_DEVICE_COUNT = 10_000


class RegionOperator:
    """What the simulated operator knows about one region."""

    def __init__(self, plan: SimulationPlan) -> None:
        self.placement = plan.placement
        self.nodes = sorted(set(plan.placement.device_nodes.tolist()))
        # The devices that exist, and those that were replaced.
        self.device_count = len(plan.placement.device_ids)
        self.signer = ChangeSigner(
            plan.placement,
            plan.options.change_batch_seconds,
            plan.options.profile.radio is not None,
        )
        self.revoked_devices = BitMap()
        # When `declare_destroyed` was first called.
        self.new_indexes = count(len(plan.placement.device_ids))
        # The current device at each site whose first device was replaced.
        self.site_devices: dict[int, int] = {}
        self.enrollments: dict[int, Enroll] = {}


class Simulation:
    """A context manager. Leaving it shuts the nodes down and fills `outcomes`.

    An argument named `region` is the number of the region to which a device index belongs.
    """

    def __init__(self, plan: SimulationPlan, *, keep_history: bool = True) -> None:
        placement, options = plan.placement, plan.options
        self.plan = plan
        # Everything before this virtual time has happened.
        self.time = 0.0
        # The history of all nodes in time order; empty unless `keep_history`.
        self.entries: list[Entry] = []
        self.outcomes: dict[int, NodeOutcome] = {}
        self.operators = list(map(RegionOperator, plan.list_regions()))
        # Those of the first region.
        self.revoked_devices = self.operators[0].revoked_devices
        self.signed_changes = self.operators[0].signer.signed_changes
        placements = [operator.placement for operator in self.operators]
        self.injector = FaultInjector(options.faults, placements, options.seed)
        self._signing_deadline = math.inf
        self.entry_listeners: list[Callable[[Entry], object]] = [self.injector.observe_entry]
        self.action_listeners: list[Callable[[Action], None]] = []
        if keep_history:
            self.entry_listeners.append(self.entries.append)
        self._network = Network(placement, options.profile, options.seed, self._send_event)
        self._sequence_numbers = count()
        is_large = len(placement.device_ids) >= MIN_DEFERRING_DEVICE_COUNT
        self._is_large_radio_fleet = is_large and options.profile.radio is not None
        self._replaced_nodes: set[int] = set()
        nodes = range(len(placement.node_ranges))
        worker_count = min(options.worker_count, len(nodes))
        self._shard = WorkerPool(plan, worker_count) if worker_count > 1 else Shard(plan, nodes)
        for node in nodes:
            self.apply_action(StartNode(node))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, *_: object) -> None:
        try:
            if exception_type is None:
                self.outcomes = self._shard.finish_run(self.time)
                self._publish_entries()
        finally:
            self._shard.close()

    @property
    def device_count(self) -> int:
        return sum(operator.device_count for operator in self.operators)

    def get_hosts(self) -> dict[int, Host]:
        """Return the host of each running node, for inspection. Needs a `worker_count` of 1."""
        return {node: process.host for node, process in self._get_processes().items()}

    def start_query(self, index: int, query: Query, region: int = 0) -> list[QueryResult]:
        """Query the mesh through the running device `index`. Needs a `worker_count` of 1.

        Return a list to which the results of that device's queries are appended.
        """
        node = int(self.operators[region].placement.get_nodes([index])[0])
        self._send_event(self.time, node, StartQuery(index, query))
        return self._get_processes()[node].query_results.setdefault(index, [])

    def post_weather(self, post: PostWeather, region: int = 0) -> None:
        node = int(self.operators[region].placement.get_nodes([post.index])[0])
        self._send_event(self.time, node, post)

    def get_statuses(self, region: int = 0) -> dict[int, DeviceStatus]:
        """Return the status of each running device. Needs a `worker_count` of 1."""
        return {
            index: status
            for node, host in self.get_hosts().items()
            if self.plan.node_regions[node] == region
            for index in host.specs
            if (status := host.get_status(index)) is not None
        }

    def read_model(self, model_hash: str) -> bytes | None:
        """Return the model with a hexadecimal hash from the disks of a finished simulation."""
        stores = (MemoryStore(outcome.disk_images[-1].rows) for outcome in self.outcomes.values())
        models = (read_model(store, bytes.fromhex(model_hash)) for store in stores)
        return next(filter(None, models), None)

    def run_for(self, seconds: float) -> None:
        self.run_until(lambda: False, seconds)

    def run_until(self, condition: Callable[[], bool], timeout_seconds: float = math.inf) -> bool:
        """Return whether `condition`, tested after each window, held within the virtual timeout."""
        end_time = self.time + timeout_seconds
        while not (is_met := condition()):
            if self.time >= end_time or not self._run_window(end_time):
                break
        if self._is_large_radio_fleet and self.time:
            self._publish_entries()
            return is_met or condition()
        return is_met

    def record_traffic(self) -> None:
        """Have every running host add a Traffic entry to the history."""
        self._shard.record_traffic(self.time)
        self._publish_entries()

    def apply_action(self, action: Action) -> None:
        """Perform `action` at the current virtual time."""
        if isinstance(action, SetCuts):
            self._network.set_cuts(action.blocked_pairs, self.time)
        elif isinstance(action, ReplaceDevice):
            self._replace_device(action.site, action.region)
        else:
            self._send_event(self.time, action.node, action)
            if isinstance(action, StartNode | StopNode | SetPaused):
                self._network.update_node(action, self.time)
        for listener in self.action_listeners:
            listener(action)

    def enroll_device(self, site: int, region: int = 0) -> int:
        """Add a device with the node, neighbors and readings of the one at `site`.

        Return its index. A site is the mesh position of one of the initial device indexes.
        """
        operator = self.operators[region]
        placement, devices = operator.placement, operator.site_devices
        index, neighbor_sites = next(operator.new_indexes), placement.get_neighbors(site)
        neighbors = tuple(devices.get(neighbor, neighbor) for neighbor in neighbor_sites)
        # An enrolled device is ranked after all others, as on a real fleet.
        site_id = placement.device_ids[site]
        zone = placement.weather_zones.get(site_id, "")
        spec = DeviceSpec(index, f"{site_id}+{index}", neighbors, index, weather_zone=zone)
        nodes = placement.get_nodes([site, *neighbor_sites]).tolist()
        operator.enrollments[index] = Enroll(nodes[0], devices.get(site, site), spec)
        for node in sorted(set(nodes)):
            self._send_event(self.time, node, operator.enrollments[index])
        operator.device_count += 1
        return index

    def revoke_device(self, index: int, nodes: Sequence[int] = (), region: int = 0) -> None:
        """Tell `nodes`, or else all nodes, as an operator would who reaches all sides of a cut."""
        for node in nodes or self.operators[region].nodes:
            self._send_event(self.time, node, Revoke(index))
        self.operators[region].device_count -= 1
        self.operators[region].revoked_devices.add(index)

    def switch_incarnation(self, node: int, is_copy: bool = False) -> None:
        """Replace `node`, or on later calls switch between its old and its new process.

        No node refuses the old one, as if it were behind relays that lack the signed change.
        With `is_copy`, nothing is signed, and the new process starts on a copy of the old disk.
        """
        operator = self.operators[self.plan.node_regions[node]]
        if not is_copy and node not in self._replaced_nodes:
            self._replaced_nodes.add(node)
            name, devices = format_node_name(node), operator.placement.node_ranges[node]
            change = CertificateRevocation(0, name, 1, True, devices=encode_indexes(devices))
            operator.signer.sign_change(change)
        self._send_event(self.time, node, SwitchIncarnation(is_copy))
        self._network.update_node(StartNode(node), self.time)
        self.post_changes(node)

    def issue_directive(self, node: int, directive: Directive) -> None:
        """Sign `directive`, and post all changes so far to `node`, which ignores them if down."""
        self.operators[self.plan.node_regions[node]].signer.sign_change(PolicyChange(0, directive))
        self.post_changes(node)

    def post_changes(self, node: int) -> None:
        signer = self.operators[self.plan.node_regions[node]].signer
        self._send_event(self.time, node, PostChanges(signer.signed_changes.copy()))

    def declare_destroyed(self, node: int, indexes: Sequence[int], first_epoch: int) -> None:
        """Post to `node` what `meshfl recover --destroyed` signs."""
        operator = self.operators[self.plan.node_regions[node]]
        operator.signer.sign_revocation(indexes)
        operator.device_count -= len(BitMap(indexes) - operator.revoked_devices)
        operator.revoked_devices.update(indexes)
        self.issue_directive(node, StartGeneration(first_epoch))

    def _get_processes(self) -> dict[int, SimulatedProcess]:
        if not isinstance(self._shard, Shard):
            raise ValueError("the hosts run in worker processes; set worker_count to 1")
        return {n: node.process for n, node in self._shard.nodes.items() if node.process}

    def _run_window(self, end_time: float) -> bool:
        """Return False if nothing can happen any more."""
        is_deferring = self._is_large_radio_fleet and self.time > 0
        actions = self.injector.take_actions(self.time)
        if actions and is_deferring:
            # Listeners get an action after the entries that precede it.
            self._publish_entries()
        for action in actions:
            self.apply_action(action)
        if self._signing_deadline <= self.time:
            for operator in self.operators:
                if operator.signer.deadline <= self.time:
                    self._publish_replacements(operator)
            self._signing_deadline = min(operator.signer.deadline for operator in self.operators)
        self._network.advance(self.time)
        hop_seconds = self.plan.options.profile.hop_seconds
        end_time = min(
            end_time,
            self._shard.next_time + hop_seconds,
            self._network.next_deadline,
            max(self.injector.next_deadline, self.time + is_deferring * hop_seconds),
            self._signing_deadline,
        )
        if end_time == math.inf:
            return False
        self._shard.run_window(end_time, self._publish_entries if is_deferring else None)
        self.time = end_time
        if not is_deferring:
            self._publish_entries()
        return True

    def _publish_entries(self) -> None:
        for entry in sorted(self._shard.take_entries(), key=attrgetter("time", "node")):
            for listener in self.entry_listeners:
                listener(entry)

    def _send_event(self, time: float, node: int, event: Event) -> None:
        self._shard.add_event((time, CONTROLLER, next(self._sequence_numbers), node, event))

    def _replace_device(self, site: int, region: int) -> None:
        operator = self.operators[region]
        retired_index = operator.site_devices.get(site, site)
        index = operator.site_devices[site] = self.enroll_device(site, region)
        if self.plan.options.change_batch_seconds is None:
            self.revoke_device(retired_index, region=region)
        else:
            self.revoke_device(retired_index, [operator.enrollments[index].node], region)
            operator.signer.add_replacement(
                retired_index, operator.enrollments[index].spec, self.time
            )
            self._signing_deadline = min(self._signing_deadline, operator.signer.deadline)

    def _publish_replacements(self, operator: RegionOperator) -> None:
        """Each new device brings the changes, and the operator posts them to the first node."""
        directories = operator.signer.sign_replacements()
        changes = operator.signer.signed_changes.copy()
        for index, signed_bodies in directories.items():
            post = PostChanges(changes, index, signed_bodies)
            self._send_event(self.time, operator.enrollments[index].node, post)
        own_bodies = [bodies[0] for bodies in directories.values() if bodies]
        self._send_event(self.time, operator.nodes[0], PostChanges(changes, None, own_bodies))
