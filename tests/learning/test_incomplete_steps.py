"""With readings finer than the step, a forecast starts from the newest complete step."""

import numpy as np
import pytest

from meshfl.readings.buffer import ReadingBuffer
from meshfl.readings.reader_process import open_node_source
from meshfl.readings.time_zones import format_timestamp
from tests.learning.support import START_SECONDS, create_buffer, create_workload, generate_loads

END = START_SECONDS + 3 * 86_400


@pytest.mark.parametrize("interval_seconds", [10, 60, 300, 450, 900])
def test_a_step_becomes_the_origin_with_its_last_reading(interval_seconds):
    loads = generate_loads(1, days=3)
    buffer, timestamps = create_buffer(loads), np.arange(END, END + 1800, interval_seconds)
    workload, posted = create_workload(buffer), loads[0, -1] + timestamps % 7 / 10
    first_count = len(timestamps) // 2
    buffer.add_readings(0, timestamps[:first_count], posted[:first_count])
    previous = workload.compute_forecast(0, None)
    assert previous.origin == END
    for index in range(first_count, len(timestamps)):
        assert workload.compute_forecast(0, None) == previous
        buffer.add_readings(0, timestamps[index, None], posted[index, None])
        reordered = create_buffer(loads)
        reordered.add_readings(0, timestamps[index::-1], posted[index::-1])
        expected = create_workload(reordered).compute_forecast(0, None)
        assert workload.compute_forecast(0, None) == expected
    assert expected.origin == END + 900


@pytest.mark.parametrize("offsets", [(3, 900), (20, 902), (0, 300, 600, 3600), (0, 60)])
def test_jitter_a_gap_or_an_unknown_cadence_delays_no_step(offsets):
    buffer = create_buffer(generate_loads(1, days=3))
    buffer.add_readings(0, np.add(END, offsets), [30] * len(offsets))
    assert (
        create_workload(buffer).compute_forecast(0, None).origin == END + offsets[-1] // 900 * 900
    )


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
    workload = create_workload(buffer)
    assert workload.compute_forecast(0, None).origin == END - 900
    write_file(END + 900)
    buffer.replace_histories(buffer.read_changed_files())
    for timestamp in range(END + 900, END + 1800, 300):
        assert workload.compute_forecast(0, None).origin == END
        buffer.add_readings(0, [timestamp], [3])
    assert workload.compute_forecast(0, None).origin == END + 900
