"""Lets a node whose directory was discarded learn that a later term has reversed that."""

import asyncio
import socket
from collections.abc import Callable, Container
from contextlib import closing
from pathlib import Path

from meshfl.node.change_log import ChangeLog
from meshfl.node.config import NodeConfig, read_provisioning_header
from meshfl.node.credentials import Credentials
from meshfl.node.storage.change_store import ChangeStore, is_directory_discarded
from meshfl.node.transport.base import Transport
from meshfl.node.transport.selection import create_transport
from meshfl.storage.store import SqliteStore
from meshfl.storage.store_writer import StoreWriter

# Peers on the node's own term refuse its key, so only a timeout ends the wait for them.
CONTACT_TIMEOUT_SECONDS = 5.0
DOWNLOAD_TIMEOUT_SECONDS = 600.0
POLL_INTERVAL_SECONDS = 0.05


class ChangeListener:
    """A transport.LinkListener without devices."""

    def __init__(self, changes: ChangeLog) -> None:
        self._changes = changes

    def receive_change(self, signed_change: bytes) -> None:
        self._changes.add_change(signed_change)

    def connect_peer(self, name: str, devices: Container[int]) -> None: ...

    def disconnect_peer(self, name: str) -> None: ...

    def receive_frame(self, name: str, frame: bytes) -> None: ...

    def add_wire_bytes(self, byte_count: int) -> None: ...


async def fetch_later_term(
    config_path: Path,
    config: NodeConfig,
    store: SqliteStore,
    mesh_socket: socket.socket,
    is_stopping: Callable[[], bool],
) -> bool:
    """If the stored changes discard the node's directory, store a peer's later term.

    Return whether there was one. The wait ends early once `is_stopping()` is true.
    """
    credentials = Credentials(config_path.parent, read_provisioning_header(config_path).region.name)
    errors: list[BaseException] = []
    with closing(StoreWriter(store, errors.append)) as writer, mesh_socket.dup() as listener:
        change_store = ChangeStore(store, writer)
        changes = change_store.create_log(credentials, config.name)
        change_store.load_chain(changes, config_path)
        if not is_directory_discarded(changes, config_path):
            return False
        stored_term, changes.on_branch_revocation = changes.term, change_store.add_branch_revocation
        header = read_provisioning_header(config_path)
        transport = create_transport(config, header, credentials, changes, ChangeListener(changes))
        transport.duplicates.answers_challenges = False
        transport.apply_access_rules()
        task = asyncio.create_task(transport.run(listener))
        await _wait_for_term(transport, changes, is_stopping)
        task.cancel()
        await asyncio.wait([task])
        await change_store.store_changes()
    if errors:
        raise errors[0]
    return changes.term > stored_term


async def _wait_for_term(
    transport: Transport, changes: ChangeLog, is_stopping: Callable[[], bool]
) -> None:
    loop, exchange = asyncio.get_running_loop(), transport.change_driver.exchange
    stored_term, start_time = changes.term, loop.time()
    transport.dial_peers()
    while changes.term == stored_term and not is_stopping():
        newest_term = max((peer.claim.term for peer in exchange.peers.values()), default=0)
        is_downloading = newest_term > stored_term
        timeout_seconds = DOWNLOAD_TIMEOUT_SECONDS if is_downloading else CONTACT_TIMEOUT_SECONDS
        if newest_term == stored_term or loop.time() - start_time > timeout_seconds:
            return
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
