"""Real nodes at the documented limits of an enrollment and of a post."""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path

import pytest

from tests.support.commands import run_command
from tests.support.process_fleet import ProcessFleet
from tests.support.waiting import wait_until

ENROLLED_COUNT = 2000


def test_a_node_answers_while_it_applies_a_large_enrollment(tmp_path):
    with closing(ProcessFleet(tmp_path, 6, 2)) as fleet:
        fleet.start_all()
        client, names = fleet.get_client(1), [fleet.get_device_id(1)]
        rows, initial_count = ["device_id,neighbors,node"], len(client.list_devices())
        for index in range(ENROLLED_COUNT):
            rows.append(f"pole-{index},{names[index // 8]},node-1")
            names.append(f"pole-{index}")
        (path := tmp_path / "district.csv").write_text("\n".join(rows))
        options = "--state", fleet.state, "--url", fleet.get_entry(0).api_url
        counts = set()

        def has_all_devices():
            counts.add(count := len(client.list_devices()) - initial_count)
            return count == ENROLLED_COUNT

        with ThreadPoolExecutor() as executor:
            polling = executor.submit(wait_until, has_all_devices)
            run_command("device", "enroll", "--from", path, *options)
            polling.result()
        assert counts - {0, ENROLLED_COUNT}
        get_device = partial(fleet.get_client(0).get_device, fleet.get_device_id(0))
        version = get_device().serving.version
        wait_until(lambda: get_device().serving.version > version)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/known-issues.md")
def test_the_largest_post_stays_within_the_memory_budget(tmp_path):
    now = datetime.now(UTC).replace(microsecond=0)
    readings = [
        {"timestamp": f"{now - timedelta(minutes=age):%Y-%m-%dT%H:%M:%SZ}", "load_kw": age % 7}
        for age in range(160_000, 0, -1)
    ]
    with closing(ProcessFleet(tmp_path, 3, 3, transport="dtls")) as fleet:
        fleet.start_all()
        path = f"/v1/devices/{fleet.get_device_id(0)}/readings"
        body = json.dumps(readings, separators=(",", ":")).encode()
        fleet.get_client(0).send_request("POST", path, body)
        status = Path(f"/proc/{fleet.processes[0].pid}/status").read_text()
        assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024 < 100e6
