"""Describes the lines of a history file that do not count, without their content."""

from typing import NamedTuple

MAX_LISTED_LINES = 3


class DamagedLines(NamedTuple):
    line_count: int = 0
    # The 1-based numbers of the first MAX_LISTED_LINES.
    first_numbers: tuple[int, ...] = ()
    first_problem: str = ""

    def describe_lines(self) -> str | None:
        """Return a phrase such as "line 7 (an entry is not a number)"; None without lines."""
        if not self.line_count:
            return None
        first, *others = (f"line {number}" for number in self.first_numbers)
        if unlisted_count := self.line_count - len(self.first_numbers):
            others.append(f"{unlisted_count:,} more")
        return ", ".join([f"{first} (an entry {self.first_problem})", *others])
