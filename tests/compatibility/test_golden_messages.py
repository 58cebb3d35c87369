"""The wire schema changes only with a new protocol level."""

import pytest
from msgspec import msgpack

from meshfl.protocol import levels
from tests.compatibility.golden_messages import build_samples, read_golden_messages


def test_the_schema_is_that_of_the_newest_level():
    encoded = {name: msgpack.encode(sample) for name, sample in build_samples().items()}
    assert encoded == read_golden_messages(levels.MAX_LEVEL), (
        "raise MAX_LEVEL if this level is released; see tests/compatibility/golden_messages.py"
    )


@pytest.mark.parametrize("level", range(levels.MIN_LEVEL, levels.MAX_LEVEL + 1))
def test_a_message_of_each_level_is_relayed_unchanged(level):
    samples = build_samples()
    for name, encoded in read_golden_messages(level).items():
        assert msgpack.encode(msgpack.decode(encoded, type=type(samples[name]))) == encoded, name
