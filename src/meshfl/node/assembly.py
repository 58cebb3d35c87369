"""The parts of a running node, and the effect of links and signed changes on them."""

import asyncio
import logging
import secrets
import time
from collections.abc import Container, Iterable, Iterator
from functools import partial
from itertools import chain
from pathlib import Path

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from meshfl.checker.capture import CaptureWriter
from meshfl.client.status import format_names
from meshfl.errors import InputError, MeshflError, ProtocolError
from meshfl.host.host import Host
from meshfl.learning.trial_process import start_trial
from meshfl.node.branch_revocations import BranchRevocation
from meshfl.node.changes import (
    Change,
    DeviceReset,
    DeviceRevocation,
    Enrollment,
    EnrollmentBatch,
    LinkChange,
    PolicyChange,
    RevocationBatch,
    RevocationSet,
    SingleChange,
    open_change,
    skip_verification,
    split_change,
)
from meshfl.node.config import (
    NodeConfig,
    parse_node_number,
    read_provisioning,
    read_provisioning_header,
)
from meshfl.node.credentials import Credentials
from meshfl.node.device_status import STOPPED_STATUS, find_node_problems
from meshfl.node.driver import HostDriver
from meshfl.node.forecasting import Forecasting
from meshfl.node.history_file import HistoryFile
from meshfl.node.http.staleness import find_stale_causes
from meshfl.node.job_runner import NodeJobRunner
from meshfl.node.neighbor_contact import is_tree_neighbor
from meshfl.node.options import NodeOptions, RevokedError, WorkloadFactory
from meshfl.node.renewals import Renewals
from meshfl.node.step_queue import StepQueue
from meshfl.node.storage.change_store import ChangeStore, is_directory_discarded
from meshfl.node.transport.change_driver import PeerSession, describe_conflict
from meshfl.node.transport.selection import create_transport
from meshfl.protocol.settings import DeviceSpec
from meshfl.protocol.status import DeviceStatus
from meshfl.protocol.workload import Workload
from meshfl.storage.backup import is_being_copied
from meshfl.storage.data_directory import Stores, scrub_store
from meshfl.storage.store_writer import StoreWriter

MAINTENANCE_INTERVAL_SECONDS = 2.0
CACHE_DIRECTORY = "cache"

logger = logging.getLogger(__name__)


class Node:
    """Implements transport.LinkListener. Create it inside a running event loop."""

    def __init__(
        self,
        options: NodeOptions,
        config: NodeConfig,
        stores: Stores,
        workload_factory: WorkloadFactory | None,
    ) -> None:
        self.config, self.store = config, stores.state
        self._stores, self._config_path = stores, options.config_path
        self.stopped: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self.state_writer = StoreWriter(stores.state, self.request_stop)
        self.readings_writer = StoreWriter(stores.readings, self.request_stop)
        header = read_provisioning_header(options.config_path)
        self.region, self._initial_border_links = header.region, header.border_links
        self.credentials = Credentials(options.config_path.parent, self.region.name)
        self._change_store = ChangeStore(stores.state, self.state_writer)
        self.store_changes = self._change_store.store_changes
        self.changes = self._change_store.create_log(self.credentials, config.name)
        # The changes that `changes` already has, and that the host has yet to apply.
        self.change_queue = StepQueue(self.request_stop)
        specs = self._load_specs(options.config_path)
        self.device_indexes = {spec.device_id: spec.index for spec in specs}
        # The device of each index that this process has hosted.
        self._device_ids = {spec.index: spec.device_id for spec in specs}
        self.transport = create_transport(
            config,
            header,
            self.credentials,
            self.changes,
            self,
        )
        self.renewals = Renewals(self.credentials, stores.state, self.state_writer.submit_batch)
        self.transport.renewals = self.renewals
        self.renewals.on_new_authority = self.transport.announce_certificate
        self.forecasting: Forecasting | None = None
        if workload_factory:
            workload = workload_factory(config.settings, specs)
        else:
            self.forecasting = self._load_readings(options, specs, stores)
            workload = self.forecasting.workload
        self.host = self._create_host(options, specs, workload)
        self.host.disk_health.has_other_write_failure = self._has_write_failure
        self.host.disk_health.get_write_seconds = self.state_writer.get_write_seconds
        self.host.health.has_duplicate = lambda: bool(self.transport.duplicates.get_reason())
        self.host.health.get_shared_status = lambda index: self.get_status(
            self.host.specs[index], is_shared=True
        )
        self.transport.duplicates.is_halted = lambda: self.host.health.is_halted
        self.host.health.is_certificate_expiring = lambda: bool(
            self.credentials.certificate.describe_expiry()
        )
        flush_functions = [recorder.flush for recorder in self._recorders]
        self.driver = HostDriver(self.host, self.state_writer, flush_functions)
        self.driver.raise_level = self.transport.raise_level
        self.transport.raise_level(self.host.newest_epoch.record.level)
        if forecasting := self.forecasting:
            self.host.health.find_stale_causes = self._find_stale_causes
            self.driver.is_pacing = lambda: forecasting.workload.is_pacing()
        self.changes.on_branch_revocation = self._queue_branch_revocation
        self._update_borders()
        self.changes.enrollments.on_named_body = self._queue_enrollment
        self._are_links_outdated = False
        if self.transport.field_links:
            self.transport.change_driver.exchange.is_tree_peer = self.is_tree_peer
        self.transport.apply_access_rules()
        self.host.start(self.driver.get_time())

    def request_stop(self, error: BaseException | None = None) -> None:
        if not self.stopped.done():
            self.stopped.set_exception(error) if error else self.stopped.set_result(None)

    def close(self) -> None:
        self.change_queue.discard_steps()
        self.state_writer.close()
        self.readings_writer.close()
        self.host.close()
        for recorder in self._recorders:
            recorder.close()

    async def run_maintenance(self) -> None:
        scrub_steps = zip(*map(scrub_store, self._stores), strict=True)
        while True:
            self.credentials.log_expiry()
            await asyncio.sleep(MAINTENANCE_INTERVAL_SECONDS)
            # The change that starts a later term may assign this node the recorded incarnation.
            is_term_known = self.host.newest_epoch.record.policy.term <= self.changes.term
            if is_term_known and self.host.changes.is_replaced():
                self.request_stop(self._build_revocation_error())
            self.credentials.reload_certificate()
            self.renewals.delete_revoked(self.changes.is_revoked)
            self.host.health.revoked_peers = self.transport.list_revoked_peers()
            self.host.health.has_change_conflict = bool(self.describe_change_conflict())
            for store in self._stores:
                store.is_log_restart_paused = is_being_copied(store.path)
            if (roster := self.get_roster()) is not None:
                self.changes.enrollments.release_joined(roster)
            await self.store_changes()
            self._change_store.release_memory()
            next(scrub_steps, None)
            await self.readings_writer.probe_failing_store()

    async def follow_reading_files(self, forecasting: Forecasting) -> None:
        while True:
            await forecasting.wait_for_poll(self.config.readings_poll_seconds)
            await forecasting.reload_changed_files()
            self.driver.schedule_slice()

    def get_status(self, spec: DeviceSpec, *, is_shared: bool = False) -> DeviceStatus:
        return self.list_statuses([spec], is_shared=is_shared)[0]

    def list_statuses(
        self, specs: Iterable[DeviceSpec], *, is_shared: bool = False
    ) -> list[DeviceStatus]:
        """Return the host's status of each device, with problems of its readings or its node.

        With `is_shared`, the reason quotes no reading file, so it may cross the mesh.
        """
        node_problems = find_node_problems(self.transport, self.credentials)
        forecasting, statuses = self.forecasting, []
        for spec in specs:
            if (status := self.host.get_status(spec.index, node_problems.link_problem)) is None:
                statuses.append(STOPPED_STATUS)
                continue
            problems = forecasting.list_problems(spec, is_shared=is_shared) if forecasting else []
            if forecasting and status.state == "insufficient_history":
                problems += filter(None, [forecasting.describe_sparse_readings(spec.index)])
            statuses.append(node_problems.apply_to_status(status, problems))
        return statuses

    def connect_peer(self, name: str, devices: Container[int]) -> None:
        self.host.connect_peer(name, devices, self.driver.get_time())
        self.driver.schedule_slice()

    def disconnect_peer(self, name: str) -> None:
        if not self.stopped.done() or self.host.is_sealing:
            self.host.disconnect_peer(name, self.driver.get_time())
            self.driver.schedule_slice()

    def receive_frame(self, name: str, frame: bytes) -> None:
        self.host.receive_frame(name, frame, self.driver.get_time())
        self.driver.schedule_slice()

    def add_wire_bytes(self, byte_count: int) -> None:
        if self.host.specs:
            self.host.add_wire_bytes(next(iter(self.host.specs)), byte_count)

    def receive_change(self, signed_change: bytes) -> None:
        """Verify, forward and apply a change. It takes effect even if the disk is full."""
        term, count = self.changes.term, self.changes.change_count
        if (change := self.changes.add_change(signed_change)) is None:
            return
        logger.info("applying change %d (%s)", change.sequence, type(change).__name__)
        self.store_changes()
        self.transport.broadcast_change(signed_change)
        if change.term > term or not self.change_queue.is_paused:
            self.transport.apply_access_rules()
        if change.term > term:
            self._follow_new_term(self.driver.get_time())
        # Changes of a former authority have waited for this one.
        waiting = range(count, change.sequence) if change.term == term else ()
        earlier = (open_change(self.changes.signed_changes[n], skip_verification) for n in waiting)
        self.change_queue.add_steps(self._apply_changes(chain(earlier, [change])))

    def resume_changes(self) -> None:
        """Apply the changes that were received while `change_queue` was paused."""
        if self.change_queue.is_paused and not self.stopped.done():
            self.transport.apply_access_rules()
            self.change_queue.resume_steps()

    def _apply_changes(self, changes: Iterable[Change]) -> Iterator[None]:
        """No epoch sees a part of a revocation: its devices here first stop as in a crash."""
        for whole_change in changes:
            for index in self._list_revoked_devices(whole_change):
                del self.device_indexes[self.host.specs[index].device_id]
                self.host.changes.detach_device(index, self.driver.get_time())
                self.driver.schedule_slice()
                yield
                if self.stopped.done():
                    return
            for single_change in split_change(whole_change, self.config.name):
                self._apply_change(single_change, self.driver.get_time())
                if isinstance(whole_change, EnrollmentBatch):
                    self.driver.schedule_slice()
                    yield
                    if self.stopped.done():
                        return
        self._update_incarnations(self.driver.get_time())

    def _list_revoked_devices(self, change: Change) -> list[int]:
        """Return the devices of this node that a change of several devices revokes."""
        if not isinstance(change, RevocationSet | RevocationBatch):
            return []
        parts = split_change(change, self.config.name)
        indexes = {part.index for part in parts if isinstance(part, DeviceRevocation)}
        return sorted(indexes & self.host.specs.keys())

    def describe_change_conflict(self) -> str | None:
        changes, policy = self.changes, self.host.newest_epoch.record.policy
        if names := self.transport.change_driver.list_conflicting_peers():
            return describe_conflict(format_names(names))
        # A longer chain is an extension of this one, unless it is known from a conflict.
        is_comparable = policy.term == changes.term and (
            policy.change_count <= changes.change_count
            or any(
                item.fork_count < changes.change_count
                and item.compute_head_hash() == policy.chain_hash
                for item in changes.branch_revocations.values()
            )
        )
        if is_comparable and not policy.follows_chain(changes.directives):
            return describe_conflict("the newest epoch")
        return None

    def list_active_regions(self) -> list[str]:
        """Return those that have a device left. The only region of a fleet is not listed."""
        revoked_names = self.changes.borders.revoked_regions
        return [name for name in self.region.names if name and name not in revoked_names]

    def get_roster(self) -> AbstractBitMap | None:
        """Return None while the newest epoch may count the devices of another branch."""
        epoch = self.host.newest_epoch
        return epoch.roster if epoch.record.policy.term == self.changes.term else None

    def is_tree_peer(self, session: PeerSession) -> bool:
        indexes = self.changes.get_devices(session.certificate.name, session.certificate.devices)
        host = self.host
        return not host.specs or any(is_tree_neighbor(host, own, indexes) for own in host.specs)

    def _queue_enrollment(self) -> None:
        """One message may bring many bodies."""
        if not self._are_links_outdated:
            self._are_links_outdated = True
            asyncio.get_running_loop().call_soon(self._apply_enrollments)

    def _apply_enrollments(self) -> None:
        self._are_links_outdated = False
        self.store_changes()
        self.transport.apply_access_rules()
        try:
            self._update_links(self._build_specs(self._config_path), self.driver.get_time())
        except MeshflError as error:
            self.request_stop(error)
        self.driver.schedule_slice()

    def _update_links(self, specs: Iterable[DeviceSpec], now: float) -> None:
        host = self.host
        for spec in (spec for spec in specs if spec.index in host.specs):
            for neighbor in set(spec.neighbors) ^ set(host.specs[spec.index].neighbors):
                change_link = (
                    host.changes.add_link
                    if neighbor in spec.neighbors
                    else host.changes.remove_link
                )
                change_link(spec.index, neighbor, now)

    def _queue_branch_revocation(self, revocation: BranchRevocation) -> None:
        """The chain may be in the middle of discarding a branch."""
        self._change_store.add_branch_revocation(revocation)
        asyncio.get_running_loop().call_soon(self._apply_branch_revocations)

    def _apply_branch_revocations(self) -> None:
        self.store_changes()
        self.transport.change_driver.send_messages()
        self.transport.apply_access_rules()
        self._follow_new_term(now := self.driver.get_time())
        self._update_incarnations(now)

    def _update_incarnations(self, now: float) -> None:
        if self.region.name:
            self._update_borders()
            self.transport.apply_access_rules()
        self.host.changes.request_roster_update(self.changes.incarnations, now)
        self.driver.schedule_slice()
        if error := self._find_own_revocation():
            self.request_stop(error)
        elif not self.stopped.done():
            self.host.changes.adopt_incarnations(now)

    def _update_borders(self) -> None:
        """Give the host and the transport the border links that follow from the changes."""
        router, borders = self.host.borders, self.changes.borders
        links = borders.list_links(self._initial_border_links, self.host.specs)
        present = {link for device_links in router.links.values() for link in device_links.values()}
        for link in present.difference(links):
            router.remove_link(link)
        for link in links:
            router.add_link(link)
        peers = borders.get_peers(links, self.config.border_peers)
        # A node stays in its region after the removal of its last link to this one.
        self.changes.foreign_nodes = {*self.changes.foreign_nodes, *peers}
        self.transport.set_border_peers(peers)

    def _follow_new_term(self, now: float) -> None:
        """Make the host match a chain that may have replaced any of the earlier changes."""
        host = self.host
        self.change_queue.discard_steps()
        try:
            specs = {spec.index: spec for spec in self._build_specs(self._config_path)}
            for spec in specs.values():
                self._register_device(spec)
        except MeshflError as error:
            self.request_stop(error)
            return
        self.device_indexes = {spec.device_id: index for index, spec in specs.items()}
        for index in host.specs.keys() - specs.keys():
            host.changes.remove_device(index, now)
        host.changes.discard_changes()
        for index in self.changes.revoked_devices:
            host.changes.remove_device(index, now)
        for index in specs.keys() - host.specs.keys():
            host.changes.add_device(specs[index], now)
        self._update_links(specs.values(), now)
        for sequence, directive in self.changes.directives.items():
            host.changes.add_directive(sequence, directive, now)

    def _register_device(self, spec: DeviceSpec) -> None:
        if self._device_ids.setdefault(spec.index, spec.device_id) != spec.device_id:
            # The windows in memory are keyed by index.
            raise MeshflError(
                f"{spec.device_id!r} has the index of a discarded enrollment; start the node again"
            )
        if self.forecasting and self.device_indexes.get(spec.device_id) != spec.index:
            self.forecasting.add_device(spec, are_indexes_reused=self.changes.term > 0)
        self.device_indexes[spec.device_id] = spec.index

    def _has_write_failure(self) -> bool:
        return self.state_writer.is_failing or self.readings_writer.is_failing

    def _find_stale_causes(self, index: int, status: DeviceStatus) -> list[str]:
        assert self.forecasting is not None
        sensor = self.forecasting.workload.get_sensor_status(index)
        return list(find_stale_causes(status, sensor, self.config.settings, time.time()))

    def _find_own_revocation(self) -> RevokedError | None:
        is_revoked = self.changes.is_revoked(self.credentials.certificate)
        return self._build_revocation_error() if is_revoked else None

    def _build_revocation_error(self) -> RevokedError:
        return RevokedError(
            f"the operator revoked this certificate of {self.config.name}; "
            "if the node was replaced, start its new directory instead"
        )

    def _load_specs(self, config_path: Path) -> list[DeviceSpec]:
        if self.credentials.certificate.name != self.config.name:
            raise InputError(
                f"{config_path} configures {self.config.name}, but the certificate beside it is "
                f"for {self.credentials.certificate.name}; copy the whole node directory"
            )
        try:
            self._change_store.load_chain(self.changes, config_path)
        except ProtocolError as error:
            raise InputError(f"a device change of {self.config.name} is invalid: {error}") from None
        return self._build_specs(config_path)

    def _build_specs(self, config_path: Path) -> list[DeviceSpec]:
        if revocation := self._find_own_revocation():
            raise revocation
        if is_directory_discarded(self.changes, config_path):
            raise RevokedError(
                f"the operator discarded the change that created {config_path.parent}; "
                "enroll or replace the device again, and start its new directory"
            )
        specs = self.changes.apply_to_specs(self.config.name, read_provisioning(config_path).specs)
        # One int object per index, instead of one per link, saves 0.6 kB per device.
        get_shared = {spec.index: spec.index for spec in specs}.setdefault
        return [
            replace(spec, neighbors=tuple(map(get_shared, spec.neighbors, spec.neighbors)))
            for spec in specs
        ]

    def _load_readings(
        self, options: NodeOptions, specs: list[DeviceSpec], stores: Stores
    ) -> Forecasting:
        fleet_directory = (
            options.fleet_directory or options.config_path.parent / self.config.fleet_directory
        )
        devices = {spec.index: spec.device_id for spec in specs}
        cache_directory = self.store.path.with_name(CACHE_DIRECTORY)
        return Forecasting(
            self.config.settings,
            devices,
            fleet_directory,
            cache_directory,
            stores.readings,
            self.readings_writer,
            self.request_stop,
            options.prepared_readings,
            are_indexes_reused=self.changes.term > 0,
        )

    def _create_host(
        self,
        options: NodeOptions,
        specs: list[DeviceSpec],
        workload: Workload,
    ) -> Host:
        config = self.config
        capture = options.capture_directory and CaptureWriter(
            options.capture_directory, self.region.cluster_prefix + config.name
        )
        history = options.history_path and HistoryFile(
            options.history_path, config.name, capture.path.name if capture else ""
        )
        self._recorders = [recorder for recorder in (history, capture) if recorder]
        return Host(
            config.settings,
            specs,
            failure_domain=config.failure_domain,
            node_number=parse_node_number(config.name),
            store=self.store,
            workload=workload,
            seed=secrets.randbits(64),
            hop_seconds=self.transport.hop_seconds,
            field_links=self.transport.field_links,
            region=self.region,
            revoked_devices=self.changes.revoked_devices,
            directives=self.changes.directives,
            incarnations=self.changes.incarnations,
            load_workload=self.forecasting.replace_workload if self.forecasting else None,
            run_trial=partial(start_trial, loop=self.stopped.get_loop())
            if self.forecasting
            else None,
            job_runner=NodeJobRunner(lambda: self.driver.schedule_slice()),
            verify_weather=self.credentials.verify_relayed_weather,
            record=history.record_event if history else None,
            capture=capture.write_message if capture else None,
        )

    def _apply_change(self, change: SingleChange, now: float) -> None:
        match change:
            case Enrollment() if change.spec.index not in self.changes.revoked_devices:
                self._apply_enrollment(change, now)
            case DeviceReset() if change.index in self.host.specs:
                self.host.changes.reset_device(change.index, now)
            case DeviceRevocation():
                if spec := self.host.specs.get(change.index):
                    del self.device_indexes[spec.device_id]
                self.host.changes.remove_device(change.index, now)
            case PolicyChange():
                self.host.changes.add_directive(
                    change.sequence, self.changes.directives[change.sequence], now
                )
            case LinkChange():
                change_link = (
                    self.host.changes.add_link if change.is_added else self.host.changes.remove_link
                )
                for local, neighbor in (change.devices, change.devices[::-1]):
                    if local in self.host.specs:
                        change_link(local, neighbor, now)

    def _apply_enrollment(self, change: Enrollment, now: float) -> None:
        neighbors = tuple(BitMap(change.spec.neighbors) - self.changes.revoked_devices)
        spec = replace(change.spec, neighbors=neighbors)
        if change.node != self.config.name:
            for neighbor in self.host.specs.keys() & neighbors:
                self.host.changes.add_link(neighbor, spec.index, now)
            return
        try:
            self._register_device(spec)
        except MeshflError as error:
            self.request_stop(error)
            return
        self.host.changes.add_device(spec, now)
