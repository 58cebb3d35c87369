"""Reads saved versions from a data directory without a node, and without modifying it."""

import logging
import tempfile
import threading
from collections import ChainMap
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from meshfl.archive.chain_index import read_final_rounds
from meshfl.archive.layout import (
    StoredVersion,
    list_candidates,
    list_versions,
    read_candidate_model,
    read_model,
)
from meshfl.archive.salvaged_head import build_ledger_rows, read_newest_record
from meshfl.client.schema import SavedVersion
from meshfl.client.versions import VersionListing, VersionSelection
from meshfl.errors import CorruptStoreError, InputError, StorageError
from meshfl.protocol.records import Version, compute_hash
from meshfl.protocol.store import Store
from meshfl.storage.backup import copy_database
from meshfl.storage.data_directory import STATE_FILE
from meshfl.storage.repair import find_current_file, open_intact_store, write_store
from meshfl.storage.salvage import salvage_rows
from meshfl.storage.store import SqliteStore
from meshfl.storage.write_ahead_log import is_database_empty

logger = logging.getLogger(__name__)


def describe_version(version: Version) -> dict[str, Any]:
    return {
        "cluster_id": version.cluster_id,
        "version": version.version,
        "round": version.round,
        "record_hash": version.record_hash.hex(),
        "parent_hash": version.parent_hash.hex(),
        "model_hash": version.model_hash.hex(),
    }


def build_saved_version(stored: StoredVersion) -> SavedVersion:
    return SavedVersion(
        **describe_version(stored.version),
        witnesses=list(stored.witnesses),
        validation_loss=stored.validation_loss,
    )


class VersionReader:
    """The offline counterpart of client.versions.VersionCatalog."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._candidates = list_candidates(store)
        self._read_lock = threading.Lock()

    def find_versions(self, selection: VersionSelection) -> VersionListing:
        """The gaps are those of the clusters of which the disk has any version.

        The disk's newest epoch proves its heads, whose models a device's state may hold.
        """
        stored_versions, record = list_versions(self._store), read_newest_record(self._store)
        stored_versions += (
            StoredVersion(entry.head, (), entry.validation_loss)
            for entry in record.clusters
            if entry.head.round and read_model(self._store, entry.head.model_hash)
        )
        found = list(map(build_saved_version, stored_versions))
        held_ids = {saved.cluster_id for saved in found}
        heads: dict[str, SavedVersion | Version] = {saved.cluster_id: saved for saved in found}
        heads.update((entry.head.cluster_id, entry.head) for entry in record.clusters)
        final_rounds, headless_ids = dict(record.final_rounds), []
        if record.number <= 0:
            final_rounds = read_final_rounds(self._store)
            headless_ids = sorted(held_ids - final_rounds.keys())
        ends = selection.describe_missing_ends(found, final_rounds)
        problems = [
            *ends.items(),
            *((key, gap) for key in heads for gap in selection.describe_gaps(found, [heads[key]])),
            *(
                (key, f"no epoch names the last round of {key}")
                for key in headless_ids
                if selection.version is None and selection.cluster_id in (None, key)
            ),
        ]
        omitted_ids = ends.keys() if selection.newest_only and not selection.cluster_id else set()
        listing = VersionListing([], [], [])
        for cluster_id, problem in problems:
            is_gap = cluster_id in held_ids and cluster_id not in omitted_ids
            (listing.gaps if is_gap else listing.warnings).append(
                f"in this data directory, {problem}"
            )
        listing.versions.extend(
            selection.select_versions(v for v in found if v.cluster_id not in omitted_ids)
        )
        return listing

    def list_candidates(self, selection: VersionSelection) -> list[SavedVersion]:
        """Return the undecided candidates. An epoch that this disk lacks may have committed one."""
        versions = (candidate.version for candidate in self._candidates)
        return [
            build_saved_version(StoredVersion(version, ()))
            for version in sorted(versions, key=lambda v: (v.version, v.cluster_id, v.model_hash))
            if selection.cluster_id in (None, version.cluster_id)
            and selection.version in (None, version.version)
        ]

    def get_model(self, saved: SavedVersion) -> bytes:
        """Thread-safe."""
        model_hash = saved.model_hash
        with self._read_lock:
            model = read_candidate_model(self._store, bytes.fromhex(model_hash))
        if model is None or compute_hash(model).hex() != model_hash:
            raise StorageError(
                f"model {model_hash} is missing or damaged here; "
                "export it from the data directory of another witness"
            )
        return model


@contextmanager
def open_snapshot(data_directory: Path, file_name: str = STATE_FILE) -> Iterator[Store]:
    """Open a temporary copy of a store, or of its intact rows if it is corrupt.

    SQLite writes to a database even to read it after a crash, so it never sees the original.
    """
    if not (data_directory / file_name).is_file():
        raise InputError(
            f"{data_directory} has no {file_name}; "
            "pass a node's data directory, such as STATE/node-0/data"
        )
    path = find_current_file(data_directory / file_name)
    if is_database_empty(path):
        logger.warning("%s is empty; it may have been truncated", path)
    with ExitStack() as stack:
        copy_directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="meshfl-")))
        copy_database(path, copy_directory)
        try:
            store = stack.enter_context(open_intact_store(copy_directory / path.name))
        except CorruptStoreError:
            with salvage_rows(copy_directory / path.name) as rows:
                logger.warning("%s is corrupt; using its %d intact rows", data_directory, len(rows))
                ledger_rows = build_ledger_rows(rows, may_be_outdated=rows.may_be_outdated)
                all_rows = ChainMap(ledger_rows, rows)  # type: ignore[arg-type]
                write_store(copy_directory / "salvaged.sqlite", all_rows, all_rows.__getitem__)
            store = stack.enter_context(SqliteStore(copy_directory / "salvaged.sqlite"))
        if lost_commit_count := store.start_counting_commits():
            logger.warning("%s lacks its last %d acknowledged commits", path, lost_commit_count)
        yield store
