"""A node's signed changes and enrollment bodies. They stay on disk, since they can take many MB."""

import asyncio
import mmap
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import count
from pathlib import Path

from msgspec import MsgspecError, msgpack

from meshfl.errors import CorruptStoreError, InputError
from meshfl.node.branch_revocations import BranchRevocation, decode_branch_revocation
from meshfl.node.change_chain import ChangeChain
from meshfl.node.change_log import ChangeLog
from meshfl.node.changes import list_chain_hashes
from meshfl.node.config import CHANGES_FILE, ENROLLMENTS_FILE, decode_file, read_provisioning_header
from meshfl.node.credentials import Credentials
from meshfl.node.enrollment_store import decode_row
from meshfl.node.heap import trim_heap
from meshfl.protocol.store import Store
from meshfl.storage.store import SqliteStore, UnavailableStoreError
from meshfl.storage.store_writer import StoreWriter

CHANGE_KEY_PREFIX = b"node/change/"
BRANCH_REVOCATION_KEY_PREFIX = b"node/branch-revocation/"
ENROLLMENT_KEY_PREFIX = b"node/enrollment/"
# Handling a change takes buffers of about 10 times its size. Releasing them takes a few ms.
MIN_RELEASED_BYTES = 100_000


class StoredEnrollments:
    """Implements meshfl.node.enrollment_store.EnrollmentRows."""

    def __init__(self, store: SqliteStore, unstored: dict[bytes, bytes | None]) -> None:
        self._store, self._unstored = store, unstored

    def __getitem__(self, index: int) -> bytes:
        key = ENROLLMENT_KEY_PREFIX + index.to_bytes(4)
        if (row := self._unstored.get(key) or self._store.read_value(key)) is None:
            raise CorruptStoreError(f"{self._store.path} has lost the enrollment of index {index}")
        return row

    def __setitem__(self, index: int, row: bytes | None) -> None:
        self._unstored[ENROLLMENT_KEY_PREFIX + index.to_bytes(4)] = row

    def __delitem__(self, index: int) -> None:
        self[index] = None


class ChangeStore:
    """Implements meshfl.node.changes.SignedChanges."""

    def __init__(self, store: SqliteStore, writer: StoreWriter) -> None:
        self._store, self._writer = store, writer
        self._count = 0
        # None deletes a change of a discarded branch.
        self._unstored: dict[bytes, bytes | None] = {}
        # A peer downloads one change in many chunks.
        self._cached = -1, b""
        # The bytes of changes that were in memory since the last `release_memory`.
        self._handled_bytes = 0

    def __len__(self) -> int:
        return self._count

    def __getitem__(self, sequence: int) -> bytes:
        if (signed_change := self._read_change(sequence)) is None:
            raise CorruptStoreError(f"{self._store.path} has lost signed change {sequence}")
        return signed_change

    def append(self, signed_change: bytes) -> None:
        if self._cached != (self._count, signed_change):
            self._unstored[_build_key(self._count)] = signed_change
        self._count += 1
        self._handled_bytes += len(signed_change)

    def pop(self) -> None:
        self._count -= 1
        self._unstored[_build_key(self._count)], self._cached = None, (-1, b"")

    def add_branch_revocation(self, revocation: BranchRevocation) -> None:
        self._unstored |= build_revocation_rows([revocation])

    def create_log(self, credentials: Credentials, node: str) -> ChangeLog:
        """Return an empty log that uses this store."""
        devices, rows = (
            credentials.certificate.devices,
            StoredEnrollments(self._store, self._unstored),
        )
        change_log = ChangeLog(credentials.verify_signature, node, self, devices, rows)
        change_log.tracker = credentials
        return change_log

    def load_chain(self, chain: ChangeLog, config_path: Path) -> None:
        """Fill the empty `chain`, which uses this store. Raise ProtocolError for a bad change."""
        for sequence, signed_change in enumerate(self.load_changes(config_path)):
            # A row has a checksum, and was verified before it was written.
            is_row = self._read_change(sequence) is not None
            chain.add_change(signed_change, is_stored=True, is_verified=is_row)
        for revocation in read_branch_revocations(self._store):
            chain.add_branch_revocation(revocation)
        for key, row in self._store.scan_prefix(ENROLLMENT_KEY_PREFIX):
            chain.enrollments.load_row(int.from_bytes(key[len(ENROLLMENT_KEY_PREFIX) :]), row)
        add_provisioned_enrollments(chain, config_path)

    def load_changes(self, config_path: Path) -> Iterator[bytes]:
        """Yield the stored and the provisioned changes, for the caller to verify and append."""
        provisioned = read_provisioned_changes(config_path)
        for sequence in count():
            if signed_change := self._read_change(sequence):
                yield signed_change
            elif sequence < len(provisioned):
                yield bytes(provisioned[sequence])
                with suppress(UnavailableStoreError):
                    self._store.write_batch(self._unstored)
                    self._unstored.clear()
            else:
                return

    def store_changes(self) -> asyncio.Future[bool]:
        """Return a future that tells whether all changes appended so far are durable."""
        batch = dict(self._unstored)

        def forget_stored(result: asyncio.Future[bool]) -> None:
            if not result.cancelled() and result.result():
                for key, value in batch.items():
                    if self._unstored.get(key) is value:
                        self._unstored.pop(key, None)

        result = self._writer.submit_batch(batch)
        result.add_done_callback(forget_stored)
        return result

    def release_memory(self) -> None:
        """Return the buffers of large changes to the system, which glibc would keep for good."""
        if self._handled_bytes >= MIN_RELEASED_BYTES and not self._unstored:
            self._cached, self._handled_bytes = (-1, b""), 0
            trim_heap()

    def _read_change(self, sequence: int) -> bytes | None:
        if (key := _build_key(sequence)) in self._unstored:
            return self._unstored[key]
        if self._cached[0] != sequence:
            self._cached = -1, b""
            if (signed_change := self._store.read_value(key)) is None:
                return None
            self._cached = sequence, signed_change
            self._handled_bytes += len(signed_change)
        return self._cached[1]


def read_provisioned_changes(config_path: Path) -> Sequence[bytes | memoryview]:
    """Return the changes that were issued before the node was provisioned, without loading them."""
    if not (path := config_path.with_name(CHANGES_FILE)).exists():
        return read_provisioning_header(config_path).changes
    try:
        with path.open("rb") as file:
            content = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        return msgpack.decode(content, type=list[memoryview])
    except (OSError, ValueError, MsgspecError) as error:
        raise InputError(f"cannot read {path}: {error}; restore it") from None


def add_provisioned_enrollments(chain: ChangeLog, config_path: Path) -> None:
    """Add the bodies that named the node when it was provisioned."""
    if (path := config_path.with_name(ENROLLMENTS_FILE)).exists():
        for signed_body in decode_file(path, msgpack.Decoder(list[bytes]).decode):
            chain.enrollments.add_body(signed_body)


def read_stored_enrollments(store: Store) -> Iterator[bytes]:
    """Yield the signed bodies."""
    return (decode_row(row)[1] for _, row in store.scan_prefix(ENROLLMENT_KEY_PREFIX))


def is_directory_discarded(chain: ChangeChain, config_path: Path) -> bool:
    """Return whether `chain` has left the branch on which the node was provisioned."""
    if not chain.term:
        return False
    chain_hashes = list_chain_hashes(read_provisioned_changes(config_path))
    return chain.get_hash(len(chain_hashes) - 1) != chain_hashes[-1]


def read_stored_changes(store: Store) -> list[bytes]:
    """Return the changes up to the first that is missing."""
    signed_changes: list[bytes] = []
    while signed_change := store.read_value(_build_key(len(signed_changes))):
        signed_changes.append(signed_change)
    return signed_changes


def read_branch_revocations(store: Store) -> list[BranchRevocation]:
    rows = store.scan_prefix(BRANCH_REVOCATION_KEY_PREFIX)
    return [decode_branch_revocation(value) for _, value in rows]


def build_revocation_rows(revocations: Iterable[BranchRevocation]) -> dict[bytes, bytes]:
    return {
        BRANCH_REVOCATION_KEY_PREFIX + item.compute_key().to_bytes(8): msgpack.encode(item)
        for item in revocations
    }


def build_replacement_batch(
    store: Store, signed_changes: Sequence[bytes]
) -> dict[bytes, bytes | None]:
    """Return the batch after which `store` holds exactly `signed_changes`."""
    deletions = dict.fromkeys(key for key, _ in store.scan_prefix(CHANGE_KEY_PREFIX))
    return deletions | {_build_key(n): change for n, change in enumerate(signed_changes)}


def _build_key(sequence: int) -> bytes:
    return CHANGE_KEY_PREFIX + sequence.to_bytes(8)
