"""A file that allows two readings is refused with the flag for each, and no intact row changes."""

from datetime import datetime
from itertools import accumulate, pairwise
from zoneinfo import ZoneInfo

import pytest

from meshfl.errors import InputError
from meshfl.readings.importing.importer import import_fleet
from meshfl.readings.importing.options import ImportOptions
from tests.readings.exports import UTC, ZURICH, build_rows, import_csv, run_import
from tests.readings.test_import_evidence import (
    START,
    build_hours,
    build_table,
    import_loads,
    import_tables,
)


@pytest.mark.parametrize("title", ["", "Energy\n"])
@pytest.mark.parametrize("header", ["Value", "Power", "Energy", "Meter 1,Meter 2"])
def test_a_file_without_a_unit_is_refused(tmp_path, header, title):
    row = ",".join("3" for _ in header.split(","))
    (tmp_path / "a.csv").write_text(title + build_hours(header, [row]))
    with pytest.raises(InputError, match="names the unit; pass --unit"):
        run_import(tmp_path / "a.csv", "--output", tmp_path / "fleet", *UTC.split())


def test_the_unit_for_one_file_leaves_the_stated_unit_of_another(tmp_path):
    texts = [build_hours("Meter,Value", ["a,3"]), build_hours("Meter,MW", ["b,2"])]
    assert import_tables(tmp_path, texts, "--unit W") == [0.003, 2000]


@pytest.mark.parametrize(
    ("delimiter", "cells"),
    [(";", ["987", "1,287"]), (",", ["987", "1.287"]), ("\t", ["1.987", "1.287"])],
)
def test_a_possible_thousands_separator_needs_the_flag(tmp_path, delimiter, cells):
    text = build_hours("kW", ["{}"] * 2).replace(",", delimiter).format(*cells)
    with pytest.raises(InputError, match="--decimal"):
        import_loads(tmp_path, text)
    mark = "point" if "," in cells[1] else "comma"
    assert import_loads(tmp_path, text, f"--decimal {mark}")[1] == 1287


@pytest.mark.parametrize("separator", "-/.")
@pytest.mark.parametrize(
    ("dates", "flag"),
    [
        (["24-02-20", "24-02-21"], "--year-first"),
        (["24-02-20"], "--year-first"),
        (["20-02-24"], "--day-first"),
        (["20-02-24", "21-02-24"], ""),
    ],
)
def test_a_year_of_two_digits_is_last_only_by_evidence(tmp_path, dates, flag, separator):
    text = "Time,kW\n" + "".join(f"{date.replace('-', separator)} 00:00,3\n" for date in dates)
    if flag:
        with pytest.raises(InputError, match=flag):
            import_csv(tmp_path, text, UTC)
    rows = import_csv(tmp_path, text, f"{UTC} {flag}")
    assert rows == build_rows("export", START, 1440, [3] * len(dates))


@pytest.mark.parametrize("order", [1, -1])
def test_a_closing_midnight_ends_its_date_in_either_order_and_after_a_gap(tmp_path, order):
    loads = [None if index == 46 else index % 5 for index in range(72)]
    lines = [
        f"2024-02-{20 + index // 24},{(index + 1) % 24:02}:00,{load}\n"
        for index, load in enumerate(loads)
        if load is not None
    ]
    rows = import_csv(tmp_path, "Date,End time,kW\n" + "".join(lines[::order]), UTC)
    assert rows == build_rows("export", START, 60, loads)


@pytest.mark.parametrize(
    ("title", "flag", "load"),
    [
        ("Energy supplied to the utility", "--direction export", -3),
        ("Readings must be doubled", "--scale 2", 6),
        ("Strom an den Versorger", "--direction export", -3),
        ("Power given back", "--direction export", -3),
        ("Readings from the main building", "--direction import", 3),
    ],
)
def test_a_title_that_is_a_sentence_needs_a_flag(tmp_path, title, flag, load):
    text = f"{title}\n{build_hours('kW', [3])}"
    with pytest.raises(InputError, match=f"{title}.*{flag.split()[0]}"):
        import_loads(tmp_path, text)
    assert import_loads(tmp_path, text, flag) == [load]


SOLAR_DAY_KW = [0] * 7 + [1, 3, 6, 8, 9, 9, 8, 6, 3, 1] + [0] * 7


def build_days(header, loads, cell_suffix=""):
    times = (f"2024-02-{20 + hour // 24} {hour % 24:02}:00" for hour in range(len(loads)))
    rows = (f"{time},{kw}{cell_suffix}\n" for time, kw in zip(times, loads, strict=True))
    return f"Time,{header}\n" + "".join(rows)


@pytest.mark.parametrize(("offset", "shift_hours"), [("", 0), ("Z", 9)])
@pytest.mark.parametrize(
    ("title", "header", "cell_suffix"), [("Rückfluss\n", "kW", ""), ("", "kW,Art", ",Rückfluss")]
)
def test_any_title_of_solar_values_needs_a_flag(
    tmp_path, title, header, cell_suffix, offset, shift_hours
):
    loads = 2 * (SOLAR_DAY_KW[shift_hours:] + SOLAR_DAY_KW[:shift_hours])
    text = title + build_days(header, loads, cell_suffix).replace(":00,", f":00{offset},")
    flag = "--time-zone Asia/Tokyo"
    with pytest.raises(InputError, match=r"Rückfluss.*solar export.*--direction export"):
        import_loads(tmp_path, text, flag)
    assert import_loads(tmp_path, text, f"{flag} --direction export") == [-kw for kw in loads]
    assert import_loads(tmp_path, text, f"{flag} --direction import") == loads


@pytest.mark.parametrize(
    ("text", "flags"),
    [
        (
            build_days("kW", 2 * (SOLAR_DAY_KW[-6:] + SOLAR_DAY_KW[:-6])),
            "--time-zone America/Chicago --clock-zone UTC",
        ),
        (build_days("kWh", list(accumulate([100, *2 * SOLAR_DAY_KW]))), "--register-totals"),
        (
            build_days("Value,Unit", 2 * SOLAR_DAY_KW, ",kW")
            + build_days("", [230] * 48, ",V").removeprefix("Time,\n"),
            "",
        ),
    ],
    ids=["another clock", "register totals", "another quantity"],
)
def test_solar_export_is_noticed_in_the_converted_loads(tmp_path, text, flags):
    with pytest.raises(InputError, match=r"Rückfluss.*solar export.*--direction export"):
        import_loads(tmp_path, f"Rückfluss\n{text}", flags)
    assert min(import_loads(tmp_path, f"Rückfluss\n{text}", f"{flags} --direction export")) == -9


def test_another_file_of_the_same_meter_does_not_hide_solar_export(tmp_path):
    load_path, export_path = tmp_path / "load.csv", tmp_path / "export.csv"
    load_path.write_text(build_days("kW,Meter", [3] * 48, ",m1").replace("-02-", "-01-"))
    export_path.write_text("Rückfluss\n" + build_days("kW,Meter", 2 * SOLAR_DAY_KW, ",m1"), "utf-8")
    with pytest.raises(InputError, match=r"export\.csv.*Rückfluss.*solar export"):
        import_fleet([load_path, export_path], tmp_path / "fleet", ImportOptions(time_zone="UTC"))


@pytest.mark.parametrize("offset", ["Z", "+01:00", "+09:00"])
def test_street_lighting_with_offsets_needs_no_flag(tmp_path, offset):
    loads = 2 * [0 if kw else 5 for kw in SOLAR_DAY_KW]
    text = "Main Road\n" + build_days("kW", loads).replace(":00,", f":00{offset},")
    assert [load for *_, load in import_csv(tmp_path, text, "")] == loads


@pytest.mark.parametrize(
    ("title", "header", "day_kw"),
    [
        ("Werk Nord\n", "kW", [kw + 0.5 for kw in SOLAR_DAY_KW]),
        ("Werk Nord\n", "kW", [-2 if kw == 9 else kw for kw in SOLAR_DAY_KW]),
        ("Street lights\n", "kW", [0 if kw else 5 for kw in SOLAR_DAY_KW]),
        ("Storage heating\n", "kW", [0] + [5] * 6 + [0] * 17),
        ("Floodlights\n", "kW", [0] * 16 + [5] * 7 + [0]),
        ("Load profile\n", "kW", SOLAR_DAY_KW),
        ("Meter 4711\n", "Demand kW", SOLAR_DAY_KW),
        ("Werk Nord\n", "load_kw", SOLAR_DAY_KW),
        ("Werk Nord\n", "Consumption (kW)", SOLAR_DAY_KW),
        ("Verbrauch Werk Nord\n", "kW", SOLAR_DAY_KW),
        ("Unit: kW\n", "Value", SOLAR_DAY_KW),
        ("", "kW", SOLAR_DAY_KW),
    ],
)
def test_an_unambiguous_daily_load_needs_no_flag(tmp_path, title, header, day_kw):
    assert import_loads(tmp_path, title + build_days(header, 2 * day_kw)) == 2 * day_kw


@pytest.mark.xfail(strict=True, reason="an unlisted noun cannot be told from the name of a site")
def test_a_title_with_an_unlisted_noun_for_export_needs_a_flag(tmp_path):
    with pytest.raises(InputError, match="--direction"):
        import_loads(tmp_path, f"Rückfluss\n{build_hours('kW', [3])}")


def test_long_numeric_identifiers_stay_whole(tmp_path):
    names = ["1234567890", "21234567890", "551234567891"]
    lines = [f"{name},2024-02-20 0{hour}:00,3\n" for name in names for hour in range(9)]
    rows = import_csv(tmp_path, "Meter,Time,kW\n" + "".join(lines), UTC)
    assert rows == [row for name in names for row in build_rows(name, START, 60, [3] * 9)]


def test_rows_that_omit_their_last_cell_late_in_the_file_are_whole(tmp_path):
    text = build_hours("F1 (kW),F2 (kW)", ["3,4"] * 90 + ["3"] * 2)
    assert import_loads(tmp_path, text) == [3] * 92 + [4] * 90


def test_a_lone_short_row_counts_only_if_its_last_number_is_whole(tmp_path):
    def build_text(cell):
        return build_hours("F1 (kW),F2 (kW)", ["3.25,4", "3,4"] * 9 + [cell, "3,4"])

    assert import_loads(tmp_path, build_text("7.25"))[18] == 7.25
    with pytest.raises(InputError, match=r"line 20: .*may be cut"):
        import_loads(tmp_path, build_text("7.2"))


def test_a_last_line_without_a_line_break_is_compared_with_the_whole_file(tmp_path):
    loads = [3.25] * 90 + [4, 2.5] * 9 + [5]
    assert import_loads(tmp_path, build_hours("kW", loads).rstrip()) == loads
    with pytest.raises(InputError, match=r"line 93: .*may be cut; append a line break"):
        import_loads(tmp_path, build_hours("kW", [3.25] * 90 + [0, 4]).rstrip())


def test_rows_that_end_with_the_title_survive_a_damaged_line(tmp_path):
    table = build_table("kW,Site", [(60 * hour, "3,Werk Nord") for hour in range(9)])
    assert import_loads(tmp_path, f"Werk Nord\n{table}\0\0\0\n") == [3] * 9


def test_local_days_that_would_count_for_the_previous_step_are_refused(tmp_path):
    text = "Date,kW\n" + "".join(f"2024-02-{day},{day % 3}\n" for day in range(20, 25))
    with pytest.raises(InputError, match="previous step; pass --clock-zone UTC"):
        import_csv(tmp_path, text, ZURICH)
    rows = import_csv(tmp_path, text, f"{ZURICH} --clock-zone UTC")
    assert rows == build_rows("export", START, 1440, [2, 0, 1, 2, 0])


@pytest.mark.parametrize("names", [["T1", "T2", "T3"], ["North", "South", "East"]])
def test_meters_in_an_unknown_column_are_not_merged(tmp_path, names):
    lines = [
        f"{name},2024-02-20 0{hour}:00:{7 * index:02},{index}\n"
        for hour in range(9)
        for index, name in enumerate(names)
    ]
    text = "Transformer,Time,kW\n" + "".join(lines)
    for new_meter_row in ("", "Other,2024-02-20 08:00:40,5\n"):
        with pytest.raises(InputError, match="--device-column Transformer"):
            import_csv(tmp_path, text + new_meter_row, UTC)
    rows = import_csv(tmp_path, text, f"{UTC} --device-column Transformer")
    assert {name: load for name, _, load in rows} == dict(zip(names, range(3), strict=True))


@pytest.mark.parametrize(
    ("header", "template"),
    [
        ("Start,End", "{0:%Y-%m-%d %H:%M},{1:%Y-%m-%d %H:%M}"),
        ("Start,End", "{0:%Y-%m-%dT%H:%M%z},{1:%Y-%m-%dT%H:%M%z}"),
        ("Datum,von,bis", "{0:%d.%m.%Y,%H:%M},{1:%H:%M}"),
        ("Time", "{0:%Y-%m-%d %H:%M} - {1:%Y-%m-%d %H:%M}"),
        ("Time", "{0:%Y-%m-%d %H:%M} - {1:%H:%M}"),
    ],
)
@pytest.mark.parametrize("date", ["2024-02-20", "2024-03-31", "2024-10-27"])
def test_energy_is_divided_by_the_length_that_its_row_states(tmp_path, header, template, date):
    zone = ZoneInfo("Europe/Zurich")
    start = datetime.fromisoformat(date).replace(tzinfo=zone).timestamp()
    bounds = [start + 900 * index for index in [*range(40), *range(56, 100)]]
    lines = [
        template.format(*(datetime.fromtimestamp(bound, zone) for bound in (first, last)))
        + f",{(1 + index % 3) * (last - first) / 3600}\n"
        for index, (first, last) in enumerate(pairwise(bounds))
    ]
    rows = import_csv(tmp_path, f"{header},kWh\n{''.join(lines)}", ZURICH)
    assert rows == [("export", first, 1 + index % 3) for index, first in enumerate(bounds[:-1])]


def test_the_end_of_a_report_is_no_end_of_an_interval(tmp_path):
    text = build_hours("kWh,End date", [f"{load},2024-02-29 23:59" for load in (3, 1, 2, 1)])
    assert import_loads(tmp_path, text) == [3, 1, 2, 1]


def test_daily_readings_in_the_afternoon_are_not_refused(tmp_path):
    text = "Time,kW\n" + "".join(f"2024-02-{day} 14:00,{day % 3}\n" for day in range(20, 25))
    assert import_loads(tmp_path, text) == [2, 0, 1, 2, 0]
