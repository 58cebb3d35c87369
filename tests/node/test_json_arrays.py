"""Decoding in parts must equal one decoding, for valid and invalid text."""

import asyncio
import json
import random

import pytest

from meshfl.errors import InputError
from meshfl.node.http import json_arrays
from meshfl.node.http.readings import PostedDeviceReading
from meshfl.node.http.requests import decode_body

ARRAY_TYPE = list[PostedDeviceReading]
DEVICE_IDS = ("pole-1", "},{", '"}, {"device_id":"', "\\", "é}")


def build_text(generator, element_count, device_ids=DEVICE_IDS):
    elements = [
        {"timestamp": str(index), "load_kw": index, "device_id": generator.choice(device_ids)}
        for index in range(element_count)
    ]
    return json.dumps(elements, indent=generator.choice([None, 1]), ensure_ascii=False).encode()


def decode_parts(text, chunk_bytes):
    async def read_chunks():
        for start in range(0, len(text), chunk_bytes):
            yield text[start : start + chunk_bytes]

    async def list_parts():
        return [
            part async for part in json_arrays.decode_array_parts(read_chunks(), ARRAY_TYPE, "")
        ]

    return asyncio.run(list_parts())


def get_outcome(decode, *arguments):
    try:
        return decode(*arguments)
    except InputError as error:
        return str(error)


@pytest.mark.parametrize("seed", range(5))
def test_parts_give_the_elements_or_the_error_of_the_whole_text(monkeypatch, seed):
    monkeypatch.setattr(json_arrays, "SMALL_BODY_BYTES", 100)
    generator = random.Random(seed)
    for _ in range(200):
        text = bytearray(build_text(generator, generator.randrange(30)))
        if generator.random() < 0.7:
            start = generator.randrange(len(text))
            replacement = generator.choice([b"", b",", b"]", b"}", b'"', b"},{", b"\xff"])
            text[start : start + generator.choice([0, 1, 60])] = replacement
        parts = get_outcome(decode_parts, bytes(text), generator.choice([1, 50, 10_000]))
        outcome = parts if isinstance(parts, str) else [e for part in parts for e in part]
        assert outcome == get_outcome(decode_body, text, ARRAY_TYPE, "")


def test_a_large_array_is_never_decoded_whole():
    parts = decode_parts(build_text(random.Random(0), 20_000, ["pole-1"]), 1 << 18)
    assert sum(map(len, parts)) == 20_000
    assert max(map(len, parts)) < 5000
