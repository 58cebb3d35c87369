"""The summary of a subtree's signatures, which a survey merges on its way up the tree.

It has two disjoint parts. The sample holds, unchanged, the signatures of about SAMPLE_SIZE devices
that a hash of their identifiers selects, so the root receives the same sample through any tree.
The supernodes hold all other devices in contracted form, so that no rare group is overlooked.

Encoding: _HEADER, then SUPERNODE records with the sample first. A long summary is transposed and
deflated, which pays for the sample on the field links near the root.
"""

import hashlib
import struct
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from meshfl.clustering import parameters
from meshfl.clustering.coarsening import Supernodes, contract_supernodes
from meshfl.clustering.encoding import (
    RADIUS_SCALE,
    SIGNATURE_BYTES,
    SUMMARY_FORMAT_VERSION,
    SUPERNODE,
    check_signature,
)

# Format version, number of sampled signatures, number of supernodes, whether it is deflated.
_HEADER = struct.Struct("<BHB?")
_RECORD_BYTES = SUPERNODE.itemsize
_SINGLETON_SUFFIX = np.array([(0, 0, 1, 0)], SUPERNODE).tobytes()[SIGNATURE_BYTES - 1 :]
# A shorter summary takes at most two datagrams, and most relays send one.
_MIN_DEFLATED_RECORDS = 32
# Over 10 standard deviations above the expected size, so only a wrong fleet size reaches it.
_MAX_SAMPLE_COUNT = parameters.SAMPLE_SIZE * 3 // 2
# Contraction is quadratic, so a relay with many children contracts in several steps.
_MAX_INPUT_SUPERNODES = 3 * parameters.MAX_SUPERNODES
# On stream links, where bytes are cheap, one contraction serves over 100 devices instead of 22.
_MAX_STREAM_SUPERNODES = 160
_MAX_DEVICE_COUNT = 1 << 31


class Summary(NamedTuple):
    # One supernode per sampled device, in an order that depends only on the signatures.
    sample: Supernodes
    others: Supernodes


def summarize_signature(signature: bytes, device_id: str, fleet_size: int) -> bytes:
    """Return the summary of one device in a fleet of `fleet_size` devices."""
    check_signature(signature)
    rank = int.from_bytes(hashlib.blake2s(device_id.encode(), digest_size=4).digest())
    is_sampled = rank * fleet_size < parameters.SAMPLE_SIZE << 32
    header = _HEADER.pack(SUMMARY_FORMAT_VERSION, is_sampled, not is_sampled, False)
    return header + signature[1:] + _SINGLETON_SUFFIX


def merge_summaries(summaries: Sequence[bytes], is_compact: bool = True) -> bytes:
    """Return one summary of bounded size for disjoint sets of devices.

    Without `is_compact`, it is up to 4 times as long, and takes a third of the time.
    """
    max_count = parameters.MAX_SUPERNODES if is_compact else _MAX_STREAM_SUPERNODES
    max_input_count = max(_MAX_INPUT_SUPERNODES - max_count, max_count)
    sample = others = b""
    for summary in summaries:
        added_sample, added_others = _unpack_records(summary)
        others += added_others
        if added_sample:
            sample += added_sample
            others += sample[_MAX_SAMPLE_COUNT * _RECORD_BYTES :]
            sample = sample[: _MAX_SAMPLE_COUNT * _RECORD_BYTES]
        others = _limit_records(others, max_input_count)
    return _pack_records(sample, _limit_records(others, max_count), may_deflate=is_compact)


def decode_summary(summary: bytes) -> Summary:
    sample, others = _unpack_records(summary)
    ordered = np.sort(np.frombuffer(sample, f"V{_RECORD_BYTES}")).tobytes()
    decoded = Summary(_decode_records(ordered, np.float64), _decode_records(others, np.float64))
    if (device_count := decoded.others.counts.sum()) > _MAX_DEVICE_COUNT:
        raise ValueError(f"summary counts {device_count:.0f} devices, over {_MAX_DEVICE_COUNT}")
    return decoded


def _pack_records(sample: bytes, others: bytes, *, may_deflate: bool = True) -> bytes:
    counts = len(sample) // _RECORD_BYTES, len(others) // _RECORD_BYTES
    body = sample + others
    if is_deflated := may_deflate and sum(counts) >= _MIN_DEFLATED_RECORDS:
        columns = np.frombuffer(body, np.uint8).reshape(-1, _RECORD_BYTES).T.tobytes()
        compressor = zlib.compressobj(strategy=zlib.Z_RLE)
        body = compressor.compress(columns) + compressor.flush()
    return _HEADER.pack(SUMMARY_FORMAT_VERSION, *counts, is_deflated) + body


def _unpack_records(summary: bytes) -> tuple[bytes, bytes]:
    """Return the records of the sample and of the other supernodes."""
    try:
        version, sample_count, other_count, is_deflated = _HEADER.unpack_from(summary)
        is_bounded = sample_count <= _MAX_SAMPLE_COUNT and other_count <= _MAX_STREAM_SUPERNODES
        if version != SUMMARY_FORMAT_VERSION or not is_bounded:
            raise ValueError(f"got format {version} with {sample_count} + {other_count} records")
        body, record_count = summary[_HEADER.size :], sample_count + other_count
        if is_deflated:
            columns = zlib.decompressobj().decompress(body, record_count * _RECORD_BYTES + 1)
            body = np.frombuffer(columns, np.uint8).reshape(_RECORD_BYTES, -1).T.tobytes()
        if len(body) != record_count * _RECORD_BYTES:
            raise ValueError(f"got {len(body)} bytes for {record_count} records")
    except (ValueError, struct.error, zlib.error) as error:
        raise ValueError(
            f"expected a summary in format {SUMMARY_FORMAT_VERSION}: {error}"
        ) from error
    return body[: sample_count * _RECORD_BYTES], body[sample_count * _RECORD_BYTES :]


def _decode_records(body: bytes, dtype: type[np.floating]) -> Supernodes:
    records = np.frombuffer(body, SUPERNODE)
    if not records["count"].all():
        raise ValueError("summary contains a supernode with count 0")
    radii = records["radii"].astype(dtype) / RADIUS_SCALE
    counts, centroids = records["count"].astype(dtype), records["centroid"].astype(dtype)
    return Supernodes(counts, centroids, radii**2, records["sketch"].astype(dtype))


def _limit_records(body: bytes, max_count: int) -> bytes:
    """Contract `body` if it has over `max_count` records."""
    if len(body) <= max_count * _RECORD_BYTES:
        return body
    nodes = contract_supernodes(_decode_records(body, np.float32), parameters.CONTRACTED_SUPERNODES)
    records = np.empty(len(nodes), SUPERNODE)
    records["centroid"] = np.rint(nodes.centroids)
    records["sketch"] = np.rint(nodes.sketches)
    records["count"] = np.minimum(nodes.counts, _MAX_DEVICE_COUNT)
    records["radii"] = np.minimum(np.rint(np.sqrt(nodes.spreads) * RADIUS_SCALE), 0xFF)
    return records.tobytes()
