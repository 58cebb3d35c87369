"""One round of local training, alternating with gossip.

At each gossip step, half of the members offer their update to a neighbor in the same cluster. The
neighbor answers with its own, and both move halfway, which preserves the cluster's sum. A neighbor
that is computing answers afterwards; one whose update has entered the sum declines.
"""

from collections.abc import Callable, Sequence

from meshfl.protocol.effects import Port, UpdateJob
from meshfl.protocol.round_messages import Gossip
from meshfl.protocol.wire import NO_DEVICE
from meshfl.protocol.workload import Aggregation


def decline_offer(port: Port, source: int, offer: Gossip) -> None:
    port.send(source, Gossip(offer.epoch, offer.position, offer.base_round, False, None))


class TrainingRound:
    __slots__ = (
        "_aggregation",
        "_deferred_offers",
        "_get_peers",
        "_gossip_step",
        "_gossip_step_count",
        "_is_computing",
        "_offered",
        "_on_finished",
        "_peer",
        "_port",
        "_position",
        "_round",
        "base_model",
        "base_round",
        "epoch",
        "is_finished",
        "is_submitted",
        "update",
    )

    def __init__(
        self,
        port: Port,
        aggregation: Aggregation,
        epoch: int,
        position: int,
        round_number: int,
        base_round: int,
        base_model: bytes | None,
        member_count: int,
        gossip_step_count: int,
        get_peers: Callable[[], Sequence[int]],
        on_finished: Callable[[], None],
    ) -> None:
        self._port = port
        self._aggregation = aggregation
        self.epoch = epoch
        self._position = position
        self._round = round_number
        self.base_round = base_round
        self.base_model = base_model
        self._gossip_step_count = gossip_step_count
        self._get_peers = get_peers
        self._on_finished = on_finished
        self.update: bytes | None = None
        self.is_finished = False
        self.is_submitted = False
        self._gossip_step = 0
        self._peer = NO_DEVICE
        self._offered = b""
        self._deferred_offers: dict[int, Gossip] = {}
        self._is_computing = True
        rounded_count = 1 << member_count.bit_length() >> 1
        port.compute(UpdateJob(base_model, round_number, 0, rounded_count), self._handle_update)

    def handle_gossip(self, source: int, gossip: Gossip) -> None:
        is_same_round = (
            gossip.epoch == self.epoch
            and gossip.position == self._position
            and gossip.base_round == self.base_round
        )
        if not gossip.is_offer:
            if is_same_round and source == self._peer:
                if gossip.update is not None and self.update is not None:
                    self.update = self._aggregation.mix_updates(
                        self.update, self._offered, gossip.update
                    )
                self._continue_training()
        elif is_same_round and self._is_computing and not self.is_submitted:
            self._deferred_offers[source] = gossip
        elif not is_same_round or self.is_submitted or not (self.update and gossip.update):
            decline_offer(self._port, source, gossip)
        else:
            self._send_update(source, is_offer=False)
            self.update = self._aggregation.mix_updates(self.update, self.update, gossip.update)

    def stop_waiting(self, peer: int | None = None) -> None:
        """Give up on the answer of `peer`, or of any peer."""
        if self._peer != NO_DEVICE and peer in (None, self._peer):
            self._continue_training()

    def abandon_round(self) -> None:
        self.is_submitted = True
        if self._deferred_offers:
            self._answer_deferred_offers()

    def _handle_update(self, update: bytes | None) -> None:
        self.update, self._is_computing = update, False
        if self._deferred_offers:
            self._answer_deferred_offers()
        if self.is_submitted:
            return
        if self.update is None or self._gossip_step == self._gossip_step_count:
            self.is_finished = True
            self._on_finished()
            return
        draw = hash((self._port.index, self.epoch, self._gossip_step)) >> 16
        if draw & 1 and (peers := self._get_peers()):
            self._peer, self._offered = peers[(draw >> 1) % len(peers)], self.update
            self._send_update(self._peer, is_offer=True)
        else:
            self._continue_training()

    def _continue_training(self) -> None:
        assert self.update is not None
        self._peer, self._offered = NO_DEVICE, b""
        self._gossip_step += 1
        self._is_computing = True
        job = UpdateJob(self.base_model, self._round, self._gossip_step)
        self._port.compute(job, self._handle_update, self.update)

    def _answer_deferred_offers(self) -> None:
        offers, self._deferred_offers = self._deferred_offers, {}
        for source, offer in offers.items():
            self.handle_gossip(source, offer)

    def _send_update(self, peer: int, *, is_offer: bool) -> None:
        gossip = Gossip(self.epoch, self._position, self.base_round, is_offer, self.update)
        self._port.send(peer, gossip)
