from collections import Counter

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from meshfl.errors import InputError
from meshfl.synthetic.generator import SCENARIOS, format_device_id, generate_fleet
from meshfl.synthetic.geometry import label_components
from meshfl.synthetic.tags import read_tags
from tests.readings.files import get_window, open_buffer


@pytest.mark.parametrize("scenario", SCENARIOS)
@pytest.mark.parametrize("device_count", [1, 20, 200])
def test_mesh_is_connected_and_values_do_not_depend_on_batching(tmp_path, scenario, device_count):
    fleet = generate_fleet(tmp_path, device_count, scenario=scenario)
    assert not label_components(device_count, fleet.links).any()
    values = fleet.load_series(range(device_count)).values
    assert np.isfinite(values).sum(axis=1).min() >= 2 * 96
    for row in range(0, device_count, 19):
        assert_array_equal(fleet.load_series([row]).values[0], values[row])


def test_default_scenario_has_uneven_regional_groups(tmp_path):
    fleet = generate_fleet(tmp_path, 3000)
    labels = np.array(fleet.load_labels())
    sizes = sorted(Counter(labels).values())
    assert len(sizes) == 8 and sizes[-1] > 5 * sizes[0]
    assert 2 * len(fleet.links) / 3000 == pytest.approx(20, abs=0.5)
    assert 0.5 < np.equal(*labels[fleet.links.T]).mean() < 0.8
    assert 0.001 < np.isnan(fleet.load_series(range(200)).values).mean() < 0.02


def test_seed_fixes_the_fleet_and_written_readings_equal_the_recipe(tmp_path):
    recipe, written, other = (
        generate_fleet(tmp_path / str(index), 30, days=7, **options)
        for index, options in enumerate([{}, {"write_readings": True}, {"seed": 1}])
    )
    (written.path / "recipe.npy").unlink()
    values = recipe.load_series(range(30)).values
    assert_array_equal(written.links, recipe.links)
    assert_array_equal(written.load_series(range(30)).values, values)
    assert (other.load_series(range(30)).values == values).mean() < 0.001


def test_node_expands_the_recipe_without_tables(tmp_path):
    expected = generate_fleet(tmp_path, 20).load_series([7]).values[0]
    for path in tmp_path.glob("*.csv"):
        path.unlink()
    buffer = open_buffer(tmp_path, [format_device_id(7), format_device_id(27), "enrolled"])
    assert_array_equal(get_window(buffer)[1], expected)
    assert np.nanmean(np.abs(get_window(buffer, 1)[1] - expected)) > 0
    assert np.isnan(get_window(buffer, 2)[1]).all()


def test_towns_are_joined_only_by_bridges(tmp_path):
    links = generate_fleet(tmp_path, 1006, scenario="bridges").links
    labels = label_components(1000, links[links.max(axis=1) < 1000])
    assert np.bincount(labels).tolist() == [250] * 4


def test_drift_changes_the_labeled_devices_after_a_quarter_of_the_range(tmp_path):
    fleet = generate_fleet(tmp_path, 200, scenario="drift-move")
    rows = np.flatnonzero(np.not_equal(fleet.load_labels(), fleet.load_labels("initial_label")))
    before, after = np.split(fleet.load_series(rows).values, [fleet.step_count // 4], axis=1)
    assert len(rows) > 10
    assert np.nanmin(before) >= 0 and (np.nanmin(after, axis=1) < 0).all()


def test_tags_are_readings_of_their_devices(tmp_path):
    fleet = generate_fleet(tmp_path, 20, tag_samples=True)
    values, tags = fleet.load_series(range(20)).values, read_tags(tmp_path)
    assert {tag.device_id for tag in tags} == set(fleet.device_ids)
    for tag in tags:
        row, column = fleet.device_ids.index(tag.device_id), tag.timestamp // 900 - fleet.first_step
        assert values[row, column : column + 16].tolist() == tag.load_kw


@pytest.mark.parametrize(
    "options",
    [{"device_count": 0}, {"device_count": 10**9}, {"days": 0}, {"seed": -1}, {"scenario": "x"}],
)
def test_invalid_option_writes_nothing(tmp_path, options):
    with pytest.raises(InputError):
        generate_fleet(tmp_path / "fleet", **{"device_count": 20} | options)
    assert not list(tmp_path.iterdir())


def test_own_files_are_replaced_only_on_request(tmp_path):
    (tmp_path / "readings.parquet").write_text("own data")
    with pytest.raises(InputError, match="--overwrite"):
        generate_fleet(tmp_path, 20)
    assert (tmp_path / "readings.parquet").read_text() == "own data"
    assert generate_fleet(tmp_path, 20, overwrite=True).step_count == 28 * 96
