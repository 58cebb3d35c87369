"""Finds the missing rounds that no node has, over any number of collect waves.

Invariant: a round counts as lost only after each voter has answered a wave that listed it as
missing. A replica may pull the round after its answer, so it must answer every later wave too. For
example, replica a answers, pulls the round from the returning holder b, and stops. If b then
answers from a blank disk, the search still waits for a.

From protocol level 2, the record names the unheard voters once they are few, so that a new proposer
continues the search. Otherwise it starts again, which only takes longer.
"""

from collections.abc import Mapping
from typing import NamedTuple

from pyroaring import AbstractBitMap, BitMap

from meshfl.archive.wire.reports import ArchiveReport
from meshfl.archive.wire.round_coverage import decode_rounds
from meshfl.protocol.index_sets import decode_indexes, encode_indexes
from meshfl.protocol.levels import FIRST_LEVEL
from meshfl.protocol.records import Epoch

# Each takes up to 3 bytes of a record, for each chain with missing rounds.
MAX_RECORDED_VOTER_COUNT = 64


class SearchProgress(NamedTuple):
    """No voter's node has `rounds`, except perhaps those of `unheard_voters`."""

    # By cluster identifier.
    rounds: Mapping[str, AbstractBitMap] = {}
    # From encode_indexes; empty if all have answered.
    unheard_voters: bytes = b""


class MissingRoundSearch:
    def __init__(self) -> None:
        # By cluster, the rounds that each wave of this search has missed.
        self._rounds: dict[str, AbstractBitMap] = {}
        self._unheard_voters = BitMap()

    def add_wave(
        self, head: Epoch, report: ArchiveReport, present: AbstractBitMap, revoked: AbstractBitMap
    ) -> SearchProgress:
        """Take the collect wave after `head`. Return what the next record may state."""
        coverage = report.coverage or {}
        missing: dict[str, AbstractBitMap] = {
            key: decode_rounds(chain.missing_rounds) - decode_rounds(coverage.get(key, b""))
            for key, chain in head.chains.items()
            if chain.missing_rounds
        }
        if not self._rounds:
            self._restore_progress(head)
        rounds = {key: missing[key] & self._rounds[key] for key in missing.keys() & self._rounds}
        self._rounds = {}
        if not missing or not (absent := BitMap(head.roster) - present - revoked):
            return SearchProgress(missing)
        locations = {replica.location for replica in report.replicas}
        silent_indexes = [
            replica.device_index
            for key in rounds
            for replica in head.chains[key].replicas
            if replica.location not in locations
        ]
        # A replica without an index has yet to report, so it may be any absent voter.
        if not any(rounds.values()) or None in silent_indexes:
            rounds, unheard = missing, absent
        else:
            silent = BitMap(index for index in silent_indexes if index is not None)
            unheard = (self._unheard_voters | silent) & absent
        self._rounds, self._unheard_voters = rounds, unheard
        if not unheard:
            return SearchProgress(rounds)
        if head.record.level == FIRST_LEVEL or len(unheard) > MAX_RECORDED_VOTER_COUNT:
            return SearchProgress()
        return SearchProgress(rounds, encode_indexes(unheard))

    def _restore_progress(self, head: Epoch) -> None:
        for chain in (chain for chain in head.record.chains if chain.unheard_voters):
            self._rounds[chain.cluster_id] = decode_rounds(chain.missing_rounds)
            self._unheard_voters = BitMap(decode_indexes(chain.unheard_voters))
