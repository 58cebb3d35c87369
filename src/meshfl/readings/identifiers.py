"""Matches spellings of a device identifier that look alike."""

import unicodedata
from collections.abc import Collection, Iterable

# Besides Unicode's format characters: NUL, the grapheme joiner and the variation selectors.
_INVISIBLE_CHARACTERS = dict.fromkeys([0, 0x34F, *range(0xFE00, 0xFE10)])
# Unicode's hyphen and non-breaking hyphen look like the ASCII one.
_REPLACEMENTS = _INVISIBLE_CHARACTERS | dict.fromkeys([0x2010, 0x2011], "-")


def normalize_identifier(text: str) -> str:
    """Return one spelling for texts that differ only in white space, hyphens or composition."""
    if not text.isascii():
        text = "".join(character for character in text if unicodedata.category(character) != "Cf")
    return " ".join(unicodedata.normalize("NFC", text.translate(_REPLACEMENTS)).split())


def map_spellings(known_ids: Iterable[str]) -> dict[str, str]:
    """Map each of `known_ids`, and then each unused normalized form, to that identifier."""
    spellings = {device_id: device_id for device_id in known_ids}
    for device_id in list(spellings):
        spellings.setdefault(normalize_identifier(device_id), device_id)
    return spellings


def resolve_identifiers(texts: Iterable[str], known_ids: Collection[str]) -> list[str]:
    """Replace each text that is not in `known_ids` with an equivalent one that is, if any."""
    texts = list(texts)
    if set(known_ids).issuperset(filter(None, texts)):
        return texts
    spellings = map_spellings(known_ids)
    return [
        spellings.get(text) or spellings.get(normalize_identifier(text), text) for text in texts
    ]
