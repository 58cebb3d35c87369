"""Makes each worker of a simulation write its history and samples of its devices' states.

The files grow during the run, so `benchmarks.radio_field.breakdown` can read an unfinished one.
"""

import os
from collections import Counter
from unittest.mock import patch

from msgspec import msgpack

from meshfl.device.tasks.base import CATCHING_UP
from meshfl.mesh.position import ATTACHED, ROOT
from meshfl.simulator import workers

SAMPLE_SECONDS = 2
# One device in this many is sampled.
SAMPLE_STRIDE = 37
LENGTH_BYTES = 4


def classify_device(device, radios, now, wave_id):
    """Return the first state that applies. `receiving` includes all use of the radio."""
    waves, index = device.waves, device.port.index
    if radios._processor_idle_times.get(index, 0) > now:
        return "computing"
    if radios._radio_idle_times.get(index, 0) > now:
        return "receiving"
    if waves.position.state not in (ATTACHED, ROOT):
        return "parent"
    if not waves.is_open:
        return "other replies" if waves.wave_id == wave_id else "request"
    if waves.is_own_answer_pending:
        if waves.content.state is CATCHING_UP:
            return "record or model"
        return "disk" if waves.content.get_write_wait_seconds() else "neighbors"
    return "children" if waves.pending else "repair"


def sample_states(shard, time):
    """Return (last wave, whether it is open, state, device count) for each such group."""
    counts = Counter()
    for process in filter(None, (node.process for node in shard.nodes.values())):
        now, radios = process._clock.get_local_time(time), process.medium.radios
        for index, device in process.host._devices.items():
            if index % SAMPLE_STRIDE == 0:
                waves = device.waves
                state = classify_device(device, radios, now, waves.wave_id)
                counts[str(waves.wave_id), waves.is_open, state] += 1
    return [(*group, count) for group, count in counts.items()]


def append_frame(path, frame):
    with path.open("ab") as file:
        file.write(len(frame).to_bytes(LENGTH_BYTES, "big") + frame)


def read_frames(path):
    """Omit a frame that is still being written."""
    with path.open("rb") as file:
        while size := int.from_bytes(file.read(LENGTH_BYTES), "big"):
            if len(frame := file.read(size)) == size:
                yield frame


def trace_workers(directory):
    """Return a context in which new workers write their files into `directory`."""
    directory.mkdir(parents=True)
    serve_request, sample_time = workers._serve_request, 0

    def serve_traced_request(shard, request, node_workers):
        nonlocal sample_time
        response = serve_request(shard, request, node_workers)
        if len(response.encoded_entries) > 1:
            append_frame(directory / f"{os.getpid()}.entries", response.encoded_entries)
        if request.time >= sample_time:
            sample_time = request.time - request.time % SAMPLE_SECONDS
            sample = sample_time, sample_states(shard, request.time)
            append_frame(directory / f"{os.getpid()}.samples", msgpack.encode(sample))
            sample_time += SAMPLE_SECONDS
        return response

    return patch.object(workers, "_serve_request", serve_traced_request)
