"""Repeats a device's request to join a cluster outside the collect wave.

A device serves no version until a record counts it. Behind a failing link, it can miss several
collect waves in a row. It then sends its request to the root after each commit, whenever that
reaches it, and the root adds the request to its next record.
"""

from collections.abc import Callable

from pyroaring import AbstractBitMap, BitMap

from meshfl.clustering.membership import Membership
from meshfl.consensus.majority import lacks_majority
from meshfl.mesh.waves import Waves
from meshfl.protocol.durable import DurableState
from meshfl.protocol.effects import Port
from meshfl.protocol.records import Epoch
from meshfl.protocol.round_messages import JoinRetry

# A relay forwards at most this many per wave, about 50 kB. On a deep mesh, a subtree of over 100
# joiners can miss several collect waves.
MAX_RETRIES_PER_WAVE = 256
# On field links, a device that missed its fleet's first rounds requests a round after this many
# commits: one to be confirmed, one to be counted, and one more if a link fails meanwhile.
MAX_ROUND_REQUEST_COUNT = 3


def request_missed_round(waves: Waves, state: DurableState) -> None:
    """As a new member, ask to repeat a round in which the cluster lacked its majority."""
    head, cluster_id = state.head, state.cluster_id
    if cluster_id and lacks_majority(head.record.clusters[head.cluster_indexes[cluster_id]]):
        waves.request_round(head.number)


class JoinRelay:
    """Exists in a device that has been uncounted, or has forwarded a retry."""

    __slots__ = (
        "_commit_count",
        "_is_first_boot",
        "_on_root",
        "_port",
        "_sent",
        "_wave_id",
        "_waves",
    )

    def __init__(self, port: Port, waves: Waves, on_root: Callable[[JoinRetry], None]) -> None:
        self._port = port
        self._waves = waves
        self._on_root = on_root
        self._commit_count = self._wave_id = 0
        # The retries of wave `_wave_id`.
        self._sent: list[JoinRetry] = []
        self._is_first_boot = False

    def handle_uncounted_commit(
        self, previous: Epoch, head: Epoch, membership: Membership, was_cut_off: bool
    ) -> None:
        """A device that starts during a round commits 2 epochs before its first collect wave."""
        self._commit_count += 1
        has_missed = self._commit_count + membership.has_asked > 2
        has_missed |= was_cut_off and self._port.has_field_links and bool(head.model_masks)
        if has_missed and membership.choose_target(head):
            self.forward_retry(JoinRetry(self._port.index, head.hash, membership.cluster_index))
        self._is_first_boot |= previous.number == 0 and self._port.has_field_links
        if (
            self._is_first_boot
            and head.model_masks
            and self._commit_count <= MAX_ROUND_REQUEST_COUNT
        ):
            self._waves.request_round(head.number)

    def end_own_request(self) -> bool:
        """Call when the device's cluster changes. Return whether it holds retries of others."""
        self._commit_count, self._is_first_boot = 0, False
        self._sent = [retry for retry in self._sent if retry.device_index != self._port.index]
        return bool(self._sent)

    def forward_retry(self, retry: JoinRetry) -> None:
        waves = self._waves
        if waves.wave_id != self._wave_id:
            self._wave_id, self._sent = waves.wave_id, []
        if waves.position.is_root:
            self._on_root(retry)
        if len(self._sent) < MAX_RETRIES_PER_WAVE:
            # A root keeps it too, in case it joins another tree.
            self._sent.append(retry)
            self._port.send(waves.position.parent, retry)

    def repeat_retries(self) -> None:
        """Call after a change of parent."""
        for retry in self._sent:
            self._port.send(self._waves.position.parent, retry)
        if self._waves.wave_id != self._wave_id:
            self._sent = []


class RetriedJoins:
    """The retries that have reached a root."""

    def __init__(self) -> None:
        self._retries: dict[int, JoinRetry] = {}

    def add_retry(self, retry: JoinRetry) -> None:
        self._retries[retry.device_index] = retry

    def select_joiners(self, head: Epoch, present: AbstractBitMap) -> dict[int, BitMap]:
        """Return, by cluster index, the joiners outside the collect wave's `present` devices.

        A record lists a joiner for at least one epoch. A retry is thus valid for its own head and
        the next; after that, the device may be a member that no record names.
        """
        is_same_partition = head.record.unsurveyed is None
        valid_hashes = (head.hash, head.record.parent_hash) if is_same_partition else (head.hash,)
        self._retries = {
            index: retry
            for index, retry in self._retries.items()
            if retry.head_hash in valid_hashes
        }
        joiners: dict[int, BitMap] = {}
        for index, retry in self._retries.items():
            # The next attempt at this epoch may miss a device that is present in this one.
            if index not in present:
                joiners.setdefault(retry.cluster_index, BitMap()).add(index)
        return joiners
