"""A cluster whose signatures all drift keeps its identifier, its freeze and its pause."""

import numpy as np
import pytest

from meshfl.clustering.encoding import encode_signatures
from meshfl.protocol.policy import SetFrozen
from meshfl.simulator.light_fleet import LightFleet
from tests.clustering.point_clouds import draw_points
from tests.support.simulated_fleet import (
    check_promises,
    control_signatures,
    find_smallest_cluster,
    get_cluster_entry,
    get_newest_epoch,
    group_members,
    set_running,
    start_simulation,
)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_frozen_or_absent_cluster_is_split_only_after_it_resumes(monkeypatch, is_frozen):
    points = np.vstack([draw_points(40, 0), draw_points(13, 1)])
    signatures = list(encode_signatures(points))
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(53, 1)) as simulation:
        simulation.run_for(4)
        cluster_id, members = find_smallest_cluster(simulation)

        def set_paused(is_paused):
            if is_frozen:
                simulation.issue_directive(0, SetFrozen(is_paused, cluster_id))
            else:
                set_running(simulation, members[6:], not is_paused)
            simulation.run_for(10)

        set_paused(True)
        signatures[40:46] = encode_signatures(points[40:46] + draw_points(6, 2, deviation=0))
        report_changes(members[:6])
        simulation.run_for(10)
        assert group_members(simulation)[cluster_id][:6] == members[:6]
        assert get_cluster_entry(simulation, cluster_id).member_count == 13
        set_paused(False)
        assert members[:6] in group_members(simulation).values()
    check_promises(simulation)


@pytest.mark.parametrize("is_anonymous", [False, True])
def test_a_cluster_that_drifts_as_a_whole_keeps_its_identifier(monkeypatch, is_anonymous):
    monkeypatch.setattr("meshfl.device.choice.is_choice_anonymous", lambda *_: is_anonymous)
    points = np.vstack([draw_points(31, 0, deviation=0.02), draw_points(9, 1, deviation=0.02)])
    signatures = list(encode_signatures(points))
    report_changes = control_signatures(monkeypatch, signatures)
    with start_simulation(LightFleet(40, 1)) as simulation:
        simulation.run_for(4)
        members, partition = group_members(simulation), get_newest_epoch(simulation).partition
        # The other cluster's landmarks are now nearer, but hysteresis keeps each member.
        points[:31, :3] += (-1.08, 1.08, 2)
        signatures[:] = encode_signatures(points)
        report_changes(list(range(31)))
        simulation.run_for(10)
        assert get_newest_epoch(simulation).partition != partition
        assert group_members(simulation) == members
    check_promises(simulation)
