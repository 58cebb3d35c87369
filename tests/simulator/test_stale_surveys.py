"""A node that starts without a partition may run a first survey, which no record has counted."""

import pytest

from meshfl.faults.actions import SnapshotDisk, StartNode, StopNode
from meshfl.simulator.light_fleet import LightFleet, LightWorkload
from meshfl.simulator.minorities import MinorityCheck
from tests.support.simulated_fleet import (
    check_promises,
    cut_off_nodes,
    get_newest_epoch,
    group_members,
    start_simulation,
)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_survey_that_no_record_counted_makes_no_device_a_member(disk, monkeypatch):
    with start_simulation(LightFleet(150, 7, 3)) as simulation:
        check = MinorityCheck(simulation)
        simulation.run_for(1e-4)
        [(node, indexes)] = (
            (node, set(host.specs))
            for node, host in simulation.get_hosts().items()
            if any(spec.election_rank == 0 for spec in host.specs.values())
        )
        simulation.apply_action(SnapshotDisk(node, 0))
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number >= 2, 10)
        simulation.apply_action(StopNode(node, "power_loss"))
        # The node has lost its readings too.
        compute_signatures = LightWorkload.compute_signatures

        def omit_signatures(workload, devices):
            is_lost = devices[0] in indexes
            return [None] * len(devices) if is_lost else compute_signatures(workload, devices)

        monkeypatch.setattr(LightWorkload, "compute_signatures", omit_signatures)
        cut_off_nodes(simulation, {node})
        simulation.apply_action(StartNode(node, disk))
        simulation.run_for(0.5)
        cut_off_nodes(simulation, set())
        simulation.run_for(20)
        entries = get_newest_epoch(simulation).record.clusters
        assert {entry.head.cluster_id: entry.member_count for entry in entries} == {
            cluster_id: len(members) for cluster_id, members in group_members(simulation).items()
        }
    assert not check.violations
    check_promises(simulation)
