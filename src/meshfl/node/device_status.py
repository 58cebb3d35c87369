"""Adds the problems of a node to the status of each of its devices.

For example, while a peer suspends the node, a device that its host reports as training is paused.
"""

from typing import NamedTuple

from msgspec.structs import replace

from meshfl.node.credentials import Credentials
from meshfl.node.transport.base import Transport
from meshfl.protocol.status import CURRENT_STATES, DeviceStatus

STOPPED_STATUS = DeviceStatus("paused", "the device is stopped", None, None, None, None)


class NodeProblems(NamedTuple):
    """Finding these costs as much as a device's own status, so a listing does it once per page."""

    link_problem: str | None
    duplicate_reason: str | None
    is_duplicate_refused: bool
    suspension_reason: str | None
    certificate_warning: str | None
    is_certificate_refused: bool

    def apply_to_status(self, status: DeviceStatus, reading_problems: list[str]) -> DeviceStatus:
        problems = reading_problems
        if duplicate := self.duplicate_reason:
            if self.is_duplicate_refused:
                return replace(STOPPED_STATUS, reason=duplicate)
            problems = [duplicate, *problems]
        if reason := self.suspension_reason:
            status = replace(status, state="paused", reason=reason, stale_reason=reason)
        if warning := self.certificate_warning:
            if self.is_certificate_refused and status.state not in CURRENT_STATES:
                # The host's reason, such as a missing quorum, is only a consequence.
                status = replace(status, reason=warning, stale_reason=warning)
            else:
                problems = [*problems, warning]
        if problems:
            return replace(status, reason="; ".join(filter(None, (status.reason, *problems))))
        return status


def find_node_problems(transport: Transport, credentials: Credentials) -> NodeProblems:
    certificate, warning = credentials.certificate, credentials.describe_problem()
    return NodeProblems(
        transport.describe_link_problem(),
        transport.duplicates.get_reason(),
        transport.duplicates.is_refused,
        transport.suspension.get_reason() if transport.suspension else None,
        warning,
        bool(warning) and (certificate.is_expired or credentials.is_retired(certificate)),
    )
