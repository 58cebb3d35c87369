"""A node's history in compressed chunks, so that those of millions of devices fit in memory."""

import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

from msgspec import msgpack

from meshfl.protocol.history import Boot, Entry, Provision, Start, Traffic

# A merge of many histories holds one decoded chunk of each.
ENTRIES_PER_CHUNK = 128
_CHUNK_DECODER = msgpack.Decoder(list[Entry])


@dataclass(frozen=True)
class PackedHistory:
    # In order: the boots, the devices' names and first starts, and each process's last entry that
    # is no Traffic.
    outline: list[Entry]
    end_time: float
    chunks: list[bytes]

    def iterate_entries(self) -> Iterator[Entry]:
        for chunk in self.chunks:
            yield from _CHUNK_DECODER.decode(zlib.decompress(chunk))


def pack_history(entries: list[Entry]) -> PackedHistory:
    """`entries` start with a Boot."""
    events = [entry for entry in entries if not isinstance(entry.event, Traffic)]
    outline = [
        entry
        for entry, following in pairwise(events)
        if isinstance(entry.event, Boot | Provision)
        or entry.event == Start(epoch=0)
        or isinstance(following.event, Boot)
    ]
    chunks = [
        zlib.compress(msgpack.encode(entries[start : start + ENTRIES_PER_CHUNK]), 1)
        for start in range(0, len(entries), ENTRIES_PER_CHUNK)
    ]
    return PackedHistory([*outline, events[-1]], entries[-1].time, chunks)
