"""The root's wave that makes committed heads saved versions.

It names as witnesses the devices that stored a model in its validation, and reaches only them. Once
they hold the commit too, the version is saved, and the next wave to all devices announces that.
"""

from collections.abc import Callable, Mapping
from functools import partial

from meshfl.archive.wire.messages import Certification
from meshfl.archive.wire.reports import CertificationAnswer, SavedHeads, Witness
from meshfl.archive.witnesses import has_enough_witnesses
from meshfl.mesh.runner import WaveKind, WaveRunner
from meshfl.protocol.answers import Answer
from meshfl.protocol.effects import Port
from meshfl.protocol.history import Save
from meshfl.protocol.records import Epoch, Version


class Certifier:
    def __init__(self, port: Port, runner: WaveRunner, get_head: Callable[[], Epoch]) -> None:
        self._port = port
        self._runner = runner
        self._get_head = get_head
        # By cluster, its newest certified head and the device indexes of its witnesses.
        self._certified: dict[str, dict[Version, dict[str, int]]] = {}
        self._unannounced: dict[Version, dict[str, int]] = {}

    def is_certified(self, head: Version) -> bool:
        return head.round == 0 or head in self._certified.get(head.cluster_id, ())

    def repeat_announcements(self) -> None:
        """Announce again each head that has outlasted an epoch, since a witness may have missed it.

        See meshfl.archive.missed_announcements for the earlier versions.
        """
        epoch = self._get_head()
        for head in (entry.head for entry in epoch.record.clusters):
            if head.round and head.version < epoch.number and self.is_certified(head):
                self._unannounced |= self._certified[head.cluster_id]

    def take_saved_heads(self) -> SavedHeads | None:
        """Return the witnesses that no wave has announced yet."""
        if not self._unannounced:
            return None
        heads = enumerate(entry.head for entry in self._get_head().record.clusters)
        witnesses, self._unannounced = self._unannounced, {}
        saved = {index: witnesses[head] for index, head in heads if head in witnesses}
        return SavedHeads(
            tuple((cluster_index, tuple(devices)) for cluster_index, devices in saved.items()),
            tuple(index for devices in saved.values() for index in devices.values()),
        )

    def certify_heads(
        self,
        holders: Mapping[int, tuple[Witness, ...]],
        locations: tuple[int, ...],
        on_finished: Callable[[], None],
    ) -> None:
        """Certify the heads that have `holders`, by cluster index, and no certificate yet."""
        entries = self._get_head().record.clusters
        witnesses = tuple(
            (cluster_index, witness.device_id)
            for cluster_index, cluster_holders in holders.items()
            if not self.is_certified(entries[cluster_index].head)
            for witness in cluster_holders
        )
        if not witnesses:
            on_finished()
            return
        heads = {cluster_index: entries[cluster_index].head for cluster_index, _ in witnesses}
        indexes = {w.device_id: w.index for cluster_index in heads for w in holders[cluster_index]}
        request = Certification(self._runner.build_header(WaveKind.SAVE), witnesses, (), indexes)
        self._runner.run_wave(request, partial(self._handle_answer, heads, locations, on_finished))

    def _handle_answer(
        self,
        heads: Mapping[int, Version],
        locations: tuple[int, ...],
        on_finished: Callable[[], None],
        answer: Answer,
    ) -> None:
        assert isinstance(answer, CertificationAnswer)
        for cluster_index, head in heads.items():
            witnesses = [witness for index, witness in answer.witnesses if index == cluster_index]
            if has_enough_witnesses(witnesses, locations):
                indexes = dict(sorted((witness.device_id, witness.index) for witness in witnesses))
                self._certified[head.cluster_id] = {head: indexes}
                self._unannounced[head] = indexes
                model_hash = head.model_hash.hex()
                self._port.record(
                    Save(head.cluster_id, head.version, head.round, model_hash, tuple(indexes))
                )
        on_finished()
