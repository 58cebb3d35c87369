"""Applies the commands of --fault-control to a running node."""

import asyncio
import logging
import os
import secrets
import select
import signal
import threading
import time
from collections.abc import Iterable
from contextlib import suppress

from msgspec import MsgspecError, json

from meshfl.errors import StorageError
from meshfl.faults.actions import NodeConditions
from meshfl.faults.links import FaultyLinks
from meshfl.host.store import Store, WriteBatch
from meshfl.node.assembly import Node
from meshfl.node.fault_commands import (
    ApplyConditions,
    BlockPeers,
    FaultCommand,
    LosePower,
    StartDevices,
    StopDevices,
)

READ_SIZE_BYTES = 1 << 16

logger = logging.getLogger(__name__)


class FaultyStore:
    """A store on a slow or full disk. A write reaches the file only at the end of its delay."""

    def __init__(self, store: Store) -> None:
        self.conditions = NodeConditions()
        self._store = store

    def read_value(self, key: bytes) -> bytes | None:
        return self._store.read_value(key)

    def scan_prefix(self, prefix: bytes) -> Iterable[tuple[bytes, bytes]]:
        return self._store.scan_prefix(prefix)

    def write_batch(self, batch: WriteBatch) -> None:
        if self.conditions.write_delay_seconds > 0:
            time.sleep(self.conditions.write_delay_seconds)
        if self.conditions.is_disk_full:
            raise StorageError("the disk is full (injected fault)")
        self._store.write_batch(batch)


class FaultControl:
    def __init__(self, node: Node, base_churn_per_hour: float) -> None:
        self._node, self._base_churn_per_hour = node, base_churn_per_hour
        self._partial_line = b""
        self._stores = []
        for writer in (node.state_writer, node.readings_writer):
            writer.store = store = FaultyStore(writer.store)
            self._stores.append(store)

    def read_commands(self, descriptor: int) -> None:
        """Apply the commands that are already waiting, then follow `descriptor` until its end."""
        loop = asyncio.get_running_loop()
        while select.select([descriptor], [], [], 0)[0]:
            if not (data := os.read(descriptor, READ_SIZE_BYTES)):
                return
            self._receive_data(data)

        def follow_input() -> None:
            # call_soon_threadsafe raises RuntimeError once the loop is closed.
            with suppress(RuntimeError):
                while data := os.read(descriptor, READ_SIZE_BYTES):
                    loop.call_soon_threadsafe(self._receive_data, data)

        threading.Thread(target=follow_input, name="fault-control", daemon=True).start()

    def _receive_data(self, data: bytes) -> None:
        *lines, self._partial_line = (self._partial_line + data).split(b"\n")
        for line in lines:
            try:
                command = json.decode(line, type=FaultCommand)
            except MsgspecError as error:
                logger.error("ignoring an invalid fault command: %s", error)
            else:
                self._apply_command(command, self._node.driver.get_time())
        self._node.driver.schedule_slice()

    def _apply_command(self, command: FaultCommand, now: float) -> None:
        host = self._node.host
        match command:
            case BlockPeers():
                self._node.transport.block_peers(set(command.send), set(command.receive))
            case ApplyConditions():
                self._apply_conditions(command.conditions)
            case LosePower():
                signal.raise_signal(signal.SIGKILL)
            case StopDevices():
                for index in host.specs.keys() & command.indexes:
                    if host.get_status(index) is not None:
                        host.stop_device(index, now)
            case StartDevices():
                for index in host.specs.keys() & command.indexes:
                    if host.get_status(index) is None:
                        host.start_device(index, now, wipe=command.wipe)

    def _apply_conditions(self, conditions: NodeConditions) -> None:
        driver, links = self._node.driver, conditions.links
        driver.host.link_model = (
            FaultyLinks(links, secrets.randbits(64)) if links.is_faulty else None
        )
        for store in self._stores:
            store.conditions = conditions
        driver.clock.set_skew(conditions, time.monotonic())
        churn_per_hour = self._base_churn_per_hour + conditions.churn_per_hour
        driver.churn.set_rate(churn_per_hour, driver.get_time())
