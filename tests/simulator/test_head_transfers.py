from meshfl.checker.capture import read_capture
from meshfl.faults.actions import ReplaceDevice
from meshfl.protocol.frames import decode_message
from meshfl.protocol.round_messages import HeadTransfer
from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import (
    check_promises,
    get_newest_epoch,
    set_running,
    start_simulation,
)


def test_a_device_that_missed_several_roster_changes_fetches_a_delta(tmp_path):
    fleet, absent = LightFleet(40, 4, group_count=1, round_interval_seconds=300), 39
    with start_simulation(fleet, "wisun-150", capture_directory=tmp_path) as simulation:
        simulation.run_for(200)
        set_running(simulation, [absent], False)
        for site in range(3):
            simulation.apply_action(ReplaceDevice(site))
            simulation.run_for(600)
        set_running(simulation, [absent], True)
        missed_epoch = get_newest_epoch(simulation)
        assert list(missed_epoch.roster) == list(range(3, 43))
        simulation.run_for(900)
        assert simulation.get_statuses()[absent].serving.version > missed_epoch.number
    bundles = [
        message.bundle
        for path in tmp_path.iterdir()
        for _, target, payload in read_capture(path)
        if target == absent and isinstance(message := decode_message(payload), HeadTransfer)
    ]
    assert bundles and all(bundle.is_delta for bundle in bundles)
    check_promises(simulation)
