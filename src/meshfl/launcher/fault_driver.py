"""Performs the actions of a fault schedule on the processes of a local fleet."""

import signal
import tempfile
import time
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from meshfl.admin.region_division import divide_mesh
from meshfl.admin.region_placement import PlacedRegion, place_regions
from meshfl.errors import InputError
from meshfl.faults import actions
from meshfl.faults.injector import FaultInjector
from meshfl.faults.observation import report_action
from meshfl.faults.schedule import FaultSchedule
from meshfl.launcher import disk_faults
from meshfl.launcher import fault_commands as commands
from meshfl.launcher.device_replacement import DeviceReplacer
from meshfl.launcher.local_fleet import LocalFleet
from meshfl.node.config import NodeEntry, read_config, read_initial_devices
from meshfl.readings.fleet import Fleet
from meshfl.report.regional_observer import select_region


class FaultDriver:
    """`local_fleet` needs `fault_control`. Create the driver before the nodes start."""

    def __init__(self, local_fleet: LocalFleet, schedule: FaultSchedule, seed: int = 0) -> None:
        entries = [node.entry for node in local_fleet.nodes]
        regions = restore_regions(local_fleet.fleet, entries)
        self._placements = [region.placement for region in regions]
        self.injector = FaultInjector(schedule, self._placements, seed)
        self._fleet = local_fleet
        self._blocked_pairs: frozenset[tuple[int, int]] = frozenset()
        self._snapshot_root = tempfile.TemporaryDirectory(prefix="meshfl-snapshots-")
        self._replacers = {
            r.region.name: DeviceReplacer(local_fleet.state_directory, r) for r in regions
        }
        self._executor = ThreadPoolExecutor(1)
        self._replacement: Future[None] | None = None
        self._pending_sites: dict[str, list[int]] = defaultdict(list)
        local_fleet.entry_listeners.append(self.injector.observe_entry)
        # A fault may stop a node before its history names its devices.
        for placed in regions:
            for node in placed.nodes:
                name, devices = entries[node].name, placed.placement.node_ranges[node]
                device_ids = placed.placement.device_ids[devices.start : devices.stop]
                observer = select_region(local_fleet.observer, name, placed.region.name)
                observer.provision_devices(name, list(devices), device_ids)

    def close(self) -> None:
        self._executor.shutdown()
        self._snapshot_root.cleanup()

    def apply_due_actions(self) -> None:
        for action in self.injector.take_actions(self._fleet.elapsed_seconds):
            self.apply_action(action)
        if self._replacement is not None and self._replacement.done():
            self._replacement.result()
            self._replacement = None
        if self._replacement is None and self._pending_sites:
            name = next(iter(self._pending_sites))
            replacer, sites = self._replacers[name], self._pending_sites.pop(name)
            self._replacement = self._executor.submit(replacer.replace_devices, sites)

    def apply_action(self, action: actions.Action) -> None:
        match action:
            case actions.SetCuts():
                self._blocked_pairs = action.blocked_pairs
                for node_index in range(len(self._fleet.nodes)):
                    self._send_cuts(node_index)
            case actions.ReplaceDevice():
                self._pending_sites[list(self._replacers)[action.region]].append(action.site)
            case _:
                self._apply_node_action(action)
        report_action(self._fleet.observer, self._placements, action, time.time())

    def _apply_node_action(self, action: actions.NodeAction) -> None:
        node = self._fleet.nodes[action.node]
        match action:
            case actions.StopNode(mode="shutdown"):
                node.request_stop()
                self._fleet.wait_for_exit(node)
            case actions.StopNode(mode="crash"):
                self._fleet.kill_node(node)
            case actions.StopNode():
                node.cut_power()
                self._fleet.poll_nodes()
            case actions.StartNode():
                self._fleet.kill_node(node)
                snapshot_directory = self._get_snapshot_directory(action)
                disk_faults.prepare_disk(action, node.data_directory, snapshot_directory)
                node.start_process()
                self._send_cuts(action.node)
            case actions.SnapshotDisk():
                disk_faults.take_snapshot(node.data_directory, self._get_snapshot_directory(action))
            case actions.SetPaused():
                node.send_signal(signal.SIGSTOP if action.is_paused else signal.SIGCONT)
            case actions.SetConditions():
                node.send_command(commands.ApplyConditions(action.conditions))
            case actions.SetDeviceRunning(is_running=True):
                node.send_command(commands.StartDevices([action.device], action.wipe))
            case actions.SetDeviceRunning():
                node.send_command(commands.StopDevices([action.device]))

    def _get_snapshot_directory(self, action: actions.StartNode | actions.SnapshotDisk) -> Path:
        return Path(self._snapshot_root.name, f"{action.node}-{action.snapshot_id}")

    def _send_cuts(self, node_index: int) -> None:
        nodes, pairs = self._fleet.nodes, self._blocked_pairs
        nodes[node_index].send_command(
            commands.BlockPeers(
                send=[nodes[receiver].name for sender, receiver in pairs if sender == node_index],
                receive=[
                    nodes[sender].name for sender, receiver in pairs if receiver == node_index
                ],
            )
        )


def restore_regions(fleet: Fleet, entries: list[NodeEntry]) -> list[PlacedRegion]:
    """Repeat the deterministic placement of `init`, by which a schedule names its targets."""
    initial_devices = [read_initial_devices(Path(entry.config)) for entry in entries]
    names = {key: region.name for region, device_ids in initial_devices for key in device_ids}
    is_complete = initial_devices[0][0].name and names.keys() == set(fleet.device_ids)
    division = divide_mesh(
        fleet, None, [names[key] for key in fleet.device_ids] if is_complete else None
    )
    order = initial_devices[0][0].names
    division.regions.sort(key=lambda mesh: order.index(mesh.name) if mesh.name in order else 0)
    regions = place_regions(division, [read_config(e.config).failure_domain for e in entries])
    for placed in regions:
        for node in placed.nodes:
            devices = placed.placement.node_ranges[node]
            if (
                initial_devices[node][1]
                != placed.placement.device_ids[devices.start : devices.stop]
            ):
                raise InputError(
                    "faults need the fleet's initial topology and nodes, but they have changed "
                    f"since {entries[node].name} was provisioned; use a new --state directory"
                )
    return regions
