"""Encodes a byte string compactly for a receiver that holds a similar one, the base.

Deflate refers back at most 32 KiB. So a delta is one zlib stream per chunk of the data, each with
the same region of the base as its dictionary. An unchanged region shrinks to about 1%.
"""

import zlib

# A chunk and two margins fill deflate's window. Content that has shifted by more than a margin is
# sent in full.
CHUNK_BYTES = 1 << 14
MARGIN_BYTES = 1 << 13


def compress_delta(data: bytes, base: bytes) -> bytes:
    delta = b""
    for offset in range(0, len(data), CHUNK_BYTES):
        compressor = zlib.compressobj(zlib.Z_BEST_COMPRESSION, zdict=_select_region(base, offset))
        delta += compressor.compress(data[offset : offset + CHUNK_BYTES]) + compressor.flush()
    return delta


def expand_delta(delta: bytes, base: bytes, max_bytes: int) -> bytes:
    """Raise ValueError if `delta` is malformed, has another base or exceeds `max_bytes`."""
    data = b""
    for offset in range(0, max_bytes, CHUNK_BYTES):
        decompressor = zlib.decompressobj(zdict=_select_region(base, offset))
        try:
            data += decompressor.decompress(delta, CHUNK_BYTES + 1)
        except zlib.error as error:
            raise ValueError(f"malformed delta at offset {offset}: {error}") from error
        if not decompressor.eof:
            raise ValueError(f"the delta's chunk at offset {offset} is truncated or too long")
        if not (delta := decompressor.unused_data):
            return data
    raise ValueError(f"the delta expands to over {max_bytes} bytes")


def _select_region(base: bytes, offset: int) -> bytes:
    return base[max(0, offset - MARGIN_BYTES) : offset + CHUNK_BYTES + MARGIN_BYTES]
