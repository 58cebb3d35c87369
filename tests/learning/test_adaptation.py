"""The default model's training and validation of the analog network."""

import numpy as np
import pytest

from meshfl.learning import refined
from meshfl.learning.adaptation.adapter import ADAPTER_SIZE, apply_adapter, project_gradients
from meshfl.learning.analog.parameters import load_pretrained_parameters
from meshfl.learning.codec import decode_update, encode_model, encode_sum
from meshfl.learning.model import flatten_parameters
from meshfl.learning.registry import load_model
from meshfl.protocol.records import open_model
from meshfl.protocol.settings import FleetSettings
from meshfl.rounds.comparison import MAX_LOSS_RATIO
from meshfl.rounds.model_deltas import build_transfer
from meshfl.rounds.selection import SAMPLE_SIZE
from tests.learning.support import (
    compute_mean_scores,
    create_buffer,
    create_workload,
    generate_loads,
    list_adapter_rounds,
    train_model,
    train_network,
)

pytestmark = pytest.mark.filterwarnings("error")

ADAPTER = load_model(FleetSettings(fleet_id="test")).adapter_name
DEVICES = range(SAMPLE_SIZE)
TRAINING_STEPS = 10 * 96


def generate_appliance_loads(device_count, days):
    """Add a fixed two-hour program, which starts at random times, to each load."""
    random, loads = np.random.default_rng(0), generate_loads(device_count, days=days)
    for load in loads:
        program = load.mean() * random.choice([0.5, 2, 4], 8)
        load += np.convolve(random.random(len(load)) < 0.03, program)[: len(load)]
    return loads


def has_gradient(update):
    return decode_update(update)[-ADAPTER_SIZE:].any()


def get_adapter(workload, model):
    return workload.aggregation.decode_model(model)[ADAPTER]


def replace_adapter(workload, model, adapter):
    return encode_model({**workload.aggregation.decode_model(model), ADAPTER: np.int8(adapter)})


def measure_served_error(loads, model):
    """Return the mean relative error of the median, on origins after the training steps."""
    stops = range(TRAINING_STEPS + 1, loads.shape[1] - 4, 11)
    cases = [(load, stop) for load in loads for stop in stops]
    workload = create_workload(create_buffer([load[:stop] for load, stop in cases]))
    forecasts = workload.compute_forecasts(range(len(cases)), model)
    return np.mean(
        [
            np.abs(forecast.median_kw - load[stop : stop + 4]) / load.mean()
            for forecast, (load, stop) in zip(forecasts, cases, strict=True)
        ]
    )


@pytest.fixture(scope="module")
def cluster():
    """Return the loads, a workload on their training steps, and its model after three rounds."""
    loads = generate_appliance_loads(len(DEVICES), 13)
    workload = create_workload(create_buffer(loads[:, :TRAINING_STEPS]))
    return loads, workload, train_model(workload, DEVICES, 3)


def test_an_adapter_of_zeros_gives_the_shipped_parameters():
    parameters = apply_adapter(np.zeros(ADAPTER_SIZE, np.float32))
    expected = load_pretrained_parameters()
    assert list(parameters) == list(expected)
    np.testing.assert_array_equal(*map(flatten_parameters, (parameters, expected)))


def test_projecting_a_gradient_is_the_transpose_of_applying_an_adapter():
    random, shipped = np.random.default_rng(0), load_pretrained_parameters()
    coordinates = random.normal(size=ADAPTER_SIZE).astype(np.float32)
    gradients = {name: np.float32(random.normal(size=t.shape)) for name, t in shipped.items()}
    change = flatten_parameters(apply_adapter(coordinates)) - flatten_parameters(shipped)
    expected = change @ flatten_parameters(gradients)
    assert project_gradients(gradients) @ coordinates == pytest.approx(expected, rel=1e-3)


def test_a_version_for_other_shipped_parameters_keeps_its_linear_stages(cluster):
    _, workload, model = cluster
    adapted = train_network(workload, range(3), model)
    other_model = adapted.replace(ADAPTER.encode(), b"adapter_00000000")
    own, other = map(workload.aggregation.decode_model, (adapted, other_model))
    for name, tensor in own.items():
        assert tensor.any()
        np.testing.assert_array_equal(other[name], tensor * (not name.startswith("adapter_")))


def test_training_lowers_the_served_error_on_held_out_readings(cluster):
    loads, workload, model = cluster
    model = train_network(workload, DEVICES, model, 8)
    shipped_model = replace_adapter(workload, model, np.zeros(ADAPTER_SIZE))
    assert measure_served_error(loads, model) < 0.97 * measure_served_error(loads, shipped_model)


def test_only_a_sample_trains_the_network_and_only_in_some_rounds():
    workload = create_workload(create_buffer(generate_loads(120, days=5)))
    model = train_model(workload, range(8))
    sizes = {n: len(workload.compute_updates([0], model, n, 4096)[0]) for n in range(2, 50)}
    rounds = [number for number, size in sizes.items() if size > ADAPTER_SIZE * 4]
    assert rounds == list_adapter_rounds(workload, model, 3)
    member_count = 8 * refined.CONTRIBUTOR_COUNT
    updates = workload.compute_updates(range(120), model, rounds[0], member_count)
    assert 7 <= sum(map(has_gradient, updates)) <= 25
    assert updates == [
        workload.compute_updates([i], model, rounds[0], member_count)[0] for i in range(120)
    ]
    # On a field link, the other members send less than in an ordinary round.
    compact_sizes = [len(workload.aggregation.compact_update(u)) for u in updates]
    assert np.median(compact_sizes) < sizes[2] / 4


def test_most_rounds_omit_the_output_layer():
    workload = create_workload(create_buffer(generate_loads(8, days=5)))
    aggregation, model = workload.aggregation, train_model(workload, range(8), 4)
    output_rounds, sizes = [], []
    for round_number in range(5, 21):
        total = aggregation.merge_updates(workload.compute_updates(range(8), model, round_number))
        aggregation.check_update(total)
        sizes.append(len(aggregation.compact_update(total)))
        head, model = model, aggregation.build_candidate(model, total)
        old, new = (aggregation.decode_model(version)["output"] for version in (head, model))
        output_rounds += [round_number] * (not np.array_equal(old, new))
    assert output_rounds == sorted({5, 9, 13, 17} - {*list_adapter_rounds(workload, model)})
    assert np.median(sizes) < 200


def test_clusters_with_different_peaks_train_the_network_in_different_rounds():
    rounds = set()
    for peak_hour in (7, 12, 17):
        workload = create_workload(create_buffer(generate_loads(8, days=5, peak_hour=peak_hour)))
        rounds.update(list_adapter_rounds(workload, train_model(workload, range(8))))
    assert len(rounds) > 1


def test_the_adapter_changes_only_with_three_contributors():
    workload = create_workload(create_buffer(generate_loads(32, days=5)))
    aggregation, model = workload.aggregation, train_model(workload, range(8))
    (round_number,) = list_adapter_rounds(workload, model)
    updates = sorted(workload.compute_updates(range(32), model, round_number, 32), key=has_gradient)
    first = list(map(has_gradient, updates)).index(True)
    for count in range(4):
        total = aggregation.compact_update(aggregation.merge_updates(updates[: first + count]))
        assert get_adapter(workload, aggregation.build_candidate(model, total)).any() == (
            count == 3
        )


def test_the_adapter_travels_only_in_the_rounds_that_change_it(cluster):
    _, workload, model = cluster
    aggregation, adapted = workload.aggregation, train_network(workload, range(3), model)
    total = aggregation.merge_updates(workload.compute_updates(range(3), adapted, 18))
    models = list(map(open_model, [model, adapted, aggregation.build_candidate(adapted, total)]))
    sizes = [len(build_transfer(models[index + 1], models[index]).model) for index in (0, 1)]
    assert sizes[0] > ADAPTER_SIZE > 2 * sizes[1]
    assert len(models[2].data) < 2048


@pytest.mark.parametrize(("step_seconds", "horizon"), [(900, 192), (3600, 1), (86_400, 2)])
def test_short_and_gappy_histories_give_finite_gradients_and_losses(step_seconds, horizon):
    loads = generate_loads(5, days=max(2, 40 * step_seconds / 86_400), step_seconds=step_seconds)
    loads[0], loads[1], loads[2, ::5], loads[3, -1] = 0, 12.5, np.nan, 65_535
    workload = create_workload(create_buffer(loads, step_seconds), horizon=horizon)
    model = train_model(workload, range(5), 3)
    models = [model, train_network(workload, range(5), model)]
    assert get_adapter(workload, models[1]).any()
    assert np.max(workload.score_models(range(5), models)) < 4


def test_one_new_reading_changes_the_whole_gradient(cluster):
    loads, workload, model = cluster
    (round_number,) = list_adapter_rounds(workload, model)
    buffer = create_buffer([loads[0, :TRAINING_STEPS], loads[0, : TRAINING_STEPS + 1]])
    updates = create_workload(buffer).compute_updates([0, 1], model, round_number)
    first, second = (decode_update(update)[-ADAPTER_SIZE:] for update in updates)
    assert np.linalg.norm(first - second) > 0.5 * np.linalg.norm(first)


def build_successor(workload, model, step_number, alter_gradient):
    aggregation = workload.aggregation
    round_number = list_adapter_rounds(workload, model, step_number)[-1]
    updates = workload.compute_updates(DEVICES, model, round_number, len(DEVICES))
    total = decode_update(aggregation.merge_updates(updates)).copy()
    total[-ADAPTER_SIZE:] = alter_gradient(total[-ADAPTER_SIZE:])
    return aggregation.build_candidate(model, encode_sum(total, updates[0]))


def measure_loss_ratio(workload, head, candidate):
    head_loss, candidate_loss = compute_mean_scores(workload, DEVICES, [head, candidate])
    return candidate_loss / head_loss


def test_a_correct_step_validates_and_one_false_gradient_moves_little_further(cluster):
    _, workload, model = cluster
    correct = build_successor(workload, model, 1, np.positive)
    false = build_successor(workload, model, 1, lambda gradient: -1e6 * gradient)
    assert (
        measure_loss_ratio(workload, model, correct)
        < 1
        < measure_loss_ratio(workload, model, false)
    )
    norms = [np.linalg.norm(get_adapter(workload, m).astype(float)) for m in (correct, false)]
    assert norms[1] < 2 * norms[0]


def test_validation_stops_sign_flipped_gradients_after_a_few_percent_of_harm(cluster):
    loads, workload, best = cluster
    models = [best]
    for step_number in range(1, 6):
        models.append(build_successor(workload, models[-1], step_number, np.negative))
    accepted = [m for m in models if measure_loss_ratio(workload, best, m) <= MAX_LOSS_RATIO]
    best_error = measure_served_error(loads, best)
    assert measure_served_error(loads, accepted[-1]) < 1.06 * best_error
    assert measure_served_error(loads, models[-1]) > 1.1 * best_error


def test_validation_still_measures_the_linear_stages(cluster):
    _, workload, model = cluster
    parameters = workload.aggregation.decode_model(build_successor(workload, model, 1, np.positive))
    candidate = encode_model({**parameters, "output": -parameters["output"]})
    assert measure_loss_ratio(workload, model, candidate) > 1.2


def test_a_released_file_of_a_subclass_opens_with_the_shipped_network(cluster):
    _, workload, model = cluster
    parameters = workload.aggregation.decode_model(model)
    tensors = {name: parameters[name] for name in ("profile", "moments", "output")}
    released = encode_model(tensors | {"residual": np.ones(51, np.float16)})
    assert encode_model(workload.aggregation.decode_model(released)) == model
