"""Chooses the members of a large cluster that train in a round.

With a training stride of n, each member trains once in each cycle of n epochs, at a position that
is drawn anew for every cycle. The other members still vote, count towards the majority and serve.
"""

from meshfl.protocol.draws import draw_integer
from meshfl.rounds.wire.reports import ClusterSum

# The size of a sample varies. With a smaller mean, over 1 in 2,000 would have under 3 members.
MIN_SAMPLE_SIZE = 12


def is_sampled(index: int, epoch_number: int, stride: int) -> bool:
    """Return whether device `index` trains in the round after the epoch `epoch_number`."""
    return not (draw_integer(epoch_number // stride, index) + epoch_number) % stride


def compute_training_stride(member_count: int, total: ClusterSum | None, sample_size: int) -> int:
    """Return the stride that gives about `sample_size` updates; `total` is the previous round's."""
    if not sample_size:
        return 1
    eligible_share = 1.0
    if total is not None and total.ineligible_count:
        eligible_share -= total.ineligible_count / (total.ineligible_count + total.update_count)
    return round(eligible_share * member_count / max(sample_size, MIN_SAMPLE_SIZE)) or 1
