"""What all histories say together, without any order between nodes."""

import math
from collections import defaultdict
from dataclasses import dataclass
from typing import Generic, TypeVar

from pyroaring import AbstractBitMap, BitMap

from meshfl.protocol.history import Commit, Decide, Entry, Propose, Save, Serve, Statement

EventT = TypeVar("EventT")
Ballot = tuple[int, int]


class EventIndex(Generic[EventT]):
    """For each distinct event, the devices on which it happened and one entry per node."""

    def __init__(self) -> None:
        self.devices: dict[EventT, BitMap] = {}
        self._entries: dict[EventT, dict[str, Entry]] = {}

    def add_entry(self, event: EventT, entry: Entry) -> None:
        if (devices := self.devices.get(event)) is None:
            self.devices[event] = BitMap(entry.devices)
            self._entries[event] = {entry.node: entry}
        else:
            devices.update(entry.devices)
            self._entries[event].setdefault(entry.node, entry)

    def get_entry(self, event: EventT, node: str = "") -> Entry:
        """Return the event's first entry on `node`, or else on any node."""
        entries = self._entries[event]
        return entries.get(node) or next(iter(entries.values()))


@dataclass
class Gap:
    """`devices` may have acted in epochs `first_epoch` to `last_epoch` without a record."""

    devices: BitMap
    first_epoch: int
    last_epoch: float = math.inf


class Evidence:
    def __init__(self, assume_complete: bool) -> None:
        self.assume_complete = assume_complete
        self.node_devices: dict[str, BitMap] = defaultdict(BitMap)
        # An identifier that was revoked and enrolled again has several indexes.
        self.device_indexes: dict[str, tuple[int, ...]] = {}
        self.start_epochs: set[int] = {0}
        self.gaps: list[Gap] = []
        self.proposals: EventIndex[Propose] = EventIndex()
        # Records that a later ballot proposed again, without a new collect wave's answers.
        self.recovered_hashes: set[str] = set()
        # By epoch hash, the confirmed voters of the collect wave from which the record was built.
        self.collected: dict[str, AbstractBitMap] = {}
        # For histories without those: the records whose tree changed its size before the proposal.
        self.unstable_hashes: set[str] = set()
        # By epoch number, the devices that recorded too few readings for an update under it.
        self.ineligible: dict[int, BitMap] = defaultdict(BitMap)
        # By partition hash, the devices that chose a cluster in it.
        self.choosers: dict[str, AbstractBitMap] = {}
        self.statements: set[Statement] = set()
        self.decisions: EventIndex[Decide] = EventIndex()
        self.commits: EventIndex[Commit] = EventIndex()
        self.serves: EventIndex[Serve] = EventIndex()
        self.saves: EventIndex[Save] = EventIndex()
        # The newest epoch on a node that reported each. Up to release 0.4, it may be a later one.
        self.save_epochs: dict[Save, int] = {}
        # Keyed by (epoch hash, ballot, voter status).
        self.voters: dict[tuple[str, Ballot, str], BitMap] = defaultdict(BitMap)
        # Those on unnamed nodes, by epoch hash and ballot.
        self.unnamed_voters: dict[tuple[str, Ballot], BitMap] = defaultdict(BitMap)
        # Keyed by the record's hash and the hashes in the voters' seal.
        self.vouched_votes: dict[tuple[str, tuple[str, ...]], Entry] = {}
        # By epoch hash, the devices that committed it before the first Serve since their start.
        self.unserved_commits: dict[str, BitMap] = defaultdict(BitMap)
        # Those of them that had just started, and may still have been computing a signature.
        self.starting_commits: dict[str, BitMap] = defaultdict(BitMap)
        # Those of them that had committed no epoch on their node. After a conflict of signed
        # changes, another device may have had the same index.
        self.first_commits: dict[str, BitMap] = defaultdict(BitMap)
        # By epoch hash, the devices that voted for it before the first Serve since their start.
        self.unserved_voters: dict[str, BitMap] = defaultdict(BitMap)
        # By epoch number, the devices that restarted while it was their newest.
        self.restarts: dict[int, BitMap] = defaultdict(BitMap)
        # The devices on which each model hash has been durable.
        self.model_holders: dict[str, BitMap] = defaultdict(BitMap)

    def get_recorded_devices(self) -> BitMap:
        return BitMap().union(*self.node_devices.values())

    def merge_voters(self, status: str | None = None) -> dict[str, BitMap]:
        """Return, by epoch hash, the voters of all ballots. With `status`, only those of it."""
        voters: dict[str, BitMap] = defaultdict(BitMap)
        for (epoch_hash, _, voter_status), devices in self.voters.items():
            if status in (None, voter_status):
                voters[epoch_hash] |= devices
        return voters

    def get_node(self, device: int) -> str:
        return next((node for node, devices in self.node_devices.items() if device in devices), "")

    def find_unrecorded_devices(self, devices: BitMap, epoch: int) -> BitMap:
        """Return those of `devices` whose events around `epoch` may be missing."""
        if self.assume_complete:
            return BitMap()
        gaps = (gap.devices for gap in self.gaps if gap.first_epoch <= epoch <= gap.last_epoch)
        return devices - self.get_recorded_devices().difference(BitMap(), *gaps)


def expand_ranges(ranges: tuple[tuple[int, int], ...]) -> BitMap:
    indexes = BitMap()
    for start, stop in ranges:
        indexes.add_range(start, stop)
    return indexes
