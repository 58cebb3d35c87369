"""Computes a new node's signatures before its directory exists.

They do not depend on the mesh, so this can run while `meshfl up` plans the tree.
"""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from meshfl.learning.workload import ForecastWorkload
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.buffer import ReadingBuffer
from meshfl.readings.sources import FileSource, open_source


class ReadingRequest(Struct, frozen=True):
    """All inputs of the preparation. A node uses the result only if its own inputs are equal."""

    fleet_directory: str
    settings: FleetSettings
    # The identifiers by device index.
    devices: dict[int, str]


class PreparedReadings(NamedTuple):
    request: ReadingRequest
    # By device index. Devices that the preparation did not reach are absent.
    signatures: dict[int, bytes | None]


def prepare_readings(
    request: ReadingRequest, should_stop: Callable[[], bool]
) -> PreparedReadings | None:
    """Work until `should_stop` returns True. This writes no file.

    Return None for reading files, whose cache and error reports need the node's directory.
    """
    source, settings = open_source(Path(request.fleet_directory)), request.settings
    if isinstance(source, FileSource):
        return None
    buffer = ReadingBuffer(
        source,
        request.devices,
        train_fraction=settings.train_fraction,
        step_seconds=settings.step_seconds,
        time_zone=settings.time_zone,
    )
    workload, indexes = ForecastWorkload(settings, buffer), list(request.devices)
    signatures: dict[int, bytes | None] = {}
    while len(signatures) < len(indexes) and not should_stop():
        batch = indexes[len(signatures) : len(signatures) + workload.batch_size]
        signatures.update(zip(batch, workload.compute_signatures(batch), strict=True))
    return PreparedReadings(request, signatures)
