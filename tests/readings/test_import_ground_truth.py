"""An import gives the true loads, or refuses an ambiguous file with the flag that gives them."""

import numpy as np
import pyarrow.parquet as parquet
import pytest

from meshfl.errors import InputError
from tests.readings.exports import UTC, run_import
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
    run_import(*paths, "--output", directory / "fleet", "--overwrite", *UTC.split(), *flags)
    table = parquet.read_table(directory / "fleet/readings.parquet")
    device_ids = np.array(table["device_id"].to_pylist())
    assert set(device_ids) == set(case.expected)
    for device_id, expected in case.expected.items():
        rows = table.filter(device_ids == device_id)
        np.testing.assert_array_equal(rows["timestamp"].to_numpy(), TIMES)
        np.testing.assert_allclose(rows["load_kw"].to_numpy(), expected, atol=1e-9)


@pytest.mark.parametrize("case", CASES.values(), ids=list(CASES))
def test_an_import_is_correct_or_names_the_flag(tmp_path, case):
    refusal = None
    try:
        check_import(tmp_path, case, ())
    except InputError as error:
        refusal = str(error)
    if refusal:
        assert case.flags, f"an unambiguous file was refused: {refusal}"
        assert case.flags[0] in refusal
    if case.flags:
        check_import(tmp_path, case, case.flags)


@pytest.mark.parametrize(
    "flag", ["--value-column", "--subtract-column", "--ignore-column", "--channel-column"]
)
def test_a_flag_must_name_a_column_of_some_file(tmp_path, flag):
    texts = [build_hours("Meter,kW", [f"{meter},1"]) for meter in "ab"]
    with pytest.raises(InputError, match="no column 'Typo'"):
        import_tables(tmp_path, texts, f"{flag} Typo")


@pytest.mark.parametrize(
    ("header", "row", "flags", "message"),
    [
        ("F", "b,3", "--value-column F --value-column G", "no column 'G'"),
        ("F,H", "b,3,1", "--value-column F --subtract-column G", "no column 'G'"),
        ("F", "a,3", "--value-column F --subtract-column G", "--missing-channel"),
        ("G", "a,3", "--value-column F --subtract-column G", "--missing-channel"),
        ("G", "b,3", "--value-column F", "no column 'F'"),
        ("H,G", "b,3,1", "--value-column F --subtract-column G", "no column 'F'"),
        ("H", "b,3", "--subtract-column G", "no column 'G'"),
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


@pytest.mark.parametrize(
    ("title", "cell", "expected"),
    [
        ("Rated power;2 MW", "Flat", "an amount in MW was not taken as the unit"),
        ("Data export", "Flat", "'Data export' was not taken as a direction"),
        ("", "Solar", "'Solar' was not taken as a direction"),
    ],
)
def test_text_that_is_not_applied_is_reported(tmp_path, title, cell, expected):
    (tmp_path / "a.csv").write_text(f"{title}\n" + build_hours("Tariff,Value", [f"{cell},2"]))
    assert expected in run_import(tmp_path / "a.csv", "-o", tmp_path / "fleet", *UTC.split())


@pytest.mark.xfail(strict=True, reason="No flag negates a table with one column per meter")
def test_an_export_title_applies_to_columns_of_meters(tmp_path):
    text = "Active export (kW)\n" + build_hours("F1,F2", ["2,3"])
    assert import_loads(tmp_path, text) == [-2, -3]


@pytest.mark.xfail(strict=True, reason="A total that is not the values' sum gives only a finding")
def test_a_total_of_another_period_needs_the_unit(tmp_path):
    text = "Total (kWh);3500\n" + build_table("Value", [(0, 2), (15, 1), (30, 3)])
    with pytest.raises(InputError, match="--unit"):
        import_loads(tmp_path, text)


@pytest.mark.xfail(strict=True, reason="A meter's only channel is added if its name is unknown")
def test_an_unknown_direction_code_needs_a_flag(tmp_path):
    text = build_table("Meter,Direction,kW", [(0, "a,I,2"), (0, "b,E,3")])
    with pytest.raises(InputError, match="--subtract-channel"):
        import_loads(tmp_path, text)
