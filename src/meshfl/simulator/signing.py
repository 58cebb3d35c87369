"""The operator's chain of signed changes, with the sizes that a fleet of one-device nodes has."""

import math
from random import Random

from msgspec import msgpack
from msgspec.structs import replace

from meshfl.admin.node_records import NewNode
from meshfl.admin.placement import Placement, format_node_name
from meshfl.node.changes import (
    Change,
    NodeContact,
    RevocationBatch,
    build_enrollment_batch,
    compute_chain_hash,
    sign_change,
)
from meshfl.protocol.settings import DeviceSpec

# The mean size of an ECDSA signature. The simulator pays for it, and verifies none.
SIGNATURE_BYTES = 71
PUBLIC_KEY_BYTES = 33
API_PORT = 7700


class ChangeSigner:
    def __init__(self, placement: Placement, batch_seconds: float | None) -> None:
        self.signed_changes: list[bytes] = []
        # When `sign_replacements` is due.
        self.deadline = math.inf
        self._rows, self._batch_seconds = placement.rows, batch_seconds
        self._head_hash = b""
        self._replacements: dict[int, DeviceSpec] = {}

    def sign_change(self, change: Change) -> None:
        """Append `change`, whose `sequence` is ignored."""
        change = replace(change, sequence=len(self.signed_changes), parent_hash=self._head_hash)
        self.signed_changes.append(sign_change(change, lambda payload: bytes(SIGNATURE_BYTES)))
        self._head_hash = compute_chain_hash(self._head_hash, self.signed_changes[-1])

    def add_replacement(self, retired_index: int, successor: DeviceSpec, time: float) -> None:
        self._replacements[retired_index] = successor
        self.deadline = min(self.deadline, time + (self._batch_seconds or 0.0))

    def sign_replacements(self) -> list[int]:
        """Sign one enrollment and one revocation of all pending devices. Return the new indexes."""
        retired, specs = sorted(self._replacements), list(self._replacements.values())
        self._replacements, self.deadline = {}, math.inf
        indexes = [spec.index for spec in specs]
        new_nodes = {
            i: NewNode(Random(i).randbytes(PUBLIC_KEY_BYTES), i, i, API_PORT) for i in indexes
        }
        batch = build_enrollment_batch(0, specs, self._get_contact, msgpack.encode(new_nodes))
        self.sign_change(batch)
        names = [self._get_contact(index).name for index in retired]
        self.sign_change(RevocationBatch(0, retired, names, indexes[-1]))
        return indexes

    def _get_contact(self, index: int) -> NodeContact:
        """The address ends in the 24 bits of an EUI-64 that differ among one vendor's radios."""
        is_initial = index < len(self._rows)
        number = int(self._rows[index]) if is_initial else index
        suffix = Random(f"address/{index}").randbytes(3).hex(":", 2)
        return NodeContact(
            number,
            format_node_name(number),
            f"[2001:db8::212:4bff:fe{suffix}]:7600",
            (index, index + is_initial),
        )
