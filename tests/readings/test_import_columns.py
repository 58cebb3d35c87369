"""Which columns and channels of an export are load, and in which unit."""

import numpy as np
import pytest

from meshfl.errors import InputError
from tests.readings.exports import UTC, build_rows, import_csv

START = "2024-02-20T00:00Z"


def build_table(header, *rows):
    """Return each of `rows` at two times, 30 minutes apart."""
    lines = [f"2024-02-20 00:{minute}0;{row}" for minute in (0, 3) for row in rows]
    return "\n".join([f"time;{header}", *lines])


def build_series(header, values, minutes=60):
    times = np.datetime64(START[:-1]) + np.arange(len(values)) * minutes
    return f"time,{header}\n" + "".join(map("{},{}\n".format, times, values))


@pytest.mark.parametrize(
    ("header", "row", "flags", "expected"),
    [
        ("Wirkenergie A+ (Wh)", "500", "", 1),
        ("K Wh", "2", "", 4),
        ("energyWh", "500", "", 1),
        ("Usage in kilowatt-hours", "2", "", 4),
        ("Verbrauch in Kilowattstunden", "2", "", 4),
        ("Potencia (watts)", "2000", "", 2),
        ("Effekt kWh/h", "2", "", 2),
        ("кВт·ч", "2", "", 4),
        ("Tüketim (kW h)", "2", "--direction import", 4),
        ("Spannung (V);Strom (A);Wirkleistung (W);Blindleistung (var)", "230;9;2000;50", "", 2),
        ("U [V];P [kW];Q [kvar];f [Hz]", "230;2;1;50", "", 2),
        ("Usage (kWh);Cost;Price (EUR/kWh)", "2;7;3", "", 4),
        ("Anlage;Bezug kWh", "123456789012;2", "", 4),
        ("Wert;Einheit;Status", "500;Wh;W", "", 1),
        ("Value;Kind", "2;Interval energy (kWh)", "", 4),
        ("Netzbezug (kWh);Einspeisung (Wh)", "2;500", "", 3),
        ("Teruglevering kW;Afname kW", "3;1", "", -2),
        ("1.29.0 [kWh];2.29.0 [kWh]", "2;3", "", -2),
        ("Consumption (kW);Production (kW)", "2;3", "--subtract-column 'Production (kW)'", -1),
        ("Import T1 kW;Import T2 kW;Export T1 kW;Export T2 kW", "1;2;4;8", "", -9),
        ("A+;A-", "5;2", "--value-column A+ --subtract-column A-", 3),
        ("L1 (W);L2 (W)", "500;1500", "--value-column 'L1 (W)' --value-column 'L2 (W)'", 2),
    ],
)
def test_columns_of_one_meter(tmp_path, header, row, flags, expected):
    rows = import_csv(tmp_path, build_table(header, row), f"{UTC} {flags}")
    assert rows == build_rows("export", START, 30, [expected] * 2)


@pytest.mark.parametrize(
    ("header", "flags", "expected"),
    [
        ("North;South", "", ["North", "South"]),
        ("Load 1 (kW);Load 2 (kW)", "", ["Load 1", "Load 2"]),
        ("house_a_kw;house_b_kw", "", ["house_a", "house_b"]),
        ("B1;B2", "--meter-columns", ["B1", "B2"]),
        ("10000001;10000002", "", ["10000001", "10000002"]),
        ("T1;T2", "--meter-columns", ["T1", "T2"]),
        ("MW Depot;Volt Street", "--meter-columns --unit kW", ["MW Depot", "Volt Street"]),
        ("Gas works;Solar farm", "--meter-columns", ["Gas works", "Solar farm"]),
    ],
)
def test_columns_of_several_meters(tmp_path, header, flags, expected):
    assert import_csv(tmp_path, build_table(header, "1;2"), f"{UTC} {flags}") == [
        *build_rows(expected[0], START, 30, [1, 1]),
        *build_rows(expected[1], START, 30, [2, 2]),
    ]


@pytest.mark.parametrize(
    "names",
    [
        ["Gas Works", "Mill Lane", "Solar Farm 1", "m3"],
        ["Gas Works", "Power Station"],
        ["Day Nursery", "Oak Road"],
        ["Feeder E", "Feeder N", "Feeder W"],
        ["m1", "m3"],
        ["Gas Works", "m3"],
    ],
)
@pytest.mark.parametrize(
    ("suffix", "load"), [("", 3), (" (kWh)", 6), ("\u00a0\uff08K Wh\uff09", 6), (" (W)", 0.003)]
)
def test_meter_names_may_resemble_quantities(tmp_path, names, suffix, load):
    text = build_table(";".join(name + suffix for name in names), ";".join("3" * len(names)))
    # With a unit each, words may also be quantities.
    assert import_csv(tmp_path, text, f"{UTC} {'--meter-columns' * bool(suffix)}") == [
        row for name in names for row in build_rows(name, START, 30, [load] * 2)
    ]


@pytest.mark.parametrize(
    "spelling",
    ["Café\u00a0Sud", "Café  Sud", "Cafe\u0301 Sud", "\ufeffCafé Sud\u200b", "Café Sud\0"],
)
def test_equivalent_spellings_are_one_meter(tmp_path, spelling):
    tables = {
        "devices": f"device_id\n{spelling}\nrelay\n",
        "links": f"source,target\n{spelling},relay\n",
        "labels": f"device_id,label\n{spelling},shop\n",
    }
    flags = UTC
    for name, content in tables.items():
        (tmp_path / f"{name}.csv").write_text(content, "utf-8")
        flags += f" --{name} {tmp_path / name}.csv"
    text = f"meter,time,kW\n{spelling},2024-02-20 00:00,1\nCafé Sud,2024-02-20 00:30,2\n"
    assert import_csv(tmp_path, text, flags) == build_rows("Café Sud", START, 30, [1, 2])
    assert "Café Sud,shop" in (tmp_path / "fleet/labels.csv").read_text("utf-8")


def test_a_non_breaking_hyphen_does_not_split_a_meter(tmp_path):
    text = "meter,time,kW\nA\u20111,2024-02-20 00:00,1\nA-1,2024-02-20 00:30,2\n"
    assert import_csv(tmp_path, text, UTC) == build_rows("A-1", START, 30, [1, 2])


def test_a_refusal_lists_more_than_one_column_to_choose_from(tmp_path):
    with pytest.raises(InputError, match=r"\['kVA Hall', 'Amp Road', 'Depot'\].*--meter-columns"):
        import_csv(tmp_path, build_table("kVA Hall;Amp Road;Depot", "1;2;3"), UTC)


@pytest.mark.parametrize("empty_minute", [1, 6, 15, 18])
@pytest.mark.parametrize("row_count", [3, 4, 6])
def test_empty_row_between_steps_keeps_the_interval(tmp_path, empty_minute, row_count):
    text = build_series("kWh", [2] * row_count, 30) + f"2024-02-20T00:{empty_minute:02},\n"
    assert import_csv(tmp_path, text, UTC) == build_rows("export", START, 30, [4] * row_count)


def test_empty_rows_on_the_grid_show_the_interval(tmp_path):
    rows = import_csv(tmp_path, build_series("kWh", [2, "", 2, "", 2], 15), UTC)
    assert rows == build_rows("export", START, 30, [8] * 3)


def test_interval_changes_in_a_short_file(tmp_path):
    times = ["00:00", "01:00", "02:00", "03:00", "03:15", "03:30", "03:45"]
    lines = [f"2024-02-20 {time},{4 if time < '03' else 1}" for time in times]
    rows = import_csv(tmp_path, "\n".join(["time,kWh", *lines[:3], ",", *lines[3:]]), UTC)
    assert [load for *_, load in rows] == [4] * 7


@pytest.mark.parametrize(
    ("header", "rows", "flags"),
    [
        ("Kind;Value", ["Active Import (kWh);2", "Active Export (kWh);0,5"], ""),
        ("OBIS;Wert;Einheit", ["1-1:1.29.0;2;kWh", "1-1:2.29.0;0,5;kWh", "1-1:3.29.0;9;kvarh"], ""),
        ("Sens;Valeur (kW)", ["Prélèvement;4", "Injection;1", "Energie réactive;9"], ""),
        ("Channel;kW", ["Peak rate;2", "Off-peak rate;1"], ""),
        ("Channel;kW", ["1;4", "2;1"], "--subtract-channel 2"),
        ("Channel;kW", ["1;2", "2;1"], "--add-channel 1 --add-channel 2"),
        ("Channel;kW", ["import;4", "export;1", "solar;7"], "--ignore-channel solar"),
    ],
)
def test_channels_are_netted(tmp_path, header, rows, flags):
    text = build_table(f"Zählpunkt;{header}", *(f'="007";{row}' for row in rows))
    assert import_csv(tmp_path, text, f"{UTC} {flags}") == build_rows("007", START, 30, [3, 3])


@pytest.mark.parametrize(
    ("header", "rows", "message"),
    [
        ("Total_active_power;Voltage;Sub_metering_1", ["1;230;0"], "--value-column"),
        ("Moc;Napięcie", ["1;230"], "--value-column"),
        ("North;South;Outdoor temperature", ["1;2;9"], "--meter-columns"),
        ("Power total;Solar yield;Irradiance", ["1;2;9"], "--meter-columns"),
        ("Voltage (V)", ["230"], "--value-column"),
        ("P L1 (W);P L2 (W)", ["1;2"], "--value-column"),
        ("Delivered (kWh);Received (kWh)", ["1;2"], "--subtract-column"),
        ("Tüketim (kWh);Üretim (kWh)", ["1;2"], "--meter-columns"),
        ("Import kWh;Export kWh;Solar kWh", ["1;2;3"], "--subtract-column"),
        ("Gas;m3", ["1;2"], "--meter-columns"),
        ("Mill Lane;Hz", ["1;50"], "--meter-columns"),
        ("Mill Lane;L1;L2;L3", ["6;1;2;3"], "--meter-columns"),
        ("Mill Lane;Oak Road;Temp Mill Lane", ["1;2;9"], "--meter-columns"),
        ("Garage;House;Temp House", ["1;2;21"], "--meter-columns"),
        ("V;A;W", ["230;9;2000"], "--value-column"),
        ("U;I;P;Q", ["230;9;2;1"], "--value-column"),
        ("Power (mW)", ["2000"], "--value-column"),
        ("Channel;kW", ["Peak usage;4", "Peak surplus;1"], "--subtract-channel"),
        ("Channel;kW", ["1;1", "2;1"], "--subtract-channel"),
        ("Channel;kW", ["import;4", "export;1", "solar;7"], "--ignore-channel"),
        ("Meter;kW", ["5,4E+17;1"], "rounded"),
    ],
)
def test_ambiguous_columns_name_the_flag(tmp_path, header, rows, message):
    with pytest.raises(InputError, match=message):
        import_csv(tmp_path, build_table(header, *rows), UTC)


@pytest.mark.parametrize(
    "head", ["Contract 17\nValues in Wh\ntime,value\n", "time,value\n,[Wh]\n", "time,value\n-,Wh\n"]
)
def test_unit_above_or_below_the_header(tmp_path, head):
    text = head + "2024-02-20 00:00,500\n2024-02-20 00:30,250\nTotal,750\nEnd of report\n"
    assert import_csv(tmp_path, text, UTC) == build_rows("export", START, 30, [1, 0.5])


def test_tariff_registers_take_turns(tmp_path):
    lines = [
        f"2024-02-20 {hour}:00,{direction} {'Dag' if 7 <= hour < 22 else 'Nacht'},{value}\n"
        for hour in range(24)
        for direction, value in (("Afname", 3), ("Injectie", 1))
        if (hour, direction) != (9, "Injectie")
    ]
    rows = import_csv(tmp_path, "Van,Register,kWh\n" + "".join(lines), UTC)
    assert rows == build_rows("export", START, 60, [2] * 9 + [None] + [2] * 14)


def test_sparse_channel_needs_a_policy(tmp_path):
    text = build_series("Import kW,Export kW", ["3,1", "3,", "3,", "3,1"])
    with pytest.raises(InputError, match=r"2 of 4 intervals.*--missing-channel"):
        import_csv(tmp_path, text, UTC)
    for policy, load in (("zero", 3), ("gap", None)):
        rows = import_csv(tmp_path, text, f"{UTC} --missing-channel {policy}")
        assert rows == build_rows("export", START, 60, [2, load, load, 2])


@pytest.mark.parametrize(
    ("header", "totals"),
    [
        ("kWh", [7000, 7001, 7003]),
        ("Zählerstand (kWh)", [0, 2]),
        ("reading", range(72)),
        ("Wh", np.cumsum([1, 0, 3] * 8)),
        ("Energy (kWh)", np.tile(np.cumsum([1, 2, 3] * 8), 3)),
    ],
)
@pytest.mark.parametrize("direction", [1, -1])
def test_register_totals_need_the_flag(tmp_path, header, totals, direction):
    first, *lines = build_series(header, totals).splitlines()
    text = "\n".join([first, *lines[::direction]])
    with pytest.raises(InputError, match="--register-totals"):
        import_csv(tmp_path, text, UTC)
    assert len(import_csv(tmp_path, text, f"{UTC} --interval-values")) == len(totals)


def test_register_resets_and_dropouts_are_gaps(tmp_path):
    text = build_series("kWh", [500, 501, 0, 0, 504, 506, 1, 4, "", "", "", 9, 9], 30)
    expected = [2, None, None, None, 4, None, 6, None, None, None, None, 0]
    rows = import_csv(tmp_path, text, f"{UTC} --register-totals")
    assert rows == build_rows("export", START, 30, expected)


def test_import_and_export_registers_are_netted(tmp_path):
    text = build_series("1.8.0 (kWh),2.8.0 (kWh)", ["900,40", "901,40", "901,42"], 15)
    rows = import_csv(tmp_path, text, f"{UTC} --register-totals")
    assert rows == build_rows("export", START, 15, [4, -8])


@pytest.mark.parametrize("export_kw", [1, 5])
def test_a_net_register_needs_the_flag_and_keeps_its_exports(tmp_path, export_kw):
    loads = ([2] * 16 + [-export_kw] * 8) * 3
    totals = 5000 + np.cumsum([0, *loads])
    with pytest.raises(InputError, match="--register-totals"):
        import_csv(tmp_path, build_series("kWh", totals), UTC)
    rows = import_csv(tmp_path, build_series("kWh", [*totals, 0, 3]), f"{UTC} --register-totals")
    assert rows == build_rows("export", START, 60, [*loads, None, 3])


def test_a_nearly_constant_load_is_no_net_register(tmp_path):
    loads = np.random.default_rng(0).normal(5000, 1, 500)
    assert len(import_csv(tmp_path, build_series("kWh", loads), UTC)) == 500


def test_a_constant_number_beside_a_load_is_no_meter(tmp_path):
    text = build_series("Ref,Amount", [f"44120,{index * 7 % 20}" for index in range(20)])
    with pytest.raises(InputError, match="--value-column"):
        import_csv(tmp_path, text, UTC)


def test_end_labels_in_a_compound_header_or_a_title(tmp_path):
    text = build_series("kW", [1, 2])
    with pytest.raises(InputError, match="--interval-label"):
        import_csv(tmp_path, f"Timestamps mark the end of each interval\n{text}", UTC)
    rows = import_csv(tmp_path, f"Billing period end: 2024-02-29\n{text}", UTC)
    assert rows == build_rows("export", START, 60, [1, 2])
    rows = import_csv(tmp_path, text.replace("time", "Endzeitpunkt"), f"{UTC} --overwrite")
    assert rows == build_rows("export", "2024-02-19T23:00Z", 60, [1, 2])
