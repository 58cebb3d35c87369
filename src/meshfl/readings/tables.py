"""Reads CSV and Parquet files in chunks of bounded size. Importing this module loads PyArrow."""

import csv
import io
import re
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice, repeat
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as compute
import pyarrow.csv as arrow_csv
import pyarrow.parquet as parquet

from meshfl.errors import InputError
from meshfl.readings.file_errors import ContentError, DetailedError, is_system_error
from meshfl.readings.quoted_cells import find_unclosed_quote, measure_whole_rows, read_header_rows
from meshfl.spreadsheet_text import FORMULA_STARTS, TEXT_PREFIX

DELIMITERS = ",;\t|"
MAX_HEADER_LINE = 100
# Bounds the search for an invalid value's line number to a fraction of a second.
MAX_SEARCHED_LINES = 1_000_000
CSV_BLOCK_BYTES = 2 << 20
PARSER_THREAD_COUNT = 8
MAX_LINE_BYTES = 16 << 20
PARQUET_BATCH_ROWS = 1 << 17
PARQUET_SUFFIXES = (".parquet", ".pq")
MALFORMED_ROW_PROBLEM = "is malformed; every row needs the header's columns"
# Exports write ="007" so that a spreadsheet keeps the cell as text.
FORMULA_TEXT = re.compile('^="(.*)"$')

# Otherwise each read_csv call starts a signal thread, which costs more than a small block.
pa.enable_signal_handlers(False)

# Receives the cells of a line and of the next line that is not blank.
HeaderPredicate = Callable[[list[str], list[str]], bool]


class MissingHeaderError(InputError):
    """No line at the start of a CSV file is the expected header."""


def normalize_name(name: str) -> str:
    """Return a column name without case, padding and punctuation: "Device ID " is "deviceid"."""
    return re.sub(r"[\W_]+", "", name.casefold())


@dataclass(frozen=True)
class TableFile:
    """A table on disk. Columns are addressed by index; CSV cells are read as text."""

    path: Path
    # Names the table in errors. It differs from `path` for an extracted sheet or archive member.
    display_name: str
    names: list[str]
    # None for Parquet.
    delimiter: str | None = None
    # Byte offset of the first line after the CSV header.
    data_offset: int = 0
    # Byte offset at which the CSV rows end. Rows appended after opening are not read.
    end_offset: int = 0
    # The Parquet footer, parsed once.
    metadata: Any = None
    # Whether a CSV row may omit its last cells, which are then empty.
    allows_short_rows: bool = False
    # Byte offset at which the title lines above the CSV header end.
    header_offset: int = 0

    def find_column(self, name: str) -> int | None:
        key = normalize_name(name)
        matches = [i for i, other in enumerate(self.names) if normalize_name(other) == key]
        if len(matches) > 1:
            raise InputError(
                f"{self.display_name}: {len(matches)} columns are named {name!r}; rename one"
            )
        return matches[0] if matches else None

    def require_column(self, name: str) -> int:
        index = self.find_column(name)
        if index is None:
            raise DetailedError(
                f"{self.display_name}: no column {name!r}", f" among {self.names[:12]}"
            )
        return index

    def read_chunks(self, columns: Sequence[int]) -> Iterator[list[pa.Array]]:
        """Yield one array per entry of `columns` for each chunk of rows."""
        if self.delimiter is None:
            yield from self.read_row_groups(columns)
        else:
            for block in self.read_blocks(self.data_offset):
                yield self.parse_block(block, columns)

    def read_columns(self, columns: Sequence[int]) -> list[pa.Array]:
        return [column.combine_chunks() for column in self.read_chunked_columns(columns)]

    def read_chunked_columns(self, columns: Sequence[int]) -> list[pa.ChunkedArray]:
        """Return whole columns. A CSV file of several blocks is parsed on several threads."""
        if self.end_offset <= CSV_BLOCK_BYTES:
            chunks = list(self.read_chunks(columns))
        else:
            with ThreadPoolExecutor(PARSER_THREAD_COUNT) as executor:
                blocks = self.read_blocks(self.data_offset)
                chunks = list(executor.map(self.parse_block, blocks, repeat(columns)))
        chunks = chunks or [[pa.array([], pa.string()) for _ in columns]]
        return [pa.chunked_array(arrays) for arrays in zip(*chunks, strict=True)]

    def read_row_groups(
        self,
        columns: Sequence[int],
        row_groups: Sequence[int] | None = None,
        dictionary_columns: Sequence[int] = (),
    ) -> Iterator[list[pa.Array]]:
        """Yield Parquet chunks. Only `dictionary_columns` may stay dictionary-encoded."""
        names = [self.names[index] for index in columns]
        encoded = [self.names[index] for index in dictionary_columns]
        try:
            with parquet.ParquetFile(
                self.path,
                metadata=self.metadata,
                read_dictionary=encoded,
                buffer_size=1 << 20,
                pre_buffer=False,
            ) as file:
                for batch in file.iter_batches(
                    PARQUET_BATCH_ROWS, row_groups, names, use_threads=False
                ):
                    yield [
                        batch[name] if name in encoded else _decode_dictionary(batch[name])
                        for name in names
                    ]
        except (pa.ArrowException, OSError) as error:
            if is_system_error(error):
                raise
            summary = f"{self.display_name}: unreadable Parquet data"
            raise DetailedError(summary, f": {error}") from None

    def read_blocks(self, offset: int) -> Iterator[bytes]:
        """Yield whole CSV rows from byte `offset`. An unterminated last row is its own block."""
        assert self.delimiter is not None
        with self.path.open("rb") as file:
            file.seek(offset)
            remainder = b""
            while data := file.read(max(0, min(CSV_BLOCK_BYTES, self.end_offset - file.tell()))):
                data = remainder + data
                length = measure_whole_rows(data, self.delimiter)
                remainder = data[length:]
                if len(remainder) > MAX_LINE_BYTES:
                    self._check_quotes(remainder)
                    raise InputError(f"{self.display_name}: a line exceeds {MAX_LINE_BYTES} bytes")
                if length:
                    yield data[:length]
            if remainder:
                yield remainder

    def parse_block(self, block: bytes, columns: Sequence[int]) -> list[pa.Array]:
        self._check_quotes(block)
        try:
            try:
                return self.parse_rows(block, columns)
            except pa.ArrowInvalid:
                return self.parse_rows(self._fit_row_lengths(block), columns)
        except UnicodeDecodeError:
            raise _build_encoding_error(self.display_name) from None
        except (pa.ArrowInvalid, csv.Error) as error:
            location, content = self._find_malformed_row() or (self.display_name, str(error))
            raise ContentError(location, f"the row ({content})", MALFORMED_ROW_PROBLEM) from None

    def _check_quotes(self, block: bytes) -> None:
        assert self.delimiter is not None
        if (line := find_unclosed_quote(block, self.delimiter, len(self.names))) is not None:
            problem = "opens a quote that encloses the following rows; close or remove the quote"
            raise self.build_row_error(line.decode(errors="replace"), problem)

    def build_row_error(self, line: str, problem: str) -> InputError:
        location = self._locate_line(lambda other: other.rstrip("\n") == line)
        return ContentError(location, f"the row ({line[:80]})", problem)

    def _find_malformed_row(self) -> tuple[str, str] | None:
        """Return the location and the text of the first row whose length cannot be fitted."""
        assert self.delimiter is not None
        with suppress(csv.Error, OSError):
            for number, cells in islice(self._read_numbered_rows(), MAX_SEARCHED_LINES):
                if not (self.has_valid_length(cells) or is_blank("".join(cells))):
                    return f"{self.display_name}, line {number}", self.delimiter.join(cells)[:80]
        return None

    def has_valid_length(self, cells: list[str]) -> bool:
        """Return whether `cells` differs from the header only in cells that may be omitted."""
        has_all_names = self.allows_short_rows or not any(self.names[len(cells) :])
        return bool(cells) and has_all_names and not "".join(cells[len(self.names) :]).strip()

    def parse_rows(
        self, block: bytes, columns: Sequence[int], *, skips_blank_lines: bool = True
    ) -> list[pa.Array]:
        """Raise pyarrow.ArrowInvalid unless every row has exactly the header's length."""
        names = [str(index) for index in columns]
        table = arrow_csv.read_csv(
            pa.BufferReader(block or b"\n"),
            arrow_csv.ReadOptions(
                column_names=[str(index) for index in range(len(self.names))],
                use_threads=False,
                block_size=len(block) + 2,
            ),
            arrow_csv.ParseOptions(
                delimiter=self.delimiter,
                ignore_empty_lines=skips_blank_lines,
                invalid_row_handler=_handle_invalid_row if skips_blank_lines else None,
            ),
            arrow_csv.ConvertOptions(
                include_columns=names, column_types=dict.fromkeys(names, pa.string())
            ),
        )
        return [column.combine_chunks() for column in table.columns]

    def _fit_row_lengths(self, block: bytes) -> bytes:
        """Add or remove empty cells at the end of each row, to match the header's length."""
        assert self.delimiter is not None
        column_count = len(self.names)
        output = io.StringIO()
        writer = csv.writer(output, delimiter=self.delimiter)
        lines = io.StringIO(block.decode(), newline="")
        for cells in csv.reader(lines, delimiter=self.delimiter, strict=True):
            if self.has_valid_length(cells):
                cells = cells[:column_count] + [""] * (column_count - len(cells))
            writer.writerow(cells)
        return output.getvalue().encode()

    def list_line_numbers(self, columns: Sequence[int]) -> list[int]:
        """Return the first line of each CSV row that has text in one of `columns`."""
        numbers = []
        for number, cells in self._read_numbered_rows():
            texts = (cells[index].strip() for index in columns if index < len(cells))
            if not is_blank("".join(FORMULA_TEXT.sub(r"\1", text) for text in texts)):
                numbers.append(number)
        return numbers

    def _read_numbered_rows(self) -> Iterator[tuple[int, list[str]]]:
        """Yield the first line and the cells of each CSV row."""
        assert self.delimiter is not None
        with self.path.open("rb") as file:
            first_line = len(file.read(self.data_offset).splitlines()) + 1
            lines = io.TextIOWrapper(file, "utf-8", errors="replace", newline="")
            reader, number = csv.reader(lines, delimiter=self.delimiter), first_line
            for cells in reader:
                yield number, cells
                number = first_line + reader.line_num

    def build_value_error(self, value: object, problem: str) -> InputError:
        """Return an error that names the first line that has `value` as a cell."""
        location, delimiter = self.display_name, self.delimiter
        if delimiter is not None and value:
            location = self._locate_line(
                lambda line: str(value) in line and value in split_line(line, delimiter)
            )
        return ContentError(location, repr(str(value)[:80]), problem)

    def _locate_line(self, predicate: Callable[[str], bool]) -> str:
        """Return the table's name, with the number of the first line that satisfies `predicate`."""
        with self.path.open(encoding="utf-8", errors="replace") as file:
            for number, line in enumerate(islice(file, MAX_SEARCHED_LINES), 1):
                if predicate(line):
                    return f"{self.display_name}, line {number}"
        return self.display_name


def open_table(
    path: Path, is_header: HeaderPredicate, expected: str, display_name: str | None = None
) -> TableFile:
    """Open `path`, skipping title lines. `expected` describes the header in the error message."""
    name = display_name or str(path)
    if not path.is_file():
        raise InputError(f"{name} does not exist or is not a file")
    try:
        if path.suffix.lower() in PARQUET_SUFFIXES:
            with parquet.ParquetFile(path) as file:
                return TableFile(path, name, file.schema_arrow.names, metadata=file.metadata)
        table = _find_csv_header(path, name, is_header)
    except UnicodeError:
        raise _build_encoding_error(name) from None
    except (pa.ArrowException, csv.Error) as error:
        raise DetailedError(f"{name} is not a readable table", f": {error}") from None
    if table is None:
        raise MissingHeaderError(
            f"{name}: the first {MAX_HEADER_LINE} lines have no header {expected}"
        )
    return table


def open_named_columns(path: Path, *names: str) -> tuple[TableFile, list[int]]:
    """Open a table that must have the columns `names`, and return their indexes."""
    keys = set(map(normalize_name, names))
    table = open_table(
        path,
        lambda cells, _: keys <= set(map(normalize_name, cells)),
        f"with the columns {', '.join(names)}",
    )
    return table, [table.require_column(name) for name in names]


def write_csv(path: Path, columns: dict[str, Any]) -> None:
    """Write a table, with quotes only if some value needs them. No text becomes a formula."""
    original = pa.table(columns)
    table = pa.table(list(map(_escape_formulas, original.columns)), list(columns))
    is_escaped = any(
        pa.types.is_string(column.type) and not column.equals(other)
        for column, other in zip(table.columns, original.columns, strict=True)
    )
    header = (",".join(columns) + "\n").encode()
    with path.open("wb") as file:
        file.write(header)
        try:
            arrow_csv.write_csv(
                table, file, _build_write_options("needed" if is_escaped else "none")
            )
        except pa.ArrowInvalid:
            file.seek(len(header))
            arrow_csv.write_csv(table, file, _build_write_options("needed"))


def _escape_formulas(column: pa.ChunkedArray) -> pa.ChunkedArray:
    for start in FORMULA_STARTS if pa.types.is_string(column.type) else ():
        if compute.any(compute.starts_with(column, start)).as_py():
            column = compute.replace_substring_regex(column, f"^[{start}]", TEXT_PREFIX + start)
    return column


def _build_encoding_error(name: str) -> InputError:
    return InputError(f"{name} is not UTF-8 text; save it as CSV in UTF-8")


def _build_write_options(quoting_style: str) -> arrow_csv.WriteOptions:
    return arrow_csv.WriteOptions(include_header=False, quoting_style=quoting_style)


def _find_csv_header(path: Path, name: str, is_header: HeaderPredicate) -> TableFile | None:
    previous, title_end, previous_end, offset = "", 0, 0, 0
    with path.open(encoding="utf-8", errors="surrogateescape", newline="") as file:
        lines = read_header_rows(file, DELIMITERS, MAX_LINE_BYTES)
        for line in islice(lines, MAX_HEADER_LINE + 1):
            offset += len(line.encode(errors="surrogateescape"))
            if line and is_blank(line):
                continue
            # Only the titles and the header must be UTF-8; the next line can be damaged.
            previous.encode()
            next_line = line[: csv.field_size_limit()]
            for delimiter in sorted(DELIMITERS, key=previous.count, reverse=True):
                cells = split_line(previous, delimiter)
                if cells and is_header(cells, split_line(next_line, delimiter)):
                    size = path.stat().st_size
                    return TableFile(
                        path, name, cells, delimiter, previous_end, size, header_offset=title_end
                    )
            previous, title_end, previous_end = line.removeprefix("\ufeff"), previous_end, offset
    return None


def split_line(line: str, delimiter: str) -> list[str]:
    cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
    return [FORMULA_TEXT.sub(r"\1", " ".join(cell.strip().splitlines())) for cell in cells]


def is_blank(line: str) -> bool:
    return not line.strip(DELIMITERS + " \r\n\x1a")


def _handle_invalid_row(row: arrow_csv.InvalidRow) -> str:
    return "skip" if is_blank(row.text) else "error"


def _decode_dictionary(array: pa.Array) -> pa.Array:
    return array.dictionary_decode() if pa.types.is_dictionary(array.type) else array
