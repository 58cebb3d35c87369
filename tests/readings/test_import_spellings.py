"""Known readings in random orders, identifiers, dates and number formats import unchanged."""

import csv
import io
import random
from datetime import UTC, datetime

import pytest

from meshfl.errors import InputError
from tests.readings.exports import import_csv

IDENTIFIERS = [
    ["MT_001", "MT_002", "MT_003"],
    ["1234567890", "21234567890", "551234567891"],
    ["7", "17", "007"],
    ["1700000000", "1700000900", "41700000000"],
]
# The flag that each format may need.
DATE_FORMATS = {
    "%Y-%m-%d": None,
    "%d %b %Y": None,
    "%d.%m.%Y": None,
    "%d.%m.%y": "--day-first",
    "%d/%m/%y": "--day-first",
    "%m/%d/%Y": "--month-first",
    "%y-%m-%d": "--year-first",
}
NUMBER_FORMATS = "{:.0f}", "{:.3f}", "{:g}", "{:,.0f}", "{:,.2f}"
SWAP_MARKS = str.maketrans(".,", ",.")


class SpelledExport:
    """`flags` holds what an ambiguous file may ask for. An ordinary file has none."""

    def __init__(self, seed):
        self.random = generator = random.Random(seed)
        self.date_format = generator.choice(list(DATE_FORMATS))
        self.number_format = generator.choice(NUMBER_FORMATS)
        self.has_decimal_comma = generator.random() < 0.5
        self.delimiter = generator.choice(",;\t")
        self.order = generator.choice(["oldest", "newest", "random"])
        first_day = generator.choice([2, 13, 25])
        start = int(datetime(2025, 1, first_day, tzinfo=UTC).timestamp())
        self.times = range(start, start + 4 * 86400, 3600)
        self.loads = {name: self.generate_loads() for name in generator.choice(IDENTIFIERS)}
        self.flags = []
        if DATE_FORMATS[self.date_format] == "--year-first" or first_day < 13:
            self.flags += filter(None, [DATE_FORMATS[self.date_format]])
        if self.number_format in ("{:.3f}", "{:,.0f}"):
            self.flags.append(f"--decimal {'comma' if self.has_decimal_comma else 'point'}")

    def generate_loads(self):
        digit_count = 0 if ".0f" in self.number_format else 2
        stop = self.random.choice([len(self.times), self.random.randrange(55, 90)])
        return {t: round(self.random.uniform(500, 1900), digit_count) for t in self.times[:stop]}

    def format_time(self, timestamp):
        return datetime.fromtimestamp(timestamp, UTC).strftime(f"{self.date_format} %H:%M")

    def format_load(self, load):
        text = "" if load is None else self.number_format.format(load)
        return text.translate(SWAP_MARKS) if self.has_decimal_comma else text

    def build_rows(self):
        if self.random.random() < 0.5:
            return ["Time", *(f"{name} (kW)" for name in self.loads)], [
                [self.format_time(t), *(self.format_load(s.get(t)) for s in self.loads.values())]
                for t in self.times
            ]
        return ["Meter", "Time", "kW", "Remark"], [
            [name, self.format_time(t), self.format_load(load), "checked" * (t < self.times[60])]
            for name, series in self.loads.items()
            for t, load in series.items()
        ]

    def format_file(self):
        header, rows = self.build_rows()
        rows = self.random.sample(rows, len(rows)) if self.order == "random" else rows
        if self.random.random() < 0.5:
            for row in rows:
                while not row[-1]:
                    row.pop()
        output = io.StringIO()
        writer = csv.writer(output, delimiter=self.delimiter, lineterminator="\n")
        writer.writerows([header, *rows[:: -1 if self.order == "newest" else 1]])
        return output.getvalue().removesuffix(self.random.choice(["", "\n"]))


@pytest.mark.parametrize("seed", range(300))
def test_an_import_equals_the_readings_and_asks_only_for_what_is_ambiguous(tmp_path, seed):
    export, flags = SpelledExport(seed), ["--time-zone UTC"]
    text = export.format_file()
    while True:
        try:
            rows = import_csv(tmp_path, text, " ".join(flags))
            break
        except InputError as error:
            # Only a random order can leave every short row between two full ones.
            if export.order == "random" and "the missing delimiters" in str(error):
                return
            if "append a line break" in str(error) and not text.endswith("\n"):
                text += "\n"
                continue
            named = [f for f in export.flags if f.split()[0] in str(error) and f not in flags]
            assert named, error
            flags += named
    expected = {(name, t): load for name, s in export.loads.items() for t, load in s.items()}
    assert {(name, seconds): load for name, seconds, load in rows} == pytest.approx(expected)
