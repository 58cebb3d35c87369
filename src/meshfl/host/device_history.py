"""The history events that a host derives from its devices' specifications, disks and ports."""

from collections.abc import Callable, Iterable, Mapping

from meshfl.host.group_commit import group_devices
from meshfl.host.recorder import Recorder
from meshfl.protocol import history
from meshfl.protocol.durable import DurableState
from meshfl.protocol.settings import DeviceSpec


class DeviceHistory:
    def __init__(
        self,
        recorder: Recorder,
        specs: Mapping[int, DeviceSpec],
        get_sent_bytes: Callable[[int], int],
    ) -> None:
        """`specs` is the host's own mapping, which changes with enrollments and revocations."""
        self._recorder = recorder
        self._specs = specs
        self._get_sent_bytes = get_sent_bytes
        # Each device's sent bytes at its last Traffic event, or when its bootstrap ended.
        self._reported_bytes: dict[int, int] = {}

    def record_provision(self, specs: Iterable[DeviceSpec]) -> None:
        device_ids = {spec.index: spec.device_id for spec in specs}
        self._recorder.write_entry(list(device_ids), history.Provision(tuple(device_ids.values())))

    def record_starts(self, states: Mapping[int, DurableState]) -> None:
        for state, indexes in group_devices(states).items():
            self._recorder.write_entry(indexes, history.Start(state.head.number))
            self.record_durable(state, indexes)

    def record_durable(self, state: DurableState, indexes: list[int]) -> None:
        accepted_hash = None if state.accepted is None else state.accepted.hex_hash
        model_hashes = tuple(sorted(model.hash.hex() for model in state.models))
        event = history.Persist(state.head.number, accepted_hash, model_hashes)
        self._recorder.write_entry(sorted(indexes), event)
        if state.head.partition and len(self._reported_bytes) != len(self._specs):
            for index in indexes:
                self._reported_bytes.setdefault(index, self._get_sent_bytes(index))

    def record_traffic(self) -> None:
        totals = {index: self._get_sent_bytes(index) for index in sorted(self._reported_bytes)}
        counts = tuple(total - self._reported_bytes[index] for index, total in totals.items())
        self._recorder.write_entry(list(totals), history.Traffic(counts))
        self._reported_bytes = totals

    def record_final_traffic(self, index: int) -> None:
        """Call before the host removes the port of device `index`."""
        if (reported_bytes := self._reported_bytes.pop(index, None)) is not None:
            byte_count = self._get_sent_bytes(index) - reported_bytes
            self._recorder.write_entry([index], history.Traffic((byte_count,)))
