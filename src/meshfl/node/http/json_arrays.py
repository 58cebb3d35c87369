"""Decodes a JSON array of objects in parts, so that neither its text nor its objects stay whole.

The result equals that of one decoding. For example, `[{"a":1},{"a":2}]` may be cut at its comma. A
cut inside a string or a nested value leaves a first part that is not valid, and so is never used.
"""

import re
from collections.abc import AsyncIterator
from typing import TypeVar

from meshfl.errors import InputError
from meshfl.node.http.requests import SMALL_BODY_BYTES, decode_body

_SEPARATOR = re.compile(rb"\}[ \t\r\n]*(,)[ \t\r\n]*\{")
# The positions in the messages of msgspec.
_INDEX_PATTERN, _OFFSET_PATTERN = r"(?<=at `\$\[)\d+", r"(?<=\(byte )\d+"

T = TypeVar("T")


async def decode_array_parts(
    chunks: AsyncIterator[bytes], array_type: type[list[T]], expected: str
) -> AsyncIterator[list[T]]:
    """Yield at least one part. Positions in an InputError refer to the whole array."""
    text, search_start, element_count, byte_count = bytearray(), SMALL_BODY_BYTES, 0, 0
    async for chunk in chunks:
        text += chunk
        while separator := _SEPARATOR.search(text, search_start):
            comma = separator.start(1)
            try:
                elements = decode_body(text[:comma] + b"]", array_type, expected)
            except InputError:
                # Doubling keeps the total time linear if the text itself is invalid.
                search_start = 2 * comma
                continue
            text[: comma + 1], search_start = b"[", SMALL_BODY_BYTES
            element_count, byte_count = element_count + len(elements), byte_count + comma
            yield elements
        search_start = max(search_start, text.rfind(b"}"))
    try:
        elements = decode_body(text, array_type, expected)
    except InputError as error:
        message = re.sub(_INDEX_PATTERN, lambda m: str(int(m[0]) + element_count), str(error))
        message = re.sub(_OFFSET_PATTERN, lambda m: str(int(m[0]) + byte_count), message)
        raise InputError(message) from None
    yield elements
