"""An import gives the true loads, or refuses an ambiguous file with the flag that gives them."""

import numpy as np
import pyarrow.parquet as parquet
import pytest

from meshfl.errors import InputError
from tests.readings.exports import UTC, run_import_in_kilowatts
from tests.readings.named_exports import TIMES, generate_cases
from tests.readings.test_import_evidence import (
    build_hours,
    build_table,
    import_loads,
    import_tables,
)

CASES = {case.describe_files(): case for seed in range(2) for case in generate_cases(seed)}


def check_import(directory, case, flags):
    paths = [directory / f"{index}.csv" for index in range(len(case.files))]
    for path, text in zip(paths, case.files, strict=True):
        path.write_text(text, "utf-8")
    run_import_in_kilowatts(
        *paths, "--output", directory / "fleet", "--overwrite", *UTC.split(), *flags
    )
    table = parquet.read_table(directory / "fleet/readings.parquet")
    device_ids = np.array(table["device_id"].to_pylist())
    assert set(device_ids) == set(case.expected)
    for device_id, expected in case.expected.items():
        rows = table.filter(device_ids == device_id)
        np.testing.assert_array_equal(rows["timestamp"].to_numpy(), TIMES)
        np.testing.assert_allclose(rows["load_kw"].to_numpy(), expected, atol=1e-9)


@pytest.mark.parametrize("case", CASES.values(), ids=list(CASES))
def test_an_import_is_correct_or_names_the_flag(tmp_path, case):
    if case.flags:
        with pytest.raises(InputError, match=case.flags[0]):
            check_import(tmp_path, case, ())
    check_import(tmp_path, case, case.flags)


@pytest.mark.parametrize("flag", ["--value-column", "--subtract-column", "--ignore-column"])
def test_a_flag_must_name_a_column_of_every_file(tmp_path, flag):
    texts = [
        build_hours(f"Meter,Import ({unit}),Export ({unit})", [f"{meter},3,1"])
        for meter, unit in (("a", "kW"), ("b", "W"))
    ]
    with pytest.raises(InputError, match=f"no column 'Export .*{flag}"):
        import_tables(tmp_path, texts, f"{flag} 'Export (kW)'")


def test_a_channel_column_must_be_in_every_file(tmp_path):
    texts = [build_hours("Meter,Team,kW", ["a,Import,3"]), build_hours("Meter,kW", ["b,3"])]
    with pytest.raises(InputError, match=r"no column 'Team'.*--channel-column"):
        import_tables(tmp_path, texts, "--channel-column Team")


def test_a_subtracted_column_does_not_drop_a_file_of_net_load(tmp_path):
    texts = [
        build_table("Meter,load_kw", [(-60, "a,2")]),
        build_hours("Meter,Delivered (kW),Received (kW)", ["a,3,1"] * 9),
    ]
    with pytest.raises(InputError, match="no column 'Received"):
        import_tables(tmp_path, texts, "--subtract-column 'Received (kW)'")


def test_the_advised_header_joins_a_file_of_import_and_one_of_export(tmp_path):
    load, export = (
        build_hours("Meter,kWh", ["a,3"] * 3),
        build_hours("Meter,Export kWh", ["a,1"] * 3),
    )
    with pytest.raises(InputError, match="add 'Import' to the header"):
        import_tables(tmp_path, [load, export])
    assert import_tables(tmp_path, [load.replace("kWh", "Import kWh"), export]) == [2] * 3


@pytest.mark.parametrize(
    ("header", "row", "flags", "message"),
    [
        ("F", "b,3", "--value-column F --value-column G", "no column 'G'"),
        ("F,H", "b,3,1", "--value-column F --subtract-column G", "no column 'G'"),
        ("F", "a,3", "--value-column F --subtract-column G", "no column 'G'"),
        ("G", "a,3", "--value-column F --subtract-column G", "no column 'F'"),
        ("G", "b,3", "--value-column F", "no column 'F'"),
        ("H,G", "b,3,1", "--value-column F --subtract-column G", "no column 'F'"),
        ("H", "b,3", "--subtract-column G --direction import", "no column 'G'"),
    ],
)
def test_no_other_column_replaces_an_absent_one(tmp_path, header, row, flags, message):
    texts = [build_hours("Meter,F,G", ["a,3,1"]), build_table(f"Meter,{header}", [(60, row)])]
    with pytest.raises(InputError, match=message):
        import_tables(tmp_path, texts, flags)


def import_totals(directory, seconds, totals):
    rows = (
        f"{1_708_387_200 + second:.2f},{total:.1f}\n"
        for second, total in zip(seconds, totals, strict=True)
    )
    return import_loads(directory, "time,Wh\n" + "".join(rows), "--register-totals")


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("interval_seconds", [0.7, 1, 1.01, 1.5, 10])
def test_rounded_times_do_not_change_the_load_of_a_register(tmp_path, interval_seconds, order):
    jitter = np.random.default_rng(0).integers(-2, 3, 200) / 100
    seconds = (0.5 + interval_seconds * np.arange(200) + jitter)[::order]
    loads = import_totals(tmp_path, seconds, 100_000 + 10 * seconds)
    assert len(loads) > 100
    np.testing.assert_allclose(loads, 36)


@pytest.mark.parametrize("index", [0, 1, 20, 38])
def test_a_faulty_total_does_not_spread_between_rounded_times(tmp_path, index):
    seconds = 0.3 + np.arange(40)
    totals = 100_000 + 10 * seconds
    totals[index] = 0
    loads = import_totals(tmp_path, seconds, totals)
    assert len(loads) == (37 if index else 38)
    np.testing.assert_allclose(loads, 36)


def test_a_subtracted_column_is_refused_below_an_import_title(tmp_path):
    load = "Import (kW)\n" + build_hours("Meter,Value", ["a,3"])
    export = "Export (kW)\n" + build_hours("Meter,Value", ["b,1"])
    with pytest.raises(InputError, match="add 'Export'"):
        import_tables(tmp_path, [load, export], "--subtract-column Value")
    assert import_tables(tmp_path, [load, export.replace("Value", "Export Value")]) == [3, -1]


def test_a_file_of_only_consumption_needs_no_subtracted_column(tmp_path):
    solar = build_hours("Meter,Consumption (kW),Production", ["a,5,2"])
    plain = build_hours("Meter,Consumption (kW)", ["b,4"])
    flags = "--subtract-column Production --unit kW"
    assert import_tables(tmp_path, [solar, plain], flags) == [3, 4]
    with pytest.raises(InputError, match="no column 'Production'"):
        import_tables(tmp_path, [plain], flags)
    roofs = [build_hours("Meter,Consumption (kW),Roof", [f"b,5,{cell}"]) for cell in ("2", "2E+00")]
    for other in (*roofs, plain.replace("Consumption", "Value")):
        with pytest.raises(InputError, match="no column 'Production'"):
            import_tables(tmp_path, [solar, other], flags)


@pytest.mark.parametrize(
    ("header", "import_mark", "export_mark"),
    [
        ("IsExport", "false", "true"),
        ("Fwd/Rev", "Fwd", "Rev"),
        ("Import/Export", "I", "E"),
        ("Richtung", "I", "E"),
    ],
)
def test_a_constant_export_mark_needs_a_flag(tmp_path, header, import_mark, export_mark):
    load = build_hours(f"Meter,{header},kW", [f"a,{import_mark},2"])
    export = build_hours(f"Meter,{header},kW", [f"b,{export_mark},3"])
    with pytest.raises(InputError, match="--subtract-channel"):
        import_tables(tmp_path, [load, export])
    flags = f"--channel-column {header} --subtract-channel {export_mark}"
    assert import_tables(tmp_path, [load, export], flags) == [2, -3]


def test_a_channel_column_hides_no_direction(tmp_path):
    rows = [(0, "a,1,Import,2"), (0, "b,1,Export,3")]
    text = build_table("Meter,Channel,Direction,kW", rows)
    for flags in ("", "--add-channel 1"):
        assert import_loads(tmp_path, text, flags) == [2, -3]
    with pytest.raises(InputError, match="--channel-column Channel --channel-column Direction"):
        import_loads(tmp_path, text, "--channel-column Channel --add-channel 1")
    contradicting = text.replace(",1,", ",Consumption,")
    with pytest.raises(InputError, match=r"'Consumption / Export'.*--subtract-channel"):
        import_loads(tmp_path, contradicting)
    assert import_loads(tmp_path, contradicting, "--subtract-channel Export") == [2, -3]
    assert import_loads(tmp_path, contradicting, "--add-channel Export") == [2, 3]
    assert import_loads(tmp_path, text.replace("Export", "Import")) == [2, 3]
    assert import_loads(tmp_path, build_hours("Meter,Wind direction,kW", ["a,E,2"])) == [2]


def test_a_numeric_direction_code_needs_a_channel_flag(tmp_path):
    text = build_table("Meter,Import/Export,kW", [(0, "a,1,2"), (0, "b,2,3")])
    with pytest.raises(InputError, match="--subtract-channel"):
        import_loads(tmp_path, text, "--channel-column Import/Export")


@pytest.mark.parametrize("import_code", ["I", "Import"])
def test_an_unknown_direction_code_needs_a_flag(tmp_path, import_code):
    text = build_table("Meter,Direction,kW", [(0, f"a,{import_code},2"), (0, "b,E,3")])
    with pytest.raises(InputError, match="--subtract-channel"):
        import_loads(tmp_path, text)
    with pytest.raises(InputError, match="--subtract-channel"):
        import_loads(
            tmp_path, text.replace("Direction", "Messrichtung"), "--channel-column Messrichtung"
        )
    assert import_loads(tmp_path, text, "--subtract-channel E") == [2, -3]
    assert import_loads(tmp_path, text, f"--add-channel E --add-channel {import_code}") == [2, 3]


@pytest.mark.parametrize("codes", [("Import", "Export"), ("+A", "-A"), ("E1", "B1")])
def test_known_direction_codes_and_other_quantities_need_no_flag(tmp_path, codes):
    rows = [(0, f"a,{codes[0]},kW,5"), (0, f"a,{codes[1]},kW,3"), (0, "a,Lag,kvar,9")]
    assert import_loads(tmp_path, build_table("Meter,Direction,Unit,Value", rows)) == [2]
