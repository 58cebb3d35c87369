"""One node process: assembles the store, the host, the transport and the HTTP API."""

import asyncio
import gc
import logging
import signal
import socket
import sys
from collections.abc import Callable
from contextlib import closing
from functools import partial

import uvloop
from msgspec.structs import replace

from meshfl.errors import CorruptStoreError, InputError, StorageError
from meshfl.node import huge_pages
from meshfl.node.accuracy import AccuracyMonitor
from meshfl.node.addresses import open_listener, parse_address
from meshfl.node.agreed_settings import check_fixed_settings
from meshfl.node.assembly import Node
from meshfl.node.config import DATA_DIRECTORY, NodeConfig, read_config, read_provisioning
from meshfl.node.event_loop import report_loop_error
from meshfl.node.garbage_collection import collect_frozen_garbage, enable_collection
from meshfl.node.heap import (
    MAX_TRIMMED_DEVICE_COUNT,
    limit_sqlite_heap,
    map_large_arrays,
    trim_heap_after_work,
)
from meshfl.node.http.api import serve_api
from meshfl.node.later_term import fetch_later_term
from meshfl.node.neighbor_contact import contact_neighbors
from meshfl.node.options import ExitCode, NodeOptions, RevokedError, WorkloadFactory
from meshfl.node.speed_monitor import monitor_speed
from meshfl.node.transport.selection import open_mesh_listener
from meshfl.stop_signals import catch_stop_signals
from meshfl.storage.data_directory import Identity, Stores, open_directory

__all__ = ["ExitCode", "NodeOptions", "WorkloadFactory", "run_node"]

# A writer thread waits this long for the GIL after each call into SQLite; the default is 5 ms.
GIL_SWITCH_SECONDS = 0.0002
EXIT_CODES = (
    (InputError, ExitCode.INVALID_CONFIGURATION),
    (CorruptStoreError, ExitCode.STORE_CORRUPTED),
    (StorageError, ExitCode.STORAGE_UNAVAILABLE),
    (RevokedError, ExitCode.REVOKED),
)

logger = logging.getLogger(__name__)


def run_node(
    options: NodeOptions,
    workload_factory: WorkloadFactory | None = None,
    prepare_node: Callable[[Node], None] | None = None,
) -> ExitCode:
    """Run a node in this process's main thread until SIGTERM or SIGINT.

    With `workload_factory`, the node trains that workload, and offers no forecasts.
    `prepare_node` runs in the event loop before the node connects to a peer or serves a request.
    """
    sys.setswitchinterval(GIL_SWITCH_SECONDS)
    gc.disable()
    try:
        config = read_config(options.config_path)
        config = replace(config, settings=replace(config.settings, **options.setting_overrides))
        data_directory = options.data_directory or options.config_path.with_name(DATA_DIRECTORY)
        with (
            open_directory(
                data_directory, Identity(config.settings.fleet_id, config.name)
            ) as stores,
            open_mesh_listener(config) as mesh_socket,
            open_listener(parse_address(config.api_listen)) as api_socket,
        ):
            check_fixed_settings(options.config_path, config.settings, stores.state)
            uvloop.run(
                _serve(
                    options, config, stores, mesh_socket, api_socket, workload_factory, prepare_node
                )
            )
    except (InputError, StorageError, RevokedError) as error:
        print(f"error: {error}", file=sys.stderr)
        return next(code for error_type, code in EXIT_CODES if isinstance(error, error_type))
    return ExitCode.STOPPED


def _install_signal_handlers(node: Node) -> None:
    """Unlike the loop's own handlers, these outlive it, so a second signal changes nothing."""
    loop = asyncio.get_running_loop()

    def handle_signal(*_: object) -> None:
        if not node.stopped.done() and not loop.is_closed():
            loop.call_soon_threadsafe(node.request_stop)

    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, handle_signal)


def _has_second_round(node: Node) -> bool:
    """Return whether a cluster has completed round 2, so that the cold start is over."""
    return any(entry.head.round > 1 for entry in node.host.newest_epoch.record.clusters)


def _list_head_versions(node: Node) -> list[int]:
    return [entry.head.version for entry in node.host.newest_epoch.record.clusters]


def _has_started(node: Node, stored_versions: list[int]) -> bool:
    """Return whether the cold start is over, and after a restart the wait for a new version."""
    return _has_second_round(node) and _list_head_versions(node) != stored_versions


def _get_heap_phase(node: Node) -> tuple[bool, int]:
    """The bootstrap and a large enrollment grow the heap without garbage."""
    is_enrolling = node.change_queue.has_pending_steps
    return _has_second_round(node), len(node.host.specs) if is_enrolling else 0


async def _serve(
    options: NodeOptions,
    config: NodeConfig,
    stores: Stores,
    mesh_socket: socket.socket,
    api_socket: socket.socket,
    workload_factory: WorkloadFactory | None,
    prepare_node: Callable[[Node], None] | None,
) -> None:
    asyncio.get_running_loop().set_exception_handler(report_loop_error)
    create_node = partial(Node, options, config, stores, workload_factory)
    try:
        node = create_node()
    except RevokedError:
        with catch_stop_signals() as stop_signals:
            has_later_term = await fetch_later_term(
                options.config_path, config, stores.state, mesh_socket, lambda: bool(stop_signals)
            )
        if stop_signals:
            return
        if not has_later_term:
            raise
        node = create_node()
    with closing(node):
        _install_signal_handlers(node)
        node.host.record_visible_range()
        if prepare_node:
            prepare_node(node)
        if node.forecasting:
            await node.forecasting.weather.attach_host(node.host)
        is_small = len(node.host.specs) <= MAX_TRIMMED_DEVICE_COUNT
        if is_small:
            limit_sqlite_heap()
            # The imports leave cycles, which would otherwise be frozen.
            gc.collect()
        if len(node.host.specs) == 1:
            map_large_arrays()
        enable_collection()
        logger.info(
            "%s hosts %d devices; mesh on %s, API on %s",
            *(config.name, len(node.host.specs), config.mesh_listen, config.api_listen),
        )
        mesh_tasks = [
            asyncio.create_task(node.driver.run(node.transport.send_frame)),
            asyncio.create_task(node.transport.run(mesh_socket)),
        ]
        has_started = partial(_has_started, node, _list_head_versions(node))
        tasks = [
            asyncio.create_task(serve_api(node, api_socket)),
            asyncio.create_task(node.run_maintenance()),
            asyncio.create_task(collect_frozen_garbage(partial(_get_heap_phase, node))),
        ]
        if is_small:
            tasks.append(asyncio.create_task(trim_heap_after_work()))
        if len(node.host.specs) >= huge_pages.MIN_DEVICE_COUNT:
            tasks.append(asyncio.create_task(huge_pages.collapse_heap(has_started)))
        if node.forecasting:
            tasks.append(asyncio.create_task(node.follow_reading_files(node.forecasting)))
            monitor = AccuracyMonitor(node.host, node.forecasting, node.state_writer)
            tasks.append(asyncio.create_task(monitor.run()))
        if node.transport.suspension:
            tasks.append(asyncio.create_task(monitor_speed(node.driver, node.transport.suspension)))
        stop_conditions = [*mesh_tasks, *tasks, node.stopped]
        if node.transport.field_links:
            changed_links = node.changes.list_changed_links(node.config.name)
            contact_neighbors(node.driver, read_provisioning(options.config_path), changed_links)
        done, _ = await asyncio.wait(stop_conditions, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            task.cancel()
        if done == {node.stopped} and node.stopped.exception() is None:
            await node.driver.seal_host()
        for task in mesh_tasks:
            task.cancel()
        await asyncio.wait(mesh_tasks + tasks)
        await node.store_changes()
        for future in done:
            future.result()
