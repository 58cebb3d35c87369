"""Keeps a CSV cell from becoming a formula in a spreadsheet."""

FORMULA_STARTS = ("=", "+", "-", "@")
# Every release's readers strip white space. An apostrophe could be part of a stored identifier.
TEXT_PREFIX = "\t"


def escape_formula(text: str) -> str:
    """Return the content of a quoted cell that a spreadsheet shows as `text`."""
    return TEXT_PREFIX + text if text.startswith(FORMULA_STARTS) else text
