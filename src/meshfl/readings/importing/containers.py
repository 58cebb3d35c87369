"""Unpacks archives, workbooks and other encodings into UTF-8 CSV or Parquet files."""

import csv
import gzip
import re
import shutil
import zipfile
import zlib
from collections.abc import Iterator
from datetime import date, datetime, time, timedelta
from pathlib import Path, PurePosixPath
from tempfile import TemporaryDirectory
from typing import IO, Any, NamedTuple

from meshfl.errors import InputError
from meshfl.readings.importing.options import ImportOptions
from meshfl.readings.importing.records import RawReadings
from meshfl.readings.tables import PARQUET_SUFFIXES

_WORKBOOK_SUFFIXES = (".xlsx", ".xlsm", ".xlsb", ".xls", ".ods")
# Members of an archive that describe the data.
_DOCUMENT_SUFFIXES = (".pdf", ".md", ".html", ".htm", ".doc", ".docx", ".xsl", ".xslt")
_DOCUMENT_NAME = re.compile(r"(readme|licen[cs]e)(\.\w+|([ _-][^.]*)?(\.txt)?)", re.IGNORECASE)
# Market operators send archives of archives. The bound stops an archive that contains itself.
_MAX_ARCHIVE_DEPTH = 3
_UNSUPPORTED_FORMATS = {b"<": "XML or HTML", b"{": "JSON", b"[{": "JSON", b"%PDF": "PDF"}
_COPY_CHARACTERS = 1 << 20
# A time cell holds 24:00 as the number 1, which is one of these dates, by the date system.
_END_OF_DAY_DATES = (date(1899, 12, 31), date(1900, 1, 1), date(1904, 1, 2))


class Export(NamedTuple):
    """One table. Its file exists until the next one is requested."""

    path: Path
    display_name: str
    # The meter's identifier, if the table has none.
    default_device_id: str
    # The number of sheets in its workbook; 0 for a file of its own.
    sheet_count: int = 0
    # Empty for a file of its own, and for a sheet that is named after its meter.
    sheet_name: str = ""
    # False for a sheet that --sheet omits.
    is_selected: bool = True
    # The sheet has cells of numbers with a fraction, which are written with a decimal point.
    has_typed_fractions: bool = False


def unpack_exports(path: Path, options: ImportOptions, readings: RawReadings) -> Iterator[Export]:
    """Yield the tables in `path`, and add a finding to `readings` for each skipped member."""
    return _unpack_file(Export(path, str(path), path.stem), options, readings, 0)


def _unpack_file(
    export: Export, options: ImportOptions, readings: RawReadings, depth: int
) -> Iterator[Export]:
    suffix = export.path.suffix.lower()
    with TemporaryDirectory(prefix="meshfl-import-") as name:
        directory = Path(name)
        if suffix in (".zip", ".gz"):
            if depth == _MAX_ARCHIVE_DEPTH:
                raise InputError(f"{export.display_name}: over {depth} nested archives; unpack it")
            for member in _extract_members(export, directory, options.archive_encoding, readings):
                yield from _unpack_file(member, options, readings, depth + 1)
        elif suffix in _WORKBOOK_SUFFIXES:
            yield from _convert_sheets(export, options, directory / "sheet.csv")
        elif suffix in PARQUET_SUFFIXES:
            yield export
        else:
            _check_text_format(export)
            yield _decode_text(export, options.encoding, directory / "decoded.csv")


def _extract_members(
    archive: Export, directory: Path, name_encoding: str, readings: RawReadings
) -> Iterator[Export]:
    def extract_member(source: IO[bytes] | gzip.GzipFile, name: PurePosixPath) -> Export:
        # The member's own path is never used, so it cannot leave `directory`.
        path = directory / f"member{name.suffix}"
        with source, path.open("wb") as target:
            shutil.copyfileobj(source, target)
        return Export(path, f"{archive.display_name}/{name}", name.stem)

    try:
        if archive.path.suffix.lower() == ".gz":
            with gzip.open(archive.path) as source:
                yield extract_member(source, PurePosixPath(archive.default_device_id))
            return
        with zipfile.ZipFile(archive.path, metadata_encoding=name_encoding) as file:
            for member in file.infolist():
                name = PurePosixPath(member.filename.replace("\\", "/"))
                if member.filename.endswith(("/", "\\")):
                    continue
                if name.name.startswith("."):
                    readings.counts["hidden files in archives, skipped"] += 1
                elif name.suffix.lower() in _DOCUMENT_SUFFIXES or _DOCUMENT_NAME.fullmatch(
                    name.name
                ):
                    readings.add_finding(f"{archive.display_name}/{name} skipped as a document")
                else:
                    yield extract_member(file.open(member), name)
    except (UnicodeError, LookupError):
        raise InputError(
            f"{archive.display_name}: the file names are not {name_encoding} text; pass their "
            "encoding, such as --archive-encoding cp850 for Windows in Western Europe"
        ) from None
    # zipfile raises RuntimeError for an encrypted member or an unknown compression method.
    except (zipfile.BadZipFile, gzip.BadGzipFile, zlib.error, EOFError, RuntimeError) as error:
        raise InputError(f"{archive.display_name} is not a readable archive: {error}") from None


def _convert_sheets(export: Export, options: ImportOptions, path: Path) -> Iterator[Export]:
    from python_calamine import CalamineError, CalamineWorkbook

    try:
        workbook = CalamineWorkbook.from_path(export.path)
        if unknown := set(options.sheets).difference(workbook.sheet_names):
            raise InputError(
                f"{export.display_name}: --sheet {min(unknown)!r} is not among "
                f"{workbook.sheet_names[:12]}"
            )
        names = workbook.sheet_names
        for name in names:
            sheet = workbook.get_sheet_by_name(name, load_merged_cells=False)
            # With the empty area, a line number in an error is the sheet's row number.
            rows = sheet.to_python(skip_empty_area=False)
            _restore_end_of_day(rows)
            first_column = sheet.start[1] if sheet.start else 0
            with path.open("w", encoding="utf-8", newline="") as file:
                csv.writer(file).writerows(map(_format_cell, row[first_column:]) for row in rows)
            table = Export(path, f"{export.display_name}, sheet {name!r}", name, len(names))
            if not options.has_meter_sheets:
                table = table._replace(default_device_id=export.default_device_id, sheet_name=name)
            cells = (cell for row in rows for cell in row if isinstance(cell, float))
            yield table._replace(
                is_selected=name in (options.sheets or names),
                has_typed_fractions=not all(map(float.is_integer, cells)),
            )
    except CalamineError as error:
        raise InputError(f"{export.display_name} is not a readable workbook: {error}") from None


def _restore_end_of_day(rows: list[list[Any]]) -> None:
    """Turn the date that stands for 24:00 into that time, in a column or a header of times."""
    time_columns = {i for row in rows for i, cell in enumerate(row) if isinstance(cell, time)}
    for row in rows:
        for column, cell in enumerate(row):
            if type(cell) is date and cell in _END_OF_DAY_DATES:
                neighbors = row[max(column - 2, 0) : column], row[column + 1 : column + 3]
                is_in_header = any(list(map(type, pair)) == [time, time] for pair in neighbors)
                has_load = any(isinstance(other, int | float) for other in row)
                if column in time_columns or (is_in_header and not has_load):
                    row[column] = timedelta(days=1)


def _format_cell(cell: object) -> str:
    match cell:
        # A spreadsheet keeps 15 digits, so a longer identifier stays recognizable as rounded.
        case float() if cell.is_integer() and abs(cell) < 1e15:
            return str(int(cell))
        # A time is stored as a fraction of a day, so 00:15 can come back as 00:14:59.999.
        case datetime():
            return (cell + timedelta(seconds=0.5)).isoformat(" ", "seconds")
        case time():
            rounded = datetime.combine(date.min, cell) + timedelta(seconds=0.5)
            return rounded.time().isoformat("seconds") if rounded.date() == date.min else "24:00"
        case timedelta():
            return "{}:{:02}".format(*divmod(round(cell.total_seconds() / 60), 60))
    return " ".join(str(cell).splitlines())


def _check_text_format(export: Export) -> None:
    with export.path.open("rb") as file:
        start = b"".join(file.read(256).removeprefix(b"\xef\xbb\xbf").split())
    for signature, format_name in _UNSUPPORTED_FORMATS.items():
        if start.startswith(signature):
            raise InputError(
                f"{export.display_name} is {format_name}, which cannot be imported; "
                "export the readings as CSV, xlsx, Parquet or NEM12"
            )


def _decode_text(export: Export, encoding: str | None, path: Path) -> Export:
    """Return `export` recoded to UTF-8 at `path`, or only validated if `encoding` is None."""
    try:
        with export.path.open(encoding=encoding or "utf-8", newline="") as source:
            if encoding is None:
                while source.read(_COPY_CHARACTERS):
                    pass
                return export
            with path.open("w", encoding="utf-8", newline="") as target:
                shutil.copyfileobj(source, target, _COPY_CHARACTERS)
    except UnicodeError:
        raise InputError(
            f"{export.display_name} is not {encoding or 'UTF-8'} text; pass its encoding, "
            "such as --encoding windows-1252 or --encoding utf-16"
        ) from None
    except LookupError:
        raise InputError(f"unknown --encoding {encoding!r}; try windows-1252 or utf-16") from None
    return export._replace(path=path)
