"""The quantization of weather values, and the rule for which issues a zone retains.

The retained issues depend only on the set of known issues, never on a clock or on their order of
arrival. So a file and the mesh give a device the same weather.
"""

from collections.abc import Iterable
from typing import NamedTuple

from meshfl.weather.wire.messages import Issue

HOUR_SECONDS = 3600
# An issue expires once its zone has one that is this much newer. A forecast uses 28 days.
RETENTION_SECONDS = 29 * 24 * HOUR_SECONDS
# The longest horizon, and half a day for an issue's age.
MAX_LEAD_HOURS = 60
# Of the forecasts before the newest few, only the first of each such period is retained.
ARCHIVE_PERIOD_SECONDS = 12 * HOUR_SECONDS
RECENT_FORECAST_COUNT = 8
# One publication of observations per hour of the retention.
MAX_OBSERVATION_COUNT = RETENTION_SECONDS // HOUR_SECONDS
MISSING_CODE = 255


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
    current = [issue for issue in ordered if issue.issue_time > min_time]
    forecasts = [issue for issue in current if issue.observation_delay is None]
    observations = [issue for issue in current if issue.observation_delay is not None]
    archived = {issue.issue_time // ARCHIVE_PERIOD_SECONDS: issue for issue in forecasts[::-1]}
    retained = {
        *archived.values(),
        *forecasts[-RECENT_FORECAST_COUNT:],
        *observations[-MAX_OBSERVATION_COUNT:],
    }
    return sorted(retained, key=get_issue_key)
