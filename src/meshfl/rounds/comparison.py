"""Compares a cluster's head with its best earlier version, on a rotating sample of members.

Members hold both models already, and their losses travel with the collect wave's sums. So the
sample can come from the whole mesh without a transfer or a wave of its own.
"""

from meshfl.rounds.wire.reports import Comparison

# No version's loss may exceed the best earlier one's by this factor, so it bounds the harm of a
# faulty node. A lower one would reject sound candidates for the noise of a small sample; see
# journal/faulty-proposer.md.
MAX_LOSS_RATIO = 1.03
# The least expected size of a sample. Each member in it scores two models.
COMPARISON_SAMPLE_SIZE = 16


def build_comparison(head_loss: float, best_loss: float, best_model: bytes) -> Comparison:
    """If the sums call for a rollback, one of their terms does too, and supplies the model."""
    is_worse = head_loss > MAX_LOSS_RATIO * best_loss
    return Comparison(head_loss, best_loss, best_model if is_worse else None)


def add_comparisons(first: Comparison | None, second: Comparison) -> Comparison:
    if first is None:
        return second
    return Comparison(
        first.head_loss_sum + second.head_loss_sum,
        first.best_loss_sum + second.best_loss_sum,
        first.best_model or second.best_model,
    )


def compute_regression(comparison: Comparison | None) -> float:
    """Return the head's loss over that of the best version, which may be the head itself."""
    if comparison is None or not comparison.head_loss_sum > comparison.best_loss_sum > 0:
        return 1.0
    return comparison.head_loss_sum / comparison.best_loss_sum
