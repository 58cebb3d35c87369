"""Converts meter exports to a fleet directory."""

import os
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from meshfl.errors import InputError
from meshfl.readings.components import label_components
from meshfl.readings.device_columns import read_optional_columns
from meshfl.readings.files import write_fleet_file
from meshfl.readings.fleet import FLEET_FILE_NAMES, create_fleet_directory
from meshfl.readings.importing.cleaning import Cleaner
from meshfl.readings.importing.containers import unpack_exports
from meshfl.readings.importing.headers import has_header
from meshfl.readings.importing.nem12 import Nem12Reader, find_nem12_delimiter
from meshfl.readings.importing.options import ImportOptions
from meshfl.readings.importing.quality import ImportSummary, check_daily_steps, summarize_import
from meshfl.readings.importing.records import RawReadings
from meshfl.readings.importing.remarks import RemarkChecker
from meshfl.readings.importing.table_reader import TableReader
from meshfl.readings.link_survey import NO_SURVEY
from meshfl.readings.sources import write_metadata
from meshfl.readings.tables import MissingHeaderError, write_csv
from meshfl.readings.time_zones import infer_zone, load_zone
from meshfl.readings.topology import (
    find_summary_label,
    parse_normalized_identifiers,
    read_devices,
    read_labels,
    read_links,
    refuse_summary_row,
    write_topology,
)
from meshfl.synthetic.geometry import build_mesh, generate_mesh


def import_fleet(
    paths: Sequence[str | os.PathLike[str]],
    output_directory: str | os.PathLike[str],
    options: ImportOptions | None = None,
    report_progress: Callable[[str], None] = lambda _: None,
) -> ImportSummary:
    """Write a fleet from the exports at `paths`. On an error nothing is written."""
    options, files, output = (
        options or ImportOptions(),
        list(map(Path, paths)),
        Path(output_directory),
    )
    _check_inputs([*files, options.devices_path, options.links_path, options.labels_path], output)
    readings = RawReadings()
    cleaner = Cleaner(readings, options)
    with (
        create_fleet_directory(output, options.overwrite) as directory,
        TemporaryDirectory(prefix="meshfl-import-") as scratch_directory,
    ):
        for number, path in enumerate(files, 1):
            report_progress(f"Reading file {number} of {len(files)}")
            _read_file(path, Path(scratch_directory), options, readings)
        if options.subtract_columns and not readings.has_subtracted_column:
            raise InputError(
                f"--subtract-column: no column {options.subtract_columns[0]!r} in any file"
            )
        report_progress("Converting times and units")
        time_zone = options.time_zone or _choose_zone(readings, options.clock_zone)
        meters = cleaner.build_meters(load_zone(time_zone))
        if not any(len(meter.loads) for meter in meters.values()):
            problem = f"no readings in {', '.join(map(str, files[:3]))}"
            raise InputError("; ".join([problem, *readings.findings]))
        if label := find_summary_label(meters):
            readings.add_note(
                f"{label!r} was imported as a meter. If it summarizes the others, delete its "
                "rows, or pass --ignore-column for its column."
            )
        report_progress("Writing the fleet")
        _write_mesh(directory, list(meters), options, readings)
        summary = summarize_import(meters, readings, time_zone)
        check_daily_steps(summary, options.clock_zone)
        rows = ((device_id, *meter) for device_id, meter in meters.items())
        write_fleet_file(directory / "readings.parquet", rows, time_zone, "float64")
        write_metadata(directory, summary.step_seconds, time_zone)
    return summary


def _read_file(
    path: Path, scratch_directory: Path, options: ImportOptions, readings: RawReadings
) -> None:
    """Read every table in `path`. A sheet without a header is a title of its workbook's tables."""
    table_count, unnamed_sheet_count = 0, 0
    empty_error = InputError(f"{path} holds no table")
    # The sheets of one workbook share their `Export.path`.
    cover_lines: defaultdict[Path, list[str]] = defaultdict(list)
    sheet_checkers: list[tuple[Path, RemarkChecker]] = []
    for export in unpack_exports(path, options, readings):
        if not export.is_selected:
            if not has_header(export):
                cover_lines[export.path] += export.path.read_text("utf-8").splitlines()
            continue
        if delimiter := find_nem12_delimiter(export):
            Nem12Reader(export, options, readings).read_records(delimiter)
            table_count += 1
            continue
        try:
            reader = TableReader(export, scratch_directory / "intact.csv", options, readings)
        except MissingHeaderError as error:
            if export.sheet_count < 2 or options.sheets:
                raise
            if export.path.stat().st_size:
                readings.add_finding(f"{export.display_name} skipped: it has no timestamp column")
            cover_lines[export.path] += export.path.read_text("utf-8").splitlines()
            empty_error = error
            continue
        unnamed_sheet_count += bool(export.sheet_count) and not reader.has_meter_identifiers
        is_explained = options.sheets or options.has_meter_sheets or export.sheet_count < 2
        if unnamed_sheet_count > 1 and not is_explained:
            raise InputError(
                f"{path}: several sheets name no meter; pass --meter-sheets if each is a meter, "
                "or --sheet for each sheet of one meter"
            )
        checker = reader.read_rows()
        if export.sheet_count > 1:
            sheet_checkers.append((export.path, checker))
        table_count += 1
    for workbook_path, checker in sheet_checkers:
        checker.check_cover(cover_lines[workbook_path])
    if not table_count:
        raise empty_error


def _check_inputs(paths: list[Path | None], output_directory: Path) -> None:
    outputs = {(output_directory / name).resolve() for name in FLEET_FILE_NAMES}
    for path in filter(None, paths):
        if not path.is_file():
            raise InputError(f"{path} does not exist or is not a file")
        if path.resolve() in outputs:
            raise InputError(f"the import would replace its input {path}; choose another --output")


def _choose_zone(readings: RawReadings, clock_zone: str | None) -> str:
    zones = {clock_zone} if clock_zone else readings.declared_zones
    time_zone = min(zones) if len(zones) == 1 else infer_zone(readings.offset_samples)
    readings.add_note(
        f"Calendar features use {time_zone}, taken from the timestamps; "
        "pass --time-zone if the meters follow another clock."
    )
    return time_zone


def _write_mesh(
    directory: Path, meter_ids: list[str], options: ImportOptions, readings: RawReadings
) -> None:
    device_ids, positions, columns = meter_ids, None, None
    if options.devices_path:
        device_ids, positions = read_devices(options.devices_path, parse_normalized_identifiers)
        columns = read_optional_columns(options.devices_path)
        if missing := set(meter_ids).difference(device_ids):
            raise InputError(
                f"{options.devices_path} lacks {len(missing)} of the meters, "
                f"such as {min(missing)!r}; add a row for each"
            )
        if positions is None:
            readings.add_note(
                f"No position in {options.devices_path} is used: not every device has x and y."
            )
        if not options.links_path:
            refuse_summary_row(set(device_ids).difference(meter_ids), "readings or links")
        if extra_count := len(device_ids) - len(meter_ids):
            readings.add_note(f"{extra_count} of the listed devices have no readings.")
    if options.links_path:
        links, survey = read_links(options.links_path, device_ids, parse_normalized_identifiers)
        if (part_count := label_components(len(device_ids), links).max() + 1) > 1:
            readings.add_note(
                f"The given mesh has {part_count} disconnected parts; training starts only in a "
                "part with more than three quarters of the devices."
            )
    else:
        basis = "random" if positions is None else "the given"
        if positions is None:
            random = np.random.default_rng(options.seed)
            positions = random.permutation(generate_mesh(len(device_ids), "square", random)[0])
        links, survey = build_mesh(positions), NO_SURVEY
        readings.add_note(
            f"No mesh was given (--links), so a mesh of {len(links):,} links was synthesized "
            f"from {basis} positions."
        )
    write_topology(directory, device_ids, positions, links, survey, columns)
    if options.labels_path:
        labels = read_labels(
            options.labels_path, device_ids, parse_ids=parse_normalized_identifiers
        )
        write_csv(directory / "labels.csv", {"device_id": device_ids, "label": labels})
        if unlabeled_count := labels.count(None):
            readings.add_note(f"{unlabeled_count} devices have no label in {options.labels_path}.")
