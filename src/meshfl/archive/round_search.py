"""Finds the missing rounds that no node has, over any number of collect waves.

Invariant: a round counts as lost only after each voter has answered a wave that listed it as
missing. A replica may pull the round after its answer, so it must answer every later wave too. For
example, replica a answers, pulls the round from the returning holder b, and stops. If b then
answers from a blank disk, the search still waits for a.

A new proposer starts again, which only takes longer.
"""

from collections.abc import Mapping

from pyroaring import AbstractBitMap, BitMap

from meshfl.archive.wire.reports import ArchiveReport
from meshfl.archive.wire.round_coverage import decode_rounds
from meshfl.protocol.records import Epoch


class MissingRoundSearch:
    def __init__(self) -> None:
        # By cluster, the rounds that each wave of this search has missed.
        self._rounds: dict[str, AbstractBitMap] = {}
        self._unheard_voters = BitMap()

    def add_wave(
        self, head: Epoch, report: ArchiveReport, present: AbstractBitMap, revoked: AbstractBitMap
    ) -> Mapping[str, AbstractBitMap]:
        """Take the collect wave after `head`. Return the rounds that no node has, by cluster."""
        coverage = report.coverage or {}
        missing: dict[str, AbstractBitMap] = {
            key: decode_rounds(chain.missing_rounds) - decode_rounds(coverage.get(key, b""))
            for key, chain in head.chains.items()
            if chain.missing_rounds
        }
        rounds = {key: missing[key] & self._rounds[key] for key in missing.keys() & self._rounds}
        self._rounds = {}
        if not missing or not (absent := BitMap(head.roster) - present - revoked):
            return missing
        locations = {replica.location for replica in report.replicas}
        silent_indexes = [
            replica.device_index
            for key in rounds
            for replica in head.chains[key].replicas
            if replica.location not in locations
        ]
        # A replica without an index has yet to report, so it may be any absent voter.
        if not any(rounds.values()) or None in silent_indexes:
            self._rounds, self._unheard_voters = missing, absent
            return {}
        self._unheard_voters.update(index for index in silent_indexes if index is not None)
        self._rounds, self._unheard_voters = rounds, self._unheard_voters & absent
        return {} if self._unheard_voters else rounds
