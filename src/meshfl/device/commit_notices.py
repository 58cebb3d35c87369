"""Spreads the outcome of a proposal to the children, without waiting for the next wave."""

from meshfl.protocol.effects import Port
from meshfl.protocol.round_messages import CommitNotice


class CommitRelay:
    """Forwards at most one notice per proposal."""

    __slots__ = ("_is_pending", "_notice", "_port")

    def __init__(self, port: Port) -> None:
        self._port = port
        # The children have a proposal, and no later message has named its outcome.
        self._is_pending = False
        # Sent to the children after the newest wave to all devices.
        self._notice: CommitNotice | None = None

    def start_wave(self, is_proposal: bool) -> None:
        """Call for each wave whose request names the head to all devices that it reaches."""
        self._is_pending, self._notice = is_proposal, None

    def forward_notice(self, notice: CommitNotice, children: list[int]) -> None:
        if self._is_pending:
            self._is_pending, self._notice = False, notice
            self._port.multicast(reversed(children), notice)

    def repeat_notice(self, new_child: int) -> None:
        if self._notice is not None:
            self._port.send(new_child, self._notice)
