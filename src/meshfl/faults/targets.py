"""What the injector knows about a running fleet: its round, its phases and who holds each role."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Iterable, Sequence
from functools import cached_property
from itertools import accumulate
from random import Random

import numpy as np

from meshfl.admin.placement import Placement
from meshfl.faults.schedule import Phase, Role, Targets
from meshfl.node.changes import format_node_name
from meshfl.protocol.history import Commit, Decide, Entry, Propose, Provision, Save, Start, WaveEnd
from meshfl.report.decided_epochs import build_roster_mask

BRIDGE_COUNT = 3
# Recovery is complete when at most this fraction of the fleet is still unconfirmed.
RECOVERY_TOLERANCE = 0.01


class RegionRoles:
    """Who holds each role in one region, by its own device indexes."""

    def __init__(self, placement: Placement) -> None:
        self.placement = placement
        self.device_count = len(placement.device_ids)
        self.round = 0
        self.proposer = int(placement.election_ranks.argmin())
        self.witness_ids: tuple[str, ...] = ()
        self.indexes = {device_id: i for i, device_id in enumerate(placement.device_ids)}
        self.enrolled_nodes: dict[int, int] = {}
        self.proposals: dict[str, Propose] = {}
        self.decided: Propose | None = None

    def is_voter(self, index: int) -> bool:
        """An enrolled device can be a learner before the roster admits it."""
        if index < self.device_count or self.decided is None:
            return True
        return any(start <= index < stop for start, stop in self.decided.roster)

    @cached_property
    def bridges(self) -> list[int]:
        """The devices with the most descendants per link in the shortest-path tree."""
        root = int(self.placement.election_ranks.argmin())
        order, parents = [root], {root: root}
        for device in order:
            for neighbor in self.placement.get_neighbors(device):
                if neighbor not in parents:
                    parents[neighbor] = device
                    order.append(neighbor)
        descendant_counts: Counter[int] = Counter()
        loads = {}
        for device in reversed(order[1:]):
            descendant_counts[parents[device]] += descendant_counts[device] + 1
            loads[device] = descendant_counts[device] / len(self.placement.get_neighbors(device))
        return sorted(loads, key=loads.__getitem__)[-BRIDGE_COUNT:]


class FleetTracker:
    """Derives triggers and targets from history entries.

    Its device numbers run through the initial indexes of one region after another. The regions'
    enrolled devices follow in turn, so with one region a device's number is its index.
    """

    def __init__(self, placements: Sequence[Placement], random: Random) -> None:
        self._regions = list(map(RegionRoles, placements))
        self._starts = [0, *accumulate(region.device_count for region in self._regions)]
        self.node_count = len(placements[0].node_ranges)
        self.device_count = self._starts[-1]
        # Number of decided epochs in which some cluster completed a round, in the fastest region.
        self.round = 0
        self.phase_counts: Counter[Phase] = Counter()
        self._node_regions = {
            format_node_name(node): number
            for number, placement in enumerate(placements)
            for node in np.unique(placement.device_nodes).tolist()
        }
        self._random = random
        self._unrecovered: set[int] = set()

    @property
    def is_recovered(self) -> bool:
        return len(self._unrecovered) <= RECOVERY_TOLERANCE * self.device_count

    def expect_recovery(self, devices: list[int]) -> None:
        self._unrecovered.update(devices)

    def cancel_recovery(self, device: int) -> None:
        self._unrecovered.discard(device)

    def number_devices(self, region: int, indexes: Iterable[int]) -> list[int]:
        start, size, stride = (
            self._starts[region],
            self._regions[region].device_count,
            len(self._regions),
        )
        first_enrolled = self.device_count + region
        return [start + i if i < size else first_enrolled + (i - size) * stride for i in indexes]

    def locate_device(self, device: int) -> tuple[int, int]:
        """Return the number of the device's region, and its index there."""
        if device < self.device_count:
            region = bisect_right(self._starts, device) - 1
            return region, device - self._starts[region]
        offset, region = divmod(device - self.device_count, len(self._regions))
        return region, self._regions[region].device_count + offset

    def list_initial_devices(self, node: int) -> list[int]:
        region = self._node_regions[format_node_name(node)]
        return self.number_devices(region, self._regions[region].placement.node_ranges[node])

    def observe_entry(self, entry: Entry) -> None:
        # A node that the operator enrolls during a run is no target.
        event, number = entry.event, self._node_regions.get(entry.node, 0)
        region = self._regions[number]
        if isinstance(event, Commit) and event.cluster_id is not None:
            if self._unrecovered:
                voters = filter(region.is_voter, entry.devices)
                self._unrecovered.difference_update(self.number_devices(number, voters))
        elif isinstance(event, WaveEnd) and 2 * event.tree_size > region.device_count:
            region.proposer = entry.devices[0]
            self.phase_counts["bootstrap"] += region.decided is None
        elif isinstance(event, Propose):
            self._observe_proposal(region, entry.devices[0], event)
        elif isinstance(event, Decide) and event.epoch_hash in region.proposals:
            self._observe_decision(number, region.proposals.pop(event.epoch_hash))
        elif isinstance(event, Save):
            region.witness_ids = event.witnesses
        elif isinstance(event, Start) and event.epoch != 0:
            self.phase_counts["recovery"] += 1
        elif isinstance(event, Provision):
            for index, device_id in zip(entry.devices, event.device_ids, strict=True):
                if index >= region.device_count:
                    region.indexes[device_id] = index
                    region.enrolled_nodes[index] = int(entry.node.removeprefix("node-"))

    def _observe_proposal(self, region: RegionRoles, proposer: int, proposal: Propose) -> None:
        region.proposer = proposer
        region.proposals[proposal.epoch_hash] = proposal
        self.phase_counts["commit"] += 1
        if region.decided is None or not region.decided.heads:
            self.phase_counts["bootstrap"] += 1
        elif proposal.partition_hash != region.decided.partition_hash:
            self.phase_counts["repartition"] += 1

    def _observe_decision(self, number: int, proposal: Propose) -> None:
        region = self._regions[number]
        if region.decided is None or proposal.epoch > region.decided.epoch:
            region.decided = proposal
            if self._unrecovered:
                # An initial device outside the roster is revoked, and never recovers.
                revoked = (~build_roster_mask(proposal.roster, region.device_count)).nonzero()[0]
                self._unrecovered.difference_update(self.number_devices(number, revoked.tolist()))
            rounds = [head.round for head in proposal.heads if head.version == proposal.epoch]
            if any(rounds):
                region.round = max(region.round + 1, *rounds)
                self.round = max(self.round, region.round)

    def get_node(self, device: int) -> int:
        number, index = self.locate_device(device)
        region = self._regions[number]
        if index in region.enrolled_nodes:
            return region.enrolled_nodes[index]
        return int(region.placement.get_nodes([index])[0])

    def resolve_devices(self, targets: Targets) -> list[int]:
        groups = [[t] if isinstance(t, int) else self._find_role_devices(t) for t in targets]
        return sorted({device for group in groups for device in group})

    def resolve_nodes(self, groups: tuple[Targets, ...]) -> list[list[int]]:
        """Return disjoint lists of nodes. Random targets draw from the nodes that are left."""
        remaining = list(range(self.node_count))
        resolved: list[list[int]] = [[] for _ in groups]
        requests = [
            (t, nodes) for group, nodes in zip(groups, resolved, strict=True) for t in group
        ]
        for target, nodes in sorted(requests, key=lambda request: request[0] == "random"):
            if isinstance(target, int):
                selected = [target]
            elif target == "all":
                selected = remaining.copy()
            elif target == "random":
                selected = self._random.sample(remaining, min(1, len(remaining)))
            else:
                selected = [self.get_node(device) for device in self._find_role_devices(target)]
            for node in selected:
                if node in remaining:
                    remaining.remove(node)
                    nodes.append(node)
        return resolved

    def _find_role_devices(self, role: Role) -> list[int]:
        """A role is that of a random region."""
        number = self._random.randrange(len(self._regions)) if len(self._regions) > 1 else 0
        region = self._regions[number]
        witnesses = [region.indexes[name] for name in region.witness_ids if name in region.indexes]
        match role:
            # The proposer also finishes each cluster's sum.
            case "proposer" | "aggregator":
                return self.number_devices(number, [region.proposer])
            case "witnesses" if witnesses:
                return self.number_devices(number, witnesses)
            case "witness" if witnesses:
                return self.number_devices(number, [self._random.choice(witnesses)])
            case "bridge" if region.bridges:
                return self.number_devices(number, [self._random.choice(region.bridges)])
            case "all":
                return list(range(self.device_count))
        return [self._random.randrange(self.device_count)]
