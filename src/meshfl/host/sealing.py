"""A host's part in planned restarts: seals its own disk, and holds the seals of its peers.

A seal describes a disk, which all devices of a host share. meshfl.consensus.seals has the rules.
"""

import math
from collections import defaultdict
from collections.abc import Container, Mapping
from functools import partial
from itertools import takewhile

from msgspec.structs import replace
from pyroaring import BitMap

from meshfl.consensus.quorum import VoterStatus
from meshfl.consensus.replica import ReplicaCore
from meshfl.consensus.seals import Seal, SealHolder
from meshfl.device.device import Device
from meshfl.host.port import DevicePort, HostQueues
from meshfl.protocol.history import Vouch
from meshfl.protocol.records import Epoch
from meshfl.protocol.seal_messages import MAX_UNVOUCHED_COUNT, SealMessage, SealStep
from meshfl.protocol.wire import NO_DEVICE

# A stop waits this long for its seal: one write, and about 3 attempts on a radio link.
SEAL_TIMEOUT_SECONDS = 3.0
# While no neighbor answers, the deposits go to twice as many new ones after each interval.
DEPOSIT_INTERVAL_SECONDS = SEAL_TIMEOUT_SECONDS / 6
# A request is dropped while its link is down, so it is repeated. The first interval outlasts a
# handshake and a round trip; the last is 1.6 s on a LAN and 52 s on radio.
MIN_RETRY_HOP_COUNT = 50
MAX_RETRY_HOP_COUNT = 800


def _collect_epochs(cores: list[ReplicaCore]) -> set[Epoch]:
    return {epoch for core in cores for epoch in (core.head, core.accepted) if epoch}


def _list_older_nonces(seal: Seal, refusal: SealMessage) -> tuple[int, ...]:
    """Return the unvouched nonces of `seal` that precede those of the refused request."""
    refused_nonces = refusal.unvouched_nonces or seal.unvouched_nonces
    return tuple(takewhile(lambda nonce: nonce not in refused_nonces, seal.unvouched_nonces))


class SealExchange:
    def __init__(
        self,
        queues: HostQueues,
        devices: Mapping[int, Device],
        ports: Mapping[int, DevicePort],
        boot_nonce: int,
        hop_seconds: float,
    ) -> None:
        self._queues = queues
        self._devices = devices
        self._ports = ports
        self._boot_nonce = boot_nonce
        self._hop_seconds = hop_seconds
        self._holder = SealHolder()
        # The seal that was on the disk: until its holder answers, and then if it vouched.
        self._unanswered = queues.storage.stored_seal
        self._vouched: Seal | None = None
        # While the node stops without a holder: the possible seals, one per peer. Those that were
        # sent are by nonce. Only the one that is acknowledged first is written.
        self._unsent: list[Seal] = []
        self._sent: dict[int, Seal] = {}
        # The device whose timer repeats `_rejoin_fleet`, and the neighbors that refused to vouch.
        self._rejoining_index = NO_DEVICE
        self._refusing_neighbors: set[int] = set()
        # When to call `send_deposits`.
        self.deadline = math.inf

    def handle_start(self, indexes: Container[int]) -> None:
        seal = self._unanswered
        if seal is None or self._queues.storage.newest_epoch.hash not in seal.epoch_hashes:
            return
        is_revoked = seal.depositor not in self._queues.router.specs
        index = next(iter(self._devices), NO_DEVICE) if is_revoked else seal.depositor
        if index in indexes:
            self._rejoining_index, port = index, self._ports[index]
            self._rejoin_fleet(port, list(BitMap.deserialize(seal.devices)), MIN_RETRY_HOP_COUNT)

    def handle_revocation(self, index: int) -> None:
        if index == self._rejoining_index:
            self.handle_start(self._devices)

    def seal_disk(self) -> None:
        """Deposit a seal and write it, if a peer answers. No device may vote afterwards."""
        for device in self._devices.values():
            if device.proposer is not None:
                device.proposer.abandon_proposal()
        unanswered, self._unanswered = self._unanswered, None
        if (contents := self._build_contents()) is not None:
            self._deposit_seal(contents)
        elif unanswered and self._rejoining_index != NO_DEVICE:
            nonces = (*unanswered.unvouched_nonces, self._boot_nonce)
            self._queues.storage.queue_seal(replace(unanswered, unvouched_nonces=nonces))

    def _deposit_seal(self, contents: Seal) -> None:
        self._unsent = [
            replace(contents, nonce=nonce, depositor=depositor, holder=holder)
            for nonce, (depositor, holder) in enumerate(self._list_links(), self._boot_nonce)
        ]
        self.send_deposits()

    def send_deposits(self) -> None:
        count = len(self._sent) + 1
        seals, self._unsent = self._unsent[:count], self._unsent[count:]
        for seal in seals:
            self._sent[seal.nonce] = seal
            if port := self._ports.get(seal.depositor):
                port.send(seal.holder, SealMessage(SealStep.DEPOSIT, seal.nonce, self._boot_nonce))
        self.deadline = self._queues.now + DEPOSIT_INTERVAL_SECONDS if self._unsent else math.inf

    def skip_lost_holders(self) -> None:
        """If no holder can answer any more, try the next ones without waiting for `deadline`."""
        while self._unsent and not self._is_waiting():
            self.send_deposits()

    def is_sealing(self) -> bool:
        is_writing = self._queues.storage.unwritten_seal is not None
        return self._is_waiting() or bool(self._unsent) or is_writing

    def handle_message(self, source: int, target: int, message: SealMessage) -> None:
        if (port := self._ports.get(target)) is None:
            return
        if message.step is SealStep.DEPOSIT:
            self._holder.register_seal(message.seal_nonce)
            step = SealStep.DEPOSITED if target in self._devices else SealStep.REFUSED
            port.send(source, replace(message, step=step))
        elif message.step is SealStep.REDEEM:
            is_vouched = self._holder.verify_seal(
                message.seal_nonce, message.boot_nonce, message.unvouched_nonces
            )
            step = SealStep.VOUCHED if is_vouched else SealStep.REFUSED
            port.send(source, replace(message, step=step))
        elif message.boot_nonce != self._boot_nonce:
            return
        elif message.seal_nonce in self._sent:
            self._handle_deposit_answer(message)
        elif self._unanswered is not None and message.seal_nonce == self._unanswered.nonce:
            seal = self._unanswered
            if message.step is SealStep.VOUCHED:
                self._unanswered = None
                self._apply_seal(seal)
            elif older_nonces := _list_older_nonces(seal, message):
                port.send(source, self._build_request(seal, older_nonces))
            elif source == seal.holder:
                self._unanswered = None
            else:
                self._refusing_neighbors.add(source)

    def _is_waiting(self) -> bool:
        return any(map(self._reaches_holder, self._sent.values()))

    def _reaches_holder(self, seal: Seal) -> bool:
        port = self._ports.get(seal.depositor)
        return port is not None and port.has_route(seal.holder)

    def _build_contents(self) -> Seal | None:
        """Return a seal without its nonce and link."""
        replicas = {index: device.replica for index, device in self._devices.items()}
        devices_by_bound: dict[int, BitMap] = defaultdict(BitMap)
        for index, replica in replicas.items():
            if (bound := replica.core.get_version_bound()) is not None:
                devices_by_bound[bound].add(index)
        if not devices_by_bound:
            # Newer records may have confirmed another boot of the earlier seal's disk.
            return self._vouched and self._extend_seal(self._vouched)
        cores = [replica.core for replica in replicas.values()]
        epochs = _collect_epochs(cores)
        number = min(core.head.number for core in cores if core.status is VoterStatus.CONFIRMED)
        renewed = BitMap(core.index for core in cores if core.can_renew_voucher(epochs, number))
        devices = renewed.union(*devices_by_bound.values()).serialize()
        bounds = tuple((bound, indexes.serialize()) for bound, indexes in devices_by_bound.items())
        abandoned = {
            index: event
            for index, replica in replicas.items()
            if (event := replica.core.get_abandonment())
        }
        return Seal(
            0,
            NO_DEVICE,
            NO_DEVICE,
            devices,
            tuple(sorted({epoch.hash for epoch in epochs})),
            bounds,
            abandoned,
            (self._boot_nonce,),
        )

    def _extend_seal(self, seal: Seal) -> Seal:
        devices = filter(None, map(self._devices.get, BitMap.deserialize(seal.devices)))
        cores = [device.replica.core for device in devices]
        epochs = _collect_epochs(cores)
        hashes = sorted(
            epoch.hash for epoch in epochs if all(core.can_extend_seal(epoch) for core in cores)
        )
        if not hashes:
            return seal
        return replace(
            seal,
            epoch_hashes=(*seal.epoch_hashes, *hashes),
            boot_nonces=(*seal.boot_nonces, self._boot_nonce),
        )

    def _list_links(self) -> list[tuple[int, int]]:
        """Return one link to each peer, first those that need no handshake."""
        router = self._queues.router
        local_indexes = set(router.specs)
        devices = {
            index: device
            for index, device in self._devices.items()
            if not local_indexes.issuperset(router.specs[index].neighbors)
        }
        neighbor_lists = [
            *((index, device.tree.list_session_links()) for index, device in devices.items()),
            *((index, router.specs[index].neighbors) for index in devices),
        ]
        links: dict[str | None, tuple[int, int]] = {}
        for index, neighbors in neighbor_lists:
            for neighbor in filter(router.is_remote, neighbors):
                if self._ports[index].has_route(neighbor):
                    links.setdefault(router.find_peer_name(neighbor), (index, neighbor))
        return [link for name, link in links.items() if name is not None]

    def _handle_deposit_answer(self, message: SealMessage) -> None:
        seal = self._sent.pop(message.seal_nonce)
        if message.step is SealStep.DEPOSITED:
            self._unsent, self._sent, self.deadline = [], {}, math.inf
            self._queues.storage.queue_seal(seal)
        else:
            self.send_deposits()
            self.skip_lost_holders()

    def _rejoin_fleet(self, port: DevicePort, indexes: list[int], retry_hop_count: int) -> None:
        """Ask for the voucher, and for the round that confirms the sealed devices `indexes`."""
        seal, head = self._unanswered, self._queues.storage.newest_epoch
        if seal and not {head.hash, head.record.parent_hash}.intersection(seal.epoch_hashes):
            seal = self._unanswered = None
        if seal is not None:
            self._request_voucher(seal)
        unconfirmed = []
        for device in filter(None, map(self._devices.get, indexes)):
            core = device.replica.core
            if core.status is not VoterStatus.CONFIRMED and not core.can_confirm():
                unconfirmed.append(core.index)
                if device.membership.is_signature_known:
                    device.waves.request_round(core.head.number)
        if seal is not None or unconfirmed:
            next_hop_count = min(2 * retry_hop_count, MAX_RETRY_HOP_COUNT)
            retry = partial(self._rejoin_fleet, port, unconfirmed, next_hop_count)
            port.call_later(retry_hop_count * self._hop_seconds, retry)

    def _request_voucher(self, seal: Seal) -> None:
        """If the link of the deposit was removed, another may lead to the holder's node."""
        spec = self._queues.router.specs.get(seal.depositor)
        is_linked = spec is not None and seal.holder in spec.neighbors
        message = self._build_request(seal, seal.unvouched_nonces)
        for index, neighbor in [(seal.depositor, seal.holder)] if is_linked else self._list_links():
            if neighbor not in self._refusing_neighbors:
                self._ports[index].send(neighbor, message)

    def _build_request(self, seal: Seal, unvouched_nonces: tuple[int, ...]) -> SealMessage:
        newest_nonces = unvouched_nonces[-MAX_UNVOUCHED_COUNT:]
        return SealMessage(SealStep.REDEEM, seal.nonce, self._boot_nonce, newest_nonces)

    def _apply_seal(self, seal: Seal) -> None:
        self._vouched = seal
        indexes = [index for index in BitMap.deserialize(seal.devices) if index in self._devices]
        event = Vouch(seal.nonce, tuple(key.hex() for key in seal.epoch_hashes))
        self._queues.recorder.write_entry(indexes, event)
        bounds = {i: bound for bound, data in seal.version_bounds for i in BitMap.deserialize(data)}
        for index in indexes:
            replica = self._devices[index].replica
            replica.core.apply_voucher(seal.epoch_hashes, bounds.get(index), seal.boot_nonces)
            if index in seal.abandoned:
                replica.core.abandon_record(seal.abandoned[index])
            replica.serve_head()
