"""A host's part in planned restarts: seals its own disk, and holds the seals of its peers.

A seal describes a disk, which all devices of a host share. meshfl.consensus.seals has the rules.
"""

from collections.abc import Container, Mapping
from functools import partial

from msgspec.structs import replace
from pyroaring import BitMap

from meshfl.consensus.seals import Seal, SealHolder
from meshfl.device.device import Device
from meshfl.host.port import DevicePort, HostQueues
from meshfl.protocol.history import Vouch
from meshfl.protocol.seal_messages import SealMessage, SealStep

# A stop waits this long for its seal: one write, and about 3 attempts on a radio link.
SEAL_TIMEOUT_SECONDS = 3.0
# A request is dropped while its link is down, so it is repeated. The first interval outlasts a
# handshake and a round trip; the last is 1.6 s on a LAN and 52 s on radio.
MIN_RETRY_HOP_COUNT = 50
MAX_RETRY_HOP_COUNT = 800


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
        # The seal of this boot, until its holder acknowledges it.
        self._undeposited: Seal | None = None

    def handle_start(self, indexes: Container[int]) -> None:
        if self._unanswered is not None and self._unanswered.depositor in indexes:
            self._redeem_seal(self._ports[self._unanswered.depositor], MIN_RETRY_HOP_COUNT)

    def seal_disk(self) -> None:
        """Write a seal and deposit it, if a peer is in reach. No device may vote afterwards."""
        replicas = {index: device.replica for index, device in self._devices.items()}
        if confirmed := BitMap(i for i, replica in replicas.items() if replica.durable.cluster_id):
            hashes = {key for replica in replicas.values() for key in replica.list_epoch_hashes()}
            devices, epoch_hashes = confirmed.serialize(), tuple(sorted(hashes))
        elif self._vouched is not None:
            # Newer records may have confirmed another boot of the earlier seal's disk.
            devices, epoch_hashes = self._vouched.devices, self._vouched.epoch_hashes
        else:
            return
        if link := self._find_peer_link():
            nonce = self._boot_nonce
            seal = self._undeposited = Seal(nonce, *link, devices, epoch_hashes)
            self._queues.storage.queue_seal(seal)
            self._ports[seal.depositor].send(
                seal.holder, SealMessage(SealStep.DEPOSIT, nonce, nonce)
            )

    def is_sealing(self) -> bool:
        seal = self._undeposited
        port = None if seal is None else self._ports.get(seal.depositor)
        is_depositing = seal is not None and port is not None and port.has_route(seal.holder)
        return is_depositing or self._queues.storage.unwritten_seal is not None

    def handle_message(self, source: int, target: int, message: SealMessage) -> None:
        if (port := self._ports.get(target)) is None:
            return
        if message.step is SealStep.DEPOSIT:
            self._holder.deposit_seal(message.seal_nonce)
            port.send(source, replace(message, step=SealStep.DEPOSITED))
        elif message.step is SealStep.REDEEM:
            is_vouched = self._holder.redeem_seal(message.seal_nonce, message.boot_nonce)
            step = SealStep.VOUCHED if is_vouched else SealStep.REFUSED
            port.send(source, replace(message, step=step))
        elif message.boot_nonce != self._boot_nonce:
            return
        elif message.step is SealStep.DEPOSITED:
            self._undeposited = None
        elif self._unanswered is not None:
            seal, self._unanswered = self._unanswered, None
            if message.step is SealStep.VOUCHED:
                self._apply_seal(seal)

    def _find_peer_link(self) -> tuple[int, int] | None:
        links = (
            (index, neighbor)
            for index, device in self._devices.items()
            for neighbor in device.tree.list_session_links()
            if self._queues.router.is_remote(neighbor) and self._ports[index].has_route(neighbor)
        )
        return next(links, None)

    def _redeem_seal(self, port: DevicePort, retry_hop_count: int) -> None:
        seal = self._unanswered
        if seal is not None and self._queues.storage.newest_epoch.hash in seal.epoch_hashes:
            port.send(seal.holder, SealMessage(SealStep.REDEEM, seal.nonce, self._boot_nonce))
            retry = partial(self._redeem_seal, port, min(2 * retry_hop_count, MAX_RETRY_HOP_COUNT))
            port.call_later(retry_hop_count * self._hop_seconds, retry)

    def _apply_seal(self, seal: Seal) -> None:
        self._vouched = seal
        indexes = [index for index in BitMap.deserialize(seal.devices) if index in self._devices]
        event = Vouch(seal.nonce, tuple(key.hex() for key in seal.epoch_hashes))
        self._queues.recorder.write_entry(indexes, event)
        for index in indexes:
            self._devices[index].replica.core.apply_voucher(seal.epoch_hashes)
