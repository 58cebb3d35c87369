"""Text that only resembles a direction or a unit never changes a load without a flag."""

import numpy as np
import pytest

from meshfl.errors import InputError
from tests.readings.exports import UTC, run_import
from tests.readings.test_import_evidence import (
    build_hours,
    build_quarters,
    build_table,
    import_loads,
    import_tables,
)

REGISTER_FLAGS = "--register-totals --max-load-kw 100"


@pytest.mark.parametrize(
    ("header", "rows", "flags", "expected"),
    [
        ("Net export (kW)", ["2"], "--subtract-column 'Net export (kW)'", [-2]),
        ("Net generation", ["2"], "--subtract-column 'Net generation'", [-2]),
        ("Teruglevering aan net", ["2"], "--subtract-column 'Teruglevering aan net'", [-2]),
        ("Export/Import", ["2"], "--value-column Export/Import", [2]),
        ("Export 1,Export 2", ["2,3"], "--meter-columns", [2, 3]),
        ("Channel,kW", ["Net export,2"], "--subtract-channel 'Net export'", [-2]),
        ("Channel,kW", ["Feeder B2,2"], "--add-channel 'Feeder B2'", [2]),
        ("Channel,kW", ["Production,2"], "--add-channel Production", [2]),
        ("Channel,kW", ["Import,5", "Export limit,2"], "--ignore-channel 'Export limit'", [5]),
        ("Channel,kW", ["Grid import,5", "Solar,2"], "--ignore-channel Solar", [5]),
        ("Channel,kW", ["Import,2", "Peak demand,5"], "--ignore-channel 'Peak demand'", [2]),
        ("Import rate,Export rate", ["5,2.5"], "--value-column 'Import rate'", [5]),
        ("Injection hours", ["2.5"], "--value-column 'Injection hours'", [2.5]),
        ("Meter,Text,Value", ["a,Channel 1 MW,5"], "--unit MW", [5000]),
        ("Meter,Region,Value", ["a,MW,5"], "--unit kW", [5]),
        ("Load (1000 kW)", ["5"], "--scale 1000 --unit kW --direction import", [5000]),
        ("Load (kW x 1000)", ["5"], "--unit MW --scale 1 --direction import", [5000]),
        ("OBIS,kW", ["1.29.0,5", "2.6.0,2"], "--ignore-channel 2.6.0", [5]),
        ("Import,PV capacity", ["5,2.5"], "--value-column Import", [5]),
        ("Import,Export limit", ["5,2.5"], "--value-column Import", [5]),
        ("Import,Peak export", ["5,2.5"], "--value-column Import", [5]),
        ("Import,Solar generation", ["5,2.5"], "--value-column Import", [5]),
        ("Bezug,Einspeiselimit", ["5,2.5"], "--value-column Bezug", [5]),
        ("Meter,P,Contracted power (kW)", ["a,5,9"], "--value-column P", [5]),
        ("Meter,Team,kW", ["a,Import,5", "b,Export,2"], "--ignore-column Team", [5, 2]),
        ("Meter,Team,kW", ["a,Import,5", "b,Export,2"], "--channel-column Team", [5, -2]),
        ("Meter,Kind,kW", ["a,Load,5", "b,Generation,2"], "--ignore-column Kind", [5, 2]),
        ("Meter,Plan,Value", ["a,Basic MWh plan,5"], "--unit kW", [5]),
    ],
)
def test_an_inexact_name_needs_a_flag(tmp_path, header, rows, flags, expected):
    text = build_table(header, [(0, row) for row in rows])
    with pytest.raises(InputError, match=flags.split()[0]):
        import_loads(tmp_path, text)
    assert import_loads(tmp_path, text, flags) == expected


@pytest.mark.parametrize(
    "cells",
    [("Feeder B2", "Feeder E2"), ("B1 1AA", "E1 6AN"), ("Acme Ltd", "Wine Importers")],
)
def test_a_location_or_a_customer_is_no_direction(tmp_path, cells):
    rows = [(0, f"a,{cells[0]},1"), (0, f"b,{cells[1]},5")]
    assert import_loads(tmp_path, build_table("Meter,Text,kW", rows)) == [1, 5]


def test_a_constant_column_is_not_chosen_over_a_varying_one(tmp_path):
    text = build_hours("Meter,P,Power (kW)", [f"a,{index * 7 % 20},50" for index in range(20)])
    with pytest.raises(InputError, match="--value-column"):
        import_loads(tmp_path, text)


@pytest.mark.parametrize("header", ["load_kw", "Active power (kW)"])
def test_an_export_file_is_not_subtracted_from_an_undirected_load(tmp_path, header):
    texts = [build_hours(f"Meter,{header}", ["a,3", "a,-2"])]
    texts.append(build_hours("Meter,Export kW", ["a,0", "a,2"]))
    with pytest.raises(InputError, match="--missing-channel gap"):
        import_tables(tmp_path, texts)
    assert import_tables(tmp_path, texts, "--missing-channel gap") == [3, -2]


def test_an_export_is_not_subtracted_from_an_import_that_includes_it(tmp_path):
    text = build_hours("Import,Export", ["3,0", "-2,2"])
    with pytest.raises(InputError, match=r"already include.*--ignore-column"):
        import_loads(tmp_path, text)
    assert import_loads(tmp_path, text, "--ignore-column Export") == [3, -2]
    assert import_loads(tmp_path, text, "--subtract-column Export") == [3, -4]


@pytest.mark.parametrize(
    ("title", "header", "row", "expected"),
    [
        ("", "Demand (kWh/hr)", "2", {2}),
        ("", "Demand (kWh per hour)", "2", {2}),
        ("", "Demand (kWh) per hour", "2", {2}),
        ("", "kwh_per_hour", "2", {2}),
        ("", "Energy (kWh/15 min)", "2", {8}),
        ("", "Channel,Value", "Import T1 kWh,2", {8}),
        ("", "Meter,Kind,Value", "a,Import T1 kWh,2", {8}),
        ("Contract: 6 kW\n", "Load (kW)", "2", {2}),
        ("dd.mm.yyyy,kW,MW\n", "F1,F2", "2,2", {2, 2000}),
    ],
)
def test_an_exact_unit_needs_no_flag(tmp_path, title, header, row, expected):
    assert set(import_loads(tmp_path, title + build_quarters(header, row))) == expected


@pytest.mark.parametrize(
    ("title", "header"),
    [
        ("Rated power;2;MW", "Value"),
        ("Jahresverbrauch:;35000;kWh", "Value"),
        ("Total (kWh);16", "Value"),
        ("Total (kWh);3'500", "Value"),
        ("Rated power;2 MW", "Value"),
        ("Total consumption (kWh) 13.01.2025", "Value"),
        ("Total energy (Wh) 01.2025", "Value"),
        ("Gesamtverbrauch in kWh;13.01.2025", "Value"),
        ("Total active energy (kWh) 1.29.0", "Value"),
        ("Energy is billed in MWh", "Value"),
        ("Transformer power (MW)", "Value"),
        ("Transformer 2 power (MW)", "Value"),
        ("Transformer power (kW)", "Energy"),
        ("Acme load in MW\nPower (kW)", "Value"),
        ("Annual consumption (kWh);35000;Tariff;A", "Value"),
        ("Customer;Rated power (MW)\nAcme;2", "Value"),
        ("January 2025 kWh", "Value"),
        ("Channel 1 kWh", "Value"),
        ("Gas Works load in MW", "Value"),
        ("Zone,A,W", "Value"),
        ("Max demand (MW)\n2", "Value"),
        ("Region;MW", "Value"),
        ("Power phase W", "Value"),
        ("Contracted power (kW);6", "Energy"),
    ],
)
def test_an_inexact_unit_needs_the_flag(tmp_path, title, header):
    text = f"{title}\n" + build_quarters(f"Meter,{header}", "a,2")
    with pytest.raises(InputError, match="--unit"):
        import_loads(tmp_path, text)
    assert set(import_loads(tmp_path, text, "--unit kW")) == {2}
    assert set(import_loads(tmp_path, text, "--unit kWh")) == {8}


@pytest.mark.parametrize("loads", [[3, 2], [3, -2]])
@pytest.mark.parametrize("index", [0, 5, 15])
def test_a_jump_of_a_register_is_a_gap_above_the_maximum_load(tmp_path, loads, index):
    loads = np.repeat(loads, 8)
    totals = 5000 + np.cumsum([0, *loads])
    totals[index + 1 :] += 40_000
    with pytest.raises(InputError, match=r"implies (4000.|39998) kW.*--max-load-kw"):
        import_loads(tmp_path, build_hours("kWh", totals), "--register-totals")
    actual = import_loads(tmp_path, build_hours("kWh", totals), REGISTER_FLAGS)
    assert actual == np.delete(loads, index).tolist()


def test_jumps_of_different_sizes_are_gaps_and_are_reported(tmp_path):
    totals = np.cumsum([70, 9000, *[0, 2] * 4, 300, *[0] * 8, 1e6])
    assert (
        import_loads(tmp_path, build_hours("kWh", totals), REGISTER_FLAGS) == [0, 2] * 4 + [0] * 8
    )
    arguments = (
        tmp_path / "export.csv",
        "-o",
        tmp_path / "other",
        *f"{UTC} {REGISTER_FLAGS}".split(),
    )
    assert "3 intervals in which a register jumped" in run_import(*arguments)


@pytest.mark.parametrize(
    "loads",
    [
        [1, 1, 500] * 6,
        [60] * 9 + [500, 1],
        [0] * 9 + [10, 0],
    ],
)
def test_pulses_and_coarse_steps_of_a_register_are_load(tmp_path, loads):
    totals = 5000 + np.cumsum([0, *loads])
    assert import_loads(tmp_path, build_hours("kWh", totals), "--register-totals") == loads


@pytest.mark.parametrize(
    ("changes", "max_load_kw"),
    [
        ([1] * 9 + [60, 1], 60),
        ([1] * 9 + [500, 1], 600),
        ([1] * 9 + [500, 400, 1], 600),
        ([0] * 9 + [1000, 0], 1000),
        ([1] * 9 + [40, 1], 20),
        ([1] * 9 + [9000, 9000, 1], 20),
    ],
)
def test_the_maximum_load_separates_pulses_from_jumps(tmp_path, changes, max_load_kw):
    text = build_hours("kWh", 5000 + np.cumsum([0, *changes]))
    loads = import_loads(tmp_path, text, f"--register-totals --max-load-kw {max_load_kw}")
    assert loads == [change for change in changes if change <= max_load_kw]


@pytest.mark.parametrize("peaks", [[40], [500], [500, 400], [9000, 9000]])
def test_a_peak_that_may_be_a_meter_swap_needs_the_maximum_load(tmp_path, peaks):
    text = build_hours("kWh", 5000 + np.cumsum([0, *[1] * 9, *peaks, 1]))
    with pytest.raises(InputError, match="real peak or a meter swap; pass --max-load-kw"):
        import_loads(tmp_path, text, "--register-totals")
