"""The training part of a collect answer."""

from meshfl.protocol.wire import ClusterIndex, Count, WireStruct


class Comparison(WireStruct, frozen=True):
    """The validation losses of a cluster's head and of its best earlier version."""

    head_loss_sum: float
    best_loss_sum: float
    # Included by a member on which the head is clearly worse.
    best_model: bytes | None


class ClusterSum(WireStruct, frozen=True):
    """The sum of one cluster's updates in a subtree."""

    cluster_index: ClusterIndex
    # Members that answered, and the sampled ones among them that have too little history to train.
    member_count: Count
    ineligible_count: Count = 0
    # Members whose update is in `update`, each with weight 1.
    update_count: Count = 0
    # Round of the model that `update` was computed from; -1 for the initial model.
    base_round: int = -1
    update: bytes | None = None
    base_model: bytes | None = None
    comparison: Comparison | None = None
    # Members that answered, and are outside this round's training sample.
    unsampled_count: Count = 0


class TrialFailures(WireStruct, frozen=True):
    """The devices whose nodes cannot run Collect.trial_settings."""

    device_count: Count
    member_counts: dict[ClusterIndex, Count]
    # That of one of them, which names it.
    error: str


class TrainingReport(WireStruct, frozen=True):
    """The training part of a CollectAnswer; see meshfl.rounds.report_merger."""

    # In ascending cluster index.
    sums: tuple[ClusterSum, ...] = ()
    # The first few locations among the voters; see protocol.locations.
    domains: tuple[int, ...] = ()
    # See meshfl.rounds.member_distances.
    distances: dict[ClusterIndex, bytes] | None = None
    # The models of the heads of round 0 that the proposer lacks. No archive lists them.
    origin_models: tuple[bytes, ...] = ()
    # By cluster index, further members that answered, whose updates are on another path.
    diverted_counts: dict[ClusterIndex, Count] | None = None
    trial_failures: TrialFailures | None = None
