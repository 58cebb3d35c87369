"""Performs the actions of a fault schedule on the processes of a local fleet."""

import signal
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from meshfl.admin.placement import Placement, plan_placement
from meshfl.errors import InputError
from meshfl.faults import actions
from meshfl.faults.injector import FaultInjector
from meshfl.faults.observation import report_action
from meshfl.faults.schedule import FaultSchedule
from meshfl.launcher import disk_faults
from meshfl.launcher import fault_commands as commands
from meshfl.launcher.device_replacement import DeviceReplacer
from meshfl.launcher.local_fleet import LocalFleet
from meshfl.node.config import NodeEntry, read_config, read_provisioning
from meshfl.readings.fleet import Fleet


class FaultDriver:
    """`local_fleet` needs `fault_control`. Create the driver before the nodes start."""

    def __init__(self, local_fleet: LocalFleet, schedule: FaultSchedule, seed: int = 0) -> None:
        placement = restore_placement(local_fleet.fleet, [node.entry for node in local_fleet.nodes])
        self.injector = FaultInjector(schedule, placement, seed)
        self._fleet = local_fleet
        self._placement = placement
        self._blocked_pairs: frozenset[tuple[int, int]] = frozenset()
        self._snapshot_root = tempfile.TemporaryDirectory(prefix="meshfl-snapshots-")
        self._replacer = DeviceReplacer(local_fleet.state_directory, placement)
        self._executor = ThreadPoolExecutor(1)
        self._replacement: Future[None] | None = None
        self._pending_sites: list[int] = []
        local_fleet.entry_listeners.append(self.injector.observe_entry)
        # A fault may stop a node before its history names its devices.
        for node, devices in zip(local_fleet.nodes, placement.node_ranges, strict=True):
            device_ids = placement.device_ids[devices.start : devices.stop]
            local_fleet.observer.provision_devices(node.name, list(devices), device_ids)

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
            sites, self._pending_sites = self._pending_sites, []
            self._replacement = self._executor.submit(self._replacer.replace_devices, sites)

    def apply_action(self, action: actions.Action) -> None:
        match action:
            case actions.SetCuts():
                self._blocked_pairs = action.blocked_pairs
                for node_index in range(len(self._fleet.nodes)):
                    self._send_cuts(node_index)
            case actions.ReplaceDevice():
                self._pending_sites.append(action.site)
            case _:
                self._apply_node_action(action)
        report_action(self._fleet.observer, self._placement, action, time.time())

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


def restore_placement(fleet: Fleet, entries: list[NodeEntry]) -> Placement:
    """Repeat the deterministic placement of `init`, by which a schedule names its targets."""
    placement = plan_placement(
        fleet, [read_config(entry.config).failure_domain for entry in entries]
    )
    for entry, devices in zip(entries, placement.node_ranges, strict=True):
        device_ids = [spec.device_id for spec in read_provisioning(entry.config).specs]
        if device_ids != placement.device_ids[devices.start : devices.stop]:
            raise InputError(
                "faults need the fleet's initial topology and nodes, but they have changed since "
                f"{entry.name} was provisioned; use a new --state directory"
            )
    return placement
