"""Pseudorandom draws that are the same in every process."""


def draw_integer(*values: int) -> int:
    """Return a non-negative hash of `values` whose lowest 32 bits are uniformly distributed."""
    # A tuple's hash is nearly linear in its last item. The middle bits of its square are not.
    return hash(values) ** 2 >> 48
