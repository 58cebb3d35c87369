"""The operator's chain of signed changes, with the sizes that a fleet of one-device nodes has."""

import math
from collections.abc import Collection
from random import Random

from msgspec import msgpack
from msgspec.structs import replace

from meshfl.admin.node_records import NewNode
from meshfl.admin.placement import Placement
from meshfl.node.changes import (
    Change,
    NodeContact,
    build_enrollment_batch,
    build_revocation_set,
    compute_chain_hash,
    format_node_name,
    sign_change,
)
from meshfl.node.enrollments import build_body, build_enrollment_range, sign_body
from meshfl.protocol.settings import MAX_DEVICE_COUNT, DeviceSpec

# The mean size of an ECDSA signature. The simulator pays for it, and verifies none.
SIGNATURE_BYTES = 71
PUBLIC_KEY_BYTES = 33
API_PORT = 7700
# Serial numbers are microseconds since 1970.
FIRST_SERIAL = 1 << 50


def get_node_number(placement: Placement, index: int) -> int:
    """Return the number that the device's node would have in a fleet of one-device nodes."""
    return int(placement.rows[index]) if index < len(placement.rows) else MAX_DEVICE_COUNT + index


def _sign_payload(payload: bytes) -> bytes:
    return bytes(SIGNATURE_BYTES)


class ChangeSigner:
    def __init__(self, placement: Placement, batch_seconds: float | None, has_radio: bool) -> None:
        """Without `has_radio`, new devices join existing nodes, so every node gets the bodies."""
        self.signed_changes: list[bytes] = []
        # When `sign_replacements` is due.
        self.deadline = math.inf
        self._placement, self._batch_seconds, self._has_radio = placement, batch_seconds, has_radio
        self._head_hash = b""
        self._replacements: dict[int, DeviceSpec] = {}

    def sign_change(self, change: Change) -> None:
        """Append `change`, whose `sequence` is ignored."""
        change = replace(change, sequence=len(self.signed_changes), parent_hash=self._head_hash)
        self.signed_changes.append(sign_change(change, _sign_payload))
        self._head_hash = compute_chain_hash(self._head_hash, self.signed_changes[-1])

    def add_replacement(self, retired_index: int, successor: DeviceSpec, time: float) -> None:
        self._replacements[retired_index] = successor
        self.deadline = min(self.deadline, time + (self._batch_seconds or 0.0))

    def sign_replacements(self) -> dict[int, list[bytes]]:
        """Sign one enrollment and one revocation of all pending devices.

        Return, by new index, the signed bodies in its node directory, starting with its own.
        """
        retired, specs = sorted(self._replacements), list(self._replacements.values())
        self._replacements, self.deadline = {}, math.inf
        indexes = [spec.index for spec in specs]
        new_nodes = {
            i: NewNode(Random(i).randbytes(PUBLIC_KEY_BYTES), FIRST_SERIAL + i, i, API_PORT)
            for i in indexes
        }
        directories: dict[int, list[bytes]] = {index: [] for index in indexes}
        get_contact, sequence = self._get_contact, len(self.signed_changes)
        if self._has_radio:
            bodies = [build_body(s, get_contact, msgpack.encode(new_nodes[s.index])) for s in specs]
            self.sign_change(build_enrollment_range(0, bodies, FIRST_SERIAL + indexes[0]))
            for spec, body in zip(specs, bodies, strict=True):
                signed_body = sign_body(body, sequence, self._head_hash, _sign_payload)
                for index in directories.keys() & {spec.index, *spec.neighbors}:
                    directories[index].append(signed_body)
        else:
            by_number = {get_contact(index).number: node for index, node in new_nodes.items()}
            self.sign_change(
                build_enrollment_batch(0, specs, get_contact, msgpack.encode(by_number))
            )
        self.sign_revocation(retired, FIRST_SERIAL + indexes[-1])
        return directories

    def sign_revocation(self, indexes: Collection[int], serial: int = FIRST_SERIAL) -> None:
        nodes = {self._get_contact(index).number for index in indexes}
        self.sign_change(build_revocation_set(0, indexes, self._get_contact, nodes, serial))

    def _get_contact(self, index: int) -> NodeContact:
        """The address ends in the 24 bits of an EUI-64 that differ among one vendor's radios."""
        is_certified = self._has_radio or index < len(self._placement.rows)
        number = get_node_number(self._placement, index)
        suffix = Random(f"address/{index}").randbytes(3).hex(":", 2)
        return NodeContact(
            number,
            format_node_name(number),
            f"[2001:db8::212:4bff:fe{suffix}]:7600",
            (index, index + is_certified),
        )
