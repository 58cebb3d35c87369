"""The cost of a field link, from its expected transmission count (RFC 6551) and its stalls."""

# The cost of a link without loss. Costs are integers, which are short on the wire.
HOP_COST = 4
# A retry delays a packet about as long as 10 hops do. Queues cause up to one in 10 packets on any
# link, which then still costs one hop. A link that has stalled will probably do so again, so each
# stall counts as one retry per packet.
RETRY_COST = 10 * HOP_COST
# Keeps the first retries of a link from dominating its estimate.
PRIOR_PACKET_COUNT = 8
# A lost echo counts as this many retries. A link that loses a short packet loses long ones more
# often, and a message of several packets waits for each.
ECHO_RETRY_COUNT = 8
# From this cost on, a device looks for another parent in each wave, and not only in a pause.
LOSSY_COST = 3 * HOP_COST
# All counts halve in this time, so that a link which was abandoned is eventually tried again.
HALF_LIFE_SECONDS = 7200.0


class LinkQuality:
    __slots__ = ("_decay_time", "is_sampled", "packet_count", "retry_count", "stall_count")

    def __init__(self, now: float) -> None:
        # The acknowledged packets, and the retries that they needed.
        self.packet_count = self.retry_count = self.stall_count = 0.0
        self._decay_time = now
        self.is_sampled = False

    def add_sample(self, request_count: int, lost_count: int) -> None:
        """The first loss is not counted, since a good link has one in every seventh sample."""
        self.packet_count += request_count - lost_count
        self.retry_count += ECHO_RETRY_COUNT * max(0, lost_count - 1)
        self.is_sampled = True

    def restore_cost(self, cost: int) -> None:
        """Adopt the cost that a sampled link had in an earlier boot. It decays like a stall."""
        self.stall_count, self.is_sampled = (cost - HOP_COST) / RETRY_COST, True

    def compute_cost(self, now: float) -> int:
        age_seconds, self._decay_time = now - self._decay_time, now
        if age_seconds > 0:
            factor = 0.5 ** (age_seconds / HALF_LIFE_SECONDS)
            self.packet_count *= factor
            self.retry_count *= factor
            self.stall_count *= factor
        if not (self.retry_count or self.stall_count):
            return HOP_COST
        retry_share = self.retry_count / (self.packet_count + PRIOR_PACKET_COUNT)
        return int(max(HOP_COST, RETRY_COST * retry_share) + RETRY_COST * self.stall_count)
