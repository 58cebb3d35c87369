"""Starts, stops and restarts the devices of a host.

A device starts only from a state that is durable. For example, one that raises an exception stops
at once, and restarts from the disk after a backoff and after the end of its last write.
"""

import logging
from collections.abc import Callable

from pyroaring import BitMap

from meshfl.cluster_trees.trees import ClusterTrees
from meshfl.device.aggregation import PathsFactory, SharedTreePaths
from meshfl.device.device import Device
from meshfl.host.device_failures import DeviceFailures
from meshfl.host.device_history import DeviceHistory
from meshfl.host.dispatch import EventDispatcher
from meshfl.host.early_rounds import EarlyRounds
from meshfl.host.link_hints import LinkHints
from meshfl.host.port import DevicePort, HostQueues
from meshfl.host.sealing import SealExchange
from meshfl.host.teardown import release_device
from meshfl.mesh.field_tree import FieldTree
from meshfl.protocol import history
from meshfl.protocol.workload import Platform, format_traceback
from meshfl.weather.node_stores import WeatherStores

# A node connects only after it has started all devices. That takes 40 to 65 us each on a server.
MAX_START_SECONDS_PER_DEVICE = 100e-6

_logger = logging.getLogger(__name__)


class DeviceSupervisor:
    def __init__(
        self,
        queues: HostQueues,
        platform: Platform,
        devices: dict[int, Device],
        weather: WeatherStores,
        link_hints: LinkHints,
        started_indexes: BitMap,
        draw_nonce: Callable[[], int],
    ) -> None:
        """`devices` receives the running devices, and `started_indexes` all that have run."""
        self._queues, self._router, self._storage = queues, queues.router, queues.storage
        self._platform = platform
        self._weather = weather
        self._link_hints = link_hints
        self._started_indexes = started_indexes
        self._draw_nonce = draw_nonce
        self.devices = devices
        # The port of each device's newest boot, running or not.
        self.ports: dict[int, DevicePort] = {}
        specs, hop_seconds = queues.router.specs, platform.hop_seconds
        self.device_history = DeviceHistory(queues.recorder, specs, self.get_sent_bytes)
        self.seals = SealExchange(queues, devices, self.ports, platform.boot.nonce, hop_seconds)
        self.dispatcher = EventDispatcher(
            queues, devices, self.ports, self.seals, list(specs.values()), self._handle_error
        )
        self.failures = DeviceFailures()
        self.early_rounds = EarlyRounds(
            devices, hop_seconds, lambda: bool(queues.storage.newest_epoch.partition)
        )
        # A device has started or stopped since the archive's owner was chosen.
        self.is_owner_outdated = False
        # Devices that start once the last write of their previous boot has ended.
        self._starting: set[int] = set()
        # Devices that an operator has enrolled or replaced here, until they start.
        self._new_devices: set[int] = set()
        self._is_shutting_down = False

    def start_all_devices(self, now: float) -> None:
        self._queues.startup_end_time = now + MAX_START_SECONDS_PER_DEVICE * len(self._router.specs)
        self.device_history.record_provision(self._router.specs.values())
        self._start_devices(list(self._router.specs))
        self.early_rounds.add_devices(self.devices, now)

    def start_device(self, index: int, now: float, *, wipe: bool = False) -> None:
        self._queues.now = now
        if index in self.devices or index not in self._router.specs or self._is_shutting_down:
            return
        if wipe:
            self._storage.queue_empty_state(index)
            self._weather.wipe_device(index)
            self._link_hints.discard_hints(index)
        if self._storage.has_unwritten_state(index) and not (
            self._storage.health.is_failing and self._storage.adopt_empty_state(index)
        ):
            self._starting.add(index)
        else:
            self._start_devices([index])

    def start_new_device(self, index: int, now: float, *, wipe: bool = False) -> None:
        """Start a device that an operator has enrolled or replaced."""
        self._new_devices.add(index)
        self.start_device(index, now, wipe=wipe)

    def stop_device(self, index: int, now: float) -> None:
        self._queues.now, self.is_owner_outdated = now, True
        self._starting.discard(index)
        self.failures.cancel_restart(index)
        if (device := self.devices.pop(index, None)) is not None:
            release_device(device)
            self.early_rounds.remove_device(index)
            if self._storage.archive.owner_index == index:
                self._storage.archive.owner_index = None
            self._router.stop_device(index)
            self._queues.borders.packets.remove_device(index)
            self._queues.jobs.remove_device(index)
            self._queues.recorder.write_entry([index], history.Stop())

    def remove_device(self, index: int, now: float) -> None:
        self.stop_device(index, now)
        self._router.remove_device(index)
        self.device_history.record_final_traffic(index)
        self.ports.pop(index, None)
        self.seals.handle_revocation(index)
        self.failures.clear_failure(index)

    def stop_all_devices(self) -> None:
        self._is_shutting_down = True
        self.seals.seal_disk()
        self._queues.recorder.write_entry(list(self.devices), history.Stop())
        for index, device in self.devices.items():
            device.leave_tree()
            self.early_rounds.remove_device(index)
            self._queues.jobs.remove_device(index)
        self.devices.clear()

    def restart_failed_devices(self, now: float) -> None:
        for index in self.failures.take_due_restarts(now):
            self.start_device(index, now)

    def handle_disk_failure(self, now: float) -> None:
        self.dispatcher.completions.extend(
            (index, device, Device.handle_storage_failure, device)
            for index, device in self.devices.items()
        )
        self.start_waiting_devices(now)

    def get_sent_bytes(self, index: int) -> int:
        port = self.ports.get(index)
        return 0 if port is None else port.sent_bytes

    def start_waiting_devices(self, now: float) -> None:
        starting, self._starting = self._starting, set()
        for index in sorted(starting):
            self.start_device(index, now)

    def _start_devices(self, indexes: list[int]) -> None:
        states = {index: self._storage.get_durable_state(index) for index in indexes}
        # This scans the whole inbox, which an enrollment of many devices fills.
        if restarted_indexes := [index for index in indexes if index in self._started_indexes]:
            self._router.discard_queued(restarted_indexes)
        self._started_indexes.update(indexes)
        self.device_history.record_starts(states)
        self.dispatcher.discard_durable_states(states)
        has_cluster_trees = self._platform.settings.has_cluster_trees
        create_paths: PathsFactory = ClusterTrees if has_cluster_trees else SharedTreePaths
        # One simulated host stands for many nodes with field links.
        is_nonce_shared = len(indexes) > 1 and not self._queues.has_field_links
        shared_nonce = None
        for index, routes in self._router.start_devices(indexes).items():
            port = DevicePort(index, routes, self._queues, self.get_sent_bytes(index))
            boot_nonce = self._draw_nonce()
            if is_nonce_shared and shared_nonce is None:
                # A device's own nonces follow its `boot_nonce`.
                shared_nonce = boot_nonce
            spec, state = self._router.specs[index], states[index]
            device = Device(
                spec,
                self._platform,
                port,
                state,
                boot_nonce,
                create_paths,
                self._weather,
                shared_nonce,
            )
            self.ports[index], self.devices[index] = port, device
            self.failures.clear_failure(index)
            if isinstance(device.tree, FieldTree):
                device.tree.former_links = self._link_hints.restore_links(spec, self._queues.now)
            device.start(routes)
            if index in self._new_devices:
                self._new_devices.remove(index)
                if not port.has_field_links:
                    self.early_rounds.add_devices([index], self._queues.now)
        self.seals.handle_start(states)
        self.is_owner_outdated = True

    def _handle_error(self, index: int, error: Exception, trigger: str) -> None:
        """Restart the device from its disk, with a backoff."""
        now, failures = self._queues.now, self.failures
        self.stop_device(index, now)
        failures.schedule_restart(index, error, trigger, now)
        device_id = self._router.specs[index].device_id
        details = "\n".join([format_traceback(error), *getattr(error, "__notes__", ())])
        _logger.error("device %s: %s\n%s", device_id, failures.reasons[index], details)
