"""Repeats a VersionQuery until its result omits no version of a connected holder."""

from collections.abc import Callable, Sequence

from meshfl.archive.search import RETRY_HOP_COUNT, ArchiveSearch
from meshfl.archive.wire.messages import (
    QUERY_TIMEOUT_SECONDS,
    ArchivedVersion,
    SearchReply,
    VersionQuery,
)
from meshfl.protocol.effects import Port
from meshfl.protocol.records import Epoch, Version, compute_hash

VersionHandler = Callable[[tuple[ArchivedVersion, ...]], None]


class VersionLookup:
    def __init__(self, port: Port, search: ArchiveSearch, hop_seconds: float) -> None:
        self._port = port
        self._search = search
        self._hop_seconds = hop_seconds

    def find_versions(self, query: VersionQuery, head: Epoch, on_found: VersionHandler) -> None:
        """Call `on_found` at most once. No attempt starts after QUERY_TIMEOUT_SECONDS."""
        start_time = self._port.get_time()

        def send_query() -> None:
            if self._port.get_time() < start_time + QUERY_TIMEOUT_SECONDS:
                self._search.start_search(query, handle_reply)

        def handle_reply(reply: SearchReply) -> None:
            versions = tuple(
                archived
                for archived in reply.versions
                if not query.includes_model
                or compute_hash(archived.model) == archived.version.model_hash
            )
            has_all_rounds = _has_all_rounds(query, [found.version for found in versions], head)
            if has_all_rounds or reply.is_complete:
                on_found(versions)
                return
            # The delay equals the time so far, so it doubles.
            delay_seconds = max(
                RETRY_HOP_COUNT * self._hop_seconds, self._port.get_time() - start_time
            )
            self._port.call_later(delay_seconds, send_query)

        send_query()


def _has_all_rounds(query: VersionQuery, versions: Sequence[Version], head: Epoch) -> bool:
    """Return whether the consecutive rounds of `versions` prove that no match is missing."""
    # No head tells of a former cluster, so a listing of all clusters has no such proof.
    if query.cluster_id is None or not versions:
        return False
    last_version = query.max_version
    if query.cluster_id in head.cluster_indexes and head.get_head(query.cluster_id).round:
        last_version = min(last_version, head.get_head(query.cluster_id).version)
    return (
        versions[-1].version >= last_version
        and versions[-1].round - versions[0].round + 1 == len(versions)
        and (len(versions) == query.max_count or versions[0].round == 1)
    )
