"""The contents of replies: what devices answer to each wave, merged at every hop."""

from meshfl.protocol.records import NO_BALLOT, Ballot, Bundle
from meshfl.protocol.wire import Count, Position, WireStruct


class SavedHeads(WireStruct, frozen=True, cache_hash=True):
    """For clusters by position, the devices that durably hold the head's model and commit."""

    witnesses: tuple[tuple[Position, tuple[str, ...]], ...]


class ClusterSum(WireStruct, frozen=True):
    position: Position
    member_count: Count
    # Round of the model that `update` was computed from; -1 for the initial model.
    base_round: int
    update: bytes | None
    base_model: bytes | None = None


class Witness(WireStruct, frozen=True):
    device_id: str
    failure_domain: int
    is_member: bool


class TrialResult(WireStruct, frozen=True):
    position: Position
    witnesses: tuple[Witness, ...]
    scored_count: Count
    loss_sums: tuple[float, ...]


class Findings(WireStruct, frozen=True):
    """The parts of a reply that most replies lack."""

    outlier_count: Count = 0
    # Devices whose signature changed since they last contributed it to a summary.
    refreshed_count: Count = 0
    # By cluster position: members that moved out, cut weight and volume.
    totals: dict[Position, tuple[Count, float, float]] | None = None
    summary: bytes | None = None
    trials: tuple[TrialResult, ...] = ()
    # The highest promise that refused the wave's ballot.
    promised: Ballot = NO_BALLOT
    accepted: tuple[Ballot, Bundle] | None = None
    # The newest committed epoch beyond the proposer's.
    newer: tuple[int, Bundle] | None = None


class Answer(WireStruct, frozen=True):
    """The merged answers of some devices of a subtree."""

    sums: tuple[ClusterSum, ...] = ()
    # See meshfl.consensus.quorum.
    votes: bytes | None = None
    # The first few failure domains among the voters.
    domains: tuple[int, ...] = ()
    # If unconfirmed devices answered: the sender's nonce, then its children's.
    nonces: tuple[int, ...] = ()
    findings: Findings | None = None
    # Approximate size of `votes`. It decides when to forward them, and never a quorum.
    vote_count: Count = 0
