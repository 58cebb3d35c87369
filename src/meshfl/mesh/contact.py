"""Tries each field link that may lead to a missing device, until the neighbor answers.

An idle field link is silent, so nothing else would use it. A link may lead to a missing device if:

- This device has restarted, and the link was in its tree at its last write, or its disk is blank.
  The neighbor may wait for a parent that has forgotten it. One pass suffices: a child that it
  misses sends keepalives before the next regular round, and is listed after an early one.
- It is *required*: a signed change has created it, so the neighbor may know neither the link nor
  this address. It forgets both with its disk, so the link is tried after each round of silence. So
  is a link that was down after the round interval had fallen, which the neighbor may not know.
  Each attempt on a link that is down can cost handshakes, so it gets at most one per round.
- A census has listed the neighbor as absent. A root does so while it has no quorum, and after a
  round that preceded its announced time; at first, only the devices that are newly absent.

A *pass* contacts each such neighbor once, in batches. The delay between batches backs off with each
pass, but a pass never outlasts a round interval. Waves and changes of tree do not interrupt it.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from functools import partial

from meshfl.mesh.backoff import Backoff
from meshfl.mesh.monitor import MAX_POLL_SECONDS, PROBE_SECONDS
from meshfl.mesh.neighbors import CANDIDATE_BATCH_SIZE, Neighbors, is_absent
from meshfl.protocol.effects import Port
from meshfl.protocol.settings import MAX_DEVICE_COUNT

# Exceeds the first 3 pauses of a root without a quorum, in which ordinary elections end.
MIN_BATCH_DELAY_SECONDS = 10.0
# The link layer needs this long to give up on one contact, so a shorter pass would gain nothing.
MIN_PASS_SECONDS = 10.0
# Of the round interval. During a rollout, the quorum runs 2 rounds in that time.
SEARCH_PASS_SHARE = 0.5


class NeighborContact:
    __slots__ = (
        "_absent_bounds",
        "_announcement_time",
        "_attempt_times",
        "_backoff",
        "_batch_time",
        "_census_time",
        "_contacted",
        "_get_round_interval",
        "_has_quorum",
        "_neighbors",
        "_port",
        "_required",
        "_send_beacon",
        "_uninformed",
    )

    def __init__(
        self,
        port: Port,
        neighbors: Neighbors,
        send_beacon: Callable[[int], None],
        get_round_interval: Callable[[], float],
    ) -> None:
        self._port = port
        self._neighbors = neighbors
        self._send_beacon = send_beacon
        self._get_round_interval = get_round_interval
        self._required: set[int] = set()
        # By required neighbor, when it was last contacted.
        self._attempt_times: dict[int, float] = {}
        # The neighbors that are yet to be told of a restart or a lower round interval, unless they
        # are heard after `_announcement_time`.
        self._uninformed: set[int] = set()
        self._announcement_time = -math.inf
        # From the newest census that listed absent devices; empty once that search has ended.
        self._absent_bounds: Sequence[int] = ()
        self._census_time, self._has_quorum = -math.inf, False
        # In the current pass.
        self._contacted: set[int] = set()
        self._backoff = Backoff(MIN_BATCH_DELAY_SECONDS)
        # Infinite while no batch is scheduled.
        self._batch_time = math.inf

    def announce_restart(self, former_links: Iterable[int] | None = None) -> None:
        """Contact the neighbors among `former_links`, or all if those are unknown."""
        links = self._neighbors.links.keys()
        self._uninformed.update(links if former_links is None else links & former_links)
        self._announcement_time = self._port.get_time()
        self._start_pass(PROBE_SECONDS)

    def require_links(self, neighbors: Iterable[int]) -> None:
        if added := set(neighbors) - self._required:
            self._required |= added
            self._start_pass(PROBE_SECONDS)

    def handle_link_down(self, neighbor: int) -> None:
        if neighbor in self._required and self._batch_time == math.inf:
            self._schedule_batch(self._compute_pass_seconds())

    def search_absent(self, absent_bounds: Sequence[int], *, has_quorum: bool) -> None:
        """With a quorum, one pass suffices: the absent devices probe after their pause.

        A list that names this device predates its join, and probably that of its neighbors. It
        serves only a device without a quorum that has no other list for the time of a pass.
        """
        is_stale = self._is_stale(absent_bounds)
        if is_stale and (has_quorum or self._absent_bounds):
            return
        is_new = not self._absent_bounds or self._has_quorum != has_quorum
        is_new |= self._is_stale(self._absent_bounds)
        self._absent_bounds, self._has_quorum = absent_bounds, has_quorum
        self._census_time = self._port.get_time()
        if is_stale:
            self._start_pass(self._compute_pass_seconds())
        elif is_new:
            self._start_pass(PROBE_SECONDS if has_quorum else MIN_BATCH_DELAY_SECONDS)
        elif self._batch_time == math.inf:
            self._schedule_batch(MIN_BATCH_DELAY_SECONDS)

    def handle_quorum(self) -> None:
        if not self._has_quorum:
            self._absent_bounds = ()

    def _is_stale(self, absent_bounds: Sequence[int]) -> bool:
        is_selective = tuple(absent_bounds) != (0, MAX_DEVICE_COUNT)
        return is_selective and is_absent(absent_bounds, self._port.index)

    def _start_pass(self, delay_seconds: float) -> None:
        self._contacted.clear()
        self._backoff.reset_delay()
        self._schedule_batch(delay_seconds)

    def _schedule_batch(self, delay_seconds: float) -> None:
        if (batch_time := self._port.get_time() + delay_seconds) < self._batch_time:
            self._batch_time = batch_time
            self._port.call_later(delay_seconds, partial(self._contact_batch, batch_time))

    def _compute_pass_seconds(self) -> float:
        share = SEARCH_PASS_SHARE if self._absent_bounds else 1
        return max(MIN_PASS_SECONDS, share * self._get_round_interval())

    def _list_targets(self) -> list[int]:
        port, links = self._port, self._neighbors.links
        age_seconds = port.get_time() - self._census_time
        absent = self._neighbors.list_absent(self._absent_bounds, port.index, self._required)
        min_silences = dict.fromkeys(absent, age_seconds)
        others = self._required | self._uninformed
        idle_seconds = self._compute_pass_seconds() - PROBE_SECONDS
        announcement_seconds = port.get_time() - self._announcement_time
        for neighbor in sorted(others, key=lambda neighbor: hash((neighbor, port.index))):
            attempt_seconds = port.get_time() - self._attempt_times.get(neighbor, -math.inf)
            if attempt_seconds < idle_seconds and neighbor not in self._uninformed:
                continue
            seconds = idle_seconds if neighbor in self._required else announcement_seconds
            min_silences[neighbor] = min(seconds, min_silences.get(neighbor, math.inf))
        return [
            neighbor
            for neighbor, min_seconds in min_silences.items()
            if neighbor not in links or port.get_silence_seconds(neighbor) >= min_seconds
        ]

    def _contact_batch(self, batch_time: float) -> None:
        if batch_time != self._batch_time:
            return
        self._batch_time, targets = math.inf, self._list_targets()
        remaining = [neighbor for neighbor in targets if neighbor not in self._contacted]
        for neighbor in remaining[:CANDIDATE_BATCH_SIZE]:
            self._contacted.add(neighbor)
            self._uninformed.discard(neighbor)
            self._contact_neighbor(neighbor)
        if len(remaining) <= CANDIDATE_BATCH_SIZE:
            self._contacted.clear()
            self._uninformed.clear()
            if self._has_quorum:
                self._absent_bounds = ()
            ceiling = MAX_POLL_SECONDS if self._absent_bounds else self._compute_pass_seconds()
            self._backoff.take_delay(ceiling)
        if batch_count := math.ceil(len(self._required.union(targets)) / CANDIDATE_BATCH_SIZE):
            max_seconds = self._compute_pass_seconds() / batch_count
            self._schedule_batch(min(self._backoff.delay_seconds, max_seconds))

    def _contact_neighbor(self, neighbor: int) -> None:
        if neighbor in self._required:
            self._attempt_times[neighbor] = self._port.get_time()
        if neighbor in self._neighbors.links:
            self._send_beacon(neighbor)
        else:
            self._port.probe_link(neighbor)
