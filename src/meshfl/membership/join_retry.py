"""Repeats a device's request to join a cluster outside the collect wave.

A device serves no version until a record counts it. Behind a failing link, it can miss several
collect waves in a row. It then sends its request to the root after each commit, whenever that
reaches it, and the root adds the request to its next record.

A relay forwards each request once per parent, and merges those that arrive during a pause. The
pause grows by one hop time per message, so n messages span at least n * (n - 1) / 2 hop times.
A joiner first pauses for a round trip through its subtree. Its descendants commit after it, so
each level would otherwise send a message of its own.
"""

from collections.abc import Callable
from copy import deepcopy

from pyroaring import AbstractBitMap, BitMap

from meshfl.consensus.majority import lacks_majority
from meshfl.membership.membership import Membership
from meshfl.membership.wire.messages import JoinRetry
from meshfl.mesh.waves import Waves
from meshfl.protocol.durable import DurableState
from meshfl.protocol.effects import Port
from meshfl.protocol.index_runs import decode_runs, encode_runs
from meshfl.protocol.records import Epoch
from meshfl.protocol.settings import MAX_DEVICE_COUNT

# On field links, a device that missed its fleet's first rounds requests a round after this many
# commits: one to be confirmed, one to be counted, and one more if a link fails meanwhile.
MAX_ROUND_REQUEST_COUNT = 3

# By the number and the hash of an epoch and then by cluster index, the devices that ask to join.
_Joiners = dict[tuple[int, bytes], dict[int, BitMap]]


def request_missed_round(waves: Waves, state: DurableState) -> None:
    """As a new member, ask to repeat a round in which the cluster lacked its majority."""
    head, cluster_id = state.head, state.cluster_id
    if cluster_id and lacks_majority(head.record.clusters[head.cluster_indexes[cluster_id]]):
        waves.request_round(head.number)


def _is_listed(head: Epoch, index: int) -> bool:
    return index in head.joiner_labels or head.get_learner_label(index) is not None


class JoinRelay:
    """Exists in a device that has been uncounted, or has forwarded a retry."""

    __slots__ = (
        "_commit_count",
        "_get_head",
        "_is_first_boot",
        "_is_pausing",
        "_known",
        "_message_count",
        "_on_root",
        "_port",
        "_unsent",
        "_waves",
    )

    def __init__(
        self,
        port: Port,
        waves: Waves,
        get_head: Callable[[], Epoch],
        on_root: Callable[[JoinRetry], None],
    ) -> None:
        self._port = port
        self._waves = waves
        self._get_head = get_head
        self._on_root = on_root
        self._commit_count = self._message_count = 0
        # A root keeps them too, in case it joins another tree.
        self._known: _Joiners = {}
        self._unsent: _Joiners = {}
        self._is_first_boot = self._is_pausing = False

    def handle_uncounted_commit(
        self, previous: Epoch, head: Epoch, membership: Membership, was_cut_off: bool
    ) -> None:
        """A device that starts during a round commits 2 epochs before its first collect wave."""
        self._commit_count += 1
        has_missed = self._commit_count + membership.has_asked > 2
        has_missed |= was_cut_off and bool(head.model_masks)
        if has_missed and membership.choose_target(head):
            joiners = {membership.cluster_index: encode_runs(BitMap([self._port.index]))}
            if height := self._waves.measure_subtree()[1]:
                self._start_pause(2 * height)
            self.forward_retry(JoinRetry(head.number, head.hash, joiners))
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
        own = BitMap([self._port.index])
        return any(devices - own for sets in self._known.values() for devices in sets.values())

    def forward_retry(self, retry: JoinRetry) -> None:
        if self._waves.position.is_root:
            self._on_root(retry)
        key = retry.head_epoch, retry.head_hash
        if key not in self._known:
            self._message_count = 0
        for cluster_index, encoded in retry.joiners.items():
            known = self._known.setdefault(key, {}).setdefault(cluster_index, BitMap())
            if added := decode_runs(encoded, MAX_DEVICE_COUNT) - known:
                known.update(added)
                self._unsent.setdefault(key, {}).setdefault(cluster_index, BitMap()).update(added)
        self._send_retries()

    def repeat_retries(self) -> None:
        """Call after a change of parent."""
        self._unsent = deepcopy(self._known)
        self._send_retries()

    def _send_retries(self) -> None:
        if self._is_pausing:
            return
        # See RetriedJoins.select_joiners. Repairs would otherwise repeat a retry for ever.
        min_number = self._get_head().number - 1
        self._known = {key: sets for key, sets in self._known.items() if key[0] >= min_number}
        unsent, self._unsent = self._unsent, {}
        keys = sorted(unsent.keys() & self._known)
        for key in keys:
            joiners = {index: encode_runs(devices) for index, devices in unsent[key].items()}
            self._port.send(self._waves.position.parent, JoinRetry(*key, joiners))
        if keys:
            self._message_count += 1
            self._start_pause(self._message_count)

    def _start_pause(self, hop_count: int) -> None:
        if not self._is_pausing:
            self._is_pausing = True
            self._port.call_later(hop_count * self._waves.hop_seconds, self._end_pause)

    def _end_pause(self) -> None:
        self._is_pausing = False
        self._send_retries()


class RetriedJoins:
    """The retries that have reached a root."""

    def __init__(self) -> None:
        # By device index, the head's hash and the cluster index of its newest retry.
        self._retries: dict[int, tuple[bytes, int]] = {}
        # The devices whose retries the newest select_joiners call saw.
        self._selected = BitMap()
        self._repeated_head_hash = b""

    def add_retry(self, retry: JoinRetry) -> None:
        for cluster_index, encoded in retry.joiners.items():
            devices = decode_runs(encoded, MAX_DEVICE_COUNT)
            self._retries |= dict.fromkeys(devices, (retry.head_hash, cluster_index))

    def select_joiners(self, head: Epoch, present: AbstractBitMap) -> dict[int, BitMap]:
        """Return, by cluster index, the joiners outside the collect wave's `present` devices."""
        self._retries = self._select_valid_retries(head)
        self._selected = BitMap(self._retries)
        joiners: dict[int, BitMap] = {}
        for index, (_, cluster_index) in self._retries.items():
            # The next attempt at this epoch may miss a device that is present in this one.
            if index not in present:
                joiners.setdefault(cluster_index, BitMap()).add(index)
        return joiners

    def take_collect_retry(self, head: Epoch, excluded: AbstractBitMap) -> bool:
        """Return whether a new joiner has asked since `select_joiners`; True once per `head`."""
        late = BitMap(self._select_valid_retries(head)) - self._selected - excluded
        if head.hash == self._repeated_head_hash or all(_is_listed(head, i) for i in late):
            return False
        self._repeated_head_hash = head.hash
        return True

    def _select_valid_retries(self, head: Epoch) -> dict[int, tuple[bytes, int]]:
        """A retry is valid for its own head and the next.

        A record lists a joiner for at least one epoch. After that, the device may be a member that
        no record names.
        """
        is_same_partition = head.record.unsurveyed is None
        valid_hashes = (head.hash, head.record.parent_hash) if is_same_partition else (head.hash,)
        return {index: retry for index, retry in self._retries.items() if retry[0] in valid_hashes}
