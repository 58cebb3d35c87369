"""Writes known loads as an export with a random layout, names, unit, gaps, channels and clock."""

import csv
import gzip
import math
import random
import zipfile
from collections import defaultdict
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import pyarrow as pa
import pyarrow.parquet as parquet
from openpyxl import Workbook

NAMES = ["BMW", "BHKW", "MW-01", "W-02", "Feeder W", "Watts Road", "Licensing Office", "007", "Süd"]
KILO_FACTORS = {"W": 1e-3, "kW": 1, "MW": 1e3, "Wh": 1e-3, "kWh": 1, "MWh": 1e3}
LAYOUTS = ["long", "meter_columns", "meter_files", "time_columns", "numbered_columns", "nem12"]
# Each function splits a net load at a local hour into the values of its channels.
CHANNELS = {
    "net": lambda load, hour: {"": load},
    "directions": lambda load, hour: {"Import": max(load, 0), "Export": max(-load, 0)},
    "signed": lambda load, hour: {"Import": max(load, 0), "Export": min(load, 0)},
    "tariffs": lambda load, hour: {"Peak" if hour == 18 else "Off-peak": load},
    "total": lambda load, hour: {"Import": load, "L1": 0.7 * load, "L2": 0.3 * load},
}


class RandomExport:
    """`loads` holds kW by meter and Unix seconds; `flags` holds the true arguments of each flag."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        choose = self.random.choice
        self.layout = LAYOUTS[seed % len(LAYOUTS)]
        self.has_day_rows = self.layout in LAYOUTS[3:]
        self.zone = ZoneInfo("Etc/GMT-10" if self.layout == "nem12" else "Europe/Zurich")
        self.start = datetime.fromisoformat(choose(["2024-03-30", "2024-10-26", "2024-01-15"]))
        self.unit = choose(list(KILO_FACTORS))
        self.is_end = choose([False, True])
        self.channels = choose(
            {"long": list(CHANNELS), "meter_files": list(CHANNELS)[:3]}.get(self.layout, ["net"])
        )
        names = self.random.sample(NAMES, choose([2, 3]))
        self.intervals = dict.fromkeys(names, choose([900, 1800, 3600]))
        if not self.has_day_rows:
            self.intervals[names[0]] = choose([900, 1800, 3600])
        self.loads = {name: self.generate_loads(name) for name in names}
        self.flags = {
            "--unit": ["--unit", self.unit],
            "--meter-columns": ["--meter-columns"],
            "--ignore-channel": ["--ignore-channel", "Import"],
            "--add-channel": ["--add-channel", "Export"],
            "--elapsed-intervals": ["--elapsed-intervals"],
        }

    def list_timestamps(self, name):
        first, last = (
            int((self.start + timedelta(days)).replace(tzinfo=self.zone).timestamp())
            for days in (0, 3)
        )
        return range(first, last, self.intervals[name])

    def generate_loads(self, name):
        gap_share, is_closed_at_night = self.random.choice([0, 0.1]), self.random.random() < 0.3
        loads = {}
        for timestamp in self.list_timestamps(name):
            hour = datetime.fromtimestamp(timestamp, self.zone).hour
            load = 40 + 15 * math.sin(timestamp / 86400 * math.tau) + 8 * self.random.random()
            # An absent row can leave no trace of which autumn hour the remaining one is in.
            if self.random.random() >= gap_share or hour in (1, 2):
                sign = -1 if 11 <= hour < 14 else not is_closed_at_night or 7 <= hour < 20
                loads[timestamp] = sign * round(load, 1)
        return loads

    def convert_loads(self, name, timestamp):
        """Return the cells of the meter's channels, which are empty in a gap."""
        hours = self.intervals[name] / 3600 if self.unit.endswith("h") else 1
        load = self.loads[name].get(timestamp)
        hour = datetime.fromtimestamp(timestamp, self.zone).hour
        return {
            channel: "" if load is None else f"{value * hours / KILO_FACTORS[self.unit]:.9f}"
            for channel, value in CHANNELS[self.channels](load or 0, hour).items()
        }

    def format_time(self, timestamp):
        return datetime.fromtimestamp(timestamp, self.zone).strftime("%Y-%m-%d %H:%M")

    def iterate_readings(self):
        has_empty_rows = self.random.random() < 0.5
        for name, interval in self.intervals.items():
            for timestamp in self.list_timestamps(name) if has_empty_rows else self.loads[name]:
                yield name, timestamp + interval * self.is_end, self.convert_loads(name, timestamp)

    def build_long(self, time_header):
        has_daily_files = self.random.random() < 0.5
        tables = defaultdict(lambda: [["Meter", time_header, "Channel", f"Value ({self.unit})"]])
        for name, label, cells in self.iterate_readings():
            time = self.format_time(label)
            rows = [[name, time, *cell] for cell in cells.items()]
            tables[time[:10] if has_daily_files else "all"] += rows
        return tables

    def build_meter_files(self, time_header):
        tables = {}
        for name, label, cells in self.iterate_readings():
            headers = [f"{channel or 'Load'}\n({self.unit})" for channel in cells]
            rows = tables.setdefault(name, [[time_header, *headers]])
            rows.append([self.format_time(label), *cells.values()])
        self.flags["--value-column"] = [f"--value-column={header}" for header in headers]
        return tables

    def build_meter_columns(self, time_header):
        cells_by_label = defaultdict(dict)
        for name, label, cells in self.iterate_readings():
            cells_by_label[label][name] = cells[""]
        suffix = self.random.choice(["", f" ({self.unit})", f" [{self.unit}]"])
        rows = [] if suffix else [[f"Values in {self.unit}"]]
        rows.append([time_header, *(name + suffix for name in self.loads)])
        for label, cells in sorted(cells_by_label.items()):
            rows.append([self.format_time(label), *(cells.get(name, "") for name in self.loads)])
        return {"all": rows}

    def group_days(self):
        days = defaultdict(list)
        for name in self.loads:
            for timestamp in self.list_timestamps(name):
                days[name, self.format_time(timestamp)[:10]].append(timestamp)
        return days.items()

    def build_time_columns(self, _):
        interval = min(self.intervals.values())
        starts, labels = (
            [f"{s // 3600:02}:{s // 60 % 60:02}" for s in range(shift, 86400 + shift, interval)]
            for shift in (0, interval * self.is_end)
        )
        rows = [["Meter", "Date", "Unit", *labels]]
        for (name, date), timestamps in self.group_days():
            cells = {}
            for timestamp in timestamps:
                if (time := self.format_time(timestamp)[11:]) in cells:
                    # This layout has no column for the second autumn hour.
                    self.loads[name].pop(timestamp, None)
                else:
                    cells[time] = self.convert_loads(name, timestamp)[""]
            rows.append([name, date, self.unit, *(cells.get(time, "") for time in starts)])
        return {"all": rows}

    def build_numbered_columns(self, _):
        count, padding = 90000 // min(self.intervals.values()), self.random.choice(["", "0"])
        rows = [["Meter", "Date", "Unit", *(f"H{number + 1}" for number in range(count))]]
        for (name, date), timestamps in self.group_days():
            cells = [self.convert_loads(name, timestamp)[""] for timestamp in timestamps]
            rows.append([name, date, self.unit, *cells, *[padding] * (count - len(cells))])
        return {"all": rows}

    def build_nem12(self, _):
        rows = [["100", "NEM12", "202501010000", "A", "B"]]
        for (name, date), timestamps in self.group_days():
            minutes = str(self.intervals[name] // 60)
            rows.append(["200", name, "E1", "1", "E1", "N", "S", self.unit, minutes])
            cells = [self.convert_loads(name, timestamp)[""] for timestamp in timestamps]
            rows.append(["300", date.replace("-", ""), *cells, "A"])
        return {"all": rows}

    def write_files(self, directory):
        tables = getattr(self, f"build_{self.layout}")("End" if self.is_end else "Start")
        is_rectangular = all(len(set(map(len, rows))) == 1 for rows in tables.values())
        suffix = self.random.choice([".csv", ".csv.gz", ".xlsx", *[".parquet"] * is_rectangular])
        paths = [directory / f"{name}{suffix}" for name in tables]
        for path, rows in zip(paths, tables.values(), strict=True):
            if is_rectangular and self.random.random() < 0.3:
                rows[1:] = rows[:0:-1]
            write_table(path, rows, self.random.choice(",;\t"))
        if self.random.random() < 0.7:
            return paths
        with zipfile.ZipFile(directory / "export.zip", "w") as archive:
            for path in paths:
                archive.write(path, path.name)
        return [directory / "export.zip"]


def write_table(path, rows, delimiter):
    if path.suffix == ".parquet":
        columns = {name: cells for name, *cells in zip(*rows, strict=True)}
        parquet.write_table(pa.table(columns), path)
    elif path.suffix == ".xlsx":
        workbook = Workbook()
        for row in rows:
            workbook.active.append(row)
        workbook.save(path)
    else:
        open_file = gzip.open if path.suffix == ".gz" else open
        with open_file(path, "wt", encoding="utf-8", newline="") as file:
            csv.writer(file, delimiter=delimiter).writerows(rows)
