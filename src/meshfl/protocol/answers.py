"""The contents of replies: what devices answer to each wave, merged at every hop."""

from meshfl.protocol.votes import Votes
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
    # By cluster position: members that joined, cut weight and volume.
    totals: dict[Position, tuple[Count, float, float]] | None = None
    summary: bytes | None = None
    trials: tuple[TrialResult, ...] = ()


class Answer(WireStruct, frozen=True):
    """The merged answers of some devices of a subtree."""

    sums: tuple[ClusterSum, ...] = ()
    votes: Votes | None = None
    # The first few failure domains among the voters.
    domains: tuple[int, ...] = ()
    findings: Findings | None = None
