"""The membership part of a collect answer, and the answer to a choice wave."""

from meshfl.protocol.votes import Votes
from meshfl.protocol.wire import ClusterIndex, Count, WireStruct


class Survey(WireStruct, frozen=True):
    """What devices derive from their signatures. Most answers of most rounds have none."""

    outlier_count: Count = 0
    # Devices whose signature changed since they last contributed it to a summary.
    refreshed_count: Count = 0
    # By cluster index: members whose signature is in `summary`, cut weight and volume.
    totals: dict[ClusterIndex, tuple[Count, float, float]] | None = None
    summary: bytes | None = None
    # Devices with too little history for a signature.
    missing_count: Count = 0
    # Devices that were still computing their signature when the survey timed out.
    pending_count: Count = 0


# The members on slow disks, by cluster index, a write timeout in milliseconds that suffices for
# them, and whether the sums count them. It is 0 for a pending write within the present timeout.
SlowMemberCounts = dict[tuple[ClusterIndex, Count, bool], Count]


class ChoiceAnswer(WireStruct, frozen=True, tag=16):
    """The devices that choose each cluster of a planned partition."""

    # The devices that chose a cluster, also by cluster index.
    votes: Votes = Votes()


class LevelSupport(WireStruct, frozen=True):
    """The voters that have the requested protocol level, as do all relays above them."""

    voter_count: Count
    member_counts: dict[ClusterIndex, Count]


class MembershipReport(WireStruct, frozen=True):
    """The membership part of a CollectAnswer; see meshfl.membership.survey."""

    survey: Survey | None = None
    slow_member_counts: SlowMemberCounts | None = None
    level_support: LevelSupport | None = None
