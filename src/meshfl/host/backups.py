"""Makes a copy of a store say that it is a backup."""

from msgspec.structs import replace

from meshfl.archive import layout
from meshfl.host.group_commit import group_devices
from meshfl.protocol.store import Store


def mark_backup(store: Store) -> None:
    """Make the devices of `store` vote as empty until they are confirmed, and drop its seal.

    A backup lacks the votes that were cast after it, as a blank disk does. A quorum without a
    confirmed majority then has other disks for over half of the roster.
    """
    states, sequences = layout.read_states(store)
    batch: dict[bytes, bytes | None] = {}
    if states:
        groups = group_devices({i: replace(state, is_empty=True) for i, state in states.items()})
        batch |= layout.encode_states(sequences[-1] + 1, groups)
    if seal := layout.read_seal(store):
        batch |= dict.fromkeys(layout.encode_seal(seal))
    store.write_batch(batch)
