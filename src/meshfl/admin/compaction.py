"""Reduces a history to what `verify` and `report` use.

Each device keeps its events in their order, with three exceptions. Its Traffic events are summed.
Its Persist events name only new models, and none that is known to be of other clusters alone, since
only a member can be a witness. They are dropped if they name nothing new. Equal events in one time
window become one entry, at the time of the window's last entry.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace
from pyroaring import BitMap

from meshfl.host.recorder import Recorder
from meshfl.protocol.history import (
    Boot,
    Commit,
    Entry,
    Persist,
    Provision,
    Serve,
    Traffic,
    VisibleRange,
)
from meshfl.protocol.records import Version

UNMERGED_EVENT_TYPES = Boot, Provision, Traffic, VisibleRange


def sum_traffic(entries: Sequence[Entry]) -> Iterator[Entry]:
    totals: Counter[int] = Counter()
    for entry in entries:
        if isinstance(entry.event, Traffic):
            totals.update(dict(zip(entry.devices, entry.event.byte_counts, strict=True)))
        else:
            yield entry
    if totals:
        yield replace(entries[-1], devices=list(totals), event=Traffic(tuple(totals.values())))


def find_possible_witnesses(
    entries: Iterable[Entry], versions: Iterable[Version]
) -> dict[str, BitMap]:
    """Return, by model hash, the devices that ever belonged to a cluster with that model.

    A model of an unknown cluster has no entry. It may be a candidate that others have committed.
    """
    members: dict[str | None, BitMap] = defaultdict(BitMap)
    model_clusters = {(version.model_hash.hex(), version.cluster_id) for version in versions}
    for entry in entries:
        if isinstance(entry.event, Commit):
            members[entry.event.cluster_id].update(entry.devices)
        elif isinstance(entry.event, Serve):
            model_clusters.add((entry.event.model_hash, entry.event.cluster_id))
    witnesses: dict[str, BitMap] = defaultdict(BitMap)
    for model_hash, cluster_id in model_clusters:
        witnesses[model_hash] |= members[cluster_id]
    return dict(witnesses)


def reduce_persist_events(entries: Sequence[Entry], versions: Iterable[Version]) -> Iterator[Entry]:
    witnesses = find_possible_witnesses(entries, versions)
    recorded: dict[str, BitMap] = defaultdict(BitMap)
    accepted_hashes: dict[int, str | None] = {}
    for entry in entries:
        event = entry.event
        if isinstance(event, Boot):
            # The boot may belong to another generation, whose evidence is checked separately.
            recorded.clear()
            accepted_hashes.clear()
        if not isinstance(event, Persist):
            yield entry
            continue
        groups = defaultdict(list)
        for device in entry.devices:
            new_hashes = tuple(
                name
                for name in event.model_hashes
                if device in witnesses.get(name, (device,)) and device not in recorded[name]
            )
            if new_hashes or event.accepted_hash not in (None, accepted_hashes.get(device)):
                groups[new_hashes].append(device)
            accepted_hashes[device] = event.accepted_hash
        for new_hashes, devices in groups.items():
            for model_hash in new_hashes:
                recorded[model_hash].update(devices)
            yield replace(entry, devices=devices, event=replace(event, model_hashes=new_hashes))


def split_windows(entries: Iterable[Entry], window_seconds: float) -> Iterator[list[Entry]]:
    """An entry that must keep its position or its device order is a window of its own."""
    window: list[Entry] = []
    for entry in entries:
        if window and (
            abs(entry.time - window[0].time) >= window_seconds
            or any(isinstance(e.event, UNMERGED_EVENT_TYPES) for e in (entry, window[0]))
        ):
            yield window
            window = []
        window.append(entry)
    if window:
        yield window


def merge_window(window: list[Entry]) -> list[Entry]:
    if len(window) == 1:
        return window
    merged: list[Entry] = []
    recorder = Recorder(
        lambda devices, event: merged.append(replace(window[-1], devices=devices, event=event))
    )
    for entry in window:
        for device in entry.devices:
            recorder.add_event(device, entry.event)
    recorder.flush_entries()
    return merged


def merge_entries(entries: Iterable[Entry], window_seconds: float) -> list[Entry]:
    windows = split_windows(entries, window_seconds)
    return [entry for window in windows for entry in merge_window(window)]
