"""All nodes of a state directory, running on this machine under one observer."""

import shlex
import signal
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from heapq import merge
from operator import attrgetter
from pathlib import Path
from typing import Self

import psutil

from meshfl.admin.settings import read_run_config, update_run_record
from meshfl.errors import MeshflError
from meshfl.launcher.external_nodes import ExternalNodes
from meshfl.launcher.file_tail import LogTail
from meshfl.launcher.history_tail import HistoryTail
from meshfl.launcher.node_process import NodeProcess
from meshfl.launcher.pid_file import read_pid, remove_pid
from meshfl.launcher.preloading import PreloadedProcesses
from meshfl.launcher.stored_models import StoredModels
from meshfl.node.config import DATA_DIRECTORY, NodeEntry, read_initial_devices, read_node_list
from meshfl.node.options import ExitCode
from meshfl.protocol.history import Entry, Start
from meshfl.protocol.regions import Region
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.decoded_file import DECODED_PATH_VARIABLE
from meshfl.readings.fleet import Fleet
from meshfl.readings.parallel_decoding import decode_fleet_file
from meshfl.report.regional_observer import RegionRows, create_observer, locate_regions
from meshfl.report.served import ModelReader
from meshfl.storage.files import lock_directory

# A node that has not exited this long after SIGTERM is killed.
STOP_TIMEOUT_SECONDS = 60.0


def build_fleet_arguments(fleet: Fleet, settings: FleetSettings) -> list[str]:
    return [
        *("--fleet", str(fleet.path.resolve())),
        f"--round-interval={settings.round_interval_seconds}",
        f"--train-fraction={settings.train_fraction}",
    ]


def _read_regions(fleet: Fleet, entries: Sequence[NodeEntry]) -> list[RegionRows]:
    """Return nothing for a fleet of one region."""
    region_ids: dict[Region, list[str]] = defaultdict(list)
    for entry in filter(attrgetter("region"), entries):
        region, device_ids = read_initial_devices(Path(entry.config))
        region_ids[region] += device_ids
    return locate_regions(fleet.device_ids, region_ids)


class LocalFleet:
    """A context manager that starts the nodes and stops them cleanly. Call `poll_nodes` often.

    It never restarts a node by itself. `node_arguments` are passed to each `meshfl node`.
    """

    def __init__(
        self,
        fleet: Fleet,
        state_directory: Path,
        node_arguments: Sequence[str] = (),
        *,
        fault_control: bool = False,
        preloaded_processes: PreloadedProcesses | None = None,
    ) -> None:
        entries = read_node_list(state_directory)
        self.fleet = fleet
        self.state_directory = state_directory
        self.settings = read_run_config(entries[0].config).settings
        arguments = [*build_fleet_arguments(fleet, self.settings), *node_arguments]
        self.nodes = [NodeProcess(entry, arguments, fault_control) for entry in entries]
        self.observer = create_observer(
            fleet.device_ids, fleet.links, _read_regions(fleet, entries)
        )
        self.entry_listeners: list[Callable[[Entry], None]] = [self.observer.add_entry]
        # One message for each node that exited with an error.
        self.failures: list[str] = []
        self._node_arguments = tuple(node_arguments)
        self._preloaded_processes = preloaded_processes
        self._external_nodes = ExternalNodes(state_directory)
        # By node name. A replaced node's entries change when its successor starts.
        self._current_history_paths = {node.name: node.history_path for node in self.nodes}
        self._tails: dict[str, HistoryTail] = {}
        self._log_tails = [LogTail(node.log_path) for node in self.nodes]
        self._started_nodes: set[str] = set()
        self._start_time = 0.0
        # The Unix time of the first `request_stop`.
        self._end_time: float | None = None
        self._cleanup = ExitStack()
        # Closed once every node has started, and so has loaded its readings.
        self._startup_cleanup = ExitStack()

    def __enter__(self) -> Self:
        with ExitStack() as cleanup:
            cleanup.enter_context(lock_directory(self.state_directory))
            if self._node_arguments:
                update_run_record(self.state_directory, node_arguments=self._node_arguments)
            orphan_count = self._stop_orphans()
            cleanup.callback(self._stop_nodes)
            if self.settings.train_fraction < 1:
                self.observer.trained_range.add_histories(self.history_paths)
            self._tails = {node.name: HistoryTail(node.history_path) for node in self.nodes}
            self._start_time, self.observer.start_time = time.monotonic(), time.time()
            if orphan_count:
                self.add_annotation(f"restarting {orphan_count} nodes of an earlier `meshfl up`")
            decoding = decode_fleet_file(self.fleet, self.settings.step_seconds)
            decoded_path = cleanup.enter_context(self._startup_cleanup).enter_context(decoding)
            variables = {DECODED_PATH_VARIABLE: str(decoded_path or "")}
            for node in self.nodes:
                node.start_process(variables, self._preloaded_processes)
            self._cleanup = cleanup.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._cleanup.close()

    @property
    def elapsed_seconds(self) -> float:
        return time.monotonic() - self._start_time

    @property
    def history_paths(self) -> list[Path]:
        return [node.history_path for node in self.nodes if node.history_path.exists()]

    def has_running_nodes(self) -> bool:
        """Include nodes that someone else has started."""
        return any(node.pid for node in self.nodes) or bool(self._external_nodes.running_paths)

    def build_model_reader(self) -> ModelReader:
        """Return a reader of the models that the nodes have stored so far."""
        proposer_nodes = {region.proposer_node for region in self.observer.list_regions()}
        nodes = sorted(self.nodes, key=lambda node: node.name not in proposer_nodes)
        directories = [node.data_directory for node in nodes]
        directories += (path.with_name(DATA_DIRECTORY) for path in self._external_nodes.entries)
        return StoredModels(dict.fromkeys(directories)).read_model

    def add_annotation(self, text: str) -> None:
        self.observer.add_annotation(text, time.time())

    def poll_nodes(self) -> None:
        """Observe new entries and exits. Raise MeshflError if the run cannot go on."""
        exit_codes = [node.poll_exit_code() for node in self.nodes]
        own_paths = {node.history_path for node in self.nodes if node.pid}
        started_paths, ended_paths = self._external_nodes.poll_changes(own_paths)
        self._read_histories()
        self._follow_external_nodes(started_paths, ended_paths)
        for node, log_tail, exit_code in zip(self.nodes, self._log_tails, exit_codes, strict=True):
            node.flush_commands()
            for message in log_tail.read_errors():
                self.add_annotation(f"{node.name}: {message}")
            if exit_code is not None:
                self._handle_exit(node, exit_code)

    def request_stop(self) -> None:
        """Ask all nodes to stop. The exit of the context waits for them."""
        self._end_time = self._end_time or time.time()
        for node in self.nodes:
            node.request_stop()

    def wait_for_exit(self, node: NodeProcess) -> None:
        """Wait for a node that the caller has told to end."""
        self._record_failure(node, node.wait_for_exit(STOP_TIMEOUT_SECONDS))
        self._read_histories()
        self.observer.stop_node(node.name)

    def kill_node(self, node: NodeProcess) -> None:
        node.send_signal(signal.SIGKILL)
        self.wait_for_exit(node)

    def _read_histories(self) -> None:
        batches = [entries for tail in self._tails.values() if (entries := tail.read_entries())]
        for entry in merge(*batches, key=attrgetter("time")):
            if isinstance(entry.event, Start):
                self._started_nodes.add(entry.node)
                if len(self._started_nodes) == len(self.nodes):
                    self._startup_cleanup.close()
            for listener in self.entry_listeners:
                listener(entry)

    def _follow_external_nodes(self, started_paths: set[Path], ended_paths: set[Path]) -> None:
        for name, path in self._current_history_paths.items():
            if path in ended_paths:
                self.observer.stop_node(name)
                remove_pid(path.parent, read_pid(path.parent))
                self.add_annotation(f"{name}, which was started by hand, has ended")
        for path in started_paths:
            name = self._external_nodes.entries[path].name
            if path != self._current_history_paths.get(name):
                self._current_history_paths[name] = path
                self._tails[name] = HistoryTail(path, offset=0)

    def _find_successor(self, node: NodeProcess) -> NodeEntry | None:
        for path, entry in self._external_nodes.entries.items():
            if entry.name == node.name and path != node.history_path:
                return entry
        return None

    def _record_failure(self, node: NodeProcess, exit_code: int | None) -> None:
        if exit_code is None or exit_code == ExitCode.REVOKED:
            return
        if exit_code > 0 and node.name in self._started_nodes:
            self.failures.append(node.describe_exit(exit_code))

    def _handle_exit(self, node: NodeProcess, exit_code: int) -> None:
        description = node.describe_exit(exit_code)
        if self._current_history_paths[node.name] == node.history_path:
            self.observer.stop_node(node.name)
        if exit_code == ExitCode.REVOKED and (successor := self._find_successor(node)):
            command = shlex.join(["meshfl", "node", successor.config])
            self.add_annotation(f"{description}; its replacement starts with: {command}")
            return
        is_fatal = exit_code > 0 and not self.observer.has_majority
        has_failed_start = node.name not in self._started_nodes and exit_code != ExitCode.REVOKED
        if is_fatal or has_failed_start:
            raise MeshflError(description)
        self._record_failure(node, exit_code)
        if exit_code != ExitCode.REVOKED:
            description += f"; to restart it: meshfl {shlex.join(node.arguments)}"
        self.add_annotation(description)

    def _stop_nodes(self) -> None:
        self.request_stop()
        # A full disk must not prevent the shutdown or the run's own report.
        with suppress(MeshflError, OSError):
            update_run_record(self.state_directory, end_time=self._end_time)
        deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
        for node in self.nodes:
            self._record_failure(node, node.wait_for_exit(deadline - time.monotonic()))
        self._read_histories()

    def _stop_orphans(self) -> int:
        """Stop the nodes of a launcher that was killed, so that this run's options apply."""
        orphan_count = self._signal_orphans(signal.SIGTERM)
        deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
        while self._signal_orphans(
            signal.SIGCONT if time.monotonic() < deadline else signal.SIGKILL
        ):
            time.sleep(0.05)
        return orphan_count

    def _signal_orphans(self, signal_number: signal.Signals) -> int:
        orphans = [orphan for node in self.nodes if (orphan := node.find_orphan())]
        for orphan in orphans:
            with suppress(psutil.NoSuchProcess):
                orphan.send_signal(signal_number)
        return len(orphans)
