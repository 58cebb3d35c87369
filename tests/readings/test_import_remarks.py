"""Free text that could bear on the values is quoted, with flags that give each of its readings."""

import re
import shlex

import pytest

from meshfl.errors import InputError
from tests.readings.exports import UTC, ZURICH, build_rows, import_csv, import_file
from tests.readings.test_import_evidence import START, build_hours, build_table, import_loads
from tests.readings.test_import_formats import write_workbook

TABLES = {
    "long": (build_hours("Meter,kW", ["a,3"]), [3]),
    "meter_columns": (build_hours("F1,F2", ["2,3"]), [2, 3]),
    "day_rows": ("Date,12:00,24:00\n2024-02-20,2,3\n", [2, 3]),
    "channels": (build_table("Channel,kW", [(0, "T1,2"), (0, "T2,3")]), [5]),
}
EXPORT_TITLES = [
    *("Export (kW), 15-minute values", "Einspeisung;1-1:2.29.0", "OBIS: 2.8.0", "Channel: B1"),
    *("Direction;Export;Tariff;A", "Tariff;A;Direction;Export", "Product: Basic, Flow: Feed-in"),
    *("Exported 13.01.25-17.01.25", "Exported;13.01.2025;17.01.2025", "Exported: January 2025"),
    *("Generated 13.01.25 \u2014 17.01.25", "Generated energy 13.01.2025", "Direction: 19"),
    *("Received", "Energie A-", "negative = consumption", "Teruglevering", "Energía vertida"),
    *("Energia immessa", "Courbe de production", "Energia oddana", "Отдача", "太陽光発電量"),
]


def check_refusal(directory, text, quoted, *flags):
    with pytest.raises(InputError, match=re.escape(quoted)) as error:
        import_csv(directory, text, ZURICH)
    assert all(flag in str(error.value) for flag in flags)


@pytest.mark.parametrize("title", EXPORT_TITLES)
def test_a_title_with_a_direction_needs_a_flag(tmp_path, title):
    text = f"{title}\n{TABLES['long'][0]}"
    check_refusal(tmp_path, text, title, "--direction import", "--subtract-column kW")
    assert import_loads(tmp_path, text, "--direction import") == [3]
    assert import_loads(tmp_path, text, "--subtract-column kW") == [-3]


@pytest.mark.parametrize(("table", "loads"), TABLES.values(), ids=TABLES)
def test_an_export_title_before_a_meter_number_needs_a_flag(tmp_path, table, loads):
    text = f"Export,20481234\n{table}"
    check_refusal(tmp_path, text, "Export,20481234", "--direction import", "--direction export")
    assert import_loads(tmp_path, text, "--direction import") == loads
    assert import_loads(tmp_path, text, "--direction export") == [-load for load in loads]


def test_an_export_title_above_both_directions_needs_the_signs(tmp_path):
    text = "Feed-in report\n" + build_hours("Import kW,Export kW", ["3,1"])
    check_refusal(tmp_path, text, "Feed-in report", "--direction import", "--subtract-column")
    assert import_loads(tmp_path, text, "--direction import") == [2]
    flags = "--value-column 'Export kW' --subtract-column 'Import kW'"
    assert import_loads(tmp_path, text, flags) == [-2]
    with pytest.raises(InputError, match="would subtract both"):
        import_loads(tmp_path, text, "--direction export")


@pytest.mark.parametrize("flags", ["--value-column kW", "--add-channel T1 --add-channel T2"])
def test_a_flag_that_selects_values_does_not_dismiss_a_title(tmp_path, flags):
    with pytest.raises(InputError, match="--direction export"):
        import_loads(tmp_path, f"Export\n{TABLES['channels'][0]}", flags)


@pytest.mark.parametrize(
    "title",
    [
        *("Load report", "Lastgang Werk Nord", "Electricity consumption", "Account,0000000001"),
        *("Generated on 2025-01-20", "# Exported: 20.01.2025 08:15", "Meter data export"),
        *("Created at 2025-01-20T08:15:00Z", "Period: 1/5/2025 - 30/5/2025", "Multiplier: 1"),
        *("Direction: Import", "Time zone: Europe/Zurich", "West End, 12 W Main St", "Tariff,A"),
        *("British Gas", "100 W Main St", "Version 2.1.0", "Report generated on 2025-01-20"),
    ],
)
@pytest.mark.parametrize("change_case", [str, str.lower])
def test_a_plain_title_changes_nothing(tmp_path, title, change_case):
    table = TABLES["long"][0]
    expected = import_csv(tmp_path, table, ZURICH)
    assert import_csv(tmp_path, f"{change_case(title)}\n{table}", ZURICH) == expected


@pytest.mark.parametrize(
    "title",
    [
        *("Unit: kvar", "Unit: A", "Unit: GW", "Unit: mW", "Unit: kW*", "Unit: kW/m²", "Unit: pu"),
        *("Values in kVA", "Current (A)", "Blindleistung", "Apparent power", "Werte in MJ", "kWp"),
    ],
)
@pytest.mark.parametrize("header", ["Value", "Value (kW)"])
def test_a_title_with_another_unit_needs_the_flag(tmp_path, title, header):
    text = f"{title}\n" + build_hours(header, [3])
    check_refusal(tmp_path, text, title, "--unit")
    assert import_loads(tmp_path, text, "--unit kW") == [3]
    assert import_loads(tmp_path, text, "--unit MW --scale 1000") == [3e6]


@pytest.mark.parametrize(
    "unit", ["kW*", "kW²", "kW/m2", "-kW", "kWp", "GW", "mW", "kWh/day", "kW'"]
)
def test_a_header_with_a_character_attached_to_its_unit_needs_the_flags(tmp_path, unit):
    text = build_hours(f"Meter,Load ({unit})", ["a,3"])
    check_refusal(tmp_path, text, unit, "--value-column", "--unit")
    with pytest.raises(InputError, match="--unit"):
        import_loads(tmp_path, text, f'--value-column "Load ({unit})"')
    assert import_loads(tmp_path, text, f'--value-column "Load ({unit})" --unit W') == [0.003]


@pytest.mark.parametrize(
    "title",
    [
        *("Multiplier: 40", "CT ratio 200/5", "CT: 200/5", "200:5 A", "Wandlerfaktor;40", "x40"),
        *("Zählerkonstante 40", "Secondary values", "Values in 40 kW", "Coefficient de lecture 40"),
    ],
)
def test_a_title_with_a_factor_needs_the_scale(tmp_path, title):
    text = f"{title}\n{TABLES['long'][0]}"
    check_refusal(tmp_path, text, title, "--scale 1")
    with pytest.raises(InputError, match="--scale"):
        import_loads(tmp_path, text, "--unit kW")
    assert import_loads(tmp_path, text, "--scale 40") == [120]
    assert import_loads(tmp_path, text, "--scale 1") == [3]


def test_a_column_of_factors_needs_a_flag_unless_all_are_one(tmp_path):
    text = build_table("Meter,kW,Multiplier", [(0, "a,3,1"), (0, "b,2,40")])
    check_refusal(tmp_path, text, "'40'", "--scale-column Multiplier", "--ignore-column Multiplier")
    with pytest.raises(InputError, match="--scale-column"):
        import_loads(tmp_path, text, "--scale 40")
    assert import_loads(tmp_path, text, "--scale-column Multiplier") == [3, 80]
    assert import_loads(tmp_path, text, "--ignore-column Multiplier") == [3, 2]
    assert import_loads(tmp_path, text.replace(",40", ",1")) == [3, 2]


@pytest.mark.parametrize(
    "head",
    [
        *("Time (MST)", "time_est", "Timestamp (Berlin)", "Zeitstempel MEZ", "Sampled (ET)"),
        *(f"{title}\nTime" for title in ("Time zone: AEST", "America/New_York", "GMT+10", "CET")),
        *(f"{title}\nTime" for title in ("Eastern Standard Time", "No DST", "Winterzeit")),
        "From 2024-02-20T00:00+10:00\nTime",
    ],
)
def test_a_named_zone_needs_the_clock(tmp_path, head):
    text = f"{head},kW\n2024-02-20 10:00,1\n"
    check_refusal(tmp_path, text, head.partition("\n")[0], "--clock-zone")
    for zone, hour in (("Australia/Brisbane", "00"), ("Europe/Zurich", "09")):
        rows = import_csv(tmp_path, text, f"{ZURICH} --clock-zone {zone}")
        assert rows == build_rows("export", f"2024-02-20T{hour}:00Z", 15, [1])
    with_offset = text.replace("10:00,", "00:00Z,")
    assert import_csv(tmp_path, with_offset, ZURICH) == build_rows("export", START, 15, [1])


@pytest.mark.parametrize("time", ["10:00 AEST", "10:00 AM (AEST)", "10:00 - 10:15 AEST"])
def test_a_zone_name_in_a_timestamp_needs_the_clock(tmp_path, time):
    text = f"Time,kW\n2024-02-20 {time},1\n"
    check_refusal(tmp_path, text, time, "--clock-zone")
    rows = import_csv(tmp_path, text, f"{ZURICH} --clock-zone Australia/Brisbane")
    assert rows == build_rows("export", START, 15, [1])


def test_a_known_column_with_invalid_cells_is_not_dropped(tmp_path):
    text = build_hours("Meter,Import (kW),Export (kW)", ["a,about 3,1"])
    check_refusal(tmp_path, text, "'about 3'")


def test_a_title_must_agree_with_the_zone_of_the_header(tmp_path):
    table = "Time (UTC),kW\n2024-02-20 00:00,1\n"
    check_refusal(tmp_path, f"Time zone: UTC+1\n{table}", "UTC+1", "--clock-zone")
    rows = import_csv(tmp_path, f"Time zone: UTC\n{table}", ZURICH)
    assert rows == build_rows("export", START, 15, [1])


@pytest.mark.parametrize(
    ("header", "usual", "mark"),
    [
        ("Status", "OK", "Missing"),
        ("Quality", "A", "N"),
        ("Qualität", "W", "F"),
        ("Flag", "", "?"),
        ("Valid", "1", "0"),
        ("IsMissing", "false", "true"),
        ("Remark", "", "no data"),
    ],
)
def test_a_column_that_marks_missing_rows_needs_a_flag(tmp_path, header, usual, mark):
    text = build_hours(f"Meter,kW,{header}", [f"a,3,{usual}", f"a,0,{mark}", f"a,2,{usual}"])
    check_refusal(
        tmp_path, text, repr(mark), "--missing-mark", f"--ignore-column {shlex.quote(header)}"
    )
    assert import_loads(tmp_path, text, f"--missing-mark '{header}={mark}'") == [3, 2]
    assert import_loads(tmp_path, text, f"--ignore-column {header}") == [3, 0, 2]


def test_a_column_of_plain_remarks_changes_nothing(tmp_path):
    assert import_loads(tmp_path, build_hours("kW,Info", ["3,-", "2,checked", "1,"])) == [3, 2, 1]


def test_a_footer_and_a_unit_row_are_checked_like_a_title(tmp_path):
    table = build_hours("Value", [3, 2])
    check_refusal(tmp_path, f"{table}All values in MW\n", "All values in MW", "--unit")
    check_refusal(tmp_path, table.replace("\n", "\n,GW\n", 1), "Value (GW)", "--unit")


def test_one_refusal_names_the_flags_of_every_remark(tmp_path):
    text = "Feed-in\nUnit: GW\nCT ratio: 40\nAEST\nHour ending\n" + build_hours("Value", [3])
    flags = "--direction", "--unit", "--scale", "--clock-zone", "--interval-label"
    check_refusal(tmp_path, text, "Feed-in", *flags)


def test_the_unit_flag_leaves_the_different_units_of_one_file(tmp_path):
    text = "Rated power: 2 MW\n" + build_table("Meter,Value,Unit", [(0, "a,3,kW"), (0, "b,2,MW")])
    check_refusal(tmp_path, text, "Rated power", "--unit")
    assert import_loads(tmp_path, text, "--unit kW") == [3, 2000]


@pytest.mark.parametrize(
    "flags", ["--scale 0", "--scale -1", "--scale nan", "--missing-mark F", "--max-load-kw 5"]
)
def test_an_invalid_flag_value_is_refused(tmp_path, flags):
    with pytest.raises(InputError, match=flags.split()[0]):
        import_csv(tmp_path, TABLES["long"][0], f"{UTC} {flags}")


@pytest.mark.parametrize("selection", ["", "--sheet Data"])
@pytest.mark.parametrize(
    ("cover", "flags", "load"),
    [
        ([["Direction", "Feed-in"]], "--direction export", -3),
        ([["Unit", "MW"]], "--unit MW", 3000),
        ([["Meter", "CT"], ["a", 40]], "--scale 40", 120),
    ],
)
def test_a_cover_sheet_is_checked_like_a_title(tmp_path, cover, flags, load, selection):
    rows = [["Time", "Value"], ["2024-02-20 00:00", 3]]
    path = write_workbook(tmp_path / "a.xlsx", {"Data": rows, "Info": cover})
    with pytest.raises(InputError, match=flags.split()[0]):
        import_file(path, f"{UTC} {selection}")
    assert import_file(path, f"{UTC} {selection} {flags}") == build_rows("a", START, 15, [load])


def test_a_sheet_name_is_checked_unless_it_names_a_meter(tmp_path):
    rows = [["Time", "kW"], ["2024-02-20 00:00", 3]]
    cover = [["Unit", "kW"], ["Interval", 10]]
    path = write_workbook(tmp_path / "a.xlsx", {"Info": cover, "Solar": rows})
    with pytest.raises(InputError, match=r"says 'Solar'.*--direction"):
        import_file(path, UTC)
    assert import_file(path, f"{UTC} --direction export") == build_rows("a", START, 15, [-3])
    assert import_file(path, f"{UTC} --meter-sheets") == build_rows("Solar", START, 15, [3])


@pytest.mark.parametrize(
    ("header", "usual", "mark", "value"),
    [
        ("Q", "A", "N", 7),
        ("Kod", "CP", "CO", 7),
        ("", "", "*", 7),
        ("St", "0", "8", 0),
        ("Info", "", "nema podataka", 99999),
    ],
)
def test_a_column_of_unknown_codes_needs_a_flag(tmp_path, header, usual, mark, value):
    rows = [f"a,3,{usual}", f"a,{value},{mark}", f"a,2,{usual}"]
    text = build_hours(f"Meter,kW,{header}", rows)
    check_refusal(tmp_path, text, repr(mark), "--missing-mark", "--channel-column")
    assert import_loads(tmp_path, text, f"--missing-mark '{header}={mark}'") == [3, 2]
    assert import_loads(tmp_path, text, f"--ignore-column '{header}'") == [3, value, 2]


def test_codes_of_a_meter_or_a_tariff_change_nothing(tmp_path):
    rows = [(0, "a,3,N,HT"), (0, "b,0,S,HT"), (60, "a,2,N,NT"), (60, "b,0,S,NT")]
    assert import_loads(tmp_path, build_table("Meter,kW,Area,Band", rows)) == [3, 2, 0, 0]


@pytest.mark.parametrize(
    ("text", "quoted", "flag"),
    [
        ("Meter,CT\n4711,40\n" + build_hours("kW", [3]), "CT: 40", "--scale"),
        (build_hours("Meter,kW,CT", ["a,3,40"]), "'40'", "--scale-column CT"),
        (build_hours("Meter,kW,S", ["a,3,1", "a,2,-1"]), "1/-1", "--channel-column S"),
        (build_hours("0.1 kW", [3]), "0.1 kW", "--scale"),
        (build_hours("kW", [3]) + "CT 200:5\n", "CT 200:5", "--scale"),
        (build_hours("kW,,Feed-in", ["3,,"]), "Feed-in", "--direction"),
        ("-kW\n" + build_hours("Value", [3]), "-kW", "--unit"),
        ("A\n" + build_hours("Value", [3]), "'A'", "--unit"),
    ],
)
def test_a_statement_outside_a_sentence_needs_a_flag(tmp_path, text, quoted, flag):
    check_refusal(tmp_path, text, quoted, flag)
