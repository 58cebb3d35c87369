"""Encodes the ranges of absent indexes in a census, as their starts and stops in order.

For example, the bounds (2, 5, 6, MAX_DEVICE_COUNT) list all indexes except 0, 1 and 5. A list of
over MAX_ABSENT_RANGES ranges needs RUNS_LEVEL, and takes about 1.3 bytes per range instead of 10.
"""

from functools import lru_cache

from pyroaring import BitMap

from meshfl.protocol.index_runs import decode_runs, encode_runs
from meshfl.protocol.mesh_messages import MAX_ABSENT_RANGES, CensusPlan
from meshfl.protocol.settings import MAX_DEVICE_COUNT

RUNS_LEVEL = 2


def list_absent_ranges(present: BitMap) -> list[tuple[int, int]]:
    bounds = [0, *(present ^ present.shift(1)), MAX_DEVICE_COUNT]
    return [pair for pair in zip(bounds[::2], bounds[1::2], strict=True) if pair[0] < pair[1]]


def build_census_plan(pause_seconds: int, wake_stride: int, bounds: tuple[int, ...]) -> CensusPlan:
    if len(bounds) <= 2 * MAX_ABSENT_RANGES:
        return CensusPlan(pause_seconds, wake_stride, bounds)
    present = BitMap()
    for start, stop in zip((0, *bounds[1::2]), (*bounds[::2], MAX_DEVICE_COUNT), strict=True):
        present.add_range(start, stop)
    return CensusPlan(pause_seconds, wake_stride, (), encode_runs(present))


def decode_absent_bounds(plan: CensusPlan) -> tuple[int, ...]:
    """Raise ValueError if `plan.present_runs` is malformed."""
    return _decode_present_runs(plan.present_runs) if plan.present_runs else plan.absent_bounds


@lru_cache(maxsize=4)
def _decode_present_runs(present_runs: bytes) -> tuple[int, ...]:
    ranges = list_absent_ranges(decode_runs(present_runs, MAX_DEVICE_COUNT))
    return tuple(bound for pair in ranges for bound in pair)
