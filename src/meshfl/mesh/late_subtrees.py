"""Decides which subtrees are worth another message after a relay has replied.

Only a change that is large relative to a relay's subtree travels on, so its cost does not grow with
the fleet. For example, on stream links a relay of 1,600 devices reopens its wave for 100 late ones,
but not for 99.
"""

# A relay that has replied reopens for a subtree with at least 1 / LATE_RATIO of its devices. A
# higher ratio includes more updates, and makes more relays send their sums twice.
LATE_RATIO = 16
# Its ancestors follow up to this ratio. Without a limit, each device that returns costs two replies
# on every link to the root, and in a large fleet these overlap and keep the wave open.
FORWARDED_LATE_RATIO = 256
# A wave that awaits every subtree, as a fleet's first does, exempts only this many devices of a
# relay from that limit. The slowest of hundreds of repairs would otherwise set its time.
EXEMPT_DEVICE_COUNT = 2000


def compute_min_late_count(
    device_count: int, min_awaited_count: int, *, is_forwarded: bool, has_field_links: bool
) -> float:
    """Return the fewest late devices for which a relay of `device_count` reopens its wave.

    `is_forwarded` means that a descendant has reopened for them.
    """
    min_count = device_count / (FORWARDED_LATE_RATIO if is_forwarded else LATE_RATIO)
    least_count = (device_count - EXEMPT_DEVICE_COUNT) / FORWARDED_LATE_RATIO
    if has_field_links:
        return max(min(min_count, min_awaited_count), least_count)
    return least_count if is_forwarded else min_count
