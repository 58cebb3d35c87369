"""Ranks the possible parents on field links by path cost, as RPL does (RFC 6719).

A path's cost is the sum of its links' measured costs, so it grows with both loss and depth. Each
beacon, path reply and census states the sender's. Contacting a neighbor costs a handshake, so a
device estimates what it has not measured, and there the planned uplinks serve as a hint.
"""

import math
from collections.abc import Container, Sequence

from meshfl.mesh.link_quality import HALF_LIFE_SECONDS, HOP_COST, LOSSY_COST, RETRY_COST
from meshfl.mesh.neighbors import CANDIDATE_BATCH_SIZE, Neighbors
from meshfl.mesh.position import ATTACHED
from meshfl.mesh.waves import Waves
from meshfl.protocol.effects import Port
from meshfl.protocol.round_messages import Census
from meshfl.protocol.settings import DeviceSpec

UNUSED_LINK_COST = 2 * HOP_COST


class FieldNeighbors(Neighbors):
    __slots__ = ("_parent_path_cost", "_path_costs", "_port", "_unused_link_cost")

    def __init__(self, spec: DeviceSpec, waves: Waves, port: Port) -> None:
        super().__init__(spec, waves)
        self._port = port
        # By neighbor, the newest cost that it stated in this tree, and the time of that.
        self._path_costs: dict[int, tuple[int, float]] = {}
        self._parent_path_cost = 0
        self._unused_link_cost = UNUSED_LINK_COST

    def list_uplinks(self) -> Sequence[int]:
        """Return the cheapest, and among equals a sampled one: the others may be dead.

        If it is silent, the others are solicited together.
        """
        is_sampled = self._port.is_link_sampled
        uplinks = self.spec.uplinks or ()
        return sorted(uplinks, key=lambda n: (self._estimate_link_cost(n), not is_sampled(n)))[:1]

    def review_samples(self) -> None:
        """An unused link is expected to cost the mean of the sampled ones and UNUSED_LINK_COST.

        So a device whose links are all lossy does not search for a better one.
        """
        costs = [
            min(self._port.compute_link_cost(n) or 0, RETRY_COST) for n in self._list_sampled()
        ]
        mean_cost = (UNUSED_LINK_COST + sum(costs)) // (1 + len(costs))
        self._unused_link_cost = max(UNUSED_LINK_COST, mean_cost)

    def may_sample(self) -> bool:
        """A larger subtree justifies more handshakes: a leaf has 3, and a doubling adds one."""
        max_count = CANDIDATE_BATCH_SIZE + math.log2(max(1, self._waves.measure_subtree()[0]))
        return len(self._list_sampled()) < int(max_count)

    def record_path_cost(self, neighbor: int, path_cost: int) -> None:
        self._path_costs[neighbor] = path_cost, self._port.get_time()

    def enter_tree(self, parent: int, path_cost: int) -> None:
        self._path_costs.clear()
        self.record_path_cost(parent, path_cost)

    def has_unstable_link(self, neighbor: int) -> bool:
        """Return whether the link costs more than two stalls do."""
        return (self._port.compute_link_cost(neighbor) or 0) > 2 * RETRY_COST

    def has_lossy_link(self, neighbor: int) -> bool:
        return (self._port.compute_link_cost(neighbor) or 0) >= LOSSY_COST

    def compute_path_cost(self) -> int:
        position = self._waves.position
        if position.is_root:
            return 0
        link_cost = self._port.compute_link_cost(position.parent) or HOP_COST
        return self._get_parent_path_cost() + link_cost

    def compute_max_path_cost(self, candidate: int) -> int:
        """A move must gain a hop."""
        cost = self.compute_path_cost() - self._get_plan_bonus(self._waves.position.parent)
        return cost - HOP_COST - self._estimate_link_cost(candidate)

    def forward_path_cost(self, census: Census) -> Census:
        self.record_path_cost(self._waves.position.parent, census.path_cost)
        return Census(census.header, self.compute_path_cost())

    def list_candidates(
        self, excluded: tuple[int, ...], max_count: int = CANDIDATE_BATCH_SIZE
    ) -> list[int]:
        candidates = super().list_candidates(excluded)
        candidates.sort(key=lambda c: self._estimate_path_cost(c) + self._estimate_link_cost(c))
        return candidates[:max_count]

    def list_better_parents(self, excluded: tuple[int, ...]) -> list[int]:
        if self._waves.position.state is not ATTACHED:
            return []
        candidates = self.list_candidates((self._waves.position.parent, *excluded))
        return [
            c for c in candidates if self._estimate_path_cost(c) <= self.compute_max_path_cost(c)
        ]

    def choose_absent(
        self, absent_bounds: Sequence[int], draw: int, required: Container[int]
    ) -> list[int]:
        """Return one absent neighbor whose link is up, and the `required` ones."""
        absent = super().choose_absent(absent_bounds, draw, required)
        return [link for link in absent if link in required or link == absent[draw % len(absent)]]

    def _list_sampled(self) -> list[int]:
        return list(filter(self._port.is_link_sampled, self.links))

    def _get_parent_path_cost(self) -> int:
        """An orphan keeps that of its former parent."""
        if stated := self._path_costs.get(self._waves.position.parent):
            self._parent_path_cost = stated[0]
        return self._parent_path_cost

    def _estimate_path_cost(self, neighbor: int) -> int:
        cost, time = self._path_costs.get(neighbor, (0, None))
        if time is not None and self._port.get_time() < time + HALF_LIFE_SECONDS / 2:
            return cost
        return self._get_parent_path_cost() + (0 if self._get_plan_bonus(neighbor) else HOP_COST)

    def _estimate_link_cost(self, neighbor: int) -> int:
        """Include the plan's bonus."""
        cost = self._port.compute_link_cost(neighbor) or self._unused_link_cost
        return cost - self._get_plan_bonus(neighbor)

    def _get_plan_bonus(self, neighbor: int) -> int:
        """Devices return to the plan's balanced load if nothing else differs."""
        uplinks = self.spec.uplinks or ()
        return HOP_COST * ((neighbor in uplinks) + (neighbor in uplinks[:1]))
