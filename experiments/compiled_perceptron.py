"""The peer workload with a fused C kernel instead of the NumPy kernel. Needs GCC and AVX2.

    taskset -c 0-7 python experiments/compiled_perceptron.py --devices 10000 --nodes 8

It takes the options of peer_throughput.py, and first checks both kernels against each
other. See journal/time-to-model.md.
"""

import ctypes
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.peers import peer_throughput
from benchmarks.peers.peer_workload import LEARNING_RATE, MINIBATCH_COUNT, STEP_COUNT, PeerWorkload
from meshfl.learning.codec import decode_update
from meshfl.learning.model import flatten_parameters
from meshfl.protocol.settings import DeviceSpec, FleetSettings


def compile_kernel():
    with tempfile.TemporaryDirectory() as directory:
        library_path, source_path = f"{directory}/kernel.so", Path(__file__).with_suffix(".c")
        options = ["-O3", "-mavx2", "-mfma", "-shared", "-fPIC"]
        subprocess.run(["gcc", *options, "-o", library_path, source_path], check=True)
        kernel = ctypes.CDLL(library_path).train_network
    kernel.argtypes = ctypes.c_void_p, ctypes.c_void_p, ctypes.c_int, ctypes.c_float
    return kernel


class CompiledWorkload(PeerWorkload):
    def __init__(self, settings, specs):
        super().__init__(settings, specs)
        self._train_network = compile_kernel()

    def compute_updates(self, devices, model, round_number, member_count=1):
        origin = flatten_parameters(self.aggregation.decode_model(model))
        vectors = np.tile(origin, (len(devices), 1))
        samples = self._samples[:, (round_number - 1) * STEP_COUNT % MINIBATCH_COUNT]
        vector_address, sample_address = vectors.ctypes.data, samples.ctypes.data
        for row, device in enumerate(devices):
            self._train_network(
                vector_address + row * vectors.strides[0],
                sample_address + self._positions[device] * samples.strides[0],
                STEP_COUNT,
                LEARNING_RATE,
            )
        return self.aggregation.encode_updates(vectors - origin)


def compare_kernels(device_count=1280):
    specs = [DeviceSpec(index, str(index), (), index) for index in range(device_count)]
    results = []
    for workload_type in (PeerWorkload, CompiledWorkload):
        workload = workload_type(FleetSettings(fleet_id="peer"), specs)
        start_time = time.process_time()
        updates = workload.compute_updates(range(device_count), None, 2)
        microseconds = (time.process_time() - start_time) / device_count * 1e6
        print(f"{workload_type.__name__}: {microseconds:.0f} us per device")
        results.append(np.array(list(map(decode_update, updates))))
    np.testing.assert_allclose(*results, atol=1e-3)


if __name__ == "__main__":
    with threadpool_limits(1):
        compare_kernels()
    peer_throughput.main(CompiledWorkload)
