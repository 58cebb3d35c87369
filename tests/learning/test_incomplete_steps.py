"""With readings finer than the step, the newest step counts by how complete it is."""

import numpy as np
import pytest

from meshfl.readings.buffer import ReadingBuffer
from meshfl.readings.reader_process import open_node_source
from meshfl.readings.time_zones import format_timestamp
from tests.learning.support import START_SECONDS, create_buffer, create_workload, generate_loads

END = START_SECONDS + 3 * 86_400


@pytest.mark.parametrize("days", [1, 14])
@pytest.mark.parametrize("interval_seconds", [60, 300, 450])
def test_the_weight_of_a_step_grows_with_its_readings_in_any_order(days, interval_seconds):
    loads, end = generate_loads(2, days=days), START_SECONDS + days * 86_400
    buffer, timestamps = create_buffer(loads), np.arange(end, end + 1800, interval_seconds)
    workload, count = create_workload(buffer), len(timestamps) // 2
    posted = loads[0, -1] * np.repeat([1, 1.2], count)
    buffer.add_readings(0, timestamps[:count], posted[:count])
    buffer.add_readings(1, [end, end + 900], loads[1, -2:])
    previous_kw, changes = workload.compute_forecast(0, None).median_kw[1], []
    for index in range(count, 2 * count):
        buffer.add_readings(0, timestamps[index, None], posted[index, None])
        reordered = create_buffer(loads)
        reordered.add_readings(0, timestamps[index::-1], posted[index::-1])
        forecast = workload.compute_forecast(0, None)
        assert forecast == create_workload(reordered).compute_forecast(0, None)
        assert forecast == workload.compute_forecasts([0, 1], None)[0]
        assert forecast.origin == end + 900
        assert (
            np.diff([forecast.lower_kw, forecast.median_kw, forecast.upper_kw], axis=0) >= 0
        ).all()
        changes.append(forecast.median_kw[0] - previous_kw)
    assert (np.diff(changes) > 0).all()
    assert abs(changes[0]) < changes[-1] / count


@pytest.mark.parametrize("offsets", [(3, 900), (20, 902), (0, 300, 600, 3600), (0, 60)])
def test_a_step_counts_as_complete_with_jitter_a_gap_or_an_unknown_cadence(offsets):
    buffer = create_buffer(generate_loads(1, days=3))
    buffer.add_readings(0, np.add(END, offsets), [30] * len(offsets))
    assert buffer.estimate_step_fraction(0, (END + offsets[-1]) // 900) == 1


@pytest.mark.parametrize("device_count", [1, 1000])
def test_the_cadence_of_a_reading_file_applies_to_its_last_step_and_to_posts(
    tmp_path, device_count
):
    def write_file(end):
        rows = (f"{format_timestamp(t)},{t % 7}\n" for t in range(START_SECONDS, end, 300))
        (tmp_path / "readings/a.csv").write_text("timestamp,load_kw\n" + "".join(rows))

    (tmp_path / "readings").mkdir()
    write_file(END + 300)
    source = open_node_source(tmp_path, device_count, tmp_path / "cache")
    buffer = ReadingBuffer(source, {0: "a"}, train_fraction=1, step_seconds=900, time_zone="UTC")
    assert buffer.estimate_step_fraction(0, END // 900) == 1 / 3
    write_file(END + 900)
    buffer.replace_histories(buffer.read_changed_files())
    assert buffer.estimate_step_fraction(0, END // 900) == 1
    for index in range(3):
        buffer.add_readings(0, [END + 900 + 300 * index], [3])
        assert buffer.estimate_step_fraction(0, END // 900 + 1) == (index + 1) / 3
