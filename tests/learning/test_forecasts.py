import numpy as np
import pytest
from holidays import list_supported_countries

from meshfl.learning.calendar import build_calendar
from meshfl.learning.public_holidays import load_holidays
from meshfl.learning.stages import run_stages
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.series import SeriesBatch
from meshfl.report.batch_evaluation import load_forecaster
from meshfl.report.held_out import HeldOutBatch
from tests.learning.support import (
    START_SECONDS,
    create_buffer,
    create_workload,
    generate_loads,
    train_model,
)

pytestmark = pytest.mark.filterwarnings("error")


@pytest.mark.parametrize("name", ["linear", "mlp"])
@pytest.mark.parametrize(
    ("step_seconds", "horizon"),
    [(900, 1), (900, 96), (900, 192), (1800, 7), (3600, 24), (3600, 37)],
)
@pytest.mark.parametrize("sign", [1, -1])
def test_a_forecast_is_close_to_the_next_readings(name, step_seconds, horizon, sign):
    loads = sign * generate_loads(6, step_seconds=step_seconds)
    history = loads[:, :-horizon].copy()
    history[:, 5:-1:17] = np.nan
    workload = create_workload(create_buffer(history, step_seconds), model=name, horizon=horizon)
    origin = START_SECONDS + (history.shape[1] - 1) * step_seconds
    for model, source in [(train_model(workload, range(6)), "cluster"), (None, "local")]:
        forecast = workload.compute_forecast(0, model)
        assert (forecast.source, forecast.origin) == (source, origin)
        assert forecast.timestamps == [origin + (k + 1) * step_seconds for k in range(horizon)]
        assert np.abs(forecast.load_kw - loads[0, -horizon:]).mean() < 0.1 * np.abs(loads[0]).mean()


def test_a_posted_reading_enters_the_next_forecast_and_the_next_update():
    loads = generate_loads(4)
    timestamp = START_SECONDS + loads.shape[1] * 900
    first_loads = []
    for factor in (0.8, 0.95, 1.1, 1.3):
        buffer = create_buffer(loads)
        workload = create_workload(buffer)
        model = train_model(workload, range(4))
        workload.compute_forecast(0, model)
        update = workload.compute_updates([0], model, 2)
        buffer.add_readings(0, [timestamp], [factor * loads[0, -1]])
        forecast = workload.compute_forecast(0, model)
        assert forecast.origin == timestamp
        assert workload.compute_updates([0], model, 2) != update
        first_loads.append(forecast.load_kw[0])
    assert (np.diff(first_loads) > 0).all()


@pytest.mark.parametrize("name", ["linear", "mlp"])
def test_earlier_requests_change_no_forecast(name):
    """A workload that has served other models and readings equals one that has just started."""
    loads = generate_loads(3, days=12)
    buffer = create_buffer(loads[:, :-120])
    workload = create_workload(buffer, model=name)
    models = [None, *(train_model(workload, range(3), count) for count in (1, 2))]
    history = loads[0, :-120]
    for index in range(12):
        if index % 4 == 3:
            steps = np.arange(len(history) - 300, len(history) - 200)
            history[steps] *= 1.2
        else:
            steps = np.arange(len(history), len(history) + 13)
            history = np.append(history, loads[0, steps])
        buffer.add_readings(0, START_SECONDS + 900 * steps, history[steps])
        restarted = create_workload(create_buffer([history.copy()]), model=name)
        model = models[index // 2 % 3]
        assert workload.compute_forecast(0, model) == restarted.compute_forecast(0, model)


def test_a_batch_gives_each_device_its_own_forecast():
    loads = generate_loads(6)
    loads[1, -8:] *= 3
    histories = [*loads[:3], loads[3, :-7], loads[4, :20], []]
    workload = create_workload(create_buffer(histories))
    model = train_model(workload, range(3))
    batched = workload.compute_forecasts(range(6), model)
    assert [workload.compute_forecast(device, model) for device in range(6)] == batched


@pytest.mark.parametrize("stage_count", [1, 2])
def test_a_backfill_between_stages_changes_only_later_forecasts(stage_count):
    loads = generate_loads(3)
    buffer = create_buffer(loads.copy())
    workload = create_workload(buffer)
    model = train_model(workload, range(3))

    def compute_expected():
        return create_workload(create_buffer(loads)).compute_forecasts(range(3), model)

    expected = compute_expected()
    stages = workload.stage_forecasts(range(3), model)
    for _ in range(stage_count):
        next(stages)
    loads[2, -400:] *= 1.2
    buffer.add_readings(2, START_SECONDS + 900 * np.arange(loads.shape[1]), loads[2])
    assert run_stages(stages) == expected
    assert workload.compute_forecasts(range(3), model) == compute_expected() != expected


def test_faulty_readings_that_move_the_window_leave_no_outdated_forecast():
    buffer = create_buffer(generate_loads(1, days=35))
    workload = create_workload(buffer)
    workload.compute_forecast(0, None)
    for step in range(35 * 96, 38 * 96):
        buffer.add_readings(0, [START_SECONDS + 900 * step], [1e12])
    assert workload.compute_forecast(0, None) == create_workload(buffer).compute_forecast(0, None)


@pytest.mark.parametrize("age", [1, 2])
def test_a_correction_changes_the_next_forecast(age):
    loads = generate_loads(1)
    buffer = create_buffer(loads)
    workload, first_loads = create_workload(buffer), set()
    for factor in (1, 1.1, 1.2):
        timestamp = START_SECONDS + 900 * (loads.shape[1] - age)
        buffer.add_readings(0, [timestamp], [factor * loads[0, -age]])
        first_loads.add(workload.compute_forecast(0, None).load_kw[0])
    assert len(first_loads) == 3


@pytest.fixture(
    scope="module",
    params=[(horizon, name) for horizon in (4, 24) for name in (None, "linear", "mlp")],
    ids=lambda case: "-".join(map(str, case)),
)
def skewed_loads(request):
    """The served forecasts of lognormal loads, and the actual loads."""
    horizon, name = request.param
    # With fewer devices, the rounding of a processor's kernels moves the bias by over 0.1%.
    devices, random = list(range(36)), np.random.default_rng(0)
    loads = generate_loads(len(devices), days=60, step_seconds=3600)
    loads *= random.lognormal(0, 0.7, loads.shape)
    workload = create_workload(
        create_buffer(loads[:, :960], 3600), model=name or "linear", horizon=horizon
    )
    settings = FleetSettings(
        fleet_id="", step_seconds=3600, model=name or "linear", horizon=horizon
    )
    forecaster = name and load_forecaster(settings, "c1", train_model(workload, devices, 2))
    series = SeriesBatch(loads, START_SECONDS // 3600, 3600, "UTC")
    batch = HeldOutBatch(devices, [], series, 960, horizon).sample_origins(160)
    return batch.forecast_served_loads(settings, forecaster), batch.get_actual_loads()


def test_skewed_loads_have_an_unbiased_mean(skewed_loads):
    served, actual = skewed_loads
    assert served.mean.sum() == pytest.approx(actual.sum(), rel=0.03)


def test_skewed_loads_have_calibrated_quantiles(skewed_loads):
    served, actual = skewed_loads
    assert served.median.sum() < 0.9 * actual.sum()
    shares = [
        (actual < quantile).mean() for quantile in (served.lower, served.median, served.upper)
    ]
    assert shares == pytest.approx([0.1, 0.5, 0.9], abs=0.04)


@pytest.mark.parametrize(("old_noise", "new_noise"), [(0.05, 0.12), (0.12, 0.05)])
def test_the_interval_stays_calibrated_after_the_noise_level_changes(old_noise, new_noise):
    noise = np.where(np.arange(2400) < 1700, old_noise, new_noise)
    loads = np.random.default_rng(0).normal(1, noise, (8, 2400)).astype(np.float32)
    series = SeriesBatch(loads, START_SECONDS // 3600, 3600, "UTC")
    batch = HeldOutBatch(list(range(8)), [], series, 2200, 4)
    served = batch.forecast_served_loads(FleetSettings(fleet_id="", step_seconds=3600), None)
    actual = batch.get_actual_loads()
    assert 0.76 < ((served.lower <= actual) & (actual <= served.upper)).mean() < 0.84


@pytest.mark.parametrize("name", ["linear", "mlp"])
def test_a_public_holiday_is_forecast_as_a_sunday(name):
    # The readings end at noon on the day before Ascension Day, Thursday 2024-05-09.
    loads = generate_loads(4, days=51.5, step_seconds=3600)
    days = np.arange(loads.shape[1]) // 24
    # Weekends, Good Friday, Easter Monday and Labor Day.
    loads[:, (days % 7 >= 5) | np.isin(days, [11, 14, 44])] *= 0.5
    totals = {}
    for holidays in ("", "US", "ch-zh"):
        workload = create_workload(
            create_buffer(loads, 3600), model=name, horizon=36, holidays=holidays
        )
        forecasts = [
            workload.compute_forecast(0, m) for m in (None, train_model(workload, range(4)))
        ]
        totals[holidays] = [sum(f.load_kw[12:]) / loads[0, :24].sum() for f in forecasts]
    assert totals[""] + totals["US"] == pytest.approx([1] * 4, rel=0.1)
    assert totals["ch-zh"] == pytest.approx([0.5] * 2, abs=0.1)


def test_the_day_ahead_total_of_households_follows_a_cold_day():
    loads = generate_loads(30, days=20)
    loads *= np.random.default_rng(0).exponential(1, loads.shape)
    loads[:, -96:] *= 1.4
    forecasts = create_workload(create_buffer(loads), horizon=96).compute_forecasts(range(30), None)
    total = sum(sum(forecast.load_kw[48:]) for forecast in forecasts)
    assert total == pytest.approx(loads[:, -48:].sum(), rel=0.07)


def test_the_total_of_households_follows_a_cold_day():
    loads = generate_loads(60, days=20)
    expected_total = 1.4 * loads[:, :4].sum()
    loads *= np.random.default_rng(0).exponential(1, loads.shape)
    loads[:, -96:] *= 1.4
    forecasts = create_workload(create_buffer(loads)).compute_forecasts(range(60), None)
    total = sum(sum(forecast.load_kw) for forecast in forecasts)
    assert total == pytest.approx(expected_total, rel=0.07)


@pytest.mark.parametrize("rest_days", [(5, 6), (4, 5), (6, 0), (2,)])
def test_the_mean_of_smooth_loads_is_as_accurate_as_their_median(rest_days):
    loads = generate_loads(8, days=35, peak_hour=12)
    is_rest_day = np.isin(np.arange(loads.shape[1]) // 96 % 7, rest_days)
    loads[:, is_rest_day] = generate_loads(8, days=35, peak_hour=-99)[:, is_rest_day]
    settings = FleetSettings(fleet_id="")
    model = train_model(create_workload(create_buffer(loads[:, :2688])), range(8), 2)
    series = SeriesBatch(loads, START_SECONDS // 900, 900, "UTC")
    batch = HeldOutBatch(list(range(8)), [], series, 2688, 4).sample_origins(160)
    served = batch.forecast_served_loads(settings, load_forecaster(settings, "c1", model))
    errors = np.array([served.mean, served.median]) - batch.get_actual_loads()
    for scores in (np.sqrt((errors**2).mean(axis=(1, 3))), np.abs(errors.sum(1)).mean(axis=2)):
        assert (scores[0] <= 1.05 * scores[1]).all()


@pytest.mark.parametrize(
    ("region", "first_date", "rest_days", "weekdays"),
    [
        ("", "2024-07-01", [5, 6], [0, 1, 2, 3, 4, 5, 6]),
        ("US", "2024-07-01", [3, 5, 6], [0, 1, 2, 6, 4, 5, 6]),
        ("IL", "2024-06-10", [2, 4, 5], [0, 1, 5, 3, 4, 5, 6]),
        ("AE", "2021-03-01", [4, 5], [0, 1, 2, 3, 4, 5, 6]),
        ("AE", "2024-03-04", [5, 6], [0, 1, 2, 3, 4, 5, 6]),
        ("CN", "2024-04-22", [5], [0, 1, 2, 3, 4, 5, 2]),
    ],
)
def test_the_holidays_setting_defines_the_weekend(region, first_date, rest_days, weekdays):
    first_day = int(np.datetime64(first_date).astype(int))
    calendar = build_calendar(first_day, 6, 86_400, "UTC", region)
    assert np.flatnonzero(calendar.day_types).tolist() == rest_days
    assert calendar.weekdays.tolist() == weekdays


def test_every_subdivision_of_the_holidays_package_is_accepted_in_any_case():
    for country, subdivisions in list_supported_countries(include_aliases=False).items():
        for name in subdivisions:
            for region in (f"{country}-{name}", f"{country}-{name}".lower()):
                assert load_holidays(region).subdiv == name


def test_work_on_a_public_holiday_is_no_step():
    # The readings end at noon on Ascension Day.
    loads = generate_loads(1, days=52.5, step_seconds=3600)
    loads[:, np.arange(loads.shape[1]) // 24 % 7 >= 5] *= 0.4
    workload = create_workload(create_buffer(loads, 3600), horizon=36, holidays="CH")
    friday = workload.compute_forecast(0, None).median_kw[12:]
    assert sum(friday) == pytest.approx(loads[0, :24].sum(), rel=0.2)


def test_a_device_without_valid_readings_has_no_forecast():
    workload = create_workload(create_buffer([[], [np.nan, np.inf]]))
    assert [workload.compute_forecast(device, None) for device in (0, 1)] == [None, None]


def test_a_reading_after_a_long_gap_gives_a_forecast_of_its_magnitude():
    loads = generate_loads(3)
    buffer = create_buffer(loads)
    workload = create_workload(buffer)
    model = train_model(workload, range(3))
    buffer.add_readings(0, [START_SECONDS + 60 * 86_400], [loads[0, 0]])
    np.testing.assert_allclose(workload.compute_forecast(0, model).load_kw, loads[0, 0], rtol=0.3)
    assert workload.compute_updates([0], model, 2) != [None]


def test_calendar_slots_follow_local_time_across_a_clock_change():
    calendar = build_calendar(START_SECONDS // 3600, 15 * 24, 3600, "Europe/Zurich")
    slots_at_utc_midnight = calendar.cells[::24] % 24
    assert slots_at_utc_midnight.tolist() == [1] * 14 + [2]
    assert calendar.weekdays[:8].tolist() == [0, 1, 2, 3, 4, 5, 6, 0]


def test_the_source_is_local_until_two_days_of_readings_follow_a_long_gap():
    loads = generate_loads(3, days=17)
    workload = create_workload(buffer := create_buffer(loads[:, :1344]))
    model = train_model(workload, range(3))
    for stop, source in [(1345, "local"), (1535, "local"), (1536, "cluster")]:
        steps = np.arange(1344, stop)
        buffer.add_readings(0, START_SECONDS + 364 * 86_400 + 900 * steps, loads[0, steps])
        forecast, other = workload.compute_forecasts([0, 1], model)
        assert (forecast.source, other.source) == (source, "cluster")
        assert forecast.load_kw == pytest.approx(loads[0, stop : stop + 4], rel=0.2)
