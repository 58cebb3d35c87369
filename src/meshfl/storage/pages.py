"""Reads a store's rows from its pages, without SQLite: https://www.sqlite.org/fileformat2.html.

SQLite reaches a row only through all pages above it. Here each page is read by itself, and no
field is trusted: a row counts only if it matches its checksum.
"""

import re
import struct
import zlib
from collections.abc import Container, Iterator, Mapping
from contextlib import suppress
from typing import BinaryIO, NamedTuple

PAGE_BYTES = 4096
# The schema is the same in every store.
TABLE_ROOT_PAGE, INDEX_ROOT_PAGE = 2, 3
INDEX_INTERIOR, TABLE_INTERIOR, INDEX_LEAF, TABLE_LEAF = 2, 5, 10, 13
# The limits on the part of a record that lies in its cell. The rest is on overflow pages.
_MAX_TABLE_CELL_BYTES = PAGE_BYTES - 35
_MAX_INDEX_CELL_BYTES = (PAGE_BYTES - 12) * 64 // 255 - 23
_MIN_CELL_BYTES = (PAGE_BYTES - 12) * 32 // 255 - 23
# The size of each serial type below 12, where blobs start.
_SCALAR_BYTES = 0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0
# The header's size, and the serial types of a blob and of an integer.
_ROW_HEADER_PATTERN = re.compile(rb"[\x04-\x09](?=[\x80-\xff]?[\x00-\x7e][\x01-\x05\x08\x09])")
_PARSE_ERRORS = IndexError, ValueError, struct.error


class Row(NamedTuple):
    key: bytes
    value: bytes
    # Of the record within its page.
    offset: int
    # 0 if unknown.
    row_id: int = 0


def compute_checksum(key: bytes, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(key, len(key)))


def is_row_intact(key: object, checksum: object, value: object) -> bool:
    return (
        isinstance(key, bytes)
        and isinstance(value, bytes)
        and checksum == compute_checksum(key, value)
    )


def compute_padding_bytes(value_bytes: int) -> int:
    """Return the padding with which a row fills over half of its leaf, so that no two share one.

    This holds for keys of up to 1,024 bytes. Only whole overflow pages are taken out of the cell.
    """
    return (PAGE_BYTES // 2 - value_bytes) % (PAGE_BYTES - 4)


class PageImage:
    """The pages of a database `file`, of which `log_pages` replaces some, by page number."""

    def __init__(self, file: BinaryIO, log_pages: Mapping[int, bytes]) -> None:
        self._file, self._log_pages = file, log_pages
        self._file_page_count = -(-file.seek(0, 2) // PAGE_BYTES)

    def list_page_numbers(self) -> list[int]:
        return sorted({*range(1, self._file_page_count + 1), *self._log_pages})

    def read_page(self, page_number: int) -> bytes:
        """Return zeros for a page that does not exist."""
        if page_number in self._log_pages or not 0 < page_number <= self._file_page_count:
            return self._log_pages.get(page_number, bytes(PAGE_BYTES))
        self._file.seek((page_number - 1) * PAGE_BYTES)
        return self._file.read(PAGE_BYTES).ljust(PAGE_BYTES, b"\0")

    def read_row(self, page: bytes, offset: int, row_id: int = 0) -> Row | None:
        """Return None unless an intact row starts at `offset`."""
        with suppress(*_PARSE_ERRORS):
            key, checksum, value = self._read_record(page, offset, _MAX_TABLE_CELL_BYTES)
            if is_row_intact(key, int.from_bytes(checksum), value):
                return Row(key, value, offset, row_id)
        return None

    def iterate_rows(self, page: bytes) -> Iterator[Row]:
        """Yield the intact rows that the cell pointers of a table leaf lead to."""
        for offset in _list_cell_offsets(page) if page[0] == TABLE_LEAF else ():
            with suppress(*_PARSE_ERRORS):
                row_id, record_offset = _read_varint(page, _read_varint(page, offset)[1])
                if row := self.read_row(page, record_offset, row_id):
                    yield row

    def search_rows(self, page: bytes, keys: Container[bytes]) -> Iterator[Row]:
        """Yield the intact rows with `keys`, whatever the page's type and cell pointers say."""
        content_offset = int.from_bytes(page[5:7])
        matches = list(_ROW_HEADER_PATTERN.finditer(page, content_offset))
        # The space before the cell content area can hold outdated rows, so it comes last.
        if not _is_content_offset_valid(page, content_offset):
            matches += reversed(list(_ROW_HEADER_PATTERN.finditer(page)))
        for match in matches:
            with suppress(*_PARSE_ERRORS):
                serial_types, key_offset = _read_record_header(page, match.start())
                key = page[key_offset:][: _get_field_size(serial_types[0])]
                if key in keys and (row := self.read_row(page, match.start())):
                    yield row

    def find_free_pages(self) -> set[int]:
        free_pages: set[int] = {0}
        trunk_number = int.from_bytes(self.read_page(1)[32:36])
        while trunk_number not in free_pages:
            trunk = self.read_page(trunk_number)
            next_number, leaf_count = struct.unpack_from(">II", trunk)
            if 8 + 4 * leaf_count > PAGE_BYTES:
                break
            free_pages.update([trunk_number], struct.unpack_from(f">{leaf_count}I", trunk, 8))
            trunk_number = next_number
        return free_pages - {0}

    def walk_tree(self, root_page: int) -> Iterator[tuple[int, bytes]]:
        """Yield, once, the number and content of each page that `root_page` leads to."""
        unvisited, visited = {root_page}, set()
        while unvisited:
            visited.add(page_number := unvisited.pop())
            yield page_number, (page := self.read_page(page_number))
            if page[0] in (INDEX_INTERIOR, TABLE_INTERIOR):
                # The rightmost child is in the page's header.
                offsets = 8, *_list_cell_offsets(page)
                unvisited |= {
                    int.from_bytes(page[start : start + 4]) for start in offsets
                } - visited

    def read_index_keys(self) -> tuple[set[bytes], bool]:
        """Return the keys in the index, and whether all of it was readable."""
        keys, is_complete = set(), True
        for _, page in self.walk_tree(INDEX_ROOT_PAGE):
            if page[0] not in (INDEX_INTERIOR, INDEX_LEAF):
                is_complete = False
                continue
            child_bytes = 4 if page[0] == INDEX_INTERIOR else 0
            for offset in _list_cell_offsets(page):
                try:
                    _, record_offset = _read_varint(page, offset + child_bytes)
                    keys.add(self._read_record(page, record_offset, _MAX_INDEX_CELL_BYTES)[0])
                except _PARSE_ERRORS:
                    is_complete = False
        return keys, is_complete

    def _read_record(self, page: bytes, offset: int, max_cell_bytes: int) -> list[bytes]:
        """Return the record's fields. An integer is big-endian."""
        serial_types, body_offset = _read_record_header(page, offset)
        field_sizes = list(map(_get_field_size, serial_types))
        start = body_offset - offset
        record = self._read_payload(page, offset, start + sum(field_sizes), max_cell_bytes)
        fields = []
        for serial_type, size in zip(serial_types, field_sizes, strict=True):
            # Serial type 9 is the constant 1.
            fields.append(b"\1" if serial_type == 9 else record[start : start + size])
            start += size
        return fields

    def _read_payload(self, page: bytes, offset: int, size: int, max_cell_bytes: int) -> bytes:
        if size <= max_cell_bytes:
            return page[offset : offset + size]
        cell_bytes = _MIN_CELL_BYTES + (size - _MIN_CELL_BYTES) % (PAGE_BYTES - 4)
        if cell_bytes > max_cell_bytes:
            cell_bytes = _MIN_CELL_BYTES
        # By page number. The number 0 ends a chain.
        parts = {0: page[offset : offset + cell_bytes]}
        (page_number,) = struct.unpack_from(">I", page, offset + cell_bytes)
        for _ in range(cell_bytes, size, PAGE_BYTES - 4):
            if page_number in parts:
                raise ValueError("the chain of overflow pages is too short or has a cycle")
            overflow_page = self.read_page(page_number)
            parts[page_number], page_number = overflow_page[4:], int.from_bytes(overflow_page[:4])
        return b"".join(parts.values())[:size]


def _list_cell_offsets(page: bytes) -> tuple[int, ...]:
    header_bytes = 12 if page[0] in (INDEX_INTERIOR, TABLE_INTERIOR) else 8
    cell_count = min(int.from_bytes(page[3:5]), (PAGE_BYTES - header_bytes) // 2)
    return struct.unpack_from(f">{cell_count}H", page, header_bytes)


def _is_content_offset_valid(page: bytes, content_offset: int) -> bool:
    """Return whether the cell pointers confirm that no cell precedes `content_offset`."""
    if offsets := _list_cell_offsets(page):
        return content_offset <= min(offsets) and max(offsets) < PAGE_BYTES
    return content_offset == PAGE_BYTES


def _read_varint(page: bytes, offset: int) -> tuple[int, int]:
    """Return the value and the next offset. No store has a value that needs 9 bytes."""
    value = 0
    for index in range(offset, offset + 8):
        value = value << 7 | page[index] & 0x7F
        if page[index] < 0x80:
            return value, index + 1
    raise ValueError(f"the varint at offset {offset} is too long")


def _read_record_header(page: bytes, offset: int) -> tuple[list[int], int]:
    """Return the serial types, and the offset of the first field."""
    serial_types, position, body_offset = [], offset + 1, offset + page[offset]
    while position < body_offset:
        serial_type, position = _read_varint(page, position)
        serial_types.append(serial_type)
    return serial_types, body_offset


def _get_field_size(serial_type: int) -> int:
    return _SCALAR_BYTES[serial_type] if serial_type < 12 else (serial_type - 12) // 2
