import numpy as np
import pytest

from meshfl.admin.settings import build_settings
from meshfl.node.paced_workload import PacedWorkload
from meshfl.node.preparation import ReadingRequest, prepare_readings
from meshfl.readings.buffer import load_buffer
from meshfl.synthetic.generator import generate_fleet

DEVICE_COUNT = 200


def create_request(fleet):
    settings = build_settings("test", fleet, {})
    return ReadingRequest(str(fleet.path), settings, dict(enumerate(fleet.device_ids)))


def create_workload(request, prepared=None):
    timing = {"step_seconds": request.settings.step_seconds, "time_zone": "UTC"}
    buffer = load_buffer(request.fleet_directory, request.devices, train_fraction=1, **timing)
    workload = PacedWorkload(request.settings, buffer)
    if prepared:
        workload.add_signatures(prepared.signatures)
    return workload, buffer


@pytest.fixture
def fleet(tmp_path):
    return generate_fleet(tmp_path / "fleet", DEVICE_COUNT, days=7)


def test_interrupted_preparation_changes_no_signature(fleet):
    request, devices = create_request(fleet), range(DEVICE_COUNT - 1, -1, -3)
    prepared = prepare_readings(request, iter([False, True]).__next__)
    assert 0 < len(prepared.signatures) < DEVICE_COUNT
    expected = create_workload(request)[0].compute_signatures(devices)
    assert create_workload(request, prepared)[0].compute_signatures(devices) == expected


def test_new_readings_invalidate_a_prepared_signature(fleet):
    request = create_request(fleet)
    prepared = prepare_readings(request, lambda: False)
    outdated_signature = prepared.signatures[0]
    workload, buffer = create_workload(request, prepared)
    steps = fleet.first_step + fleet.step_count + np.arange(200)
    buffer.add_readings(0, steps * fleet.step_seconds, steps % 7.0)
    assert workload.take_changed_devices() == [0]
    assert workload.compute_signatures([0]) != [outdated_signature]


def test_reading_files_are_not_prepared(tmp_path):
    fleet = generate_fleet(tmp_path / "fleet", 10, days=7, write_readings=True)
    assert prepare_readings(create_request(fleet), lambda: False) is None
