"""Applies --churn, --replay and the commands of --fault-control inside a node process.

These switches let tests and benchmarks cause faults and drift on real processes. They are off by
default because they disturb a fleet on purpose; see journal/runtime.md.
"""

import asyncio
import logging
import os
import secrets
import select
import signal
import sys
import threading
import time
from contextlib import suppress

from msgspec import MsgspecError, json

from meshfl.errors import StorageError
from meshfl.faults.actions import NodeConditions
from meshfl.faults.churn import Churn
from meshfl.faults.clock import SkewedClock
from meshfl.faults.links import FaultyLinks
from meshfl.faults.replay import Replay
from meshfl.launcher.fault_commands import (
    ApplyConditions,
    BlockPeers,
    FaultCommand,
    LosePower,
    StartDevices,
    StopDevices,
)
from meshfl.node.assembly import Node
from meshfl.node.driver import DriverHooks
from meshfl.protocol.store import Store, WriteBatch

READ_SIZE_BYTES = 1 << 16

logger = logging.getLogger(__name__)


def install_faults(
    node: Node, churn_per_hour: float = 0.0, replay_steps: int = 0, fault_control: bool = False
) -> None:
    """Serves as `prepare_node` of `run_node`. With `fault_control`, follow standard input."""
    node.driver.hooks = hooks = FaultHooks(node, churn_per_hour, replay_steps)
    if fault_control:
        FaultControl(node, hooks).read_commands(sys.stdin.fileno())


class FaultHooks(DriverHooks):
    def __init__(self, node: Node, churn_per_hour: float, replay_steps: int) -> None:
        self._host, self._base_churn_per_hour = node.host, churn_per_hour
        self._clock = SkewedClock()
        self._churn = Churn(node.host, churn_per_hour, secrets.randbits(64), self.get_time())
        self._replay = None
        if node.forecasting:
            self._replay = Replay(node.forecasting.buffer.reveal_steps, replay_steps)

    def get_time(self) -> float:
        return self._clock.get_local_time(time.monotonic())

    def get_delay_seconds(self, deadline: float) -> float:
        return self._clock.get_reference_time(deadline) - time.monotonic()

    def get_next_deadline(self) -> float | None:
        return self._churn.next_deadline

    def finish_slice(self, now: float) -> None:
        self._churn.advance(now)
        if self._replay and (step_count := self._replay.advance(self._host.newest_epoch)):
            self._host.record_visible_range(step_count)

    def apply_conditions(self, conditions: NodeConditions) -> None:
        self._clock.set_skew(conditions, time.monotonic())
        self._churn.wipe_share = conditions.churn_wipe_share
        self._churn.set_rate(self._base_churn_per_hour + conditions.churn_per_hour, self.get_time())


class FaultyStore:
    """A store on a slow or full disk. A write reaches the file only at the end of its delay."""

    def __init__(self, store: Store) -> None:
        self.conditions = NodeConditions()
        self._store = store
        self.read_value, self.scan_prefix = store.read_value, store.scan_prefix
        self.scan_range = store.scan_range

    def write_batch(self, batch: WriteBatch) -> None:
        if self.conditions.write_delay_seconds > 0:
            time.sleep(self.conditions.write_delay_seconds)
        if self.conditions.is_disk_full:
            raise StorageError("the disk is full (injected fault)")
        self._store.write_batch(batch)


class FaultControl:
    def __init__(self, node: Node, hooks: FaultHooks) -> None:
        self._node, self._hooks = node, hooks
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
        self._hooks.apply_conditions(conditions)
