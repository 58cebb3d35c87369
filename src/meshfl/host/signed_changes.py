"""Applies the operator's signed changes to the devices of a host. The driver has verified them."""

from collections.abc import Mapping
from operator import attrgetter

from meshfl.host.port import HostQueues
from meshfl.host.supervisor import DeviceSupervisor
from meshfl.protocol.history import STATEMENT_LEVEL, Statement
from meshfl.protocol.index_sets import encode_indexes
from meshfl.protocol.policy import LinkedDirective, find_first_epoch
from meshfl.protocol.settings import DeviceSpec
from meshfl.protocol.workload import Platform


class SignedChanges:
    def __init__(
        self,
        queues: HostQueues,
        platform: Platform,
        supervisor: DeviceSupervisor,
        directives: dict[int, LinkedDirective],
    ) -> None:
        """`platform` reads `directives`, which this class updates."""
        self._queues, self._router = queues, queues.router
        self._platform = platform
        self._supervisor, self._devices = supervisor, supervisor.devices
        self._directives = directives
        self._recorded_statement: Statement | None = None

    def add_device(self, spec: DeviceSpec, now: float) -> None:
        self._router.add_device(spec)
        self._supervisor.device_history.record_provision([spec])
        self._supervisor.start_new_device(spec.index, now)

    def reset_device(self, index: int, now: float) -> None:
        """Restart a replaced device with empty protocol state."""
        self._supervisor.stop_device(index, now)
        self._supervisor.start_new_device(index, now, wipe=True)

    def add_link(self, local: int, neighbor: int, now: float) -> None:
        self._queues.now = now
        self._router.add_link(local, neighbor)
        self.require_link(local, neighbor, now)

    def remove_link(self, local: int, neighbor: int, now: float) -> None:
        self._queues.now = now
        self._router.remove_link(local, neighbor)

    def require_link(self, local: int, neighbor: int, now: float) -> None:
        """Have device `local` contact `neighbor`, which may not know the link, until it answers."""
        self._queues.now = now
        if local in self._devices:
            self._devices[local].tree.require_links((neighbor,))

    def detach_device(self, index: int, now: float) -> None:
        """Do the slow part of `remove_device` in advance. The device keeps its vote until then."""
        self._supervisor.remove_device(index, now)

    def remove_device(self, index: int, now: float) -> None:
        """Apply the revocation of a device of any node."""
        self._queues.revoked_devices.add(index)
        self._supervisor.remove_device(index, now)

    def discard_changes(self) -> None:
        """Forget all directives and revocations. The caller then repeats the valid ones."""
        self._directives.clear()
        self._queues.revoked_devices.clear()

    def add_directive(self, sequence: int, directive: LinkedDirective, now: float) -> None:
        """Take the operator's next directive. A proposer here starts an epoch for it."""
        self._queues.now, self._directives[sequence] = now, directive
        self._notify_proposers()

    def request_roster_update(self, incarnations: Mapping[int, int], now: float) -> None:
        """Call after revocations or replacements. A proposer here starts an epoch for them."""
        self._queues.now, self._platform.incarnations = now, incarnations
        self._notify_proposers()

    def adopt_incarnations(self, now: float) -> None:
        """Restart each device whose signed incarnation has risen. The node's key must be valid."""
        signed, own = self._platform.incarnations, self._platform.own_incarnations
        raised = {
            i: signed[i] for i in self._router.specs.keys() & signed if signed[i] > own.get(i, 0)
        }
        self._platform.own_incarnations = {**own, **raised}
        for index in sorted(raised.keys() & self._devices.keys()):
            self._supervisor.stop_device(index, now)
            self._supervisor.start_device(index, now)

    def is_replaced(self) -> bool:
        """Return whether epochs have given the votes of all running devices to another key."""
        devices = self._devices.values()
        return bool(devices) and all(device.replica.core.is_replaced() for device in devices)

    def start_recording(self) -> None:
        """Call once the history has its boot entry."""
        self._recorded_statement = Statement(0, b"")
        self._record_statement()

    def _record_statement(self) -> None:
        """Give `meshfl verify` the signed changes that allow a generation, if one is pending."""
        first_epoch = find_first_epoch(self._directives)
        if self._recorded_statement is None or not first_epoch:
            return
        head = self._queues.storage.newest_epoch
        for device in self._devices.values():
            head = max(head, device.replica.head, key=attrgetter("number"))
        if head.number < first_epoch and head.record.level >= STATEMENT_LEVEL:
            statement = Statement(first_epoch, encode_indexes(self._queues.revoked_devices))
            if statement != self._recorded_statement:
                self._recorded_statement = statement
                self._queues.recorder.write_entry([], statement)

    def _notify_proposers(self) -> None:
        self._record_statement()
        for device in self._devices.values():
            if device.proposer is not None:
                device.proposer.check_directives()
            else:
                device.tree.handle_signed_change()
                # A collect wave may be waiting for this change.
                device.participant.resume_task()
