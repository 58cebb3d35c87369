"""What the injector knows about a running fleet: its round, its phases and who holds each role."""

from collections import Counter
from functools import cached_property
from random import Random

from meshfl.admin.placement import Placement
from meshfl.faults.schedule import Phase, Role, Targets
from meshfl.protocol.history import Commit, Decide, Entry, Propose, Provision, Save, Start, WaveEnd
from meshfl.report.decided_epochs import build_roster_mask

BRIDGE_COUNT = 3
# Recovery is complete when at most this fraction of the fleet is still unconfirmed.
RECOVERY_TOLERANCE = 0.01


class FleetTracker:
    """Derives triggers and targets from history entries."""

    def __init__(self, placement: Placement, random: Random) -> None:
        self.node_count = len(placement.node_ranges)
        self.device_count = len(placement.device_ids)
        # Number of decided epochs in which some cluster completed a round.
        self.round = 0
        self.phase_counts: Counter[Phase] = Counter()
        self._placement = placement
        self._random = random
        self._proposer = int(placement.election_ranks.argmin())
        self._witness_ids: tuple[str, ...] = ()
        self._indexes = {device_id: i for i, device_id in enumerate(placement.device_ids)}
        self._enrolled_nodes: dict[int, int] = {}
        self._proposals: dict[str, Propose] = {}
        self._decided: Propose | None = None
        self._unrecovered: set[int] = set()

    @property
    def is_recovered(self) -> bool:
        return len(self._unrecovered) <= RECOVERY_TOLERANCE * self.device_count

    def expect_recovery(self, devices: list[int]) -> None:
        self._unrecovered.update(devices)

    def cancel_recovery(self, device: int) -> None:
        self._unrecovered.discard(device)

    def observe_entry(self, entry: Entry) -> None:
        event = entry.event
        if isinstance(event, Commit) and event.cluster_id is not None:
            self._unrecovered.difference_update(entry.devices)
        elif isinstance(event, WaveEnd) and 2 * event.tree_size > self.device_count:
            self._proposer = entry.devices[0]
            self.phase_counts["bootstrap"] += self._decided is None
        elif isinstance(event, Propose):
            self._observe_proposal(entry.devices[0], event)
        elif isinstance(event, Decide) and event.epoch_hash in self._proposals:
            self._observe_decision(self._proposals.pop(event.epoch_hash))
        elif isinstance(event, Save):
            self._witness_ids = event.witnesses
        elif isinstance(event, Start) and event.epoch != 0:
            self.phase_counts["recovery"] += 1
        elif isinstance(event, Provision):
            for index, device_id in zip(entry.devices, event.device_ids, strict=True):
                if index >= self.device_count:
                    self._indexes[device_id] = index
                    self._enrolled_nodes[index] = int(entry.node.removeprefix("node-"))

    def _observe_proposal(self, proposer: int, proposal: Propose) -> None:
        self._proposer = proposer
        self._proposals[proposal.epoch_hash] = proposal
        self.phase_counts["commit"] += 1
        if self._decided is None or not self._decided.heads:
            self.phase_counts["bootstrap"] += 1
        elif proposal.partition_hash != self._decided.partition_hash:
            self.phase_counts["repartition"] += 1

    def _observe_decision(self, proposal: Propose) -> None:
        if self._decided is None or proposal.epoch > self._decided.epoch:
            self._decided = proposal
            if self._unrecovered:
                # An initial device outside the roster is revoked, and never recovers.
                is_in_roster = build_roster_mask(proposal.roster, self.device_count)
                self._unrecovered.difference_update((~is_in_roster).nonzero()[0].tolist())
            rounds = [head.round for head in proposal.heads if head.version == proposal.epoch]
            if any(rounds):
                self.round = max(self.round + 1, *rounds)

    def get_node(self, device: int) -> int:
        if device in self._enrolled_nodes:
            return self._enrolled_nodes[device]
        return int(self._placement.get_nodes([device])[0])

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
        witnesses = [self._indexes[name] for name in self._witness_ids if name in self._indexes]
        match role:
            # The proposer also finishes each cluster's sum.
            case "proposer" | "aggregator":
                return [self._proposer]
            case "witnesses" if witnesses:
                return witnesses
            case "witness" if witnesses:
                return [self._random.choice(witnesses)]
            case "bridge" if self._bridges:
                return [self._random.choice(self._bridges)]
            case "all":
                return list(range(self.device_count))
        return [self._random.randrange(self.device_count)]

    @cached_property
    def _bridges(self) -> list[int]:
        """The devices with the most descendants per link in the shortest-path tree."""
        root = int(self._placement.election_ranks.argmin())
        order, parents = [root], {root: root}
        for device in order:
            for neighbor in self._placement.get_neighbors(device):
                if neighbor not in parents:
                    parents[neighbor] = device
                    order.append(neighbor)
        descendant_counts: Counter[int] = Counter()
        loads = {}
        for device in reversed(order[1:]):
            descendant_counts[parents[device]] += descendant_counts[device] + 1
            loads[device] = descendant_counts[device] / len(self._placement.get_neighbors(device))
        return sorted(loads, key=loads.__getitem__)[-BRIDGE_COUNT:]
