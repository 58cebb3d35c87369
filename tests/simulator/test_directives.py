"""The operator's directives on a simulated fleet."""

from meshfl.faults.actions import SetCuts
from meshfl.protocol.policy import SetFrozen, SetSettings
from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import (
    check_promises,
    cut_off_nodes,
    get_newest_epoch,
    start_simulation,
)

FLEET = LightFleet(30, 5, group_count=1, round_interval_seconds=1.0)


def wait_for_policy(simulation):
    count = len(simulation.signed_changes)
    assert simulation.run_until(
        lambda: get_newest_epoch(simulation).record.policy.change_count == count, 60
    )
    return get_newest_epoch(simulation).record.policy


def apply_directive(simulation, directive):
    simulation.issue_directive(4, directive)
    return wait_for_policy(simulation)


def test_a_directive_behind_a_cut_takes_effect_only_after_the_heal():
    with start_simulation(FLEET) as simulation:
        simulation.run_for(5)
        cut_off_nodes(simulation, {4})
        simulation.issue_directive(4, SetFrozen(True))
        simulation.run_for(100)
        assert not get_newest_epoch(simulation).record.policy.is_frozen
        simulation.apply_action(SetCuts(frozenset()))
        assert wait_for_policy(simulation).is_frozen
    check_promises(simulation)


def test_the_proposer_refuses_to_replace_frozen_models():
    new_horizon = SetSettings((("horizon", 8),))
    with start_simulation(FLEET) as simulation:
        simulation.run_for(5)
        for cluster_id in (None, "c1"):
            apply_directive(simulation, SetFrozen(True, cluster_id))
            policy = apply_directive(simulation, new_horizon)
            assert policy.is_cluster_frozen("c1") and policy.settings == ()
            apply_directive(simulation, SetFrozen(False))
        assert apply_directive(simulation, new_horizon).settings == new_horizon.values
        assert list(get_newest_epoch(simulation).cluster_indexes) == ["m7-1"]
    check_promises(simulation)


def test_a_stored_interval_above_the_limit_can_be_undone():
    with start_simulation(FLEET) as simulation:
        for seconds in (1e13, 1e300, 1.0):
            simulation.run_for(5)
            apply_directive(simulation, SetSettings((("round_interval_seconds", seconds),)))
        number = get_newest_epoch(simulation).number
        simulation.run_for(10)
        assert get_newest_epoch(simulation).number >= number + 9
    check_promises(simulation)
