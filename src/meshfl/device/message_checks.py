"""Decodes the byte strings inside a message from another node, before any device handles it.

A device stores many of them and decodes them later, when their sender is no longer known.
"""

import struct
from collections.abc import Callable, Iterable
from typing import Any

from msgspec import DecodeError, Struct
from msgspec.structs import astuple

from meshfl.archive.wire.messages import (
    ArchivedVersion,
    HolderRoute,
    RangeRequest,
    SearchReply,
)
from meshfl.archive.wire.reports import ArchiveReport
from meshfl.archive.wire.round_coverage import decode_rounds
from meshfl.clustering.encoding import check_signature
from meshfl.clustering.partition import decode_record
from meshfl.clustering.summary import decode_summary
from meshfl.consensus.quorum import decode_vote_set
from meshfl.errors import ProtocolError
from meshfl.membership.wire.messages import ChoiceRequest, JoinRetry, Signature
from meshfl.membership.wire.reports import Survey
from meshfl.protocol.absent_ranges import decode_absent_bounds
from meshfl.protocol.answers import CensusAnswer, CollectAnswer
from meshfl.protocol.bundles import Bundle, open_bundle
from meshfl.protocol.index_runs import decode_runs
from meshfl.protocol.index_sets import decode_indexes
from meshfl.protocol.mesh_messages import CensusPlan
from meshfl.protocol.messages import ForkNotice, Message
from meshfl.protocol.records import NO_EPOCH, compute_hash
from meshfl.protocol.round_messages import Gossip
from meshfl.protocol.settings import MAX_DEVICE_COUNT
from meshfl.protocol.votes import Votes
from meshfl.protocol.workload import Aggregation
from meshfl.rounds.wire.reports import ClusterSum

_SCALAR_TYPES = frozenset((type(None), bool, int, float, str, bytes))


def check_message(message: Message, aggregation: Aggregation | None = None) -> None:
    """Raise ProtocolError if an encoding is malformed. Only `aggregation` can decode updates."""
    try:
        _check_values((message,), aggregation)
    except (ValueError, IndexError, DecodeError, struct.error) as error:
        raise ProtocolError(f"malformed {type(message).__name__}: {error}") from error


def _check_values(values: Iterable[Any], aggregation: Aggregation | None) -> None:
    for value in values:
        if type(value) in _SCALAR_TYPES:
            continue
        if isinstance(value, Struct):
            if check := _CHECKS.get(type(value)):
                check(value)
            elif aggregation is not None and (update := _get_update(value)) is not None:
                aggregation.check_update(update)
            _check_values(astuple(value), aggregation)
        elif isinstance(value, tuple | dict):
            _check_values(value.values() if isinstance(value, dict) else value, aggregation)


def _get_update(value: Struct) -> bytes | None:
    if isinstance(value, ClusterSum):
        return value.update
    return value.estimate if isinstance(value, Gossip) else None


def _check_votes(votes: Votes) -> None:
    decode_vote_set(votes.voters)
    for vote_sets in filter(None, (votes.members, votes.joiners, votes.learners)):
        for vote_set in vote_sets.values():
            decode_vote_set(vote_set)


def _check_fork_notice(notice: ForkNotice) -> None:
    for bundle in filter(None, (notice.head, notice.rival)):
        if open_bundle(bundle, NO_EPOCH) is None:
            raise ValueError("a record lacks a part")


def _check_archived_version(archived: ArchivedVersion) -> None:
    if archived.model and compute_hash(archived.model) != archived.version.model_hash:
        raise ValueError(f"the model of version {archived.version.version} has another hash")


_CHECKS: dict[type, Callable[[Any], object]] = {
    ArchivedVersion: _check_archived_version,
    Bundle: lambda bundle: bundle.is_delta or open_bundle(bundle, NO_EPOCH),
    **dict.fromkeys((CensusAnswer, CollectAnswer), lambda a: decode_vote_set(a.abstainers)),
    CensusPlan: decode_absent_bounds,
    ChoiceRequest: lambda request: (
        decode_record(request.partition),
        decode_indexes(request.excluded),
    ),
    ForkNotice: _check_fork_notice,
    JoinRetry: lambda retry: [decode_runs(r, MAX_DEVICE_COUNT) for r in retry.joiners.values()],
    HolderRoute: lambda route: decode_indexes(route.holders),
    SearchReply: lambda reply: (decode_indexes(reply.reached), decode_indexes(reply.missed)),
    RangeRequest: lambda request: list(map(decode_rounds, request.rounds.values())),
    ArchiveReport: lambda report: list(map(decode_rounds, (report.coverage or {}).values())),
    Signature: lambda message: check_signature(message.signature),
    Survey: lambda survey: survey.summary is None or decode_summary(survey.summary),
    Votes: _check_votes,
}
