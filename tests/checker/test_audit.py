"""Planted leaks are found in every encoding, and clean data raises no alarm."""

import json
import struct

import msgspec
import numpy as np
import pytest

from meshfl.checker.audit import CHUNK_BYTES, Auditor
from meshfl.checker.capture import CaptureWriter, read_capture
from meshfl.errors import InputError
from meshfl.synthetic.tags import Tag

RANDOM = np.random.default_rng(0)
LOADS = (RANDOM.uniform(0.3, 1.7, (500, 16)) * RANDOM.lognormal(3, 1, (500, 1))).astype("f4")
TAGS = [Tag(f"d{index}", 900 * index, loads.tolist()) for index, loads in enumerate(LOADS)]


def quantize_values(values, lowest, highest):
    return np.rint(lowest + (values - values.min()) / np.ptp(values) * (highest - lowest))


ENCODERS = {
    **{
        dtype: lambda values, dtype=dtype: values.astype(dtype).tobytes()
        for dtype in ("<f8", "<f4", "<f2", ">f8", ">f4")
    },
    **{
        dtype: lambda values, dtype=dtype, limits=limits: (
            quantize_values(values, *limits).astype(dtype).tobytes()
        )
        for dtype, limits in {
            "i1": (-16, 16),
            "u1": (0, 255),
            "<i2": (-30000, 30000),
            "<u2": (0, 65535),
            "<i4": (-1e6, 1e6),
            "<i8": (0, 1e6),
        }.items()
    },
    "MessagePack floats": lambda values: values.tolist(),
    "MessagePack integers": lambda values: quantize_values(values, -99, 999).astype(int).tolist(),
    "MessagePack pairs": lambda values: list(enumerate(values.tolist())),
    "MessagePack records": lambda values: [(7, 230.5, value, 0.9) for value in values.tolist()],
    "JSON records": lambda values: json.dumps(
        [{"voltage": 230.5, "load_kw": float(f"{value:.4g}") + 1e-9, "pf": 0.9} for value in values]
    ),
    "table": lambda values: b"".join(struct.pack("<dd", 1.7e9, value) for value in values),
    "rounded text": lambda values: " ".join(f"{value:.2e}" for value in values),
    "integer text": lambda values: str(quantize_values(values, 0, 5000).astype(int).tolist()),
    "JSON": lambda values: json.dumps(
        [{"timestamp": "2025-01-06T10:15:00+00:00", "load_kw": value} for value in values.tolist()]
    ),
}
RESCALINGS = {
    "raw": lambda values: values,
    "scaled": lambda values: values / 37.3,
    "standardized and negated": lambda values: (values.mean() - values) / values.std(),
}


def write_capture(directory, fields):
    writer = CaptureWriter(directory, "node-0")
    for index, field in enumerate(fields):
        writer.write_message(index, index + 1, msgspec.msgpack.encode([16, "x" * index, field]))
    writer.close()
    return writer.path


def audit_file(path, own_device_ids=()):
    auditor = Auditor(TAGS)
    auditor.search_file(path, own_device_ids)
    return auditor.report


def get_device_ids(report):
    return {leak.device_id for leak in report.leaks}


@pytest.mark.parametrize("rescaling", RESCALINGS)
@pytest.mark.parametrize("encoding", ENCODERS)
def test_every_planted_run_is_found(tmp_path, encoding, rescaling):
    fields = [ENCODERS[encoding](RESCALINGS[rescaling](loads)) for loads in LOADS[:100]]
    report = audit_file(write_capture(tmp_path, fields))
    assert report.status == "violated"
    assert get_device_ids(report) == {tag.device_id for tag in TAGS[:100]}


@pytest.mark.parametrize("text", [str(LOADS[7, 3]), repr(float(LOADS[7, 3]))])
def test_one_value_in_a_log_is_found(text):
    auditor = Auditor(TAGS)
    auditor.search_bytes("metrics", f'took 12.5 s\nload_kw{{device="7"}} {text}\n'.encode())
    assert [(leak.device_id, leak.sample_count) for leak in auditor.report.leaks] == [("d7", 1)]


def test_scattered_values_are_found_among_similar_numbers(tmp_path):
    random = np.random.default_rng(1)
    fields = random.lognormal(3, 1, (200, 500)).astype("f4")
    fields[::25, 77] = random.permutation(LOADS[9])[:8]
    report = audit_file(write_capture(tmp_path, [field.tobytes() for field in fields]))
    assert get_device_ids(report) == {"d9"}


def test_similar_numbers_and_random_bytes_raise_no_alarm(tmp_path):
    random = np.random.default_rng(2)
    fields = [encode(random.lognormal(3, 1, 10_000).astype("f4")) for encode in ENCODERS.values()]
    report = audit_file(write_capture(tmp_path, [*fields, random.bytes(500_000), bytes(9999)]))
    assert (report.status, report.leaks) == ("passed", [])


def test_records_may_hold_only_their_own_devices_readings(tmp_path):
    path = tmp_path / "readings.bin"
    path.write_bytes(bytes(CHUNK_BYTES - 100) + (LOADS[:2] / 3).tobytes())
    assert get_device_ids(audit_file(path, {"d0"})) == {"d1"}
    assert audit_file(path, {"d0", "d1"}).status == "incomplete"


def test_truncated_and_foreign_captures(tmp_path):
    path = write_capture(tmp_path, [b"first", LOADS[3].tobytes() + bytes(50)])
    path.write_bytes(path.read_bytes()[:-20])
    assert get_device_ids(audit_file(path)) == {"d3"}
    path.write_bytes(b"not a capture file at all")
    with pytest.raises(InputError, match="format version"):
        list(read_capture(path))


@pytest.mark.parametrize("separator", [",", ";", "\t", "  "])
@pytest.mark.parametrize("column_count", [2, 40, 900])
def test_a_rounded_column_of_a_table_is_found(tmp_path, separator, column_count):
    """The other cells vary between decimals and integers, and a chunk ends inside the table."""
    random, lines = np.random.default_rng(3), []
    for load_kw in LOADS[5]:
        cells = [f"{round(value, 1):g}" for value in random.normal(230, 0.2, column_count)]
        lines.append(separator.join(["2025-01-06T10:15:00Z", *cells, f"{load_kw:.2f}"]))
    table = "\r\n".join(lines).encode()
    (path := tmp_path / "gateway.log").write_bytes(
        b"\n".rjust(CHUNK_BYTES - len(table) // 2) + table
    )
    assert get_device_ids(audit_file(path)) == {"d5"}
