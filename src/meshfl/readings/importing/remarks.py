"""Refuses the free text of a table that could bear on its sign, unit, scale or clock.

Free text is every title line, footer line, sheet name, cover sheet and unused column. It never
changes a load. The title "Exported 13.01.25-17.01.25" is quoted with the flags for both of its
readings.
"""

import re
import shlex
from itertools import pairwise

from meshfl.readings.importing import known_names
from meshfl.readings.importing.code_columns import MAX_CODE_COUNT
from meshfl.readings.importing.cues import Topic, has_cue, has_sign_codes, normalize_text
from meshfl.readings.importing.known_names import (
    find_quantity,
    find_title_unit,
    find_unit,
    is_neutral_statement,
    matches_name,
    split_unit,
)
from meshfl.readings.importing.layouts import Layout
from meshfl.readings.importing.numbers import is_number
from meshfl.readings.importing.options import Direction, ImportOptions, IntervalLabel, Unit
from meshfl.readings.importing.records import SeriesKey
from meshfl.readings.importing.refusals import (
    CLOCK_ADVICE,
    LABEL_ADVICE,
    SCALE_ADVICE,
    UNIT_ADVICE,
    Refusals,
)
from meshfl.readings.importing.timestamps import is_date_like, parse_time_of_day

_DIRECTION_ADVICE = "pass --direction import if positive values are load, or --direction export"
_DEFAULT_SHEET_NAME = r"(sheet|tabelle|feuil|hoja|foglio|blad|arkusz)\d*"
_TOPICS = (Topic.SIGN, Topic.UNIT, Topic.SCALE, Topic.CLOCK, Topic.LABEL)


def _pair_fields(lines: list[str]) -> list[str]:
    """Return "Meter: 7" and "CT: 40" for a table of metadata with "Meter;CT" above "7;40"."""
    rows = [re.split(r"[,;|\t]", line.strip(",")) for line in lines]
    return [
        f"{name}: {cell}"
        for names, cells in pairwise(rows)
        if len(names) == len(cells) > 1 and not any(re.search(r"\d", name) for name in names)
        for name, cell in zip(names, cells, strict=True)
        # A name with a cue is already checked in its own line.
        if is_number(cell) and not has_cue(name, *_TOPICS)
    ]


def _is_unknown_sentence(line: str) -> bool:
    """A sentence with a cue of another topic is checked for that one."""
    return has_cue(line, Topic.STATEMENT) and not has_cue(line, *_TOPICS)


def find_unknown_title(layout: Layout, sheet_name: str) -> str:
    """Return the free text that may name the direction of the whole table, or else ""."""
    constants = [cells[0] for cells in layout.descriptors.values() if len(cells) == 1]
    texts = [*layout.title_lines, sheet_name, *constants]
    headers = [layout.table.names[index] for index in layout.values.indexes]
    names_load = re.search(r"(?i)\b(load|demand)\b", normalize_text(" ".join(texts + headers)))
    if names_load or any(has_cue(text, Topic.IMPORT) for text in texts):
        return ""
    return ", ".join(
        text
        for text in texts
        if re.search(r"[^\W\d]", text)
        and not (find_title_unit(text) or is_neutral_statement(text))
        and not matches_name(text, known_names.VALID_MARK, _DEFAULT_SHEET_NAME)
    )


class RemarkChecker:
    """`keys` are the table's series. `zone` is that of its times, or None if it needs no check."""

    def __init__(
        self,
        layout: Layout,
        keys: list[SeriesKey],
        zone: str | None,
        options: ImportOptions,
        refusals: Refusals,
    ) -> None:
        self._layout = layout
        self._zone = zone
        self._options = options
        self._refusals = refusals
        self._units = {key.unit for key in keys if isinstance(key.unit, Unit)}
        self._are_subtracted = {key.channel.is_subtracted for key in keys}
        self._has_direction = any(key.direction or key.channel.has_flag for key in keys)
        self._has_export_flag = any(k.channel.is_subtracted and k.channel.has_flag for k in keys)
        # The topics that no constant text can change.
        self._decided = {
            Topic.SIGN: bool(options.direction)
            or self._has_export_flag
            or self._are_subtracted == {True},
            Topic.UNIT: bool(options.unit),
            Topic.SCALE: options.has_scale,
            Topic.STATEMENT: bool(options.direction) or self._has_export_flag or options.has_scale,
            Topic.CLOCK: zone is None,
            Topic.LABEL: bool(options.interval_label) or layout.times.label == IntervalLabel.END,
        }

    def check_remarks(self, other_lines: list[str]) -> None:
        for line in self._layout.title_lines:
            title_unit = find_title_unit(line)
            if not title_unit or title_unit.direction == Direction.EXPORT:
                self._check_line(line, (Topic.SIGN,) if title_unit else _TOPICS)
            self._check_import_title(line)
        self._check_line(self._layout.times.column_text, (Topic.CLOCK, Topic.LABEL))
        for header in self._layout.values.headers.values():
            self._check_line(header.unknown_text, (Topic.CLOCK, Topic.LABEL))
        for line in [*other_lines, *_pair_fields(self._layout.title_lines)]:
            self._check_line(line, _TOPICS)
        names = self._layout.table.names
        for index, cells in self._layout.descriptors.items():
            if any(cells):
                self._check_column(names[index], cells)
            elif not names[index - 1]:
                # This is a title beside the header.
                self._check_line(names[index], _TOPICS)

    def describe_solar_title(self, title: str) -> str:
        """Return the error for `title` if the loads prove to resemble solar export, or else ""."""
        if self._decided[Topic.SIGN] or self._has_direction:
            return ""
        return (
            f"{self._layout.table.display_name}: the file says {title[:200]!r}, and its values are "
            f"0 in every night, like solar export; {self._build_advice(Topic.SIGN)}"
        )

    def check_cover(self, lines: list[str]) -> None:
        """Refuse the `lines` of the sheets without a table. They decide nothing, even if known."""
        for line in [*lines, *_pair_fields(lines)]:
            self._check_line(line.strip(","), _TOPICS)
        self._refusals.raise_problems()

    def _check_line(self, line: str, topics: tuple[Topic, ...]) -> None:
        for topic in topics:
            if not self._decided[topic] and self._bears_on(line, topic):
                problem = (
                    f"the file says {line[:200]!r}, which may bear on the {topic.name.lower()}"
                )
                self._refusals.add_problem(problem, self._build_advice(topic))
        if topics == _TOPICS and not self._decided[Topic.STATEMENT] and _is_unknown_sentence(line):
            self._refusals.add_problem(
                f"the file says {line[:200]!r}, which may bear on the sign or the scale",
                f"{self._build_advice(Topic.SIGN)}, or --scale with a factor",
            )

    def _check_import_title(self, line: str) -> None:
        """A flag applies to every file, so it may be meant for another file than this one."""
        is_negated = self._has_export_flag and self._are_subtracted == {True}
        says_import = has_cue(line, Topic.IMPORT) and not has_cue(line, Topic.SIGN)
        says_export = any(has_cue(other, Topic.SIGN) for other in self._layout.title_lines)
        if is_negated and says_import and not (says_export or self._options.direction):
            self._refusals.add_problem(
                f"the file says {line[:200]!r}, but every value would be subtracted",
                "pass --direction export to confirm it, or else omit the flag and add 'Export' to "
                "the header in the files of export",
            )

    def _check_column(self, header: str, cells: list[str]) -> None:
        texts = [cell for cell in cells if cell and not is_number(cell)]
        if texts and all(is_date_like(t) or parse_time_of_day(t) is not None for t in texts[:9]):
            return
        flag_value = shlex.quote(header)
        ignore_advice = f"if the column does not, pass --ignore-column {flag_value}"
        topics = set(_TOPICS)
        remarks = [text for text in texts if not is_neutral_statement(text)]
        if has_cue(header, Topic.STATUS, Topic.MISSING):
            # A status code such as W or EST resembles a unit or a zone.
            topics -= {Topic.UNIT, Topic.CLOCK}
        if all(matches_name(text, r"\W*|n/?a|null|nan") for text in texts):
            topics -= {Topic.UNIT, Topic.LABEL}
            is_measurement = find_quantity(header) or split_unit(header)[1]
            are_codes = len(cells) <= MAX_CODE_COUNT and not any(
                re.search("[.,]", c) for c in cells
            )
            if is_measurement or (self._options.value_columns and not are_codes):
                topics.remove(Topic.SIGN)
        self._check_missing_marks(header, cells, ignore_advice)
        for topic in filter(topics.__contains__, _TOPICS):
            # One flag cannot give the sign, unit or scale of rows that differ in it.
            is_uniform = len(cells) == 1 or topic in (Topic.CLOCK, Topic.LABEL)
            if is_uniform and self._decided[topic]:
                continue
            # "CT" is a cue only beside a number.
            is_named = has_cue(f"{header}: 40" if topic == Topic.SCALE else header, topic)
            candidates = filter(None, cells) if is_named else remarks
            cell = next((c for c in candidates if self._bears_on(f"{header}: {c}", topic)), None)
            if topic == Topic.SIGN and has_sign_codes(cells):
                cell = "/".join(filter(None, cells))
            if topic == Topic.UNIT and is_uniform and self._bears_on(cells[0], topic):
                cell = cell or cells[0]
            if cell is not None:
                advice = self._build_column_advice(topic, flag_value, is_uniform)
                self._refusals.add_problem(
                    f"column {header!r} says {cell[:80]!r}, which may bear on the "
                    f"{topic.name.lower()}",
                    f"{advice}; {ignore_advice}",
                )

    def _check_missing_marks(self, header: str, cells: list[str], ignore_advice: str) -> None:
        marks = [cell for cell in cells if has_cue(cell, Topic.MISSING)]
        if has_cue(header, Topic.STATUS, Topic.MISSING) and len(cells) > 1:
            marks = [cell for cell in cells if not matches_name(cell, known_names.VALID_MARK)]
        if marks:
            self._refusals.add_problem(
                f"column {header!r} says {', '.join(map(repr, marks[:6]))}, which may mark a row "
                "as missing",
                f"pass each mark of a missing row like --missing-mark "
                f"{shlex.quote(f'{header}={marks[-1]}')}; {ignore_advice}",
            )

    def _bears_on(self, text: str, topic: Topic) -> bool:
        """Return whether `text` has a cue, apart from a repetition of the unit or zone in use."""
        # A symbol such as "A" is too common for the word list, and matters only without a unit.
        if topic == Topic.UNIT and not self._units and find_unit(text):
            return True
        if not has_cue(text, topic) or is_neutral_statement(text):
            return False
        if topic == Topic.UNIT and len(self._units) == 1:
            label, value = known_names.UNIT_NAME, str(min(self._units))
        elif topic == Topic.CLOCK and self._zone:
            label, value = "time ?zone|tz", re.escape(self._zone).replace("UTC", "(utc|gmt)")
        else:
            return True
        repetition = rf"(?i)(({label})[\s:=;,]*)?(?<![^\s\d(\[;,:])({value})(?=\s*([)\];,]|$))"
        return has_cue(re.sub(repetition, "", text), topic)

    def _build_advice(self, topic: Topic) -> str:
        if topic != Topic.SIGN:
            return {
                Topic.UNIT: UNIT_ADVICE,
                Topic.SCALE: SCALE_ADVICE,
                Topic.CLOCK: CLOCK_ADVICE,
                Topic.LABEL: LABEL_ADVICE,
            }[topic]
        values = self._layout.values
        if len(self._are_subtracted) > 1:
            flags = "--subtract-channel and --add-channel"
            flags = "--subtract-column and --value-column" if values.subtracted else flags
            return f"pass --direction import if its names give the signs, or else {flags}"
        if values.are_meters or len(values.headers) > 1:
            return f"{_DIRECTION_ADVICE} if they are export"
        name = shlex.quote(self._layout.table.names[values.indexes[0]])
        return f"{_DIRECTION_ADVICE} (or --subtract-column {name}) if they are export"

    def _build_column_advice(self, topic: Topic, flag_value: str, is_uniform: bool) -> str:
        if topic == Topic.SIGN:
            names = [shlex.quote(self._layout.table.names[i]) for i in self._layout.channels]
            flags = " ".join(f"--channel-column {name}" for name in [*names, flag_value])
            advice = f"pass {flags}, with --subtract-channel for each cell that means export"
            return advice + ", or --direction export" * is_uniform
        if topic == Topic.SCALE:
            alternative = ", or --scale with the factor" if is_uniform else ""
            return f"pass --scale-column {flag_value} to multiply by its numbers{alternative}"
        if topic == Topic.UNIT and not is_uniform:
            return f"pass --ignore-column {flag_value} with --unit if all rows have one unit"
        return self._build_advice(topic)
