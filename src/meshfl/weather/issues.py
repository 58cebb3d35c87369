"""The quantization of weather values, and the rule for which issues a zone retains.

The retained issues depend only on the set of known issues, never on a clock or on their order of
arrival. So a file and the mesh give a device the same weather.
"""

from collections.abc import Iterable, Sequence
from itertools import groupby
from typing import NamedTuple

from meshfl.weather.wire.messages import Issue

HOUR_SECONDS = 3600
# An issue expires once its zone has one that is this much newer. A forecast uses 28 days.
RETENTION_SECONDS = 29 * 24 * HOUR_SECONDS
# The longest horizon, and half a day for an issue's age.
MAX_LEAD_HOURS = 60
# Of the forecasts before the newest few, usually only the last of each such period is retained.
ARCHIVE_PERIOD_SECONDS = 12 * HOUR_SECONDS
# A forecast that follows a retained one by less than this is its correction.
CORRECTION_SECONDS = HOUR_SECONDS
RECENT_FORECAST_COUNT = 8
# Of forecasts, and of observations: one issue per hour of the retention.
MAX_ISSUE_COUNT = RETENTION_SECONDS // HOUR_SECONDS
# The hours between two rows are interpolated if the rows are at most this far apart.
MAX_INTERPOLATED_HOURS = 6
MISSING_CODE = 255
_PRESENCE_DIGITS = b"1" * MISSING_CODE + b"0"


class Variable(NamedTuple):
    """A value is `minimum + code * resolution`."""

    name: str
    minimum: float
    resolution: float

    @property
    def maximum(self) -> float:
        return self.minimum + (MISSING_CODE - 1) * self.resolution


VARIABLES = (
    Variable("temperature_c", -65.0, 0.5),
    Variable("irradiance_w_m2", 0.0, 6.0),
    Variable("wind_speed_m_s", 0.0, 0.25),
)


class IssueKey(NamedTuple):
    """Identifies an issue within its zone."""

    issue_time: int
    is_observed: bool


def get_issue_key(issue: Issue) -> IssueKey:
    return IssueKey(issue.issue_time, issue.observation_delay is not None)


def count_hours(issue: Issue) -> int:
    return max(map(len, issue.codes))


def select_retained_issues(issues: Iterable[Issue]) -> list[Issue]:
    """Return those of one zone's `issues` that are retained, in order of `issue_time`."""
    ordered = sorted(issues, key=get_issue_key)
    min_time = ordered[-1].issue_time - RETENTION_SECONDS if ordered else 0
    forecasts = [issue for issue in ordered if issue.observation_delay is None]
    observations = [issue for issue in ordered if issue.observation_delay is not None]
    retained = {
        *_select_archived_forecasts(forecasts)[-MAX_ISSUE_COUNT:],
        *forecasts[-RECENT_FORECAST_COUNT:],
        *_select_unrepeated_observations(observations)[-MAX_ISSUE_COUNT:],
    }
    return sorted((issue for issue in retained if issue.issue_time > min_time), key=get_issue_key)


def _select_archived_forecasts(forecasts: Sequence[Issue]) -> list[Issue]:
    """Return each period's last issue, its correction, and the issues with hours that it lacks.

    The last issue has replaced the others, so a value that was corrected does not return.
    """
    base_hour = min((issue.first_hour for issue in forecasts), default=0)
    archived: list[Issue] = []
    for _, group in groupby(forecasts, lambda issue: issue.issue_time // ARCHIVE_PERIOD_SECONDS):
        issues, selected, covered = list(group), set(), 0
        if archived:
            covered = _build_coverage_mask(archived[-1], base_hour)
            end_time = archived[-1].issue_time + CORRECTION_SECONDS
            selected.update([issue for issue in issues if issue.issue_time < end_time][-1:])
        for issue in reversed(issues):
            mask = _build_coverage_mask(issue, base_hour)
            if issue is issues[-1] or mask & ~covered:
                selected.add(issue)
                covered |= mask
        archived += sorted(selected, key=get_issue_key)
    return archived


def _select_unrepeated_observations(observations: Sequence[Issue]) -> list[Issue]:
    """Omit each issue for whose every value a later one has a value."""
    base_hour = min((issue.first_hour for issue in observations), default=0)
    selected, covered = [], 0
    for issue in reversed(observations):
        if (mask := _build_coverage_mask(issue, base_hour)) & ~covered:
            selected.append(issue)
            covered |= mask
    return selected[::-1]


def _build_coverage_mask(issue: Issue, base_hour: int) -> int:
    """Return a set of bits, with one for each hour and variable that has a value."""
    width = len(VARIABLES)
    flags = bytearray(b"0" * (width * count_hours(issue) + 1))
    for index, codes in enumerate(issue.codes):
        flags[index : width * len(codes) : width] = codes.translate(_PRESENCE_DIGITS)
    return int(flags[::-1], 2) << width * (issue.first_hour - base_hour)
