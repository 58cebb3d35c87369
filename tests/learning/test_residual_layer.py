import numpy as np
import pytest

from meshfl.learning import refined
from meshfl.learning.codec import decode_update, encode_model
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.series import SeriesBatch
from meshfl.report.batch_evaluation import load_forecaster
from meshfl.report.served_replay import replay_served_loads
from tests.learning.support import (
    START_SECONDS,
    create_buffer,
    create_workload,
    generate_loads,
    train_model,
)

pytestmark = pytest.mark.filterwarnings("error")


def generate_appliance_loads(device_count, days):
    """Add a fixed two-hour program, which starts at random times, to each load."""
    random, loads = np.random.default_rng(0), generate_loads(device_count, days=days)
    for load in loads:
        program = load.mean() * random.choice([0.5, 2, 4], 8)
        load += np.convolve(random.random(len(load)) < 0.03, program)[: len(load)]
    return loads


def replay_loads(loads, origins, model, horizon=4, time_zone="UTC"):
    settings = FleetSettings(fleet_id="test", horizon=horizon, time_zone=time_zone)
    series = SeriesBatch(loads, START_SECONDS // 900, 900, time_zone)
    return replay_served_loads(settings, series, origins, load_forecaster(settings, "c1", model))


def has_layer_statistics(update):
    return decode_update(update)[-100:].any()


def test_the_layer_lowers_the_held_out_error_of_repeating_programs():
    loads = generate_appliance_loads(8, 25)
    workload = create_workload(create_buffer(loads[:, :2000]))
    parameters = workload.aggregation.decode_model(train_model(workload, range(8), 10))
    errors = []
    for factor in (0, 1):
        model = encode_model({**parameters, "residual": factor * parameters["residual"]})
        medians = replay_loads(loads, range(2000, 2390), model).median
        errors.append(np.abs(medians[:, 0] - loads[:, 2001:2391]).mean())
    assert errors[1] < 0.85 * errors[0]


@pytest.mark.parametrize("horizon", [4, 192])
def test_a_replayed_forecast_uses_no_later_reading(horizon):
    loads = generate_appliance_loads(3, 15)
    model = train_model(create_workload(create_buffer(loads), horizon=horizon), range(3), 4)
    # Clocks move forward on the 14th day.
    origins, altered = range(1150, 1240), loads.copy()
    altered[:, 1200:] *= 0.6
    forecasts = [
        np.array(replay_loads(values, origins, model, horizon, "Europe/Zurich"))[..., :50]
        for values in (loads, altered)
    ]
    np.testing.assert_array_equal(*forecasts)


def test_the_replay_equals_what_a_node_serves_right_after_a_fit():
    loads = generate_appliance_loads(3, 30)
    workload = create_workload(create_buffer(loads))
    model, step_count = train_model(workload, range(3), 4), loads.shape[1]
    served = workload.compute_forecast(0, model)
    replayed = np.array(replay_loads(loads, range(step_count - 1, step_count), model))[:, 0, :, 0]
    expected = [served.load_kw, served.median_kw, served.lower_kw, served.upper_kw]
    np.testing.assert_allclose(replayed, expected, rtol=1e-5)


def test_only_a_sample_of_a_large_cluster_trains_the_layer_and_only_in_some_rounds():
    workload = create_workload(create_buffer(generate_loads(120, days=5)))
    model = train_model(workload, range(8))
    sizes = [len(workload.compute_updates([0], model, number)[0]) for number in range(2, 17)]
    assert [number for number, size in enumerate(sizes, 2) if size != sizes[0]] == [
        4,
        5,
        *range(6, 17, 2),
    ]
    assert max(sizes) < 1.3 * sizes[0]
    member_count = 8 * refined.MIN_CONTRIBUTOR_COUNT
    updates = workload.compute_updates(range(120), model, 4, member_count)
    assert 7 <= sum(has_layer_statistics(update) for update in updates) <= 25
    assert updates == [workload.compute_updates([i], model, 4, member_count)[0] for i in range(120)]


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


def test_the_layer_changes_only_with_three_contributors():
    workload = create_workload(create_buffer(generate_loads(32, days=5)))
    aggregation, model = workload.aggregation, train_model(workload, range(8))
    updates = sorted(workload.compute_updates(range(32), model, 4, 32), key=has_layer_statistics)
    first = list(map(has_layer_statistics, updates)).index(True)
    for count in range(4):
        total = aggregation.compact_update(aggregation.merge_updates(updates[: first + count]))
        layer = aggregation.decode_model(aggregation.build_candidate(model, total))["residual"]
        assert layer.any() == (count == 3)


def test_a_model_without_the_layer_serves_and_trains_on():
    workload = create_workload(create_buffer(generate_loads(4)))
    aggregation, model = workload.aggregation, train_model(workload, range(4), 2)
    parameters = aggregation.decode_model(model)
    released = encode_model({name: parameters[name] for name in ("profile", "moments", "output")})
    assert workload.compute_forecast(0, released) == workload.compute_forecast(0, model)
    total = aggregation.merge_updates(workload.compute_updates(range(4), released, 102))
    assert aggregation.decode_model(aggregation.build_candidate(released, total))["residual"].any()
