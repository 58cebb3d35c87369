"""Plans the `chains` of the next record: holders, replicas, and missing and lost rounds.

Every chain has replicas on 2 nodes that took part in the collect wave, if 2 did. An absent replica
stays recorded for a while, since its replacement must pull the whole chain. For example, with one
of 3 replicas absent the record names no other, and with two absent it adds a fourth.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap, FrozenBitMap

from meshfl.archive.round_search import SearchProgress
from meshfl.archive.save_ledger import ACKNOWLEDGMENT_LEVEL, list_unsaved_rounds
from meshfl.archive.wire.reports import ArchiveReport, VersionHolder
from meshfl.archive.wire.round_coverage import decode_rounds, encode_rounds, list_due_rounds
from meshfl.protocol.locations import SAFE_NODE_COUNT, select_locations
from meshfl.protocol.records import (
    HOLDER_COUNT,
    Chain,
    ChainReplica,
    ClusterEntry,
    Epoch,
    FinalRounds,
)

# A replica is replaced once it has missed this many collect waves in a row: 4 hours by default.
MAX_ABSENCE_COUNT = 16
# On field links, the longest absent ones stay for as long as a replacement would pull their chain,
# at this many versions of the default model per round, which it gets even without deltas.
FIELD_PULL_COUNT = 12


class ChainInputs(NamedTuple):
    """What the collect wave after the head has found."""

    report: ArchiveReport = ArchiveReport()
    # The first few locations of its voters.
    locations: tuple[int, ...] = ()
    search: SearchProgress = SearchProgress()
    revoked: AbstractBitMap = FrozenBitMap()
    has_field_links: bool = False


def plan_chains(
    head: Epoch,
    clusters: Sequence[ClusterEntry],
    final_rounds: FinalRounds,
    holders: Mapping[str, Sequence[VersionHolder]],
    inputs: ChainInputs,
) -> tuple[Chain, ...]:
    """`holders` are those of the new versions in `clusters`, by cluster identifier."""
    current_ids = [entry.head.cluster_id for entry in clusters if entry.head.round]
    due_rounds, last_rounds, chains = list_due_rounds(head), dict(final_rounds), []
    for cluster_id in sorted((*current_ids, *last_rounds)):
        chain = head.chains.get(cluster_id) or Chain(cluster_id)
        if new_holders := holders.get(cluster_id, ()):
            chain = replace(chain, holders=tuple(sorted(w.device_id for w in new_holders)))
        if cluster_id in head.cluster_indexes and cluster_id not in current_ids:
            chain = replace(chain, final_hash=head.get_head(cluster_id).record_hash)
        candidates = (*(holder.location for holder in new_holders), *inputs.locations)
        due_round = due_rounds.get(cluster_id, 0)
        chain = replace(chain, replicas=_plan_replicas(chain, due_round, candidates, inputs))
        unsaved = _plan_unsaved_rounds(head, cluster_id, last_rounds.get(cluster_id, 0), inputs)
        chains.append(_plan_gaps(replace(chain, unsaved_rounds=unsaved), due_round, inputs))
    return tuple(chains)


def _plan_replicas(
    chain: Chain, due_round: int, candidates: Sequence[int], inputs: ChainInputs
) -> tuple[ChainReplica, ...]:
    reports = [r for r in inputs.report.replicas if chain.cluster_id in r.match_indexes]
    reports.sort(key=lambda report: (-report.match_indexes[chain.cluster_id], report.location))
    indexes = {report.location: report.device_index for report in reports}
    present = [*indexes, *(r.location for r in chain.replicas if r.location in candidates)]
    absent = [
        replace(replica, absence_count=replica.absence_count + 1)
        for replica in chain.replicas
        if replica.location not in present
        and replica.device_index is not None
        and replica.device_index not in inputs.revoked
    ]
    refill_count = due_round // FIELD_PULL_COUNT if inputs.has_field_links else 0
    absent.sort(key=lambda replica: -replica.absence_count)
    absent = [
        replica
        for rank, replica in enumerate(absent)
        if replica.absence_count < max(MAX_ABSENCE_COUNT, refill_count * (rank < HOLDER_COUNT))
    ]
    count = max(SAFE_NODE_COUNT, HOLDER_COUNT - len(absent), len(set(present)))
    selected = select_locations((*present, *candidates), min(count, HOLDER_COUNT))
    if not indexes.keys() >= set(selected):
        # A new replica may miss the record that names it, so no other leaves before it reports.
        selected = tuple({*selected, *indexes})
    replicas = [ChainReplica(location, indexes.get(location)) for location in selected]
    return tuple(sorted((*replicas, *absent), key=lambda replica: replica.location))


def _plan_unsaved_rounds(
    head: Epoch, cluster_id: str, final_round: int, inputs: ChainInputs
) -> bytes:
    """A rejoined disk can raise `final_round` by rounds that no record has shown as saved."""
    acks = inputs.report.acks
    saved = {ack.round for ack in acks if ack.cluster_id == cluster_id and not ack.pending_mask}
    rounds = BitMap(list_unsaved_rounds(head).get(cluster_id, ()))
    if head.record.level >= ACKNOWLEDGMENT_LEVEL:
        rounds.update(range(head.last_rounds.get(cluster_id, 0) + 1, final_round + 1))
    return encode_rounds(BitMap(number for number in rounds if number not in saved))


def _plan_gaps(chain: Chain, due_round: int, inputs: ChainInputs) -> Chain:
    """Every node reports the missing and lost rounds that it holds, but only replicas the rest."""
    found = decode_rounds((inputs.report.coverage or {}).get(chain.cluster_id, b""))
    lost = BitMap(decode_rounds(chain.lost_rounds))
    searched = inputs.search.rounds.get(chain.cluster_id, FrozenBitMap())
    if not inputs.search.unheard_voters:
        lost |= searched
    lost -= found
    missing = BitMap(range(1, due_round + 1)) - found - lost
    return replace(
        chain,
        missing_rounds=encode_rounds(missing),
        lost_rounds=encode_rounds(lost),
        unheard_voters=inputs.search.unheard_voters if missing and missing <= searched else b"",
    )
