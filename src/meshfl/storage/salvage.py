"""Reads the intact rows of a corrupt store, without modifying it and without disk space.

Rows are collected from all pages, so a damaged page costs only its own. Pages can also hold
outdated and deleted rows, with valid checksums. Of each key, the newest row is therefore chosen,
and it is kept only if the table or the index still lists the key. After damage to the log, a
row must also have the checksum that logged_rows.py names for its key, if any.
"""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from io import BytesIO
from pathlib import Path
from typing import BinaryIO, NamedTuple

from meshfl.errors import StorageError
from meshfl.storage.commit_counter import find_commit_count, read_logged_rows
from meshfl.storage.log_damage import find_log_damage
from meshfl.storage.logged_rows import DELETED_CHECKSUM, LoggedRows, compute_key_digest
from meshfl.storage.pages import (
    INDEX_INTERIOR,
    INDEX_LEAF,
    TABLE_INTERIOR,
    TABLE_LEAF,
    TABLE_ROOT_PAGE,
    PageImage,
    Row,
    compute_checksum,
)
from meshfl.storage.write_ahead_log import Frame, Log, read_log


class _Rank(NamedTuple):
    """Of two rows with one key, the one with the higher rank is current."""

    is_allocated: bool
    frame_index: int
    is_reachable: bool
    # A write that misses its key in a damaged index adds a second row.
    row_id: int


class _Variant:
    """The store as it is with some frames of its log, each given with its index."""

    def __init__(self, file: BinaryIO, frames: Iterable[tuple[int, Frame]]) -> None:
        self._frames = {frame.page_number: (index, frame) for index, frame in frames}
        self.image = PageImage(file, {n: frame.page for n, (_, frame) in self._frames.items()})
        self.index_keys, self.is_index_complete = self.image.read_index_keys()
        self._free_pages = self.image.find_free_pages()
        self._table_pages = {number for number, _ in self.image.walk_tree(TABLE_ROOT_PAGE)}

    def list_used_pages(self) -> list[int]:
        unused_pages = self._free_pages - self._table_pages
        return [number for number in self.image.list_page_numbers() if number not in unused_pages]

    def is_frame_damaged(self, page_number: int) -> bool:
        return page_number in self._frames and not self._frames[page_number][1].is_intact

    def rank_row(self, page_number: int, row: Row) -> _Rank:
        frame_index = self._frames[page_number][0] if page_number in self._frames else -1
        is_allocated = page_number not in self._free_pages
        return _Rank(is_allocated, frame_index, page_number in self._table_pages, row.row_id)


class _Location(NamedTuple):
    rank: _Rank
    image: PageImage
    page_number: int
    offset: int


class SalvagedRows(Mapping[bytes, bytes]):
    """Values are read on demand, since a store can exceed the memory."""

    def __init__(self, path: Path, file: BinaryIO) -> None:
        self._path = path
        self._locations: dict[bytes, _Location] = {}
        log, damage = read_log(path), find_log_damage(path)
        # A damaged frame may have held the only copy of a row's newest value, or of its deletion.
        self.may_be_outdated = bool(damage and not all(f.is_intact for f in damage.frames))
        self._logged_rows: LoggedRows = {}
        if damage and self.may_be_outdated:
            commit_count = max(find_commit_count(frame.page) for frame in damage.frames)
            self._logged_rows = read_logged_rows(path, commit_count)
        if damage is None:
            readable_frames = log.frames[: log.list_commit_ends()[-1]]
            variants = [_Variant(file, ((-1, frame) for frame in readable_frames))]
            keys = self._collect_rows(variants[0]) | variants[0].index_keys
        else:
            variants = _build_variants(file, log, damage.frames)
            keys = self._collect_variants(variants, damage.frames)
        keys = {key for key in keys if self._get_logged_checksum(key) != DELETED_CHECKSUM}
        self._search_keys(variants, keys)
        self._locations = {key: self._locations[key] for key in sorted(keys) if key in self}
        # A flipped bit in the index counts too.
        self.lost_row_count = len(keys) - len(self)

    def __len__(self) -> int:
        return len(self._locations)

    def __iter__(self) -> Iterator[bytes]:
        return iter(self._locations)

    def __contains__(self, key: object) -> bool:
        return key in self._locations

    def __getitem__(self, key: bytes) -> bytes:
        _, image, page_number, offset = self._locations[key]
        row = image.read_row(image.read_page(page_number), offset)
        if row is None or row.key != key:
            raise StorageError(f"two reads of {self._path} differ; the disk is failing")
        return row.value

    def _collect_rows(self, variant: _Variant) -> set[bytes]:
        """Return the keys that the table of `variant` has."""
        keys = set()
        for page_number in variant.list_used_pages():
            for row in variant.image.iterate_rows(variant.image.read_page(page_number)):
                rank = self._add_row(variant, page_number, row)
                if rank.is_allocated and (rank.is_reachable or not variant.is_index_complete):
                    keys.add(row.key)
        return keys

    def _collect_variants(self, variants: list[_Variant], frames: list[Frame]) -> set[bytes]:
        """Return the keys that exist after the last of `frames`."""
        table_keys = list(map(self._collect_rows, variants))
        page_types = {frame.page[0] for frame in frames if not frame.is_intact}
        # Of the table and the index, one without a damaged frame is current.
        if _match_types(page_types, TABLE_LEAF, TABLE_INTERIOR) and variants[0].is_index_complete:
            return variants[0].index_keys
        if _match_types(page_types, INDEX_LEAF, INDEX_INTERIOR):
            return table_keys[0]
        return variants[0].index_keys.union(variants[1].index_keys, *table_keys[:2])

    def _search_keys(self, variants: list[_Variant], keys: set[bytes]) -> None:
        """Find rows whose page header or cell header is damaged."""
        missing_keys = keys - self._locations.keys()
        for variant in variants:
            for page_number in variant.list_used_pages():
                # A damaged frame can hide a newer row of any key.
                if page_keys := keys if variant.is_frame_damaged(page_number) else missing_keys:
                    page = variant.image.read_page(page_number)
                    for row in variant.image.search_rows(page, page_keys):
                        self._add_row(variant, page_number, row)

    def _get_logged_checksum(self, key: bytes) -> int | None:
        return self._logged_rows.get(compute_key_digest(key)) if self._logged_rows else None

    def _add_row(self, variant: _Variant, page_number: int, row: Row) -> _Rank:
        rank, checksum = variant.rank_row(page_number, row), self._get_logged_checksum(row.key)
        if checksum is not None and checksum != compute_checksum(row.key, row.value):
            return rank
        if row.key not in self or rank > self._locations[row.key].rank:
            self._locations[row.key] = _Location(rank, variant.image, page_number, row.offset)
        return rank


@contextmanager
def salvage_rows(path: Path) -> Iterator[SalvagedRows]:
    with path.open("rb") if path.exists() else BytesIO() as file:
        yield SalvagedRows(path, file)


def _build_variants(file: BinaryIO, log: Log, frames: list[Frame]) -> list[_Variant]:
    """Return the store with the intact `frames`, with all of them, and in further variants.

    A damaged frame can name the wrong page, so the first variant has it as an additional page.
    """
    separated_frames = [
        frame if frame.is_intact else frame._replace(page_number=-index)
        for index, frame in enumerate(frames, 1)
    ]
    versions = [separated_frames, frames, frames[: log.list_commit_ends()[-1]]]
    index = log.valid_frame_count
    for page_number in log.repaired_page_numbers if index < len(frames) else ():
        versions.append(frames.copy())
        versions[-1][index] = frames[index]._replace(page_number=page_number)
    return [_Variant(file, enumerate(version)) for version in versions]


def _match_types(page_types: set[int], *expected_types: int) -> bool:
    """Allow a flipped bit: the types of table and index pages differ in at least three."""
    masks = 0, *(1 << bit for bit in range(8))
    matching_types = {page_type ^ mask for page_type in expected_types for mask in masks} - {0}
    return bool(page_types) and page_types <= matching_types
