"""`meshfl import`."""

import math
from pathlib import Path
from typing import Annotated

from rich.console import Console
from typer import Argument, Option

from meshfl.errors import InputError
from meshfl.readings.importing.options import (
    DecimalMark,
    Direction,
    DuplicatePolicy,
    ImportOptions,
    IntervalLabel,
    MissingChannelPolicy,
    Unit,
)


def run_import(
    files: Annotated[
        list[Path], Argument(help="CSV, xlsx, Parquet or NEM12 files, or zip archives.")
    ],
    output: Annotated[Path, Option("--output", "-o", help="Fleet directory to write.")],
    device_column: Annotated[str | None, Option(help="Column that names the meter.")] = None,
    timestamp_column: Annotated[str | None, Option(help="Column of timestamps or dates.")] = None,
    time_column: Annotated[str | None, Option(help="Column of times of day, beside dates.")] = None,
    value_column: Annotated[
        list[str] | None, Option(help="Column of readings. Repeat it to add columns.")
    ] = None,
    subtract_column: Annotated[
        list[str] | None, Option(help="Column of export or generation to subtract. Repeatable.")
    ] = None,
    meter_columns: Annotated[
        bool, Option("--meter-columns", help="Each numeric column is a meter.")
    ] = False,
    direction: Annotated[
        Direction | None, Option(help="What a positive value measures. Export negates all values.")
    ] = None,
    channel_column: Annotated[
        list[str] | None, Option(help="Column of channels to net per meter. Repeatable.")
    ] = None,
    add_channel: Annotated[
        list[str] | None, Option(help="Channel that measures consumption. Repeatable.")
    ] = None,
    subtract_channel: Annotated[
        list[str] | None, Option(help="Channel that measures export or generation. Repeatable.")
    ] = None,
    ignore_channel: Annotated[list[str] | None, Option(help="Channel to skip. Repeatable.")] = None,
    missing_channel: Annotated[
        MissingChannelPolicy | None, Option(help="What a channel without a value counts as.")
    ] = None,
    ignore_column: Annotated[list[str] | None, Option(help="Column to skip. Repeatable.")] = None,
    missing_mark: Annotated[
        list[str] | None,
        Option(metavar="COLUMN=CELL", help="Cell that marks its row as a gap. Repeatable."),
    ] = None,
    unit: Annotated[
        Unit | None, Option(case_sensitive=False, help="Mean power, or energy per interval.")
    ] = None,
    scale: Annotated[float | None, Option(help="Factor by which to multiply all values.")] = None,
    scale_column: Annotated[str | None, Option(help="Column of factors, one per row.")] = None,
    register_totals: Annotated[
        bool | None,
        Option(
            "--register-totals/--interval-values",
            help="Whether values are a meter's running totals of energy.",
        ),
    ] = None,
    max_load_kw: Annotated[
        float | None, Option(help="Load above which a register's change is a jump, and a gap.")
    ] = None,
    time_zone: Annotated[
        str | None, Option("--time-zone", "--timezone", help="IANA zone of the fleet.")
    ] = None,
    clock_zone: Annotated[
        str | None, Option(help="IANA zone of times without offset, if not the fleet's.")
    ] = None,
    encoding: Annotated[
        str | None, Option(help="Encoding of text files, if not UTF-8: windows-1252, utf-16, ...")
    ] = None,
    archive_encoding: Annotated[
        str, Option(help="Encoding of the file names in zip archives: cp437, cp850, ...")
    ] = "utf-8",
    sheet: Annotated[list[str] | None, Option(help="Workbook sheet to read. Repeatable.")] = None,
    meter_sheets: Annotated[
        bool, Option("--meter-sheets", help="Each sheet is a meter, named after the sheet.")
    ] = False,
    day_first: Annotated[
        bool | None, Option("--day-first/--month-first", help="How to read 01/02/2025.")
    ] = None,
    year_first: Annotated[
        bool, Option("--year-first", help="Read 25-01-13 as 13 January 2025.")
    ] = False,
    decimal: Annotated[DecimalMark | None, Option(help="Decimal mark of the readings.")] = None,
    interval_label: Annotated[
        IntervalLabel | None, Option(help="Which end of its interval a time labels.")
    ] = None,
    interval_minutes: Annotated[
        int | None, Option(min=1, max=1440, help="Length of a reading's interval.")
    ] = None,
    elapsed_intervals: Annotated[
        bool | None,
        Option(
            "--elapsed-intervals/--clock-intervals",
            help="How the intervals of a day of 23 or 25 hours are numbered.",
        ),
    ] = None,
    duplicates: Annotated[
        DuplicatePolicy, Option(help="Policy for different values at one timestamp.")
    ] = DuplicatePolicy.ERROR,
    devices: Annotated[Path | None, Option(help="Table of device_id, x and y in meters.")] = None,
    links: Annotated[Path | None, Option(help="Table of mesh links: source, target.")] = None,
    labels: Annotated[Path | None, Option(help="Table of device_id, label for evaluation.")] = None,
    seed: Annotated[int, Option(min=0, help="Seed of the synthesized mesh.")] = 0,
    overwrite: Annotated[bool, Option("--overwrite", help="Replace an existing fleet.")] = False,
) -> None:
    """Convert meter exports to a fleet. Columns and formats are detected where unambiguous."""
    from meshfl.readings.importing.importer import import_fleet

    if scale is not None and not 0 < scale < math.inf:
        raise InputError(
            f"--scale must be positive, got {scale}; --direction export negates values"
        )
    if max_load_kw is not None and not (register_totals and max_load_kw > 0):
        raise InputError(
            f"--max-load-kw must be positive and needs --register-totals, got {max_load_kw}"
        )
    if year_first and day_first is not None:
        raise InputError("--year-first excludes --day-first and --month-first")
    options = ImportOptions(
        device_column=device_column,
        timestamp_column=timestamp_column,
        time_column=time_column,
        value_columns=tuple(value_column or ()),
        subtract_columns=tuple(subtract_column or ()),
        has_meter_columns=meter_columns,
        direction=direction,
        channel_columns=tuple(channel_column or ()),
        subtract_channels=tuple(subtract_channel or ()),
        add_channels=tuple(add_channel or ()),
        ignore_channels=tuple(ignore_channel or ()),
        missing_channel=missing_channel,
        ignore_columns=tuple(ignore_column or ()),
        missing_marks=tuple(map(_parse_missing_mark, missing_mark or ())),
        unit=unit,
        scale=scale,
        scale_column=scale_column,
        has_register_totals=register_totals,
        max_load_kw=max_load_kw,
        time_zone=time_zone,
        clock_zone=clock_zone,
        encoding=encoding,
        archive_encoding=archive_encoding,
        sheets=tuple(sheet or ()),
        has_meter_sheets=meter_sheets,
        day_first=day_first,
        year_first=year_first,
        decimal_mark=decimal,
        interval_label=interval_label,
        interval_minutes=interval_minutes,
        counts_elapsed_time=elapsed_intervals,
        duplicates=duplicates,
        devices_path=devices,
        links_path=links,
        labels_path=labels,
        seed=seed,
        overwrite=overwrite,
    )
    with Console(stderr=True).status("Importing") as status:
        summary = import_fleet(files, output, options, status.update)
    print(f"Wrote {output}\n{summary.format_text()}")


def _parse_missing_mark(text: str) -> tuple[str, str]:
    column, separator, cell = text.rpartition("=")
    if not separator:
        raise InputError(f"--missing-mark needs COLUMN=CELL, such as Status=F; got {text!r}")
    return column, cell
