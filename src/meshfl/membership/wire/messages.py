"""The messages by which devices compare signatures, and choose or join a cluster."""

from meshfl.protocol.mesh_messages import WaveHeader
from meshfl.protocol.wire import ClusterIndex, WireStruct


class Signature(WireStruct, frozen=True, tag=3):
    """A device's signature: distillation errors on public probes. Sent on tree links only."""

    signature: bytes
    # The sender lacks the receiver's signature.
    needs_reply: bool


class ChoiceRequest(WireStruct, frozen=True, tag=53):
    """Devices choose their clusters in a planned `partition`; see meshfl.membership.choices."""

    header: WaveHeader
    partition: bytes
    # From encode_indexes: the devices that have answered already, or that leave the roster.
    excluded: bytes = b""


class JoinRetry(WireStruct, frozen=True, tag=95):
    """Epoch `head_hash` counts these devices in no cluster; see meshfl.membership.join_retry."""

    head_epoch: int
    head_hash: bytes
    # By cluster index, the devices that ask to join it; see meshfl.protocol.index_runs.
    joiners: dict[ClusterIndex, bytes]
