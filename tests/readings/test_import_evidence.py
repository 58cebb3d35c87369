"""An import infers only from explicit evidence in its whole input, and reports what it skips."""

import zipfile
from datetime import datetime

import numpy as np
import pytest
from openpyxl import Workbook

from meshfl.errors import InputError
from meshfl.readings.fleet import open_fleet
from tests.readings.exports import UTC, ZURICH, build_rows, import_csv, import_file, run_import

START = "2024-02-20T00:00Z"


def build_table(header, cells_by_minute):
    start = np.datetime64(START[:-1])
    lines = [f"{start + minute},{cells}\n" for minute, cells in cells_by_minute]
    return f"time,{header}\n" + "".join(lines)


def build_hours(header, rows):
    return build_table(header, [(60 * hour, cells) for hour, cells in enumerate(rows)])


def import_loads(directory, text, flags=""):
    return [load for *_, load in import_csv(directory, text, f"{UTC} {flags}")]


@pytest.mark.parametrize(
    ("title", "header", "expected"),
    [
        ("", "Audi,BMW", {"Audi": 2, "BMW": 2}),
        ("Values in MW\n", "Feeder E,Feeder W", {"Feeder E": 2000, "Feeder W": 2000}),
        ("", "MX-01 (kW),MX-02 (W)", {"MX-01": 2, "MX-02": 0.002}),
        ("", "F1 MW,F2 MW", {"F1": 2000, "F2": 2000}),
        ("Customer,BMW\n", "Value,Voltage", {"export": 2}),
        ("", "LOADMW,Voltage", {"export": 2000}),
    ],
)
def test_letters_of_a_name_are_no_unit(tmp_path, title, header, expected):
    rows = import_csv(tmp_path, title + build_hours(header, ["2,2"]), UTC)
    assert {name: load for name, _, load in rows} == expected


@pytest.mark.parametrize(
    ("title", "header"),
    [
        ("", "MW-01,MW-02"),
        ("", "Oak Road,Watts Road"),
        ("Values in kW\n", "W-01,W-02"),
        ("", "Feeder MW,Feeder N"),
        ("", "F1_W,F2_W,F3"),
        ("", "kW_IT,kW_HR"),
        ("Customer,Watts\n", "a,b"),
        ("Load profile for Watts substation\n", "a,b"),
    ],
)
def test_a_symbol_that_may_be_a_name_needs_the_unit(tmp_path, title, header):
    text = title + build_hours(header, ["2" + ",2" * header.count(",")])
    with pytest.raises(InputError, match="--unit"):
        import_csv(tmp_path, text, f"{UTC} --meter-columns")
    rows = import_csv(tmp_path, text, f"{UTC} --meter-columns --unit kW")
    assert {name: load for name, _, load in rows} == dict.fromkeys(header.split(","), 2)


@pytest.mark.parametrize(
    ("header", "rows", "flags", "expected"),
    [
        ("OBIS,kW", ["1.8.0,3", "1.8.1,3", "1.8.2,0"], "--ignore-channel 1.8.0", 3),
        ("Channel,kW", ["Export,3", "Export L1,1", "Export L2,2"], "--ignore-channel Export", -3),
        ("Channel,kW", ["Import,0", "Export,-3"], "--add-channel Export", -3),
        ("Import,Export", ["0,-3"], "--value-column Import --value-column Export", -3),
        ("Generation", ["3"], "--subtract-column Generation", -3),
        ("Generation", ["3"], "--value-column Generation", 3),
        ("Injection moulding (kW)", ["3"], "--value-column 'Injection moulding (kW)'", 3),
        ("Channel,kW", ["HT+NT,3", "HT,1", "NT,2"], "--ignore-channel HT+NT", 3),
        ("Value (kW),Unit", ["3,MW"], "--unit MW", 3000),
    ],
)
def test_ambiguous_channels_need_a_flag(tmp_path, header, rows, flags, expected):
    text = build_table(header, [(0, row) for row in rows])
    with pytest.raises(InputError, match=flags.split()[0]):
        import_loads(tmp_path, text)
    assert import_loads(tmp_path, text, flags) == [expected]


def test_a_lone_export_column_is_negative_load(tmp_path):
    assert import_loads(tmp_path, build_hours("Einspeisung (kW)", [3, 1])) == [-3, -1]


@pytest.mark.parametrize("direction", [1, -1])
def test_a_channel_that_is_empty_at_either_end_is_a_gap(tmp_path, direction):
    text = build_hours("Import kW,Export kW", [*["3,1"] * 9, ",0"][::direction])
    assert import_loads(tmp_path, text) == [2] * 9


@pytest.mark.parametrize(("header", "zero"), [("Load kW", ""), ("IMPORT kW,EXPORT kW", ",0")])
@pytest.mark.parametrize(
    "text",
    [
        build_hours("Meter,Import kW,Export kW", ["a,4,1", "a,2,0"]),
        build_table("Meter,Channel,kW", [(0, "a,Import,4"), (0, "a,Export,1")]),
    ],
)
def test_files_with_other_headers_are_merged(tmp_path, header, zero, text):
    rows = [f"a,{load}{zero}" for load in (3, 2, 5)]
    (tmp_path / "other.csv").write_text(build_hours(f"Meter,{header}", rows))
    assert import_loads(tmp_path, text, str(tmp_path / "other.csv")) == [3, 2, 5]


def test_a_file_of_export_is_subtracted_from_one_of_import(tmp_path):
    (tmp_path / "other.csv").write_text(build_hours("Meter,Export kW", ["a,1"]))
    text = build_hours("Meter,Import kW", ["a,3"])
    assert import_loads(tmp_path, text, str(tmp_path / "other.csv")) == [2]


@pytest.mark.parametrize(("first_second", "interval"), [(1, 900), (86_400, 3600)])
def test_a_file_keeps_its_own_interval(tmp_path, first_second, interval):
    def build_energy(start, step, count):
        lines = (f"a,{1_708_387_200 + start + step * i},{step / 900}\n" for i in range(count))
        return "Meter,time,kWh\n" + "".join(lines)

    (tmp_path / "other.csv").write_text(build_energy(first_second, interval, 36_000 // interval))
    text = build_energy(0, 900, 40)
    assert set(import_loads(tmp_path, text, str(tmp_path / "other.csv"))) == {4}


@pytest.mark.parametrize(
    ("title", "header", "expected"),
    [
        ("Watts\n", "Value", 0.002),
        ("W/C 19 February\n", "Value", 2),
        ("", "Wh/60min", 0.002),
        ("", "MW actual", 2000),
    ],
)
def test_a_lone_column_keeps_its_unit_and_sign(tmp_path, title, header, expected):
    text = title + build_hours(f"Meter,{header}", ["a,2"] * 2)
    assert import_loads(tmp_path, text) == [expected] * 2


def test_a_workbook_row_of_1900_is_set_aside(tmp_path):
    workbook = Workbook()
    for row in (["Time", "kW"], [datetime(2024, 2, 20), 1], [datetime(1900, 1, 1), 2]):
        workbook.active.append(row)
    workbook.save(tmp_path / "a.xlsx")
    assert import_file(tmp_path / "a.xlsx", UTC) == build_rows("a", START, 60, [1])


@pytest.mark.parametrize("header", ["kWh", "Cumulative energy (kWh)"])
@pytest.mark.parametrize(
    "totals",
    [
        900 + np.cumsum(([40, 50] * 9 + [-45] * 6) * 4),
        (5000 + np.cumsum([40, 50] * 20)) * (np.arange(40) % 7 != 5),
    ],
)
def test_register_totals_that_also_fall_need_the_flag(tmp_path, header, totals):
    with pytest.raises(InputError, match="--register-totals"):
        import_loads(tmp_path, build_hours(header, totals))


@pytest.mark.parametrize(("level", "loads"), [(5e4, [3, -2]), (-5e4, [3, -2]), (5e4, [3, 2])])
@pytest.mark.parametrize(("index", "faulty_total"), [(0, 0), (3, 0), (12, 0), (16, 0), (12, 1e6)])
def test_a_faulty_total_is_a_gap(tmp_path, level, loads, index, faulty_total):
    loads = np.repeat(loads, 8)
    totals = level + np.cumsum([0, *loads])
    totals[index] = faulty_total
    expected = [load for row, load in enumerate(loads) if row not in (index - 1, index)]
    assert import_loads(tmp_path, build_hours("kWh", totals), "--register-totals") == expected


def test_the_interval_is_measured_across_files(tmp_path):
    (tmp_path / "late.csv").write_text(build_table("Meter,kWh", [(1440, "a,1"), (1620, "a,1")]))
    text = build_table("Meter,kWh", [(minute, "a,1") for minute in range(0, 1440, 15)])
    assert import_loads(tmp_path, text, str(tmp_path / "late.csv")) == [4] * 98


@pytest.mark.parametrize("fine_start", [0, 2880])
def test_an_interval_changes_beside_gaps(tmp_path, fine_start):
    fine = [(fine_start + 15 * index, 1) for index in range(48) if index % 10 != 5]
    coarse = [(minute, 4) for minute in range(720, 2880, 60)]
    assert set(import_loads(tmp_path, build_table("kWh", fine + coarse))) == {4}


@pytest.mark.parametrize("interval", [300, 900, 3600])
def test_late_timestamps_do_not_scale_energy(tmp_path, interval):
    seconds = (
        1_708_387_200 + interval * np.arange(200) + np.random.default_rng(0).integers(60, size=200)
    )
    text = "time,kWh\n" + "".join(f"{second},1\n" for second in seconds)
    assert set(import_loads(tmp_path, text)) == {3600 / interval}


@pytest.mark.parametrize(
    "rows",
    [
        [(0, 1), (180, 1), (1425, 1)],
        [(minute, "" if minute % 60 else 1) for minute in range(0, 1440, 15)],
        [(minute, 1) for minute in [*range(0, 1440, 60), 615]],
    ],
)
def test_an_interval_without_evidence_needs_the_flag(tmp_path, rows):
    with pytest.raises(InputError, match="--interval-minutes"):
        import_loads(tmp_path, build_table("kWh", rows))
    assert set(import_loads(tmp_path, build_table("kWh", rows), "--interval-minutes 15")) == {4}


@pytest.mark.parametrize("missing", [(1, 2), (0,), (3,), (5, 6), (0, 7)])
def test_gaps_in_the_autumn_hours(tmp_path, missing):
    loads = [None if index in missing else index for index in range(8)]
    lines = [f"2024-10-27 02:{load % 4 * 15:02},{load}\n" for load in loads if load is not None]
    rows = import_csv(tmp_path, "time,kW\n" + "".join(lines), ZURICH)
    assert rows == build_rows("export", "2024-10-27T00:00Z", 15, loads)


def build_day(date, cells):
    header = ",".join(f"H{hour + 1}" for hour in range(len(cells)))
    return f"Date,{header}\n{date},{','.join(map(str, cells))}\n"


@pytest.mark.parametrize(("cell", "load"), [(0, 0), ("", None)])
def test_a_25th_hour_without_load_shifts_nothing(tmp_path, cell, load):
    rows = import_csv(tmp_path, build_day("2024-10-27", [*[1, 3, 2] * 8, cell]), ZURICH)
    assert rows == build_rows("export", "2024-10-27T00:00+02:00", 60, [*[1, 3, 2] * 8, load])


@pytest.mark.parametrize(
    ("flag", "padding"), [("--elapsed-intervals", 23), ("--clock-intervals", 2)]
)
def test_a_spring_day_with_two_possible_paddings_needs_the_flag(tmp_path, flag, padding):
    cells = [0] * 7 + [1, 3, 2] * 4 + [0] * 5
    text = build_day("2024-03-31", cells)
    with pytest.raises(InputError, match=flag):
        import_csv(tmp_path, text, ZURICH)
    expected = build_rows("export", "2024-03-31T00:00+01:00", 60, np.delete(cells, padding))
    assert import_csv(tmp_path, text, f"{ZURICH} {flag}") == expected


@pytest.mark.parametrize(
    ("start", "count"), [("2024-02-20T01:00+01", 24), ("2024-10-27T01:00+02", 25)]
)
def test_a_numbered_total_belongs_to_the_end_of_its_hour(tmp_path, start, count):
    text = build_day(start[:10], 900 + np.cumsum(range(count)))
    rows = import_csv(tmp_path, text, f"{ZURICH} --unit kWh --register-totals")
    assert rows == build_rows("export", start, 60, range(1, count))


@pytest.mark.parametrize(
    ("header", "cell"),
    [
        ("Time (UTC\u22125)", "2024-02-19 19:00"),
        ("Time", "2024-02-19 19:00\u221205:00"),
        ("Period", "2024-02-20 00:00 - 00:15 +00:00"),
        ("Period", "2024-02-20 03:00 - 03:15 (UTC+3)"),
        ("Period", "2024-02-20 02:00+02:00 - 2024-02-20 01:15+01:00"),
        ("Periodenende", "2024-02-20 01:15"),
    ],
)
def test_a_stated_clock_applies(tmp_path, header, cell):
    rows = import_csv(tmp_path, f"{header},kW\n{cell},1\n", f"{ZURICH} --interval-minutes 15")
    assert rows == build_rows("export", START, 15, [1])


@pytest.mark.parametrize("head", ["Time zone: UTC+1\nTime", "Time (UTC+5.5)"])
def test_a_stated_offset_is_not_read_as_utc(tmp_path, head):
    with pytest.raises(InputError, match="--clock-zone"):
        import_loads(tmp_path, f"{head},kW\n2024-02-20 00:00,1\n")


def test_row_numbers_are_no_meters(tmp_path):
    text = build_hours("id,power_kw", ["1,5", "2,4", "3,6"])
    with pytest.raises(InputError, match="--ignore-column id"):
        import_loads(tmp_path, text)
    rows = import_csv(tmp_path, text, f"{UTC} --ignore-column id")
    assert rows == build_rows("export", START, 60, [5, 4, 6])


@pytest.mark.parametrize("number_format", ["h:mm", "[h]:mm"])
def test_a_workbook_keeps_its_column_of_midnight(tmp_path, number_format):
    workbook = Workbook()
    workbook.active.append(["Date", 1 / 3, 2 / 3, 1])
    for cell in workbook.active[1]:
        cell.number_format = number_format
    workbook.active.append(["2024-02-20", 5, 4, 6])
    workbook.save(tmp_path / "a.xlsx")
    assert import_file(tmp_path / "a.xlsx", UTC) == build_rows("a", START, 480, [5, 4, 6])


@pytest.mark.parametrize("encoding", ["utf-8", "cp850"])
def test_member_names_without_the_utf8_flag(tmp_path, encoding):
    path, name = tmp_path / "all.zip", "Zähler Süd".encode(encoding)
    with zipfile.ZipFile(path, "w") as archive:
        archive.writestr("x" * len(name) + ".csv", build_hours("kW", [1]))
    path.write_bytes(path.read_bytes().replace(b"x" * len(name), name))
    flags = UTC
    if encoding != "utf-8":
        with pytest.raises(InputError, match="--archive-encoding"):
            import_file(path, flags)
        flags += f" --archive-encoding {encoding}"
    assert import_file(path, flags) == build_rows("Zähler Süd", START, 60, [1])


def test_skipped_members_columns_and_rows_are_findings(tmp_path):
    text = build_hours("kW,Voltage", ["1,230"]) + "Total,1,\n"
    with zipfile.ZipFile(tmp_path / "all.zip", "w") as archive:
        archive.writestr("Licensing Office.csv", text)
        archive.writestr("LICENSE.txt", "Terms")
    output = run_import(tmp_path / "all.zip", "-o", tmp_path / "fleet", *UTC.split())
    findings = output.partition("Data quality")[2].partition("Notes")[0]
    for expected in ("'Licensing Office'", "LICENSE.txt skipped", "'Voltage'", "1 summary rows"):
        assert expected in findings


def test_a_flag_that_contradicts_the_numbering_is_refused(tmp_path):
    text = build_day("2024-10-27", [*[1, 3, 2] * 8, 4])
    with pytest.raises(InputError, match="contradict --clock-intervals"):
        import_csv(tmp_path, text, f"{ZURICH} --clock-intervals")


def import_tables(directory, texts, flags=""):
    paths = [directory / f"{index}.csv" for index in range(1, len(texts))]
    for path, text in zip(paths, texts[1:], strict=True):
        path.write_text(text)
    return import_loads(directory, texts[0], " ".join([*map(str, paths), flags]))


@pytest.mark.parametrize(("policy", "expected"), [("first", [1, 5]), ("last", [3, 2])])
def test_duplicates_follow_the_file_order_across_layouts(tmp_path, policy, expected):
    texts = [
        build_hours("Meter,kW", ["a,1"]),
        build_hours("Meter,Import kW,Export kW", ["a,5,0"] * 2),
        build_hours("Meter,kW", ["a,3", "a,2"]),
    ]
    assert import_tables(tmp_path, texts, f"--duplicates {policy}") == expected


@pytest.mark.parametrize("has_channel_column", [False, True])
def test_a_file_of_one_direction_is_not_the_net_load(tmp_path, has_channel_column):
    history = build_hours("Meter,Import kW,Export kW", ["a,3,1"] * 9)
    if has_channel_column:
        rows = [(60 * hour, row) for hour in range(9) for row in ("a,Import,3", "a,Export,1")]
        history = build_table("Meter,Channel,kW", rows)
    exported = build_table("Meter,Export kW", [(540, "a,1")])
    imported = build_table("Meter,Import kW", [(540, "a,3")])
    assert import_tables(tmp_path, [history, exported]) == [2] * 9
    assert import_tables(tmp_path, [history, exported, imported]) == [2] * 10


def test_a_workbook_keeps_a_first_row_at_midnight(tmp_path):
    workbook = Workbook()
    for row in (["Date", "End time", "kW"], ["2024-02-20", 1, 4], ["2024-02-20", 0.5, 5]):
        workbook.active.append(row)
    for cell in workbook.active["B"]:
        cell.number_format = "h:mm"
    workbook.save(tmp_path / "a.xlsx")
    assert import_file(tmp_path / "a.xlsx", UTC) == build_rows("a", START, 720, [5, 4])


@pytest.mark.parametrize(
    ("title", "header"),
    [
        ("Load profile - Watts substation", "Load"),
        ("Load profile: MW Logistics", "Load"),
        ("Load profile kW", "Feeder W"),
    ],
)
def test_a_name_beside_a_title_is_no_unit(tmp_path, title, header):
    with pytest.raises(InputError, match="--unit"):
        import_loads(tmp_path, f"{title}\n" + build_hours(f"Meter,{header}", ["a,2"]))


def test_an_export_file_neither_hides_a_conflict_nor_becomes_load(tmp_path):
    both = build_hours("Meter,Import kW,Export kW", ["a,3,1"])
    with pytest.raises(InputError, match="in two files"):
        import_tables(tmp_path, [both, build_hours("Meter,Export kW", ["a,2"])])
    net, exported = (
        build_table("Meter,kW", [(60, "a,2")]),
        build_table("Meter,Export kW", [(120, "a,9")]),
    )
    with pytest.raises(InputError, match="--missing-channel"):
        import_tables(tmp_path, [both, net, exported])
    assert import_tables(tmp_path, [both, net, exported], "--missing-channel gap") == [2, 2]


@pytest.mark.parametrize(("header", "row"), [("Import kW", "a,3"), ("Channel,kW", "a,Import,3")])
def test_an_import_file_lacks_the_export_of_the_other_files(tmp_path, header, row):
    both = build_hours("Meter,Import kW,Export kW", ["a,3,1"] * 9)

    def import_with(hours, flags=""):
        lone = build_table(f"Meter,{header}", [(60 * hour, row) for hour in hours])
        return import_tables(tmp_path, [both, lone], flags)

    assert import_with([9]) == [2] * 9
    for hours in ([9, 10, 11], [8]):
        with pytest.raises(InputError, match="--missing-channel gap"):
            import_with(hours)
        assert import_with(hours, "--missing-channel gap") == [2] * 9
    assert import_with([9, 10, 11], "--missing-channel zero") == [2] * 9 + [3] * 3


def test_an_import_file_is_the_load_of_a_meter_without_export(tmp_path):
    both = build_hours("Meter,Import kW,Export kW", ["a,3,", "a,2,", "b,3,1"])
    lone = build_table("Meter,Import kW", [(120, "a,4")])
    assert import_tables(tmp_path, [both, lone]) == [3, 2, 4, 2]


def test_directions_that_take_turns_are_kept_beside_another_layout(tmp_path):
    alternating = build_hours("Meter,Import kW,Export kW", ["a,3,", "a,,1"] * 2)
    net = build_table("Meter,kW", [(240, "a,4")])
    assert import_tables(tmp_path, [alternating, net]) == [3, -1, 3, -1, 4]


def test_an_import_file_and_a_later_export_file_do_not_take_turns(tmp_path):
    imported = build_hours("Meter,Import kW", ["a,3"] * 2)
    exported = build_table("Meter,Export kW", [(120, "a,1"), (180, "a,1")])
    with pytest.raises(InputError, match="--missing-channel"):
        import_tables(tmp_path, [imported, exported])
    assert import_tables(tmp_path, [imported, exported], "--missing-channel zero") == [3, 3, -1, -1]


@pytest.mark.parametrize("name", ["Import Phase", "Tariff"])
def test_equal_numbered_parts_are_no_totals(tmp_path, name):
    rows = [(0, f"{name}{number},2") for number in (1, 2, 3)]
    assert import_loads(tmp_path, build_table("Channel,kW", rows)) == [6]


def test_a_padded_and_wrapped_header_keeps_its_unit(tmp_path):
    assert import_loads(tmp_path, build_hours(' "Load\n(W)"', [2000, 1000])) == [2, 1]


@pytest.mark.parametrize(
    ("zone", "offset_minutes", "step_seconds"),
    [("Asia/Kolkata", 330, 1800), ("Asia/Kathmandu", 345, 900), ("Asia/Tokyo", 540, 3600)],
)
def test_hourly_loads_keep_their_local_hours(tmp_path, zone, offset_minutes, step_seconds):
    loads = [1, 5, 2, 7] * 12
    (tmp_path / "a.csv").write_text(build_hours("kW", loads))
    run_import(tmp_path / "a.csv", "-o", tmp_path / "fleet", "--time-zone", zone)
    series = open_fleet(tmp_path / "fleet").load_series([0])
    assert series.step_seconds == step_seconds
    start = np.datetime64(START[:-1], "s").astype(int) - 60 * offset_minutes
    assert series.first_step * step_seconds == start
    expected = np.repeat(loads, 3600 // step_seconds)
    second_day = slice(86_400 // step_seconds, series.values.shape[1])
    assert series.values[0, second_day].tolist() == expected[second_day].tolist()


def build_quarters(header, row):
    return build_table(header, [(15 * index, row) for index in range(8)])


@pytest.mark.parametrize(
    ("title", "header", "row", "expected"),
    [
        ("", "Usage (kW-hr)", "2", {8}),
        ("", "Energy (kW hours)", "2", {8}),
        ("", "usage_kw_hr", "2", {8}),
        ("", "Whr", "2000", {8}),
        ("Consumption (kWh),,\n", "F1,F2", "2,2", {8}),
        ("", "Channel,Value", "1.29.0 kWh,2", {8}),
        ("Unit,kW,MW,kWh\n", "F1,F2,F3", "2,2,2", {2, 2000, 8}),
        ("Unit,W,V\nType,avg,avg\n", "Power,Voltage", "2000,230", {2}),
        ("", "MPRN,Read Value,Read Type", "a,2,Active Export Interval (kW)", {-2}),
    ],
)
def test_a_stated_unit_or_direction_applies(tmp_path, title, header, row, expected):
    assert set(import_loads(tmp_path, title + build_quarters(header, row))) == expected


@pytest.mark.parametrize(
    "title",
    [
        "Load in MW and MVAr",
        "Load (MW) - 31.01.2025,,",
        "Values in MW, contracted power 50 kW",
        "Unit;MW;Interval;15",
        "Total (kWh),2025",
        "Rated power (W) 2000",
        "Load in kW, totals in MWh",
    ],
)
def test_a_title_with_an_uncertain_unit_needs_the_flag(tmp_path, title):
    text = f"{title}\n" + build_quarters("F1,F2", "2,2")
    with pytest.raises(InputError, match="--unit"):
        import_loads(tmp_path, text)
    assert set(import_loads(tmp_path, text, "--unit MW")) == {2000}


def test_a_column_that_says_only_export_needs_a_flag(tmp_path):
    text = build_hours("Meter,kW,Remark", ["a,2,Export"])
    with pytest.raises(InputError, match="--channel-column"):
        import_loads(tmp_path, text)
    assert import_loads(tmp_path, text, "--channel-column Remark") == [-2]
    assert import_loads(tmp_path, text, "--ignore-column Remark") == [2]


@pytest.mark.parametrize(
    "cell", ["2024-02-19 23:59:59.999999", '"19.02.2024 23:59:59,9"', "1708387199999"]
)
def test_a_time_is_rounded_to_seconds(tmp_path, cell):
    assert import_csv(tmp_path, f"time,kW\n{cell},1\n", UTC) == build_rows("export", START, 15, [1])


def test_a_meter_without_import_keeps_its_export_in_two_layouts(tmp_path):
    first = build_hours("Meter,Import kW,Export kW", ["a,,1", "b,3,0"])
    second = build_table("Meter,IMPORT kW,EXPORT kW", [(60, "a,,2"), (120, "b,4,0")])
    assert import_tables(tmp_path, [first, second]) == [-1, -2, 3, 4]


@pytest.mark.parametrize(("header", "cell"), [("UTC offset", "-05:00"), ("Time zone", "EST")])
def test_a_column_of_zones_needs_the_clock(tmp_path, header, cell):
    text = build_hours(f"Meter,kW,{header}", [f"a,2,{cell}"])
    for zone in (UTC, ZURICH):
        with pytest.raises(InputError, match="--clock-zone"):
            import_csv(tmp_path, text, zone)
    rows = import_csv(tmp_path, text, f"{ZURICH} --clock-zone Etc/GMT+5")
    assert rows == build_rows("a", "2024-02-20T05:00Z", 60, [2])
    assert import_csv(tmp_path, build_hours("Meter,kW,Time zone", ["a,2,Europe/Zurich"]), ZURICH)


@pytest.mark.parametrize("description", ["Production hall (kW)", "B1_kW"])
def test_a_description_is_no_export_channel(tmp_path, description):
    with pytest.raises(InputError, match="--ignore-column"):
        import_loads(tmp_path, build_hours("Meter,kW,Remark", [f"a,2,{description}"]))


@pytest.mark.parametrize(
    ("header", "first_hour"), [("Load", 11), ("Net load", 6), ("Nettoverbrauch", 6)]
)
def test_a_file_of_net_load_may_overlap_files_of_each_direction(tmp_path, header, first_hour):
    texts = [build_hours(f"Meter,{header} kW", ["a,2"] * 12)]
    for name, load in (("Import", 3), ("Export", 1)):
        rows = [(60 * hour, f"a,{load}") for hour in range(first_hour, 72)]
        texts.append(build_table(f"Meter,{name} kW", rows))
    assert import_tables(tmp_path, texts) == [2] * 72


def test_a_flag_names_a_column_without_its_row_of_units(tmp_path):
    text = ",MW,kvar\n" + build_hours("P,Q", ["2,1"])
    assert import_loads(tmp_path, text, "--value-column P") == [2000]


def test_register_totals_continue_under_another_header(tmp_path):
    later = build_table("Meter,Consumption kWh", [(120, "a,103"), (180, "a,106")])
    texts = [build_hours("Meter,kWh", ["a,100", "a,101"]), later]
    assert import_tables(tmp_path, texts, "--register-totals") == [1, 2, 3]
