"""The wire schema changes only with a new protocol level."""

import hashlib

import pytest
from msgspec import msgpack

from meshfl.protocol import levels
from meshfl.protocol.records import encode_epoch_record
from tests.compatibility.golden_messages import build_samples, get_golden_path, read_golden_messages

RELEASED_DIGESTS = {1: "5b9522384d85d120d806a8fd8226604839a76fd2caeb4e8b587d2c960ac3aea5"}
ENCODERS = {"EpochRecord": encode_epoch_record, "Issue": msgpack.encode}


def test_the_schema_is_that_of_the_newest_level():
    encoded = {name: msgpack.encode(sample) for name, sample in build_samples().items()}
    assert encoded == read_golden_messages(levels.MAX_LEVEL), (
        "raise MAX_LEVEL if this level is released; see tests/compatibility/golden_messages.py"
    )


def test_the_messages_of_released_levels_are_frozen():
    for level, expected_digest in RELEASED_DIGESTS.items():
        assert hashlib.sha256(get_golden_path(level).read_bytes()).hexdigest() == expected_digest


def remove_appended_fields(value, original):
    """Return what a release that knows only the fields of `original` decodes from `value`."""
    if isinstance(value, list) and isinstance(original, list):
        return list(map(remove_appended_fields, value, original))
    if isinstance(value, dict) and isinstance(original, dict):
        return {key: remove_appended_fields(value[key], item) for key, item in original.items()}
    return value


@pytest.mark.parametrize("level", range(levels.MIN_LEVEL, levels.MAX_LEVEL + 1))
def test_a_message_of_each_level_is_relayed_with_all_of_its_fields(level):
    samples = build_samples()
    for name, encoded in read_golden_messages(level).items():
        relayed = msgpack.encode(msgpack.decode(encoded, type=type(samples[name])))
        known_fields = remove_appended_fields(msgpack.decode(relayed), msgpack.decode(encoded))
        assert msgpack.encode(known_fields) == encoded, name


@pytest.mark.parametrize("level", range(levels.MIN_LEVEL, levels.MAX_LEVEL + 1))
def test_a_hashed_or_signed_value_of_each_level_keeps_its_bytes(level):
    """A delta, a signature or a hash is checked against the value's new encoding."""
    samples, golden_messages = build_samples(), read_golden_messages(level)
    for name, encode_value in ENCODERS.items():
        encoded = golden_messages[name]
        assert encode_value(msgpack.decode(encoded, type=type(samples[name]))) == encoded, name
