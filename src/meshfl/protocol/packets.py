"""The unit of the link layer, which carries encoded messages over a link that can lose data."""

from typing import Annotated

from msgspec import Meta, Struct

NO_INCARNATION = 0
TIMESTAMP_MODULUS = 1 << 16

Unsigned = Annotated[int, Meta(ge=0, lt=1 << 48)]


class Packet(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False, tag=0):
    """See meshfl.mesh.links. A packet whose `sequence` is 0 is not retransmitted.

    If such a packet has a fragment, it is an echo or its request; see meshfl.mesh.link_sample.
    """

    # Random; changes when the sender restarts or gives the link up.
    incarnation: Unsigned
    # The receiver's, or NO_INCARNATION if the sender has not heard it yet.
    peer_incarnation: Unsigned
    # The sender has all packets before this one. Bit i stands for `expected_sequence + i`.
    expected_sequence: Unsigned = 0
    received_mask: Unsigned = 0
    # The newest `timestamp` received, plus the time since then.
    echo_timestamp: Unsigned = 0
    needs_immediate_ack: bool = False
    sequence: Unsigned = 0
    # The sender retransmits nothing before `sequence - backlog`.
    backlog: Unsigned = 0
    # The sender's clock in milliseconds, modulo TIMESTAMP_MODULUS.
    timestamp: Unsigned = 0
    # Each fragment ends a message, except for the last if `is_continued`.
    fragments: tuple[bytes, ...] = ()
    is_continued: bool = False
