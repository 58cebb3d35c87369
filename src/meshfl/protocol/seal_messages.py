"""The message that hosts exchange around a planned restart; see meshfl.consensus.seals."""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta

from meshfl.protocol.wire import WireStruct

MAX_UNVOUCHED_COUNT = 16


class SealStep(IntEnum):
    # From a node that stops, and the holder's answer. A node that stops too answers REFUSED.
    DEPOSIT = 0
    DEPOSITED = 1
    # From its next boot, and the holder's two possible answers.
    REDEEM = 2
    VOUCHED = 3
    REFUSED = 4


class SealMessage(WireStruct, frozen=True, tag=70):
    """The nonces that a node exchanges with a neighbor around a planned restart."""

    step: SealStep
    seal_nonce: int
    boot_nonce: int
    # With REDEEM and its answer, a slice of Seal.unvouched_nonces. Older ones follow a refusal.
    unvouched_nonces: Annotated[tuple[int, ...], Meta(max_length=MAX_UNVOUCHED_COUNT)] = ()
