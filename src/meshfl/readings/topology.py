"""Reads and writes devices.csv, links.csv and labels.csv."""

import re
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as compute
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.cells import encode_text, parse_numbers, parse_text, parse_valid_numbers
from meshfl.readings.file_errors import ContentError
from meshfl.readings.identifiers import normalize_identifier, resolve_identifiers
from meshfl.readings.link_survey import NO_SURVEY, LinkSurvey
from meshfl.readings.tables import PARSER_THREAD_COUNT, TableFile, open_named_columns, write_csv

_SUMMARY_LABEL = re.compile(
    r"(grand |sub-?)?(totals?|totale|totaal|sum|summe|gesamt|gesamtergebnis|average|count):?",
    re.IGNORECASE,
)

ColumnParser = Callable[[pa.Array], pa.Array]


def find_summary_label(names: Iterable[str]) -> str | None:
    """Return the first of `names` that a spreadsheet would give to a row or column of totals."""
    return next(filter(_SUMMARY_LABEL.fullmatch, names), None)


def refuse_summary_row(unused_device_ids: Iterable[str], missing_data: str) -> None:
    """Identifiers are opaque, so only a device that lacks `missing_data` is suspect."""
    if label := find_summary_label(unused_device_ids):
        raise InputError(
            f"the listed device {label!r} has no {missing_data}, and looks like a spreadsheet's "
            f"summary row; delete that row from the device list, or add its {missing_data}"
        )


def parse_normalized_identifiers(column: pa.Array) -> pa.Array:
    """Parse the identifiers of a file to import. A fleet directory keeps its spellings."""
    texts, indexes = encode_text(column)
    return pa.array(map(normalize_identifier, texts), pa.string()).take(indexes)


def read_devices(
    path: Path, parse_ids: ColumnParser = parse_text
) -> tuple[list[str], NDArray[np.float64] | None]:
    """Return the identifiers, and the positions if every device has one."""
    table, columns = open_named_columns(path, "device_id")
    axes = [index for name in "xy" if (index := table.find_column(name)) is not None]
    identifiers, *coordinates = table.read_columns(columns + axes)
    identifiers = parse_ids(identifiers)
    is_present = compute.not_equal(identifiers, "")
    device_ids: list[str] = identifiers.filter(is_present).to_pylist()
    if not device_ids:
        raise InputError(f"{path} lists no devices")
    if len(set(device_ids)) < len(device_ids):
        duplicate, count = Counter(device_ids).most_common(1)[0]
        raise table.build_value_error(duplicate, f"is listed {count} times; keep one row")
    if len(coordinates) < 2:
        return device_ids, None
    positions = np.column_stack(
        [parse_numbers(table, column.filter(is_present)) for column in coordinates]
    )
    return device_ids, positions if np.isfinite(positions).all() else None


class LinkTable(NamedTuple):
    # Each undirected link once, as a pair of ascending rows.
    links: NDArray[np.int64]
    survey: LinkSurvey


def read_links(
    path: Path, device_ids: Sequence[str], parse_ids: ColumnParser = parse_text
) -> LinkTable:
    """Self-links are dropped. A link that is listed twice has the worse of its survey values."""
    table, columns = open_named_columns(path, "source", "target")
    endpoints = table.read_chunked_columns(columns)
    sources, targets = rows = _find_rows(endpoints, device_ids, parse_ids)
    if len(unresolved := np.flatnonzero(np.minimum(sources, targets) < 0)):
        cells = [parse_ids(column.take(unresolved).combine_chunks()) for column in endpoints]
        for side_rows, texts in zip(rows, cells, strict=True):
            spellings = resolve_identifiers(texts.to_pylist(), device_ids)
            side_rows[unresolved] = find_identifiers(spellings, device_ids)
        is_blank = np.all([compute.equal(texts, "") for texts in cells], axis=0)
        if len(unknown := np.argwhere((rows[:, unresolved] < 0) & ~is_blank)):
            side, index = unknown[0]
            raise table.build_value_error(
                cells[side][index].as_py(), "is not a listed device; add it or remove the link"
            )
    lower, upper = np.minimum(sources, targets), np.maximum(sources, targets)
    # The last element absorbs the -1 of blank lines.
    is_linked = np.zeros(len(device_ids) + 1, bool)
    is_linked[rows] = True
    unlinked_rows = np.flatnonzero(~is_linked[:-1]).tolist()
    refuse_summary_row((device_ids[row] for row in unlinked_rows), "links")
    # The bytes of a key are its upper and its lower row.
    listed_keys = np.stack([upper, lower], axis=1, dtype="<i4").view("<i8")[:, 0][lower != upper]
    keys = listed_keys
    if not (keys[1:] > keys[:-1]).all():
        keys = np.sort(keys)
        keys = keys[np.append(True, keys[1:] != keys[:-1])]
    is_link, survey = lower != upper, {}
    for name, select_worse in (("loss", np.fmax), ("availability", np.fmin)):
        if (column_index := table.find_column(name)) is not None:
            values = _read_fractions(table, column_index, columns, upper >= 0)[is_link]
            if keys is not listed_keys:
                order = np.argsort(listed_keys)
                values = select_worse.reduceat(values[order], listed_keys[order].searchsorted(keys))
            survey[name] = values
    links = keys.view("<i4").reshape(-1, 2)[:, ::-1].astype(np.int64)
    return LinkTable(links, LinkSurvey(**survey))


def _find_rows(
    columns: list[pa.ChunkedArray], device_ids: Sequence[str], parse_ids: ColumnParser
) -> NDArray[np.int32]:
    """Return [column, cell]: the index of each cell in `device_ids`, or -1."""
    known_ids, cell_count = pa.array(device_ids, pa.string()), len(columns[0])
    rows = np.empty((len(columns), cell_count), np.int32)
    # Each task hashes `known_ids` again.
    task_size = max(2 * len(device_ids), len(columns) * cell_count // PARSER_THREAD_COUNT) + 1

    def find_part(column_index: int, start: int) -> None:
        texts = pa.chunked_array(
            map(parse_ids, columns[column_index].slice(start, task_size).chunks)
        )
        rows[column_index, start : start + task_size] = compute.index_in(
            texts, known_ids
        ).fill_null(-1)

    tasks = product(range(len(columns)), range(0, cell_count, task_size))
    with ThreadPoolExecutor(PARSER_THREAD_COUNT) as executor:
        for future in [executor.submit(find_part, *task) for task in tasks]:
            future.result()
    return rows


def _read_fractions(
    table: TableFile, column_index: int, key_columns: list[int], has_key: NDArray[np.bool_]
) -> NDArray[np.float64]:
    """Return a column of values from 0 to 1. `has_key` marks rows with text in `key_columns`."""
    name = table.names[column_index]
    if "%" in name:
        # A spreadsheet stores a cell that shows 0.5% as 0.005 or as 0.5.
        raise InputError(
            f"{table.display_name}: the column {name!r} is ambiguous; "
            "write 5% as 0.05, and remove the % from its name"
        )
    [column] = table.read_columns([column_index])
    values, is_invalid = parse_valid_numbers(table, column)
    if len(rows := np.flatnonzero((is_invalid | (values < 0) | (values > 1)) & has_key)):
        location = f"row {rows[0] + 1}"
        if table.delimiter is not None:
            # A search for the value could find a numeric device identifier first.
            location = f"line {table.list_line_numbers(key_columns)[has_key[: rows[0]].sum()]}"
        raise ContentError(
            f"{table.display_name}, {location}",
            repr(parse_text(column)[rows[0]].as_py()[:80]),
            f"is not a number from 0 to 1; write 5% as 0.05, or rename the column {name!r}",
        )
    return values


def read_labels(
    path: Path,
    device_ids: Sequence[str],
    column: str = "label",
    parse_ids: ColumnParser = parse_text,
) -> list[str | None]:
    """Return each device's label. In a table of two columns, the second may have any name."""
    table, columns = open_named_columns(path, "device_id")
    columns.append(1 - columns[0] if len(table.names) == 2 else table.require_column(column))
    # In reverse order, a device's last row is the one that is found.
    identifiers, labels = (parse_ids(array)[::-1] for array in table.read_columns(columns))
    encoded = labels.dictionary_encode()
    # The last element absorbs the -1 of a device without a row.
    names = np.array([name or None for name in encoded.dictionary.to_pylist()] + [None], object)
    codes = np.append(encoded.indices.to_numpy(), -1)
    if ((rows := find_identifiers(device_ids, identifiers)) < 0).any():
        spellings = resolve_identifiers(device_ids, identifiers.to_pylist())
        rows = find_identifiers(spellings, identifiers)
    found_labels: list[str | None] = names[codes[rows]].tolist()
    return found_labels


def find_identifiers(
    device_ids: Sequence[str], known_ids: Sequence[str] | pa.Array
) -> NDArray[np.int32]:
    """Return the first index of each of `device_ids` in `known_ids`, or -1."""
    arrays = (pa.array(identifiers, pa.string()) for identifiers in (device_ids, known_ids))
    return np.asarray(compute.index_in(*arrays).fill_null(-1))


def write_topology(
    directory: Path,
    device_ids: Sequence[str],
    positions: NDArray[np.float64] | None,
    links: NDArray[np.int64],
    survey: LinkSurvey = NO_SURVEY,
    columns: Mapping[str, pa.Array] | None = None,
) -> None:
    """`columns` are further columns of devices.csv, by name."""
    identifiers = pa.array(device_ids, pa.string())
    axes = {} if positions is None else {"x": positions[:, 0], "y": positions[:, 1]}
    write_csv(directory / "devices.csv", {"device_id": identifiers, **axes, **(columns or {})})
    link_columns = {
        "source": identifiers.take(links[:, 0]),
        "target": identifiers.take(links[:, 1]),
    }
    for name, values in survey._asdict().items():
        if values is not None:
            link_columns[name] = pa.array(values, mask=np.isnan(values))
    write_csv(directory / "links.csv", link_columns)
