"""One round of local training: a single computation, or several that alternate with gossip.

At each gossip step, half of the members offer their estimate of the cluster's update to a peer,
which answers with its own. Both move halfway and continue their local steps from there. Gossip
only chooses where those steps start: a member's update is the sum of its own steps. So whatever
happens to an exchange, no member's work enters another's update.
"""

import logging
import random
from collections.abc import Callable, Mapping
from typing import NamedTuple

from msgspec import Struct

from meshfl.protocol.draws import draw_integer
from meshfl.protocol.effects import Port, UpdateJob
from meshfl.protocol.round_messages import Gossip
from meshfl.protocol.wire import NO_DEVICE
from meshfl.protocol.workload import Aggregation, JobError, describe_error
from meshfl.rounds.comparison import build_comparison
from meshfl.rounds.wire.reports import Comparison

_logger = logging.getLogger(__name__)


class RoundKey(NamedTuple):
    """Members exchange estimates only if their keys are equal."""

    epoch: int
    cluster_index: int
    base_round: int


def choose_peer(peers: Mapping[int, float], seed: int) -> int:
    """Draw one of `peers` with a probability proportional to its similarity weight."""
    # The weights of an outlier's edges can all underflow to 0.
    weights = list(peers.values()) if any(peers.values()) else None
    return random.Random(seed).choices(list(peers), weights)[0]


def decline_offer(port: Port, source: int, offer: Gossip) -> None:
    port.send(source, Gossip(offer.epoch, offer.cluster_index, offer.base_round, False, None))


class TrainingRound(Struct, eq=False):
    epoch: int
    base_round: int
    base_model: bytes | None
    on_finished: Callable[[], None]
    update: bytes | None = None
    comparison: Comparison | None = None
    # The device has enough history, or is not known to lack it.
    is_eligible: bool = True
    is_finished: bool = False

    def handle_losses(
        self, best_model: bytes, losses: tuple[float, float] | JobError | None
    ) -> None:
        if isinstance(losses, tuple):
            self.comparison = build_comparison(*losses, best_model)

    def handle_update(self, result: bytes | JobError | None) -> None:
        self.update = result if isinstance(result, bytes) else None
        self.is_eligible, self.is_finished = result is not None, True
        self.on_finished()


class GossipSteps:
    """Runs the steps that follow a round's first computation."""

    __slots__ = (
        "_aggregation",
        "_deferred_offers",
        "_estimate",
        "_is_computing",
        "_job",
        "_key",
        "_list_peers",
        "_offered",
        "_on_update",
        "_peer",
        "_port",
        "_step",
        "_step_count",
        "_update",
    )

    def __init__(
        self,
        port: Port,
        aggregation: Aggregation,
        key: RoundKey,
        first_job: UpdateJob,
        step_count: int,
        list_peers: Callable[[], Mapping[int, float]],
        on_update: Callable[[bytes | JobError | None], None],
    ) -> None:
        self._port = port
        self._aggregation = aggregation
        self._key = key
        self._job = first_job
        self._step_count = step_count
        self._list_peers = list_peers
        self._on_update = on_update
        self._step = 0
        # The sum of the device's own steps, and the point from which the next ones start.
        self._update = self._estimate = b""
        self._peer = NO_DEVICE
        self._offered = b""
        self._deferred_offers: dict[int, Gossip] = {}
        self._is_computing = True
        port.submit_job(first_job, self._handle_estimate)

    def handle_gossip(self, source: int, gossip: Gossip) -> None:
        is_same_round = self._key == (gossip.epoch, gossip.cluster_index, gossip.base_round)
        if not gossip.is_offer:
            if is_same_round and source == self._peer:
                if gossip.estimate is not None:
                    self._mix_estimates(self._offered, gossip.estimate)
                self._continue_training()
        elif is_same_round and self._is_computing and not self._estimate:
            self._deferred_offers[source] = gossip
        elif not (is_same_round and self._estimate and gossip.estimate):
            decline_offer(self._port, source, gossip)
        else:
            self._port.send(source, Gossip(*self._key, False, self._estimate))
            # A running computation has its starting point already.
            if not self._is_computing:
                self._mix_estimates(self._estimate, gossip.estimate)

    def stop_waiting(self, peer: int | None = None) -> None:
        """Give up on the answer of `peer`, or of any peer."""
        if self._peer != NO_DEVICE and peer in (None, self._peer):
            self._continue_training()

    def cancel_steps(self) -> None:
        """Start no further computation, which would replace that of a newer round."""
        self._step_count = self._step
        offers, self._deferred_offers = self._deferred_offers, {}
        for source, offer in offers.items():
            decline_offer(self._port, source, offer)

    def _mix_estimates(self, sent: bytes, received: bytes) -> None:
        try:
            self._estimate = self._aggregation.mix_updates(self._estimate, sent, received)
        except ValueError as error:
            # A custom model can return another size on one device. That must not stop its peer.
            _logger.error("ignoring a gossip estimate: %s", error)

    def _handle_estimate(self, result: bytes | JobError | None) -> None:
        self._is_computing = False
        if not isinstance(result, bytes):
            self.cancel_steps()
            self._on_update(result)
            return
        if self._estimate is self._update:
            self._update = result
        else:
            try:
                self._update = self._aggregation.add_local_steps(
                    self._update, self._estimate, result
                )
            except ValueError as error:
                _logger.error(
                    "discarding the update of device index %d: %s", self._port.index, error
                )
                self._handle_estimate(JobError(describe_error(error)))
                return
        self._estimate = result
        offers, self._deferred_offers = self._deferred_offers, {}
        for source, offer in offers.items():
            self.handle_gossip(source, offer)
        draw = draw_integer(self._port.index, self._key.epoch, self._step)
        if self._step == self._step_count:
            self._on_update(self._update)
        elif draw & 1 and (peers := self._list_peers()):
            self._peer, self._offered = choose_peer(peers, draw), self._estimate
            self._port.send(self._peer, Gossip(*self._key, True, self._estimate))
        else:
            self._continue_training()

    def _continue_training(self) -> None:
        self._peer, self._offered = NO_DEVICE, b""
        self._step += 1
        self._is_computing = True
        job = UpdateJob(self._job.model, self._job.round, self._step)
        self._port.submit_job(job, self._handle_estimate, self._estimate)
