"""The dashboard in Chromium, while the fleet or the dashboard's server changes."""

import signal
from urllib.parse import urlsplit

import pytest

from meshfl.admin.discovery import connect_fleet
from meshfl.launcher.fault_commands import BlockPeers
from meshfl.synthetic.generator import generate_fleet
from tests.operations.dashboard_page import (
    count_pixels,
    get_text,
    open_dashboard,
    search_device,
    wait_for_text,
)
from tests.operations.mock_nodes import MockNodes
from tests.support.commands import revoke_devices, run_command
from tests.support.waiting import wait_until

UNKNOWN_COLOR, UNREACHABLE_COLOR = 0xE9E2D0, 0xD0D5DB
MEMBER_COUNTS_SCRIPT = """
const cells = document.querySelectorAll("#clusters td:nth-child(2) > div > :first-child");
return [...cells].map((cell) => Number(cell.textContent.replaceAll(",", "")));
"""


def wait_for_legend(browser, expected):
    wait_until(lambda: get_text(browser, "legend") == expected)


def test_page_follows_a_revoked_and_an_enrolled_node_over_tls(browser, create_fleet):
    fleet = create_fleet(20, 4)
    fleet.enable_remote_api()
    fleet.start_all()
    revoked_ids = [device.device_id for device in fleet.get_client(3).list_devices()]
    url_options = "--url", fleet.get_entry(0).api_url
    with open_dashboard(browser, "--state", fleet.state):
        revoke_devices(fleet.state, revoked_ids, *url_options)
        # Each command rewrites nodes.json with the URLs of `init`.
        fleet.enable_remote_api()
        wait_for_text(browser, "overview", "3 of 3")
        wait_for_legend(browser, "c1 (15)")
        wait_until(lambda: not get_text(browser, "alert"))
        wait_until(lambda: not count_pixels(browser, UNREACHABLE_COLOR))
        assert not count_pixels(browser, UNKNOWN_COLOR)
        search_device(browser, revoked_ids[0])
        wait_for_text(browser, "selection", "not in the fleet")

        options = "--neighbors", fleet.get_device_id(0), "--state", fleet.state, *url_options
        assert run_command("device", "enroll", "d0000020", *options).exit_code == 0
        fleet.enable_remote_api()
        fleet.start_node(4)
        wait_for_legend(browser, "c1 (16)")
        fleet.kill_nodes(4)
        wait_for_text(browser, "alert", "node-4: unavailable")
    with open_dashboard(browser, "--state", fleet.state):
        wait_for_legend(browser, "c1 (15)")


def test_revoked_cluster_leaves_a_page_without_the_state_directory(browser, create_fleet):
    fleet = create_fleet(60, 3, "regional", "stream", ("--round-interval", 900))
    for node in range(3):
        fleet.start_node(node)
    client = connect_fleet(fleet.state)
    wait_until(lambda: min((c.round for c in client.get_fleet().clusters), default=0) >= 3)
    *kept, revoked = sorted(client.get_fleet().clusters, key=lambda c: -c.member_count)
    devices = [device for node in client.nodes for device in node.list_devices()]
    options = [f"--url={node.url}" for node in client.nodes]
    revoke_devices(
        fleet.state, [d.device_id for d in devices if d.cluster_id == revoked.cluster_id]
    )
    with open_dashboard(browser, *options, "--fleet", fleet.directory / "fleet"):
        expected = sorted(cluster.member_count for cluster in kept)
        wait_until(lambda: sorted(browser.execute_script(MEMBER_COUNTS_SCRIPT)) == expected)
        wait_until(lambda: "unknown" not in get_text(browser, "legend"))
        newest = client.get_fleet()
        (epoch,) = {certificate["epoch"] for certificate in newest.cut_certificates}
        assert 0 <= epoch < newest.epoch
        wait_for_text(browser, "certificates", f"after epoch {epoch}")


def test_member_counts_add_up_through_a_repartition(browser, tmp_path, start_command):
    generate_fleet(tmp_path / "fleet", 2000, scenario="drift-new-kind")
    arguments = "up", "fleet", "--state", "state", "--train-fraction", 0.25
    first_run = start_command(*arguments, "--round-interval", 900)
    first_run.wait_for_output("round 1 served")
    with open_dashboard(browser, "--state", tmp_path / "state"):
        samples = [wait_until(lambda: browser.execute_script(MEMBER_COUNTS_SCRIPT))]
        first_run.process.terminate()
        first_run.wait_for_exit()
        # The interval exceeds that of the page's polls.
        start_command(*arguments, "--round-interval", 2.5, "--replay", 288)

        def has_new_cluster():
            samples.append(browser.execute_script(MEMBER_COUNTS_SCRIPT))
            return len(samples[-1]) > len(samples[0])

        wait_until(has_new_cluster)
    assert set(map(sum, samples)) == {2000}


def test_device_behind_a_cut_is_not_called_up_to_date(browser, create_fleet):
    fleet = create_fleet(20, 4)
    fleet.start_all()
    with open_dashboard(browser, "--url", fleet.get_entry(3).api_url):
        search_device(browser, fleet.get_device_id(3))
        wait_for_text(browser, "selection", "up to date")
        names = ["node-0", "node-1", "node-2"]
        fleet.send_command(3, BlockPeers(names, names))
        wait_for_text(browser, "selection", "lag unknown")
        fleet.send_command(3, BlockPeers())
        wait_for_text(browser, "selection", "up to date")


def test_open_page_draws_the_positions_of_a_restarted_server(browser, tmp_path, start_command):
    first, second = (generate_fleet(tmp_path / f"{seed}", 20, seed=seed) for seed in (1, 2))

    def read_map():
        script = "requestAnimationFrame(() => arguments[1](arguments[0].toDataURL()))"
        return browser.execute_async_script(script, browser.find_element("id", "map"))

    with MockNodes(first.device_ids, 1) as nodes:
        with open_dashboard(browser, *nodes.url_options, "--fleet", second.path):
            expected_image = read_map()
        with open_dashboard(browser, *nodes.url_options, "--fleet", first.path) as process:
            assert read_map() != expected_image
            search_device(browser, first.device_ids[0])
            wait_for_text(browser, "selection", first.device_ids[0])
            process.terminate()
            process.wait()
            port = urlsplit(browser.current_url).port
            start_command("dashboard", *nodes.url_options, "--fleet", second.path, "--port", port)
            wait_until(lambda: read_map() == expected_image)
            assert first.device_ids[0] not in get_text(browser, "selection")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_search_without_a_server_shows_no_other_device(browser, signal_number):
    with MockNodes(["a", "b"], 1) as nodes, open_dashboard(browser, *nodes.url_options) as process:
        search_device(browser, "a")
        wait_for_text(browser, "selection", "a: paused")
        process.send_signal(signal_number)
        try:
            search_device(browser, "b")
            wait_for_text(browser, "selection", "Unknown: the request to meshfl dashboard failed")
        finally:
            process.kill()
