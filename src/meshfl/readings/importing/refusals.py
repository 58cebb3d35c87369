"""Collects what a table leaves undecided, so that one error names all the flags that it needs."""

from meshfl.errors import InputError
from meshfl.readings.importing.cues import Topic, has_cue
from meshfl.readings.importing.options import ImportOptions, Unit

UNIT_ADVICE = (
    f"if the values are active power or energy, pass --unit with one of {', '.join(Unit)}, and "
    "--scale for another prefix"
)
SCALE_ADVICE = "pass --scale with the factor to apply, or --scale 1 if none remains to be applied"
CHANNEL_ADVICE = "pass each channel as --add-channel, --subtract-channel or --ignore-channel"
CLOCK_ADVICE = (
    "pass the zone of the timestamps as --clock-zone, such as UTC, America/Phoenix, or Etc/GMT-1 "
    "for UTC+1"
)
LABEL_ADVICE = "pass --interval-label end or --interval-label start"
_MAX_QUOTED_PROBLEMS = 6


class Refusals:
    def __init__(self, display_name: str, options: ImportOptions) -> None:
        self._display_name = display_name
        self._options = options
        self._problems_by_advice: dict[str, dict[str, None]] = {}

    def add_problem(self, problem: str, advice: str) -> None:
        self._problems_by_advice.setdefault(advice, {})[problem] = None

    def check_unit_text(self, text: str, location: str) -> None:
        """Refuse `text`, which is in no table of known names, if it bears on the unit or scale."""
        if not self._options.unit and has_cue(text, Topic.UNIT):
            self.add_problem(f"{location}, which may bear on the unit", UNIT_ADVICE)
        if not self._options.has_scale and has_cue(text, Topic.SCALE):
            self.add_problem(f"{location}, which may bear on the scale", SCALE_ADVICE)

    def raise_problems(self) -> None:
        lines = [
            f"{self._display_name}: " + "; ".join([*list(problems)[:_MAX_QUOTED_PROBLEMS], advice])
            for advice, problems in self._problems_by_advice.items()
        ]
        if lines:
            raise InputError("\n".join(lines))
