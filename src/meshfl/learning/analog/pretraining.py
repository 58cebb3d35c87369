"""Trains the shipped parameters on generated loads alone:

    python -m meshfl.learning.analog.pretraining src/meshfl/learning/analog/pretrained.safetensors

The result depends on the options, and on the rounding of the processor's BLAS kernels. Each worker
generates its own examples, and the gradients of all workers are averaged in each step.
"""

import argparse
import multiprocessing
import time
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from meshfl.learning.analog.examples import Examples, concatenate_examples, select_examples
from meshfl.learning.analog.loss import compute_gradients
from meshfl.learning.analog.network import Stabilizers
from meshfl.learning.analog.optimizer import Optimizer, schedule_rate
from meshfl.learning.analog.parameters import draw_initial_parameters, save_parameters
from meshfl.learning.analog.pretraining_data import GROUP_EXAMPLE_COUNT, generate_examples
from meshfl.learning.codec import Parameters
from meshfl.learning.model import flatten_parameters, unflatten_parameters
from meshfl.learning.training import retain_heap

_WORKER_BATCH_SIZE = 48
# A worker holds this many groups (6 MB each), and uses each example _EPOCH_COUNT times.
_POOL_GROUP_COUNT, _EPOCH_COUNT = 100, 6
_LEARNING_RATE = 0.005


def pretrain_parameters(step_count: int, worker_count: int, seed: int) -> Parameters:
    optimizer = Optimizer(draw_initial_parameters(np.random.default_rng(seed)))
    context, connections = multiprocessing.get_context("spawn"), []
    for index in range(worker_count):
        connection, worker_end = context.Pipe()
        arguments = worker_end, optimizer.parameters, [seed, index + 1], step_count
        context.Process(target=_serve_gradients, args=arguments, daemon=True).start()
        worker_end.close()
        connections.append(connection)
    losses, start_time = [], time.monotonic()
    for step in range(1, step_count + 1):
        for connection in connections:
            connection.send_bytes(flatten_parameters(optimizer.parameters).data)
        results = np.mean([np.frombuffer(c.recv_bytes(), np.float32) for c in connections], axis=0)
        rate = _LEARNING_RATE * schedule_rate(step, step_count)
        optimizer.apply_gradients(unflatten_parameters(results[1:], optimizer.parameters), rate)
        losses.append(results[0])
        if step % max(step_count // 20, 1) == 0:
            seconds = time.monotonic() - start_time
            print(f"step {step}: loss {np.mean(losses):.4f} after {seconds:.0f} s", flush=True)
            losses.clear()
    return optimizer.parameters


def _serve_gradients(
    connection: Connection, template: Parameters, seed: list[int], step_count: int
) -> None:
    """Answer each vector of parameters with the loss and the gradient of a new minibatch."""
    threadpool_limits(1)
    retain_heap(_WORKER_BATCH_SIZE)
    for step, examples in enumerate(_iterate_minibatches(np.random.default_rng(seed), step_count)):
        parameters = unflatten_parameters(
            np.frombuffer(connection.recv_bytes(), np.float32), template
        )
        stabilizers = _schedule_stabilizers(step / step_count)
        losses, gradients = compute_gradients(parameters, examples, stabilizers=stabilizers)
        connection.send_bytes(np.append(losses.mean(), flatten_parameters(gradients)).data)


def _schedule_stabilizers(progress: float) -> Stabilizers:
    """Both stabilizers bias the result, so they fade as `progress` goes from 0 to 1."""
    return Stabilizers(0.7 / (1.1 - progress), 0.03 * max(1 - progress / 0.8, 0) ** 2)


def _iterate_minibatches(random: np.random.Generator, step_count: int) -> Iterator[Examples]:
    group_steps = _EPOCH_COUNT * GROUP_EXAMPLE_COUNT // _WORKER_BATCH_SIZE
    for start in range(0, step_count, _POOL_GROUP_COUNT * group_steps):
        pool_steps = min(_POOL_GROUP_COUNT * group_steps, step_count - start)
        group_count = -(-pool_steps // group_steps)
        pool = concatenate_examples([generate_examples(random) for _ in range(group_count)])
        order = np.concatenate([random.permutation(len(pool.targets)) for _ in range(_EPOCH_COUNT)])
        for rows in order.reshape(-1, _WORKER_BATCH_SIZE)[:pool_steps]:
            yield select_examples(pool, rows)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output", type=Path)
    parser.add_argument("--steps", type=int, default=40_000)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    threadpool_limits(1)
    parameters = pretrain_parameters(arguments.steps, arguments.workers, arguments.seed)
    save_parameters(parameters, arguments.output)


if __name__ == "__main__":
    main()
