"""A failed read of a file that a node follows is repeated, although the file is unchanged."""

import errno
from pathlib import Path

import pytest

from meshfl.errors import InputError, MeshflError
from meshfl.node.config import RATINGS_FILE
from meshfl.node.ratings import RatingsFile
from meshfl.readings.fleet_weather import read_zones_in_subprocess


@pytest.mark.parametrize("method", ["read_bytes", "stat"])
def test_ratings_are_read_again_after_an_error(tmp_path, monkeypatch, method):
    def raise_error(*_):
        raise OSError(errno.EIO, "Input/output error")

    ratings = RatingsFile(tmp_path)
    for rating_kw, previous in (1.5, {}), (20.5, {"a": 1.5}):
        (tmp_path / RATINGS_FILE).write_text(f'{{"a": {rating_kw}}}')
        with monkeypatch.context() as patch:
            patch.setattr(Path, method, raise_error)
            loaded = ratings.load_ratings()
        assert loaded == previous and "Input/output error" in ratings.problem
        assert ratings.load_ratings() == {"a": rating_kw} and ratings.problem is None


def test_a_failed_read_of_the_weather_file_is_no_invalid_content(tmp_path):
    """WeatherSources reads an unchanged file again unless the error is an InputError."""
    path = tmp_path / "weather.csv"
    # A read at offset 0 of this file fails with EIO.
    path.symlink_to("/proc/self/mem")
    with pytest.raises(MeshflError, match="Input/output error") as failure:
        read_zones_in_subprocess(path, [""])
    assert not isinstance(failure.value, InputError)
