"""`meshfl recover --destroyed` for one region, through a gateway of another."""

from meshfl.admin.recovery import EPOCH_STRIDE
from tests.operations.test_destroyed_devices import (
    get_options,
    save_absent_list,
    wait_for_absences,
)
from tests.support.commands import run_command, run_json


def test_only_the_region_without_a_quorum_starts_a_generation(create_towns):
    fleet = create_towns([5, 5], 10, [((0, 0), (1, member)) for member in range(5)])
    fleet.start_all()
    intact, struck = fleet.list_nodes("a"), fleet.list_nodes("b")
    [absent, gateway, *_] = (n for n in intact if fleet.get_device_id(n) != fleet.towns[0][0])
    fleet.kill_nodes(absent, *struck)
    for node in struck[:3]:
        fleet.start_node(node)
    wait_for_absences(fleet, 3, gateway)
    path = save_absent_list(fleet, gateway=gateway)
    command = "recover", "--destroyed", path, *get_options(fleet, gateway)
    output = run_command(*command).output
    assert "region 'a': Skipped" in output and "region 'b': Resumed at epoch" in output
    fleet.wait_for_new_version(*struck[:3])
    info = fleet.get_client(struck[0]).get_fleet()
    assert info.roster_size == 3 and info.clusters[0].cluster_id.startswith("b-g")
    assert fleet.get_client(gateway).get_fleet().epoch < EPOCH_STRIDE
    assert [item["action"] for item in run_json(*command)] == ["skip", "none"]
    fleet.check_histories()
