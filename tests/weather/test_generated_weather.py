import numpy as np
import pytest

from meshfl.api import InputError, init_fleet, run_fleet
from meshfl.learning.weather.zone_weather import ZoneWeather
from meshfl.readings.weather_file import read_weather_file
from meshfl.synthetic.generator import generate_fleet
from meshfl.synthetic.scenarios import get_scenario
from meshfl.synthetic.weather import generate_conditions


def test_forecasts_follow_the_weather_of_the_loads_with_an_error(tmp_path):
    fleet = generate_fleet(tmp_path / "with", 40, days=10, weather=True)
    plain = generate_fleet(tmp_path / "without", 40, days=10)
    np.testing.assert_array_equal(*(f.load_series(range(40)).values for f in (fleet, plain)))
    issues = read_weather_file(fleet.path / "weather.parquet")
    zones = fleet.load_weather_zones()
    assert len(zones) == 40 and set(zones.values()) <= issues.keys()
    assert not plain.load_weather_zones()
    temperatures = generate_conditions(0, 10, get_scenario("regional").weather_locality)[0]
    hours = range(fleet.first_step // 4, fleet.first_step // 4 + 240)
    forecasts = [
        ZoneWeather(issues[f"zone-{zone}"]).read_hours(hours.stop * 3600, hours)[0]
        for zone in range(16)
    ]
    assert 1 < np.std(forecasts - temperatures[:, 2::4]) < 2


def test_generating_again_removes_only_a_generated_weather_file(tmp_path):
    path = generate_fleet(tmp_path, 10, days=2, weather=True).path / "weather.parquet"
    generate_fleet(tmp_path, 10, days=2, weather=True)
    generate_fleet(tmp_path, 10, days=2)
    assert not path.exists()
    path.write_bytes(b"own data")
    generate_fleet(tmp_path, 10, days=2, overwrite=True)
    with pytest.raises(InputError, match="holds a weather file"):
        generate_fleet(tmp_path, 10, days=2, weather=True)
    assert path.read_bytes() == b"own data"


def test_up_refuses_zones_that_differ_from_the_provisioned_ones(tmp_path):
    init_fleet(generate_fleet(tmp_path / "fleet", 10, days=2), tmp_path / "state", node_count=1)
    fleet = generate_fleet(tmp_path / "fleet", 10, days=2, weather=True)
    with pytest.raises(InputError, match=r"'zone-\d+' in devices.csv, but was provisioned with ''"):
        run_fleet(fleet, tmp_path / "state")
