"""A zone's weather as it was known at an origin. No later issue or observation has any effect."""

from bisect import bisect_right
from collections.abc import Iterable, Sequence
from itertools import count
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.weather.issues import (
    HOUR_SECONDS,
    MISSING_CODE,
    RETENTION_SECONDS,
    VARIABLES,
    get_issue_key,
    select_retained_issues,
)
from meshfl.weather.wire.messages import Issue

Codes = NDArray[np.uint8]

_MISSING_BYTE = bytes([MISSING_CODE])
_SERIALS = count()
_MINIMUMS = np.array([[variable.minimum] for variable in VARIABLES])
_RESOLUTIONS = np.array([[variable.resolution] for variable in VARIABLES])


class IssueRows(NamedTuple):
    """One variable of each issue. The last row with a value for an hour is the one in use."""

    # [issue, hour], with NaN for a gap.
    values: NDArray[np.float64]
    # The observations precede the forecasts.
    observation_count: int


class ZoneWeather:
    def __init__(self, issues: Iterable[Issue]) -> None:
        # Identifies this immutable object in a cache's key, without keeping it alive.
        self.serial = next(_SERIALS)
        ordered = sorted(issues, key=get_issue_key)
        self._forecasts = [issue for issue in ordered if issue.observation_delay is None]
        self._observations = [issue for issue in ordered if issue.observation_delay is not None]
        self._issue_times = [issue.issue_time for issue in self._forecasts]
        # The forecasts that were known at the last origin, and the retained ones among them.
        self._selection: tuple[slice, list[Issue]] = slice(0, 0), []

    def find_issue_time(
        self, origin_time: int, hours: range, variables: Sequence[int] = range(len(VARIABLES))
    ) -> int | None:
        """Return the time of the newest forecast with a value of `variables` within `hours`."""
        for issue in reversed(self._select_forecasts(origin_time)):
            start, stop = (max(hour - issue.first_hour, 0) for hour in (hours.start, hours.stop))
            if any(issue.codes[index][start:stop].strip(_MISSING_BYTE) for index in variables):
                return issue.issue_time
        return None

    def read_hours(self, origin_time: int, hours: range) -> NDArray[np.float64]:
        """Return [variable, hour], with NaN for a gap.

        An hour has its newest forecast, which has errors like those of the future hours. Only an
        hour without any has its observation.
        """
        forecasts = _overlay_issues(self._select_forecasts(origin_time), hours, origin_time)
        observations = _overlay_issues(self._observations, hours, origin_time)
        codes = np.where(forecasts == MISSING_CODE, observations, forecasts)
        return _decode_values(codes, slice(None))

    def read_issue_rows(self, origin_time: int, hours: range, variable: int) -> IssueRows:
        """Return the issues that read_hours overlays."""
        issues = [*self._observations, *self._select_forecasts(origin_time)]
        rows = [bytearray([MISSING_CODE]) * len(hours) for _ in issues]
        for row, issue in zip(rows, issues, strict=True):
            known, offset = _locate_issue(issue, hours, origin_time)
            part = issue.codes[variable][known]
            row[offset : offset + len(part)] = part
        return IssueRows(_decode_values(_stack_rows(rows), variable), len(self._observations))

    def _select_forecasts(self, origin_time: int) -> list[Issue]:
        times = origin_time - RETENTION_SECONDS, origin_time
        known = slice(*(bisect_right(self._issue_times, time) for time in times))
        if known != self._selection[0]:
            self._selection = known, select_retained_issues(self._forecasts[known])
        return self._selection[1]


def _overlay_issues(issues: Sequence[Issue], hours: range, origin_time: int) -> Codes:
    """Return [variable, hour]. A later issue replaces the hours for which it has a value."""
    rows = [bytearray([MISSING_CODE]) * len(hours) for _ in VARIABLES]
    for issue in issues:
        known, offset = _locate_issue(issue, hours, origin_time)
        for row, codes in zip(rows, issue.codes, strict=True):
            part = codes[known]
            if MISSING_CODE in part:
                pairs = zip(part, row[offset:], strict=False)
                part = bytes(old if new == MISSING_CODE else new for new, old in pairs)
            row[offset : offset + len(part)] = part
    return _stack_rows(rows)


def _locate_issue(issue: Issue, hours: range, origin_time: int) -> tuple[slice, int]:
    """Return the codes within `hours` that are known at `origin_time`, and their index there."""
    end_hour = hours.stop
    if issue.observation_delay is not None:
        end_hour = min(end_hour, (origin_time - issue.observation_delay) // HOUR_SECONDS + 1)
    start = max(hours.start - issue.first_hour, 0)
    return slice(start, max(end_hour - issue.first_hour, 0)), issue.first_hour + start - hours.start


def _stack_rows(rows: Sequence[bytearray]) -> Codes:
    return np.frombuffer(b"".join(rows), np.uint8).reshape(len(rows), -1)


def _decode_values(codes: Codes, variables: int | slice) -> NDArray[np.float64]:
    values = _MINIMUMS[variables] + codes * _RESOLUTIONS[variables]
    return np.where(codes == MISSING_CODE, np.nan, values)
