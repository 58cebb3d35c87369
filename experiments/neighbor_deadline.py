#!/usr/bin/env python
"""The `meshfl` command with a deadline per awaited neighbor. See journal/stragglers.md.

python benchmarks/runtime/version_gaps.py --meshfl experiments/neighbor_deadline.py

A relay stops waiting for a child on another node once that takes MARGIN times its longest recent
reply time in such a wave. The child's subtree then misses the wave.
"""

from collections import defaultdict, deque
from functools import partial

from meshfl.__main__ import main
from meshfl.mesh.waves import Waves

MARGIN = 1.25
# Covers two of the alternating short and long rounds.
SAMPLE_COUNT = 4

open_wave, handle_reply = Waves.open_wave, Waves.handle_reply
# By relay, child and type of request.
reply_seconds = defaultdict(partial(deque, maxlen=SAMPLE_COUNT))
# By relay and child: the wave, its start time and the samples for its type.
waits = {}


def open_wave_with_deadlines(waves, request, *arguments):
    open_wave(waves, request, *arguments)
    port = waves._port
    for child in filter(port.is_remote, waves.pending):
        samples = reply_seconds[port.index, child, type(request)]
        waits[port.index, child] = waves.wave_id, port.get_time(), samples
        if len(samples) == SAMPLE_COUNT:
            # The second term makes a deadline further down expire first.
            height = waves.children[child].height if child in waves.children else 0
            seconds = (
                MARGIN * max(samples) + waves.get_repair_seconds() + height * waves.hop_seconds
            )
            port.call_later(seconds, partial(expire_deadline, waves, waves.wave_id, child))


def end_wait(waves, wave_id, child):
    """An expired deadline is a sample too, so it grows until a slower child meets it."""
    key = waves._port.index, child
    if key in waits and waits[key][0] == wave_id:
        _, start_time, samples = waits.pop(key)
        samples.append(waves._port.get_time() - start_time)


def expire_deadline(waves, wave_id, child):
    if waves.wave_id == wave_id and child in waves.pending:
        end_wait(waves, wave_id, child)
        waves.stop_waiting(child, None, is_lost=False)


def handle_timed_reply(waves, source, reply):
    if reply.is_final:
        end_wait(waves, reply.wave_id, source)
    handle_reply(waves, source, reply)


if __name__ == "__main__":
    Waves.open_wave, Waves.handle_reply = open_wave_with_deadlines, handle_timed_reply
    main()
