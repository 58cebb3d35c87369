import subprocess
import sys

import numpy as np
import pytest

from meshfl.errors import InputError
from meshfl.learning import network
from meshfl.learning.codec import encode_model
from meshfl.learning.model import flatten_parameters, unflatten_parameters
from meshfl.learning.optimizers import Sgd
from meshfl.learning.registry import load_model
from meshfl.learning.window import build_window
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.series import SeriesBatch
from tests.learning.support import (
    START_SECONDS,
    compute_mean_scores,
    create_buffer,
    create_workload,
    generate_loads,
    train_model,
)

MODELS = ["analog", "linear", "mlp", "examples.custom_model:TrendModel"]


@pytest.mark.parametrize("name", MODELS)
def test_training_lowers_the_validation_loss(name):
    workload = create_workload(create_buffer(generate_loads(12)), model=name)
    parameters = workload.aggregation.decode_model(train_model(workload, range(8)))
    weights = [key for key in ("output", "skip", "weights") if key in parameters]
    without_weights = encode_model({**parameters, **{key: 0 * parameters[key] for key in weights}})
    trained = train_model(workload, range(8), round_count=5)
    before, after = compute_mean_scores(workload, range(8, 12), [without_weights, trained])
    assert after < 0.97 * before


@pytest.mark.parametrize("name", MODELS)
def test_an_update_depends_on_the_devices_own_readings_only(name):
    loads = generate_loads(40)
    loads[::2, -5:] = loads[1::3, :7] = np.nan
    loads[3, 50] = 1e7
    workload = create_workload(create_buffer(loads), model=name)
    for model in (None, train_model(workload, range(5))):
        alone = [workload.compute_updates([device], model, 2)[0] for device in range(40)]
        assert workload.compute_updates(range(40), model, 2) == alone


@pytest.mark.parametrize("name", MODELS)
@pytest.mark.parametrize("horizon", [4, 96, 144, 192])
def test_forecasts_do_not_depend_on_later_readings(name, horizon):
    loads = generate_loads(3, days=15)
    workload = create_workload(create_buffer(loads), model=name, horizon=horizon)
    parameters = workload.aggregation.decode_model(train_model(workload, range(3)))
    model = load_model(FleetSettings(fleet_id="test", model=name, horizon=horizon))
    # The 13th day has 23 hours, so that a day-ahead target's previous day is after the origin.
    known_step_count = 12 * 96 + 50
    altered = loads.copy()
    altered[:, known_step_count:] *= 0.8
    forecasts = []
    for values in (loads, altered):
        batch = SeriesBatch(values, START_SECONDS // 900, 900, "Europe/Zurich")
        window = build_window(batch, horizon, is_training=False, scale_step_count=1000)
        forecasts.append(model.predict_loads(parameters, window)[:, :, :known_step_count])
    np.testing.assert_array_equal(*forecasts)


@pytest.mark.parametrize("step_seconds", [900, 1800, 3600])
def test_a_device_contributes_with_two_days_but_not_with_one(step_seconds):
    (two_days,) = generate_loads(1, days=2, step_seconds=step_seconds)
    buffer = create_buffer([two_days, two_days[: len(two_days) // 2], []], step_seconds)
    workload = create_workload(buffer)
    model = train_model(workload, [0])
    for results in (
        workload.compute_updates(range(3), None, 1),
        workload.score_models(range(3), [model]),
    ):
        assert [result is not None for result in results] == [True, False, False]


FAULTS = {
    "nan": lambda load, random: load * np.nan,
    "infinite": lambda load, random: np.where(random.random(len(load)) < 0.2, np.inf, load),
    "overflowing": lambda load, random: np.where(random.random(len(load)) < 0.2, 3e38, load),
    "spikes": lambda load, random: np.where(random.random(len(load)) < 0.01, 1e7, load),
    "noise": lambda load, random: random.standard_cauchy(len(load)) * 1e5,
    "alternating": lambda load, random: 1e6 * (-1.0) ** np.arange(len(load)),
    "daily spike": lambda load, random: np.where(np.arange(len(load)) % 96 == 9, 1e7, load),
    "stuck": lambda load, random: 0 * load + 7,
    "zero": lambda load, random: 0 * load,
    "reversed": lambda load, random: -load,
}


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("name", ["linear", "mlp"])
@pytest.mark.parametrize("fault", FAULTS)
def test_a_faulty_sensor_does_not_damage_the_model(name, fault):
    loads = generate_loads(20)
    loads[19] = FAULTS[fault](loads[19], np.random.default_rng(0))
    workload = create_workload(create_buffer(loads), model=name)
    for round_count in (1, 3):
        models = [train_model(workload, range(count), round_count) for count in (19, 20)]
        healthy, affected = compute_mean_scores(workload, range(19), models)
        assert affected < 1.03 * healthy
    (scores,) = workload.score_models([19], models)
    assert scores is None or 0 < min(scores) <= max(scores) <= 4
    forecast = workload.compute_forecast(19, models[1])
    assert forecast is None or np.isfinite(forecast.load_kw).all()


def test_a_model_of_another_load_shape_validates_clearly_worse():
    loads = np.concatenate([generate_loads(8, days=4), generate_loads(8, days=4, peak_hour=7)])
    workload = create_workload(create_buffer(loads))
    models = [train_model(workload, range(8)), train_model(workload, range(8, 16))]
    own, other = compute_mean_scores(workload, range(8), models)
    assert other > 1.1 * own


def test_devices_with_different_optimizers_train_one_model(monkeypatch):
    buffer = create_buffer(generate_loads(8))
    workloads = []
    for name in ("adam", "sgd"):
        monkeypatch.setenv("MESHFL_OPTIMIZER", name)
        workloads.append(create_workload(buffer, model="mlp"))
    aggregation = workloads[0].aggregation
    initial = aggregation.decode_model(None)
    start = encode_model({**initial, "skip": 0 * initial["skip"]})
    assert len({workload.compute_updates([0], start, 1)[0] for workload in workloads}) == 2
    sent = [workloads[device % 2].compute_updates([device], start, 1)[0] for device in range(8)]
    refined = []
    for device in range(8):
        mixed = aggregation.mix_updates(sent[device], sent[device], sent[device ^ 1])
        refined += workloads[device % 2].refine_updates([device], start, 1, 1, [mixed])
    models = [
        aggregation.build_candidate(start, aggregation.merge_updates(u)) for u in (sent, refined)
    ]
    before, halfway, after = compute_mean_scores(workloads[0], range(8), [start, *models])
    assert after < halfway < before


@pytest.mark.parametrize("skip_count", [1, 3])
def test_an_sgd_step_follows_the_numerical_gradient(skip_count):
    random = np.random.default_rng(0)
    shapes = {"hidden": (5, 3), "output": (2, 5), "skip": (2, skip_count)}
    parameters = {name: random.standard_normal(shape, np.float32) for name, shape in shapes.items()}
    inputs, targets = np.split(random.standard_normal((1, 5, 8), np.float32), [3], axis=1)
    inputs[:, -1] = 1
    vector = flatten_parameters(parameters)

    def compute_loss(offset):
        outputs = network.compute_outputs(unflatten_parameters(vector + offset, parameters), inputs)
        return np.square(outputs - targets).mean() / 2

    expected = [(compute_loss(-x) - compute_loss(x)) / 2e-5 for x in 1e-5 * np.eye(len(vector))]
    (actual,) = network.train_deltas(
        parameters, 0 * vector[None], [(inputs, targets)], np.copy, lambda: Sgd(1)
    )
    np.testing.assert_allclose(actual, expected, atol=1e-4)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"model": "forest"}, "use analog, linear, mlp or module:Class"),
        ({"model": "models/a.py:Model"}, "module:Class"),
        ({"model": "absent_module:Model"}, "PYTHONPATH"),
        ({"model": "json:JSONDecoder"}, "subclass"),
        ({"model": "meshfl.learning.model:ForecastModel"}, "must implement compute_updates"),
        ({"horizon": 49, "step_seconds": 3600}, "at most 48"),
        ({"holidays": "Narnia"}, "country code such as US"),
        ({"holidays": "US-XX"}, "US-NY"),
    ],
)
def test_invalid_model_settings_name_the_fix(options, message):
    with pytest.raises(InputError, match=message):
        load_model(FleetSettings(fleet_id="test", **options))


def test_the_workload_imports_no_heavy_library():
    code = "import sys, meshfl.learning.workload; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"numba", "scipy", "pyarrow", "joblib", "holidays"} & set(modules)


@pytest.mark.parametrize("name", ["linear", "mlp"])
def test_training_recovers_from_a_change_of_behavior_despite_the_validation_gate(name):
    loads = generate_loads(6, days=4)
    buffer = create_buffer(loads)
    workload = create_workload(buffer, model=name)
    aggregation, devices = workload.aggregation, range(6)
    original = head = train_model(workload, devices, round_count=5)
    steps = np.arange(4 * 96, 16 * 96)
    for device in devices:
        cycle = loads[device].max() * (2 + np.cos(2 * np.pi * steps / 9))
        buffer.add_readings(device, START_SECONDS + 900 * steps, cycle)
    round_number, retry_count = 6, 0
    for _ in range(10):
        total = aggregation.merge_updates(workload.compute_updates(devices, head, round_number))
        candidate = aggregation.build_candidate(head, total)
        if retry_count:
            candidate = aggregation.build_damped_candidate(head, candidate, retry_count)
        head_loss, loss = compute_mean_scores(workload, devices, [head, candidate])
        retry_count += 1
        if loss <= 1.1 * head_loss:
            head, round_number, retry_count = candidate, round_number + 1, 0
    before, after = compute_mean_scores(workload, devices, [original, head])
    assert round_number >= 12
    assert after < 0.6 * before


@pytest.mark.parametrize("member_count", [16, 65_536])
def test_every_member_changes_the_version_in_every_round(member_count):
    workload = create_workload(create_buffer(generate_loads(16)))
    aggregation, model = workload.aggregation, None
    for round_number in range(1, 11):
        updates = workload.compute_updates(range(16), model, round_number, member_count)
        *without_each, complete = (
            aggregation.build_candidate(
                model, aggregation.merge_updates(updates[:index] + updates[index + 1 :])
            )
            for index in range(17)
        )
        moments = [aggregation.decode_model(other)["moments"] for other in without_each]
        changes = np.abs(moments - aggregation.decode_model(complete)["moments"])
        assert changes.max(axis=1).min() > 1e-4
        model = complete


def test_a_linear_model_with_the_released_residual_tensor_serves_and_trains_on():
    workload = create_workload(create_buffer(generate_loads(4)), model="linear")
    aggregation, model = workload.aggregation, train_model(workload, range(4), 2)
    released = encode_model(
        {**aggregation.decode_model(model), "residual": np.ones(51, np.float16)}
    )
    assert workload.compute_forecast(0, released) == workload.compute_forecast(0, model)
    total = aggregation.merge_updates(workload.compute_updates(range(4), released, 102))
    assert aggregation.build_candidate(released, total) == aggregation.build_candidate(model, total)
