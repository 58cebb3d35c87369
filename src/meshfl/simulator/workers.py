"""Runs shards in worker processes, in lockstep, behind the interface of a single shard."""

import gc
import math
import multiprocessing
import signal
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from multiprocessing.connection import Connection
from time import monotonic
from typing import Literal

import numpy as np
from msgspec import Struct, msgpack

from meshfl.admin.placement import Placement
from meshfl.admin.uplinks import NO_UPLINK
from meshfl.errors import MeshflError
from meshfl.node.huge_pages import collapse_range, list_heap_ranges
from meshfl.protocol.history import Entry
from meshfl.simulator.events import Envelope
from meshfl.simulator.outcome import NodeOutcome
from meshfl.simulator.plan import SimulationPlan
from meshfl.simulator.shard import Shard

Operation = Literal["run_window", "record_traffic", "collect_garbage", "finish_run"]
# A worker that collects garbage stalls all others, so they collect together. The interval is this
# multiple of the last collection's duration, so it costs 1% of the time; more retains garbage.
COLLECTION_INTERVAL_FACTOR = 100


class Request(Struct, array_like=True):
    operation: Operation
    time: float
    # Encoded lists of envelopes, which the controller forwards without decoding.
    batches: list[bytes]


class Response(Struct, array_like=True):
    next_time: float = math.inf
    wall_seconds: float = 0.0
    encoded_entries: bytes = b""
    # (target worker, time of the earliest envelope, encoded envelopes)
    batches: list[tuple[int, float, bytes]] = []
    outcomes: dict[int, NodeOutcome] = {}
    error: str | None = None


_decode_request = msgpack.Decoder(Request).decode
_decode_response = msgpack.Decoder(Response).decode
_decode_entries = msgpack.Decoder(list[Entry]).decode
_decode_envelopes = msgpack.Decoder(list[Envelope]).decode


class WorkerPool:
    def __init__(self, plan: SimulationPlan, worker_count: int) -> None:
        self.next_time = math.inf
        self._node_workers = _assign_workers(plan.placement, worker_count)
        self._next_times = [math.inf] * worker_count
        # How long each worker took for its last request.
        self._wall_seconds = [0.0] * worker_count
        self._batches: dict[int, list[bytes]] = defaultdict(list)
        self._encoded_entries: list[bytes] = []
        self._pipes: list[Connection] = []
        self._processes = []
        self._collection_wall_time = -math.inf
        # Forked workers share the plan's arrays with the controller.
        context = multiprocessing.get_context("fork")
        for worker in range(worker_count):
            pipe, worker_pipe = context.Pipe()
            self._pipes.append(pipe)
            arguments = plan, self._node_workers, worker, worker_pipe, self._pipes
            self._processes.append(context.Process(target=_run_worker, args=arguments, daemon=True))
            self._processes[-1].start()
            worker_pipe.close()

    def add_event(self, envelope: Envelope) -> None:
        self._add_batch(self._node_workers[envelope[3]], envelope[0], msgpack.encode([envelope]))
        self.next_time = min(self.next_time, envelope[0])

    def run_window(self, end_time: float, concurrent_task: Callable[[], None] | None) -> None:
        self._call_workers("run_window", end_time, concurrent_task)
        if (start_time := monotonic()) >= self._collection_wall_time:
            self._call_workers("collect_garbage", end_time)
            seconds = monotonic() - start_time
            self._collection_wall_time = start_time + COLLECTION_INTERVAL_FACTOR * seconds

    def take_entries(self) -> list[Entry]:
        batches, self._encoded_entries = self._encoded_entries, []
        return [entry for batch in batches for entry in _decode_entries(batch)]

    def record_traffic(self, time: float) -> None:
        self._call_workers("record_traffic", time)

    def finish_run(self, time: float) -> dict[int, NodeOutcome]:
        return self._call_workers("finish_run", time)

    def close(self) -> None:
        for process in self._processes:
            process.kill()
        for process, pipe in zip(self._processes, self._pipes, strict=True):
            process.join()
            pipe.close()

    def _add_batch(self, worker: int, time: float, batch: bytes) -> None:
        self._batches[worker].append(batch)
        if time < self._next_times[worker]:
            self._next_times[worker] = time

    def _call_workers(
        self, operation: Operation, time: float, concurrent_task: Callable[[], None] | None = None
    ) -> dict[int, NodeOutcome]:
        workers = [
            worker
            for worker, next_time in enumerate(self._next_times)
            if next_time < time or operation != "run_window"
        ]
        # A worker stays busy for many windows. The slowest one starts first and is read last, so
        # that it hides the exchange with the others.
        workers.sort(key=self._wall_seconds.__getitem__)
        with _report_worker_exit():
            for worker in reversed(workers):
                request = Request(operation, time, self._batches.pop(worker, []))
                self._pipes[worker].send_bytes(msgpack.encode(request))
                self._next_times[worker] = math.inf
        if concurrent_task:
            concurrent_task()
        outcomes: dict[int, NodeOutcome] = {}
        for worker in workers:
            with _report_worker_exit():
                response = _decode_response(self._pipes[worker].recv_bytes())
            if response.error is not None:
                raise MeshflError(response.error)
            self._next_times[worker] = min(self._next_times[worker], response.next_time)
            self._wall_seconds[worker] = response.wall_seconds
            self._encoded_entries.append(response.encoded_entries)
            outcomes |= response.outcomes
            for batch in response.batches:
                self._add_batch(*batch)
        self.next_time = min(self._next_times)
        return dict(sorted(outcomes.items()))


@contextmanager
def _report_worker_exit() -> Iterator[None]:
    try:
        yield
    except (EOFError, ConnectionError) as error:
        raise MeshflError(
            "a simulator worker exited; if it printed no error, it may have run out of memory"
        ) from error


def _assign_workers(placement: Placement, worker_count: int) -> list[int]:
    """Assign nodes round-robin by their depth in the planned tree, since a wave moves by depth."""
    parents = placement.uplinks[:, 0]
    depths = (parents != NO_UPLINK).astype(np.intp)
    ancestors = np.where(depths, parents, np.arange(len(parents)))
    # Pointer jumping doubles the distance to `ancestors` in each pass.
    for _ in range(len(parents).bit_length()):
        depths, ancestors = depths + depths[ancestors], ancestors[ancestors]
    node_depths = np.bincount(placement.device_nodes, depths) / np.bincount(placement.device_nodes)
    return [rank % worker_count for rank in node_depths.argsort().argsort().tolist()]


def _run_worker(
    plan: SimulationPlan,
    node_workers: list[int],
    worker: int,
    pipe: Connection,
    controller_pipes: list[Connection],
) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    gc.freeze()
    gc.disable()
    # A huge page would be a private copy of what the workers share with the controller.
    inherited_ranges = set(list_heap_ranges())
    # Without these inherited copies, `pipe` reports the end of file when the controller dies.
    for controller_pipe in controller_pipes:
        controller_pipe.close()
    nodes = [node for node, owner in enumerate(node_workers) if owner == worker]
    with suppress(EOFError, ConnectionError):
        request = _decode_request(pipe.recv_bytes())
        try:
            with closing(Shard(plan, nodes)) as shard:
                while request.operation != "finish_run":
                    if request.operation == "collect_garbage":
                        _compact_heap(inherited_ranges)
                    pipe.send_bytes(msgpack.encode(_serve_request(shard, request, node_workers)))
                    request = _decode_request(pipe.recv_bytes())
                outcomes = shard.finish_run(request.time)
                entries = msgpack.encode(shard.take_entries())
                response = Response(encoded_entries=entries, outcomes=outcomes)
        except (MeshflError, OSError) as error:
            response = Response(error=str(error))
        pipe.send_bytes(msgpack.encode(response))


def _compact_heap(inherited_ranges: set[int]) -> None:
    """Huge pages save a tenth of a large worker's time; see journal/simulator-speed.md."""
    gc.collect()
    for start in set(list_heap_ranges()) - inherited_ranges:
        collapse_range(start)


def _serve_request(shard: Shard, request: Request, node_workers: list[int]) -> Response:
    start_time = monotonic()
    for batch in request.batches:
        for envelope in _decode_envelopes(batch):
            shard.add_event(envelope)
    if request.operation == "run_window":
        shard.run_window(request.time, None)
    elif request.operation == "record_traffic":
        shard.record_traffic(request.time)
    outgoing: dict[int, list[Envelope]] = defaultdict(list)
    for envelope in shard.remote_envelopes:
        outgoing[node_workers[envelope[3]]].append(envelope)
    shard.remote_envelopes.clear()
    batches = [(worker, min(sent)[0], msgpack.encode(sent)) for worker, sent in outgoing.items()]
    entries = msgpack.encode(shard.take_entries())
    return Response(shard.next_time, monotonic() - start_time, entries, batches)
