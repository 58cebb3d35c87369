"""Allocations that a one-device node avoids to stay within its memory limit."""

import subprocess
import sys
import tracemalloc
import weakref
from pathlib import Path

import pytest

from meshfl.learning.calendar import clear_calendar_caches
from meshfl.protocol.caches import ROUND_CACHES
from meshfl.protocol.records import open_model
from meshfl.readings.buffer import load_buffer
from meshfl.rounds.model_deltas import build_transfer
from meshfl.synthetic.generator import generate_fleet
from tests.learning.support import (
    START_SECONDS,
    create_buffer,
    create_workload,
    generate_loads,
    list_adapter_rounds,
    train_model,
    train_network,
)
from tests.learning.test_guard import create_false_cluster


def test_a_model_is_shared_exactly_while_it_is_referenced():
    model = open_model(b"referenced model")
    for number in range(1000):
        open_model(b"%d" % number)
    assert open_model(b"referenced model") is model
    reference = weakref.ref(model)
    del model
    assert reference() is None


def test_clearing_the_round_caches_frees_past_models():
    base, model = open_model(b"a" * 64), open_model(b"a" * 63 + b"b")
    build_transfer(model, base)
    reference = weakref.ref(model)
    del model
    assert reference() is not None
    ROUND_CACHES.clear()
    assert reference() is None


def test_a_node_does_not_import_multiprocessing():
    code = "import sys, meshfl.node.process; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert "multiprocessing" not in modules


def test_training_and_serving_do_not_import_masked_arrays():
    # np.median, np.quantile and np.unique import them, which takes 1.4 MB.
    code = """
import sys
from tests.learning.support import *
workload = create_workload(create_buffer(generate_loads(3, days=28)))
workload.compute_signatures(range(3))
model = train_network(workload, range(3), train_model(workload, range(3), 5), 3)
workload.compute_forecasts(range(3), model)
print(*sys.modules)"""
    root = Path(__file__).parents[2]
    modules = subprocess.check_output([sys.executable, "-c", code], text=True, cwd=root).split()
    assert "numpy.ma" not in modules


def test_a_node_imports_the_http_client_only_on_demand():
    code = """
import sys
from meshfl.node.http.server_import import import_http_server
import_http_server()
import meshfl.node.process
assert "aiohttp.client" not in sys.modules
from aiohttp import ClientSession, __version__
assert "." in __version__"""
    subprocess.run([sys.executable, "-c", code], check=True)


def measure_peak_bytes(function, *arguments):
    tracemalloc.start()
    try:
        function(*arguments)
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def test_a_generated_fleet_keeps_no_tables_for_one_device(tmp_path):
    fleet = generate_fleet(tmp_path / "fleet", 3, days=60)
    timing = {"step_seconds": fleet.step_seconds, "time_zone": fleet.time_zone}
    buffer = load_buffer(fleet.path, {0: fleet.device_ids[0]}, train_fraction=1, **timing)
    tracemalloc.start()
    try:
        buffer.load_histories([0])
        assert tracemalloc.get_traced_memory()[0] < 300_000
    finally:
        tracemalloc.stop()


def test_clearing_the_caches_frees_the_calendars_of_past_origins():
    loads = generate_loads(1, days=28)
    workload = create_workload(create_buffer(loads))
    model, end_step = train_model(workload, [0], 3), START_SECONDS // 900 + loads.shape[1]
    workload.compute_forecasts([0], model)
    tracemalloc.start()
    try:
        for age in range(1, 9):
            workload.replay_forecast(0, end_step - age, model)
        cached_bytes = tracemalloc.get_traced_memory()[0]
        clear_calendar_caches()
        assert tracemalloc.get_traced_memory()[0] < cached_bytes / 3
    finally:
        tracemalloc.stop()


def test_a_guarded_forecast_allocates_under_4_megabytes():
    workload, model = create_false_cluster(generate_loads(1, days=28), horizon=192)
    assert measure_peak_bytes(workload.compute_forecast, 0, model) < 4e6
    assert workload.compute_forecast(0, model).source == "local"


def test_scoring_two_days_ahead_allocates_one_array_of_all_leads():
    horizon, loads = 192, generate_loads(1, days=28)
    workload = create_workload(create_buffer(loads), horizon=horizon)
    model = train_model(workload, [0])
    assert measure_peak_bytes(workload.score_models, [0], [model]) < 2 * horizon * loads.nbytes


@pytest.mark.parametrize("horizon", [4, 192])
def test_training_and_scoring_the_network_allocate_under_4_megabytes(horizon):
    workload = create_workload(create_buffer(generate_loads(1, days=28)), horizon=horizon)
    model = train_model(workload, [0], 3)
    models, rounds = (
        [model, train_network(workload, [0], model)],
        list_adapter_rounds(workload, model),
    )
    assert measure_peak_bytes(workload.compute_updates, [0], model, rounds[0]) < 4e6
    assert measure_peak_bytes(workload.score_models, [0], models) < 4e6
