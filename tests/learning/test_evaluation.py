import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from benchmarks.forecasting.forecast_accuracy import list_served, load_workload
from meshfl.errors import InputError
from meshfl.report import evaluation as evaluation_module
from meshfl.report.collaboration import compare_by_history
from meshfl.report.evaluation import compute_reference, evaluate_models, sample_devices
from meshfl.synthetic.generator import generate_fleet
from tests.learning.support import train_model


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    fleet = generate_fleet(tmp_path_factory.mktemp("evaluation") / "fleet", 200, seed=5)
    settings, workload = load_workload(fleet)
    groups = sample_devices(fleet, None).groups
    models = {name: train_model(workload, rows) for name, rows in groups.items()}
    return fleet, settings, list_served(groups, models)


def test_one_round_meets_the_reference_and_a_wrong_model_does_not(trained):
    fleet, settings, served = trained
    reference = compute_reference(fleet, settings)

    def is_met(assignment):
        options = {"baselines": False, "serving": False}
        return reference.is_met_by(evaluate_models(fleet, settings, assignment, **options))

    assert is_met(served)
    assert not is_met(dict.fromkeys(served, served[0]))
    assert not is_met({row: head for row, head in served.items() if head != served[0]})
    assert not is_met({})


@pytest.fixture(scope="module", params=[1, 6])
def error(trained, request):
    """The errors after 1 round and after 6."""
    fleet, settings, _ = trained
    workload, groups = load_workload(fleet)[1], sample_devices(fleet, None).groups
    models = {
        name: train_model(workload, rows, request.param, len(rows)) for name, rows in groups.items()
    }
    return evaluate_models(fleet, settings, list_served(groups, models)).error


def test_served_models_beat_every_baseline(error):
    assert max(error["served"], error["cluster"]) < min(error["local"], error["global"])
    assert error["local"] < error["global_ridge"] < error["persistence"]


def test_serving_keeps_the_accuracy_of_the_model(error):
    # Generated devices follow a linear model, which leaves the network little to gain. The limit
    # allows for the sample of origins.
    assert error["served"] < 1.015 * error["cluster"]


@pytest.fixture(scope="module")
def predicted(trained, tmp_path_factory):
    fleet, settings, served = trained
    path = tmp_path_factory.mktemp("predictions") / "predictions.parquet"
    subset = {row: served[row] for row in range(0, 200, 20)}
    evaluation = evaluate_models(fleet, settings, subset, predictions_path=path, baselines=False)
    return fleet, subset, path, evaluation


def test_a_sample_of_origins_estimates_the_served_error(trained, predicted):
    fleet, subset, _, expected = predicted
    actual = evaluate_models(fleet, trained[1], subset, baselines=False)
    assert actual.error["served"] != expected.error["served"]
    assert actual.error == pytest.approx(expected.error, rel=0.03)


def test_the_predictions_file_reproduces_the_reported_error(predicted):
    fleet, subset, path, evaluation = predicted
    errors = {"cluster": [], "served": []}
    for row, loads in zip(subset, fleet.load_series(subset).values, strict=True):
        table = pq.read_table(path, filters=[("device_id", "=", fleet.device_ids[row])]).to_pydict()
        assert set(table["cluster_id"]) == {subset[row][0]}
        origins = np.array([int(time.timestamp()) // 900 for time in table["origin"]])
        actual = loads[origins[:, None] - fleet.first_step + np.arange(1, 5)]
        scale = np.nanmean(np.abs(loads[: fleet.get_train_step_count(0.8)]))
        np.testing.assert_array_equal(np.array(table["actual_kw"], np.float32), actual)
        assert (
            np.diff([table[f"{name}_kw"] for name in ("lower", "median", "upper")], axis=0) >= 0
        ).all()
        assert table["served_kw"] != table["median_kw"]
        for method, column in [("cluster", "cluster_kw"), ("served", "median_kw")]:
            errors[method].append(np.nanmean(np.abs(table[column] - actual)) / scale)
    for method, values in errors.items():
        assert evaluation.error[method] == pytest.approx(np.mean(values), rel=1e-5)


def test_the_predictions_file_reproduces_the_scores_of_load_kw(predicted):
    fleet, subset, path, evaluation = predicted
    table = pq.read_table(path).to_pydict()
    actual, device_ids = np.array(table["actual_kw"], float), np.array(table["device_id"])
    origins = np.unique(table["origin"], return_inverse=True)[1]
    training = fleet.load_series(subset).values[:, : fleet.get_train_step_count(0.8)]

    def sum_devices(loads):
        return np.array([np.bincount(origins, np.nan_to_num(lead)) for lead in loads.T])

    for name, column in [("load_kw", "served_kw"), ("median_kw", "median_kw")]:
        errors = table[column] - actual
        squares = [np.nanmean(errors[device_ids == fleet.device_ids[row]] ** 2) for row in subset]
        total_errors = sum_devices(errors) / np.abs(sum_devices(actual)).mean()
        expected = {
            "rmse": np.mean(np.sqrt(squares) / np.nanmean(np.abs(training), axis=1)),
            "total_mae": np.abs(total_errors).mean(),
            "first_lead_total_mae": np.abs(total_errors[0]).mean(),
            "total_bias": total_errors.mean(),
        }
        assert evaluation.load_error[name] == pytest.approx(expected, rel=1e-4)


def test_a_short_history_gains_from_its_cluster(tmp_path):
    fleet = generate_fleet(tmp_path / "fleet", 200, days=20, seed=5, scenario="mixed-history")
    settings, workload = load_workload(fleet)
    groups = sample_devices(fleet, None).groups
    models = {name: train_model(workload, rows, 2) for name, rows in groups.items()}
    errors = compare_by_history(fleet, settings, list_served(groups, models), 2, 8)
    assert list(errors) == ["under 4 days", "4 to 7 days", "7 to 14 days", "14 days or more"]
    short, full = errors["under 4 days"], errors["14 days or more"]
    assert short["device_count"] == full["device_count"] == 8
    assert short["served"] < min(0.97 * short["alone"], short["unclustered"])
    assert short["served"] / short["alone"] < full["served"] / full["alone"]


def test_worker_processes_give_the_same_errors(trained, monkeypatch):
    expected = evaluate_models(*trained, baselines=False, max_devices=40)
    monkeypatch.setattr(evaluation_module, "MIN_PARALLEL_LEAD_COUNT", 0)
    monkeypatch.setattr(evaluation_module, "MAX_WORKER_COUNT", 2)
    actual = evaluate_models(*trained, baselines=False, max_devices=40)
    assert actual.error == pytest.approx(expected.error)


def test_a_sample_covers_every_group_and_stands_for_the_whole_fleet(trained):
    sample = sample_devices(trained[0], 40)
    assert all(sample.groups.values())
    assert len(sample.weights) <= 40 + len(sample.groups)
    assert sum(sample.weights.values()) == pytest.approx(200)


def test_evaluation_refuses_a_missing_held_out_range_and_a_foreign_model(trained):
    fleet, settings, served = trained
    with pytest.raises(InputError, match="--train-fraction"):
        evaluate_models(fleet, replace(settings, train_fraction=1.0), served)
    with pytest.raises(InputError, match="other settings"):
        evaluate_models(fleet, replace(settings, horizon=8), served)
