"""What a validation wave carries to and from the aggregator of a cluster."""

from meshfl.protocol.wire import Count, WireStruct
from meshfl.rounds.wire.reports import ClusterSum


class Choice(WireStruct, frozen=True):
    """The model that an aggregator selected, with the other new values of its ClusterEntry."""

    model_hash: bytes
    validation_loss: float | None
    best_hash: bytes
    # As in ModelTransfer, for the members outside the aggregator's subtree.
    model: bytes
    base_hash: bytes


class Outcome(WireStruct, frozen=True):
    """An aggregator's answer to a Delegation."""

    # Includes the update only if the aggregator could not decide.
    total: ClusterSum
    # A device index.
    aggregator: Count
    choice: Choice | None = None
    is_rejected: bool = False
    lacks_updates: bool = False
    stall_reason: str | None = None
    has_failed: bool | None = None


class Delegation(WireStruct, frozen=True):
    """Asks a device in the receiver's subtree to solve and validate one cluster's next model."""

    # The wave whose retained sums belong to `total`.
    collect_id: int
    total: ClusterSum
    # A candidate needs a majority of this many members.
    member_count: Count
    # The epochs just before this one in which all of the cluster's candidates were rejected.
    rejection_count: Count
