"""The root's record of the voters that do not answer its waves. Each time in it is a true bound.

For example, a device answers a wave that starts at 10 s, and misses the next, which ends at 25 s.
At 100 s it has been absent for 75 to 90 s. A root that took over at 50 s knows only "at least
50 s". The record is in memory, and no protocol decision reads it.
"""

import math
from collections.abc import Callable, Iterable
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from meshfl.inspection.wire.messages import (
    MAX_ABSENCE_AGE_SECONDS,
    AbsenceBounds,
    AbsencePage,
    QueryFailure,
)
from meshfl.protocol.frames import MAX_PART_BYTES, encode_message
from meshfl.protocol.index_runs import decode_runs, encode_runs
from meshfl.protocol.settings import MAX_DEVICE_COUNT

# Each costs a wave one bitmap operation. Beyond this, two groups merge, which widens their bounds.
MAX_GROUP_COUNT = 32
# Bounds the CPU time of a page to a few milliseconds, and its JSON to 400 kB.
MAX_PAGE_DEVICE_COUNT = 4096
# A tree without a majority is final once it has not grown by this factor for this long. The time
# covers a search on field links, and the 10 s in which an orphan gives up on its dead parent.
MIN_GROWTH_FACTOR, SETTLING_SECONDS = 1.01, 15.0


class _Group(NamedTuple):
    devices: AbstractBitMap
    # Each device's last counted answer lies between these times. The first may be -inf.
    earliest_time: float
    latest_time: float
    # The lowest `latest_time` of the groups that it was merged from.
    first_latest_time: float


class AbsenceLog:
    def __init__(
        self,
        request_census: Callable[[], None] = lambda: None,
        request_recount: Callable[[], bool] = lambda: False,
    ) -> None:
        """`request_recount` returns whether newer routes and absences will follow soon."""
        self._request_census, self.request_recount = request_census, request_recount
        # Those without an upper bound come first. Each kind is by ascending `latest_time`.
        self._groups: list[_Group] = []
        self._absent: AbstractBitMap = BitMap()
        # Of the newest wave.
        self._present: AbstractBitMap = BitMap()
        self._start_time = -math.inf
        self._end_time: float | None = None
        self._has_quorum = self._has_majority = False
        # Without a majority: the present devices at the last growth, and when that is final.
        self._minority_count, self._settled_time = -1, -math.inf

    def add_wave(
        self,
        roster: AbstractBitMap,
        present: AbstractBitMap,
        start_time: float,
        end_time: float,
        *,
        has_quorum: bool,
    ) -> None:
        absent = roster - present
        if absent != self._absent:
            added = absent - self._absent
            groups = [group._replace(devices=group.devices & absent) for group in self._groups]
            groups.append(_Group(added - self._present, -math.inf, end_time, end_time))
            groups.append(_Group(added & self._present, self._start_time, end_time, end_time))
            self._groups = sorted(
                (group for group in groups if group.devices), key=_has_upper_bound
            )
            while len(self._groups) > MAX_GROUP_COUNT:
                self._merge_groups(end_time)
        self._absent, self._present, self._has_quorum = absent, present, has_quorum
        self._start_time, self._end_time = start_time, end_time
        self._has_majority = 2 * len(absent) < len(roster)
        if self._has_majority:
            self._minority_count, self._settled_time = -1, -math.inf
        elif len(present) > MIN_GROWTH_FACTOR * self._minority_count:
            self._minority_count, self._settled_time = len(present), end_time + SETTLING_SECONDS

    def poll_new_page(
        self, start_index: int, min_start_time: float, now: float
    ) -> AbsencePage | QueryFailure | None:
        """Request a census and return None, until a wave from `min_start_time` on has ended.

        The first waves after the death of a root or a relay count only a part of the tree. So a
        wave without a majority must also have started after the tree has settled.
        """
        min_start_time = max(min_start_time, self._settled_time)
        if self._start_time < min_start_time:
            if now >= min_start_time:
                self._request_census()
            return None
        page = self.build_page(start_index, now)
        is_page = isinstance(page, AbsencePage)
        return replace(page, has_majority=self._has_majority) if is_page else page

    def select_unconfirmed(self, indexes: Iterable[int], now: float) -> list[int]:
        """Return those that the newest wave has counted, if that is MAX_ABSENCE_AGE_SECONDS old."""
        if self._end_time is None or now - self._end_time < MAX_ABSENCE_AGE_SECONDS:
            return []
        return [index for index in indexes if index in self._present]

    def explain_absence(self, index: int, now: float) -> QueryFailure | None:
        """Return None if device `index` answered the newest wave, or if no wave has ended."""
        if self._end_time is None or index in self._present:
            return None
        for group in self._groups:
            if index in group.devices:
                return QueryFailure("absent", bounds=_compute_bounds(group, now))
        return QueryFailure("unknown")

    def build_page(self, start_index: int, now: float) -> AbsencePage | QueryFailure:
        """Return as many absent voters from `start_index` on as fit into about one datagram."""
        if self._end_time is None:
            return QueryFailure("no_route")
        if not self._has_quorum and now - self._end_time >= MAX_ABSENCE_AGE_SECONDS:
            self._request_census()
        skipped_count = self._absent.rank(start_index - 1) if start_index else 0
        device_count = min(len(self._absent) - skipped_count, MAX_PAGE_DEVICE_COUNT)
        while True:
            stop = skipped_count + device_count
            selected = self._absent[skipped_count:stop]
            parts = ((group, BitMap(group.devices & selected)) for group in self._groups)
            page = AbsencePage(
                tuple((_compute_bounds(g, now), encode_runs(part)) for g, part in parts if part),
                self._absent[stop] if stop < len(self._absent) else None,
                int(now - self._end_time),
                self._has_quorum,
            )
            if len(encode_message(page)) <= MAX_PART_BYTES:
                return page
            device_count //= 2

    def _merge_groups(self, now: float) -> None:
        """Merge the two adjacent groups whose union has the smallest ratio of its ages."""
        ratios = [
            (1 + now - older.first_latest_time) / (1 + now - newer.latest_time)
            if _has_upper_bound(older) == _has_upper_bound(newer)
            else math.inf
            for older, newer in pairwise(self._groups)
        ]
        index = ratios.index(min(ratios))
        older, newer = self._groups[index : index + 2]
        merged = older._replace(
            devices=older.devices | newer.devices, latest_time=newer.latest_time
        )
        self._groups[index : index + 2] = [merged]


def _has_upper_bound(group: _Group) -> bool:
    return group.earliest_time > -math.inf


def _compute_bounds(group: _Group, now: float) -> AbsenceBounds:
    max_seconds = math.ceil(now - group.earliest_time) if _has_upper_bound(group) else None
    return AbsenceBounds(int(now - group.latest_time), max_seconds)


def decode_page(page: AbsencePage) -> dict[int, AbsenceBounds]:
    """Return the bounds by ascending device index. Raise ValueError if `page` is malformed."""
    bounds_by_index: dict[int, AbsenceBounds] = {}
    for bounds, encoded in page.groups:
        indexes = decode_runs(encoded, MAX_DEVICE_COUNT)
        if len(bounds_by_index) + len(indexes) > MAX_PAGE_DEVICE_COUNT:
            raise ValueError(f"a page has more than {MAX_PAGE_DEVICE_COUNT} devices")
        bounds_by_index |= dict.fromkeys(indexes, bounds)
    return dict(sorted(bounds_by_index.items()))
