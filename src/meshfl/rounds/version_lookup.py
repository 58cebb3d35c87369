"""Repeats a VersionQuery until its result omits no version of a connected holder."""

from collections.abc import Callable, Sequence
from functools import partial

from msgspec.structs import replace

from meshfl.protocol.archive_messages import (
    QUERY_TIMEOUT_SECONDS,
    ArchivedVersion,
    RestoreReply,
    VersionQuery,
)
from meshfl.protocol.effects import Port
from meshfl.protocol.records import WITNESS_COUNT, Epoch, Version, compute_hash, decode_indexes
from meshfl.rounds.archive_search import RETRY_HOP_COUNT, ArchiveSearch

VersionHandler = Callable[[tuple[ArchivedVersion, ...]], None]


class VersionLookup:
    def __init__(self, port: Port, search: ArchiveSearch, hop_seconds: float) -> None:
        self._port = port
        self._search = search
        self._hop_seconds = hop_seconds

    def find_versions(self, query: VersionQuery, head: Epoch, on_found: VersionHandler) -> None:
        """Call `on_found` at most once. No attempt starts after QUERY_TIMEOUT_SECONDS."""
        start_time = self._port.get_time()

        def send_query(attempt: VersionQuery) -> None:
            if self._port.get_time() < start_time + QUERY_TIMEOUT_SECONDS:
                self._search.start_search(attempt, partial(handle_reply, attempt))

        def handle_reply(attempt: VersionQuery, reply: RestoreReply) -> None:
            versions = tuple(
                archived
                for archived in reply.versions
                if not query.includes_model
                or compute_hash(archived.model) == archived.version.model_hash
            )
            has_all_rounds = _has_all_rounds(query, [found.version for found in versions], head)
            # No head tells of a former cluster, but each of its versions has several witnesses.
            has_all_clusters = query.cluster_id is not None or (
                reply.has_settled_root and len(decode_indexes(reply.missed)) < WITNESS_COUNT
            )
            if (
                has_all_clusters
                if has_all_rounds
                else reply.is_complete and attempt.includes_copies
            ):
                on_found(versions)
                return
            # The delay equals the time so far, so it doubles.
            delay_seconds = max(
                RETRY_HOP_COUNT * self._hop_seconds, self._port.get_time() - start_time
            )
            retry = partial(send_query, replace(query, includes_copies=not has_all_rounds))
            self._port.call_later(0 if reply.is_complete else delay_seconds, retry)

        send_query(query)


def _has_all_rounds(query: VersionQuery, versions: Sequence[Version], head: Epoch) -> bool:
    """Return whether the consecutive rounds of `versions` prove that no match is missing."""
    last_versions = {
        entry.head.cluster_id: min(entry.head.version, query.max_version)
        for entry in head.record.clusters
        if entry.head.round
    }
    if query.cluster_id is not None:
        last_versions = {query.cluster_id: last_versions.get(query.cluster_id, query.max_version)}
    chains: dict[str, list[Version]] = {cluster_id: [] for cluster_id in last_versions}
    for version in versions:
        chains.setdefault(version.cluster_id, []).append(version)
    return all(
        chain
        and chain[-1].version >= last_versions.get(cluster_id, 0)
        and chain[-1].round - chain[0].round + 1 == len(chain)
        and (len(chain) == query.max_count or chain[0].round == 1)
        for cluster_id, chain in chains.items()
    )
