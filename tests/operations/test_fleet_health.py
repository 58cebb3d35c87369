"""The health of the whole fleet, from one node."""

from datetime import UTC, datetime

from meshfl.client.schema import Reading
from meshfl.faults.actions import NodeConditions
from meshfl.launcher.fault_commands import ApplyConditions
from meshfl.protocol.health import (
    MAX_RELAY_COUNT,
    MAX_WORST_COUNT,
    DeviceProblem,
    Health,
    merge_health,
)
from tests.operations.dashboard_page import get_text, open_dashboard
from tests.support.browser import start_browser
from tests.support.commands import run_command
from tests.support.running_fleet import get_metric
from tests.support.waiting import wait_until


def test_merge_adds_counts_and_keeps_the_worst_in_any_grouping():
    parts = [
        Health(
            (1,) * 8,
            (DeviceProblem(index == 0, index, 0, False, 0, f"d{index}"),),
            ((index, f"d{index}"),),
            change_conflict_count=index % 2,
        )
        for index in range(20)
    ]
    total = merge_health(parts)
    assert total == merge_health([merge_health(parts[start::3]) for start in range(3)])
    assert (total.counts, total.change_conflict_count) == ((20,) * 8, 10)
    assert [problem.device_id for problem in total.worst][:2] == ["d0", "d19"]
    assert (len(total.worst), len(total.relays)) == (MAX_WORST_COUNT, MAX_RELAY_COUNT)
    assert total.relays[0] == (19, "d19")


def test_one_node_reports_the_problems_of_the_others(create_fleet):
    fleet = create_fleet(50, 5)
    fleet.start_all()
    gateway = fleet.get_client(0)

    def wait_for_health(**expected):
        def get_matching_health():
            health = gateway.get_fleet().health
            return (
                health
                and all(getattr(health, name) == expected[name] for name in expected)
                and health
            )

        return wait_until(get_matching_health)

    # The generated readings are old, so only this device's forecast is current.
    fleet.get_client(1).post_readings(fleet.get_device_id(1), [Reading(datetime.now(UTC), 5.0)])
    health = wait_for_health(stale_count=49, absent_count=0, lagging_count=0)
    assert health.state_counts["training"] == 50

    failing_ids = {device.device_id for device in fleet.get_client(3).list_devices()}
    fleet.send_command(3, ApplyConditions(NodeConditions(is_disk_full=True)))
    fleet.kill_nodes(4)
    health = wait_for_health(failing_disk_count=10, lagging_count=10, absent_count=10)
    assert health.state_counts["paused"] == 10
    assert {device.device_id for device in health.worst_devices} < failing_ids
    assert health.busiest_relays[0].bytes_per_round > 0
    wait_until(lambda: get_metric(gateway, "meshfl_fleet_devices", state="absent") == 10)
    wait_until(lambda: "10 with a failing" in run_command("status", "--url", gateway.url).stdout)
    with start_browser() as browser, open_dashboard(browser, "--url", gateway.url):
        wait_until(lambda: "the disk of 10 devices is failing" in get_text(browser, "alert"))
        assert max(failing_ids) in get_text(browser, "worst-devices")
