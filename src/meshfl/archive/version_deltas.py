"""Sends consecutive versions of a chain as deltas, which take a tenth of the default model.

In one reply, a version's delta refers to its cluster's preceding one there. For example, a reply
with rounds 5, 6 and 8 has the model of 5, the delta from 5 to 6, and that from 6 to 8.
"""

from collections.abc import Iterable, Iterator
from contextlib import suppress

from msgspec.structs import replace

from meshfl.archive.wire.messages import ArchivedVersion
from meshfl.errors import ProtocolError
from meshfl.protocol.block_deltas import decode_delta, encode_delta
from meshfl.protocol.records import compute_hash

DELTA_LEVEL = 2
# The version's number, hash, loss and three holders, which are negligible only beside a model.
METADATA_BYTES = 100


def count_version_bytes(archived: ArchivedVersion) -> int:
    return len(archived.model) or len(archived.delta) + METADATA_BYTES


def encode_versions(versions: Iterable[ArchivedVersion]) -> Iterator[ArchivedVersion]:
    """Each cluster's rounds must ascend."""
    bases: dict[str, bytes] = {}
    for archived in versions:
        cluster_id, model = archived.version.cluster_id, archived.model
        base, bases[cluster_id] = bases.get(cluster_id, b""), model
        forms = [archived]
        if len(base) == len(model):
            forms.append(replace(archived, model=b"", delta=encode_delta(model, base)))
        yield min(forms, key=count_version_bytes)


def decode_versions(versions: Iterable[ArchivedVersion]) -> list[ArchivedVersion]:
    """Omit a version whose delta does not give the model of its hash."""
    bases: dict[str, bytes] = {}
    decoded = []
    for archived in sorted(versions, key=lambda archived: archived.version.round):
        version, model = archived.version, archived.model
        if archived.delta:
            with suppress(ProtocolError):
                model = decode_delta(archived.delta, bases.get(version.cluster_id, b""))
            if compute_hash(model) != version.model_hash:
                continue
        bases[version.cluster_id] = model
        decoded.append(replace(archived, model=model, delta=b""))
    return sorted(decoded, key=lambda archived: archived.key)
