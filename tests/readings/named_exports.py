"""Generates exports with realistic names and units in every layout, each with its true kW."""

import random
from itertools import product
from typing import NamedTuple

import numpy as np

START = np.datetime64("2024-02-20T00:00")
ROW_COUNT = 96
TIMES = [START + 15 * index for index in range(ROW_COUNT)]
FIRST, SECOND, THIRD = np.random.default_rng(0).integers(10, 900, (3, ROW_COUNT)) / 10
# The kW of a value of 1 in a row of 15 minutes.
FACTORS = {"kW": 1, "W": 1e-3, "MW": 1e3, "kWh": 4, "Wh": 4e-3, "MWh": 4e3}
SPELLINGS = FACTORS | {"K Wh": 4, "kWh/15min": 4, "kWh/15m": 4, "kWh/Viertelstunde": 4, "kWh/hr": 1}
LOADS = ["Load", "Active power", "Verbrauch", "Electricity consumption", "Net load"]
PAIRS = [
    ("Import", "Export"),
    ("Electricity import", "Electricity export"),
    ("Consumption", "Solar export"),
    ("Consumption", "Surplus export"),
    ("Import from the grid", "Export to the grid"),
    ("Bezug", "Rücklieferung"),
    ("Afname Actief", "Injectie Actief"),
    ("OBIS 1.29.0", "OBIS 2.29.0"),
    ("Bezug vom Netz", "Einspeisung ins Netz"),
    ("Energy +A", "Energy -A"),
]
UNKNOWN_PAIRS = [
    ("Import meter", "Export meter"),
    ("Lastgang Bezug", "Lastgang Einspeisung"),
    ("Main import", "Main export"),
    ("3-phase +A", "3-phase -A"),
    ("Delivered", "Received"),
]
GENERATION_PAIRS = [("Consumption", "Production"), ("Verbrauch", "Erzeugung")]
AMBIGUOUS_OUTFLOWS = ["Net export", "Export limit", "Solar generation", "Received", "Roof export"]
AMBIGUOUS_TYPES = [
    ("Kind", "Delivered", "Received"),
    ("Name", "Import North", "Export North"),
    ("Code", "I", "E"),
    ("Code", "E1", "B1"),
    ("Type", "AI", "AE"),
    ("Fwd/Rev", "Import", "Export"),
    ("Fwd/Rev", "Fwd", "Rev"),
    ("Version", "Import", "Export"),
    ("Register name", "Consumption", "Export Wirkenergie LG"),
    ("Notes", "Consumption", "Export Wirkenergie LG"),
    ("IsExport", "false", "true"),
]
METER_PAIRS = [("Feeder-A", "Feeder-B"), ("x1", "x2"), ("1001", "1002"), ("Exp 1", "Exp 2")]
PARTS = [
    ("Phase-A", "Phase-B", "Phase-C"),
    ("Phase A", "Phase B", "Phase C"),
    ("Import L1", "Import L2", "Import L3"),
]
UNIT_TITLES = [
    *("Unit: {}", "Unit of measure: {}", "Values in {}", "Alle Werte in {}"),
    *(
        "Lastgang in {}",
        "Load profile ({})",
        "Consumption ({})",
    ),
]
UNIT_LABELS = ["", "Unit", "Unit of measure", "Einheiten", "Engineering units"]
# These do not describe the values, which are in kW.
IRRELEVANT_TITLES = [
    *("Address;12 W Main St", "Customer;BMW", "Data export", "Multiplier: 1"),
]
AMBIGUOUS_TITLES = [
    ("Rated power;2 MW", "kW"),
    ("Acme 12 load report (kWh)", "kWh"),
    (f"Total (kWh);{FIRST.sum() / 4:.0f}", "kW"),
    ("Peak demand (MW)\n0.063", "kW"),
    ("Peak demand;89 MW", "MW"),
    ("Total consumption (kWh)\n4200", "kW"),
    (f"Total (kWh);{FIRST.sum():.0f}", "kWh"),
    (f"Total;{FIRST.sum() / 1000:.3f} kWh", "Wh"),
    ("Jahresverbrauch:;35000;kWh", "kWh"),
    ("Rated power;2;Unit;MW", "kW"),
    ("Base load;2;Unit;MW", "kW"),
    ("Average load (MW)\nAcme;0.04", "kW"),
    ("0.5;Average load (MW)", "kW"),
    ("Peak demand (MW)\n\n0.063", "kW"),
    ("Contract no;123;MW", "MW"),
    ("Contract: 6 kW", "kW"),
    ("Price;0.30 EUR/kWh", "kW"),
    ("Meter;7;Unit;Wh", "Wh"),
]
SCALE_TITLES = [
    *("Unit: kW\nMultiplier: 1000", "Unit: kW\nValues in thousands", "Unit: 1,000 kW"),
    *("Unit of measure: 1000 kW", "Values in 1000 kW", "Values in thousands of kW"),
]
MULTIPLIERS = [
    *("(1 000 kW)", "(kW 1000)", "in Tsd. kW"),
    *("(1000 kW)", "(in 1000 kW)", "('000 kW)", "(\u00d71000 kW)", "(kW) x1000", "(thousand kW)"),
    *("in 1,000 kW", "(kW, thousands)", "(10^3 kW)", "x1000 (kW)", "(kW '000)", "1000 kW"),
]
IRRELEVANT_TEXTS = [
    ("Address", "12 W Main St", "3 Solar Street"),
    ("Postcode", "E1 6AN", "B1 1AA"),
    ("Status", "Estimated", "Actual"),
    ("Source", "CSV export", "CSV export"),
    ("Feeder", "North-B", "North-A"),
    ("Key", "9f1e3c2a-41e3-4ae0-b1e5", "1ESY1160X12345"),
]
RESEMBLING_TEXTS = [
    ("Tariff", "Flat", "Solar"),
    ("Customer name", "Wine Importers Ltd", "Acme Exports Ltd"),
    ("Description", "Office", "Production hall"),
    ("Status", "Estimated", "Received"),
    ("Firmware", "1.8.0", "2.8.0"),
]


class Case(NamedTuple):
    files: list[str]
    expected: dict[str, np.ndarray]
    # The flags that resolve an ambiguous case. Without them, a refusal must name the first.
    flags: tuple[str, ...] = ()

    def describe_files(self):
        heads = (text.partition(f"{TIMES[1]}")[0][:160] for text in self.files)
        return " ".join([*heads, *self.flags]).replace(f"{START};", "").replace("\n", "|")


def format_table(header, *series):
    """Return one row per time and entry of `series`, whose cells are texts or arrays."""
    lines = [f"Timestamp;{header}"]
    for (index, time), cells in product(enumerate(TIMES), series):
        texts = (cell if isinstance(cell, str) else f"{cell[index]:g}" for cell in cells)
        lines.append(";".join([str(time), *texts]))
    return "\n".join(lines) + "\n"


def format_columns(values, unit, meter="a"):
    header = ";".join(f"{name} ({unit})" for name in values)
    return format_table(f"Meter;{header}", (meter, *values.values()))


def format_unit_row(values, unit):
    text = format_table(";".join(["Meter", *values]), ("a", *values.values()))
    return text.replace("\n", "\n;" + f";{unit}" * len(values) + "\n", 1)


def format_titled(values, unit):
    return f"Unit: {unit}\n" + format_table(";".join(["Meter", *values]), ("a", *values.values()))


def format_channels(values, unit, header="Channel"):
    return format_table(f"Meter;{header};Value ({unit})", *(("a", *row) for row in values.items()))


def format_days(values, unit):
    header = ["Meter", "Channel", "Unit", "Date", *(str(time)[-5:] for time in TIMES)]
    rows = (["a", name, unit, "2024-02-20", *map(str, cells)] for name, cells in values.items())
    return "".join(";".join(row) + "\n" for row in (header, *rows))


COLUMN_LAYOUTS = [format_columns, format_unit_row, format_titled]
CHANNEL_LAYOUTS = [format_channels, format_days]
LAYOUTS = [*COLUMN_LAYOUTS, *CHANNEL_LAYOUTS]
UNITLESS_TABLE = format_table("Meter;Value", ("a", FIRST))


def generate_direction_cases(choose_unit):
    for (inflow, outflow), layout in product(PAIRS, LAYOUTS):
        unit, factor = choose_unit()
        yield Case(
            [layout({inflow: FIRST, outflow: SECOND}, unit)], {"a": (FIRST - SECOND) * factor}
        )
    for inflow, outflow in PAIRS:
        text = format_channels({inflow: FIRST, outflow: SECOND}, "kW", "Text")
        yield Case([text], {"a": FIRST - SECOND}, ("--channel-column", "Text"))
    for inflow, outflow in PAIRS:
        unit, factor = choose_unit()
        files = [format_columns({inflow: FIRST}, unit), format_columns({outflow: SECOND}, unit)]
        yield Case(files, {"a": (FIRST - SECOND) * factor})
        yield Case(files[1:], {"a": -SECOND * factor})
        text = format_table(f"Meter;Type;{unit}", ("a", inflow, FIRST), ("b", outflow, SECOND))
        yield Case([text], {"a": FIRST * factor, "b": -SECOND * factor})
    for names, layout in product(PARTS, CHANNEL_LAYOUTS):
        unit, factor = choose_unit()
        for first in (FIRST, SECOND + THIRD):
            text = layout(dict(zip(names, (first, SECOND, THIRD), strict=True)), unit)
            yield Case([text], {"a": (first + SECOND + THIRD) * factor})
    for name in ("Load 2.5.2025", "12-A"):
        yield Case(
            [format_columns({name: FIRST}, "kW")], {"a": FIRST}, ("--value-column", f"{name} (kW)")
        )


def generate_ambiguous_direction_cases(choose_unit):
    for name, sign in product(
        [
            *AMBIGUOUS_OUTFLOWS,
            "Export from grid",
            "Import to the grid",
            "Einspeisung vom Netz",
            "GG",
            "Gen",
            "P-",
            "Load-A",
            "Production",
            "Three-phase A-",
            "Lastgang Export",
            "Meter export",
        ],
        (1, -1),
    ):
        unit, factor = choose_unit()
        flags = "--value-column" if sign > 0 else "--subtract-column", f"{name} ({unit})"
        yield Case([format_columns({name: FIRST}, unit)], {"a": sign * FIRST * factor}, flags)
    for name in AMBIGUOUS_OUTFLOWS:
        unit, factor = choose_unit()
        values = {"Grid import": FIRST, name: SECOND}
        for verb, loads in (("subtract", (FIRST - SECOND) * factor), ("ignore", FIRST * factor)):
            for layout in CHANNEL_LAYOUTS:
                yield Case([layout(values, unit)], {"a": loads}, (f"--{verb}-channel", name))
        files = [format_columns(values, unit)]
        expected = {"a": (FIRST - SECOND) * factor}
        yield Case(files, expected, ("--subtract-column", f"{name} ({unit})"))
        expected = {"a": FIRST * factor}
        yield Case(files, expected, ("--value-column", f"Grid import ({unit})"))
        text = format_table("Meter;Type;kW", ("a", "Consumption", FIRST), ("c", name, SECOND))
        for flag, sign in (("--ignore-column", 1), ("--channel-column", -1)):
            flags = (flag, "Type", *(("--subtract-channel", name) if sign < 0 else ()))
            yield Case([text], {"a": FIRST, "c": sign * SECOND}, flags)
    for inflow, outflow in [*GENERATION_PAIRS, *UNKNOWN_PAIRS]:
        values, expected = {inflow: FIRST, outflow: SECOND}, {"a": FIRST - SECOND}
        for layout in COLUMN_LAYOUTS:
            suffix = "" if layout is format_titled else " (kW)"
            flags = "--subtract-column", outflow + suffix, "--value-column", inflow + suffix
            yield Case([layout(values, "kW")], expected, flags)
        for layout in CHANNEL_LAYOUTS:
            yield Case([layout(values, "kW")], expected, ("--subtract-channel", outflow))
    for inflow, name, cells in [
        ("Consumption", "PV", "6.6"),
        ("Consumption", "PV export", "6.6"),
        ("Verbrauch gesamt", "Verbrauch Produktion", SECOND),
        ("Total consumption", "Production consumption", SECOND),
    ]:
        text = format_columns({inflow: FIRST, name: cells}, "kW")
        yield Case([text], {"a": FIRST}, ("--value-column", f"{inflow} (kW)"))
    for flag, sign in (("--value-column", 1), ("--subtract-column", -1)):
        text = format_table("Meter;Import/Export", ("a", FIRST - SECOND))
        yield Case([text], {"a": sign * (FIRST - SECOND)}, (flag, "Import/Export"))
    for header, inflow, outflow in AMBIGUOUS_TYPES:
        text = format_table(f"Meter;{header};kW", ("a", inflow, FIRST), ("b", outflow, SECOND))
        flags = "--channel-column", header, "--subtract-channel", outflow
        yield Case([text], {"a": FIRST, "b": -SECOND}, flags)
    for name in ("PV", "Export meter"):
        text = format_titled({"Consumption": FIRST, name: "1.5"}, "kW")
        yield Case([text], {"a": FIRST}, ("--value-column", "Consumption"))
    text = format_table("Meter;Load kW;Export kW", ("a", FIRST, SECOND))
    yield Case([text], {"a": FIRST}, ("--value-column", "Load kW"))
    yield Case([text], {"a": FIRST - SECOND}, ("--subtract-column", "Export kW"))
    files = [format_table("Meter;kWh", ("a", FIRST)), format_columns({"Export": SECOND}, "kWh")]
    yield Case(files, {"a": 4 * FIRST}, ("--missing-channel", "gap"))
    for title in ("Active export (kW)", "Einspeisung", "Direction;Export", "Net export"):
        yield Case([f"{title}\n{UNITLESS_TABLE}"], {"a": -FIRST}, ("--subtract-column", "Value"))


def generate_unit_cases(choose_unit):
    for name, layout in product(LOADS, LAYOUTS):
        unit, factor = choose_unit()
        yield Case([layout({name: FIRST}, unit)], {"a": FIRST * factor})
    for unit, factor in SPELLINGS.items():
        yield Case([format_columns({"Load": FIRST}, unit)], {"a": FIRST * factor})
    wide_table = format_table("F1;F2", (FIRST, SECOND))
    for title, (unit, factor) in product(UNIT_TITLES, FACTORS.items()):
        expected = {"F1": FIRST * factor, "F2": SECOND * factor}
        yield Case([f"{title.format(unit)}\n{wide_table}"], expected)
    for label in UNIT_LABELS:
        yield Case([f"{label};kW;MW\n{wide_table}"], {"F1": FIRST, "F2": 1000 * SECOND})
        text = format_table("Meter;P;CH2;CH3", ("a", FIRST, SECOND, THIRD))
        yield Case([f"{label};;kW;kvar;V\n{text}"], {"a": FIRST})
    for header in ("Unit", "Measure", "Dimension", "Einh.", "U.M."):
        text = format_table(f"Meter;{header};Value", ("a", "kW", FIRST), ("b", "MW", SECOND))
        yield Case([text], {"a": FIRST, "b": 1000 * SECOND})
    for title, unit in AMBIGUOUS_TITLES:
        yield Case([f"{title}\n{UNITLESS_TABLE}"], {"a": FIRST * FACTORS[unit]}, ("--unit", unit))
    totals = f"Total import (kWh);{FIRST.sum():.1f}\nTotal export (kWh);{SECOND.sum():.1f}\n"
    for title in SCALE_TITLES:
        flags = "--scale", "1000", "--unit", "kW"
        yield Case([f"{title}\n{UNITLESS_TABLE}"], {"a": 1000 * FIRST}, flags)
    text = totals + format_table("Meter;Import;Export", ("a", FIRST, SECOND))
    yield Case([text], {"a": 4 * (FIRST - SECOND)}, ("--unit", "kWh", "--direction", "import"))
    for suffix in MULTIPLIERS:
        text = format_table(f"Meter;Load {suffix}", ("a", FIRST))
        yield Case(
            [text],
            {"a": 1000 * FIRST},
            ("--scale", "1000", "--unit", "kW", "--direction", "import"),
        )
    for channel in ("P1_W", "Main meter W"):
        text = format_table("Meter;Channel;Value", ("a", channel, FIRST))
        yield Case([text], {"a": FIRST / 1000}, ("--unit", "W", "--add-channel", channel))
    for unit, minutes in product(("kWh/30mins", "kWh/hh", "kWh per half hour"), (15, 30)):
        flags = "--interval-minutes", str(minutes)
        yield Case([format_columns({"Energy": FIRST}, unit)], {"a": FIRST * 60 / minutes}, flags)


def generate_irrelevant_text_cases():
    for (first, second), suffix in product(METER_PAIRS, ("", " kW", " (kW)")):
        text = format_table(f"{first}{suffix};{second}{suffix}", (FIRST, SECOND))
        yield Case([text], {first: FIRST, second: SECOND})
    for title in IRRELEVANT_TITLES:
        yield Case([f"{title}\n{UNITLESS_TABLE}"], {"a": FIRST})
    for header, first, second in IRRELEVANT_TEXTS:
        text = format_table(f"Meter;{header};Value", ("a", first, FIRST), ("b", second, SECOND))
        yield Case([text], {"a": FIRST, "b": SECOND})
    for header, first, second in RESEMBLING_TEXTS:
        text = format_table(f"Meter;{header};Value", ("a", first, FIRST), ("b", second, SECOND))
        yield Case([text], {"a": FIRST, "b": SECOND}, ("--ignore-column", header))


def generate_cases(seed):
    generator = random.Random(seed)

    def choose_unit():
        return generator.choice(list(FACTORS.items()))

    yield from generate_direction_cases(choose_unit)
    yield from generate_ambiguous_direction_cases(choose_unit)
    yield from generate_unit_cases(choose_unit)
    yield from generate_irrelevant_text_cases()
