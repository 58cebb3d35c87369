from tests.support.waiting import wait_until


def test_metrics_show_no_device_counts_without_a_quorum(create_fleet):
    fleet = create_fleet(9, 3)
    fleet.start_all()

    def wait_for_metric(line):
        client = fleet.get_client(0)
        return wait_until(lambda: line in (text := client.send_request("GET", "/metrics")) and text)

    wait_for_metric(b'meshfl_fleet_devices{state="training"} 9.0')
    fleet.kill_nodes(1, 2)
    assert b"meshfl_fleet_devices{" not in wait_for_metric(b"\nmeshfl_fleet_health_outdated 1.0")
    for node in (1, 2):
        fleet.start_node(node)
    assert b"meshfl_fleet_devices{" in wait_for_metric(b"\nmeshfl_fleet_health_outdated 0.0")
