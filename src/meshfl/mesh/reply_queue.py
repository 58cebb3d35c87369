"""Holds the replies of a large subtree until its parent has been heard, on field links.

A sum goes to one parent only, so one that is sent into a failed link is lost. A probe runs ahead of
the sums along the path, and thus costs a round trip only every few dozen hops.
"""

from meshfl.mesh.waves import Waves
from meshfl.protocol.answers import CollectAnswer
from meshfl.protocol.effects import Port
from meshfl.protocol.mesh_messages import Probe, Reply

# The loss of fewer devices' answers rarely costs a cluster its majority.
MIN_PROBING_DEVICE_COUNT = 256
# The longest silence of the parent before a reply. Less loses fewer sums, and adds round trips.
MAX_SILENCE_SECONDS = 2.0


class ReplyQueue:
    __slots__ = ("_is_probing", "_port", "_replies", "_waves")

    def __init__(self, port: Port, waves: Waves) -> None:
        self._port = port
        self._waves = waves
        self._replies: tuple[Reply, ...] = ()
        self._is_probing = False

    def send_reply(self, reply: Reply) -> None:
        is_large = (reply.late_count or reply.device_count) >= MIN_PROBING_DEVICE_COUNT
        needs_probe = (
            is_large and type(reply.answer) is CollectAnswer and reply.answer.training.sums
        )
        if self._replies or (needs_probe and self._probe_parent(MAX_SILENCE_SECONDS)):
            self._replies += (reply,)
        else:
            self._port.send(self._waves.position.parent, reply)

    def handle_probe(self, source: int, probe: Probe) -> None:
        if probe.is_request:
            self._port.send(source, Probe(is_request=False))
            if self._waves.pending == {source} and not self._waves.position.is_root:
                self._probe_parent(MAX_SILENCE_SECONDS / 2)
        elif source == self._waves.position.parent:
            self.release_replies()

    def release_replies(self) -> None:
        """The parent, which may be a new one, has just been heard."""
        for reply in self._replies:
            self._port.send(self._waves.position.parent, reply)
        self.discard_replies()

    def discard_replies(self) -> None:
        self._replies, self._is_probing = (), False

    def _probe_parent(self, max_silence_seconds: float) -> bool:
        """Return whether the parent's silence exceeds `max_silence_seconds`; if so, probe it."""
        parent = self._waves.position.parent
        if self._port.get_silence_seconds(parent) <= max_silence_seconds:
            return False
        if not self._is_probing:
            self._is_probing = True
            self._port.send(parent, Probe(is_request=True))
        return True
