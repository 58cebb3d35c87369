from msgspec import json

from meshfl.launcher.history_tail import HistoryTail
from meshfl.protocol.history import Entry, Start


def test_tail_returns_only_complete_new_entries(tmp_path):
    entries = [Entry(1.0, "node-0", [0], Start(epoch)) for epoch in range(3)]
    old, first, second = (json.encode(entry) + b"\n" for entry in entries)
    path = tmp_path / "history.jsonl"
    assert HistoryTail(path).read_entries() == []
    with path.open("wb", buffering=0) as file:
        file.write(old)
        tail = HistoryTail(path)
        file.write(first[:20])
        assert tail.read_entries() == []
        file.write(first[20:] + second[:20] + b"\n" + second)
        assert tail.read_entries() == entries[1:]
        assert tail.read_entries() == []
