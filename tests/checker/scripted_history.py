"""A correct history of five one-device nodes, and functions that alter it."""

import msgspec
from msgspec.structs import replace

from meshfl.protocol import history as events
from meshfl.protocol.history import Entry

DEVICES = range(5)
ROSTER = ((0, 5),)


def build_entries(event, devices=DEVICES, time=100.0):
    return [Entry(time, f"node-{device}", [device], event) for device in devices]


def build_boot(device, epoch, time=100.0):
    boot = events.Boot(events.HISTORY_FORMAT_VERSION, "fleet", device)
    sequence = boot, events.Provision((f"d{device}",)), events.Start(epoch)
    return [Entry(time, f"node-{device}", [device], event) for event in sequence]


def build_epoch(number, devices=DEVICES):
    epoch_hash, model_hash, round_number = f"e{number}", f"m{number}", number - 1
    version = number if round_number else 0
    head = events.HeadSummary(
        "c1", 5, version, round_number, f"r{number}", f"r{number - 1}", model_hash
    )
    sequence = [
        (events.Propose(number, epoch_hash, f"e{number - 1}", ROSTER, "p", (head,)), [0]),
        (events.Persist(number - 1, epoch_hash, (model_hash,)), devices),
        (events.Vote(number, epoch_hash, "confirmed" if version else "unconfirmed"), devices),
        (events.Decide(number, epoch_hash, ROSTER), [0]),
        (events.Commit(number, epoch_hash, "c1"), devices),
        (events.Train(number, "c1"), devices),
    ]
    if version:
        identity = "c1", version, round_number, model_hash
        sequence.append((events.Serve(*identity), devices))
        sequence.append((events.Save(*identity, ("d0", "d1", "d2")), [0]))
    return [entry for event, where in sequence for entry in build_entries(event, where, number)]


def build_history(epoch_count=3):
    entries = [entry for device in DEVICES for entry in build_boot(device, 0, time=0.0)]
    return entries + [entry for i in range(epoch_count) for entry in build_epoch(i + 1)]


def remove_events(entries, event_type, devices=DEVICES):
    return [
        entry
        for entry in entries
        if not (isinstance(entry.event, event_type) and entry.devices[0] in devices)
    ]


def change_events(entries, event_type, **fields):
    return [
        replace(entry, event=replace(entry.event, **fields))
        if isinstance(entry.event, event_type)
        else entry
        for entry in entries
    ]


def write_histories(directory, entries):
    for entry in entries:
        with (directory / f"{entry.node}.jsonl").open("ab") as file:
            file.write(msgspec.json.encode(entry) + b"\n")


def get_rules(verdict):
    return {violation.rule for violation in verdict.violations}
