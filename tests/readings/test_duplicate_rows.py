import pytest

from tests.readings.files import format_series, open_buffer, write_fleet


@pytest.mark.xfail(strict=True, reason="the streaming pass keeps only each step's mean and count")
def test_an_appended_row_corrects_its_timestamp(tmp_path):
    write_fleet(tmp_path, {"a": format_series([9, 2]) + format_series([1])})
    assert open_buffer(tmp_path, "a").get_window(0).values.tolist() == [1, 2]


def test_rows_within_one_second_are_no_duplicates(tmp_path):
    write_fleet(tmp_path, {"a": "2024-01-01T00:00:00.0Z,9\n2024-01-01T00:00:00.5Z,1\n"})
    assert open_buffer(tmp_path, "a").get_window(0).values.tolist() == [5]
