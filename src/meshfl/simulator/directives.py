"""An operator who freezes, rolls back and reconfigures a fleet during the campaign's faults."""

from random import Random

from meshfl.protocol.history import Save
from meshfl.protocol.policy import Directive, Rollback, SetFrozen, SetSettings
from meshfl.simulator.simulation import Simulation

# The share of campaign seeds that have an operator.
SEED_SHARE = 1 / 3
DIRECTIVE_COUNT = 4
LAST_DIRECTIVE_ROUND = 10


def has_directives(seed: int) -> bool:
    return Random(f"{seed}/directives").random() < SEED_SHARE


class CampaignOperator:
    """Posts each directive to one node, from which it must travel to the proposer."""

    def __init__(self, simulation: Simulation, is_active: bool) -> None:
        self._simulation = simulation
        self._random = random = Random(f"{simulation.plan.options.seed}/operator")
        round_seconds = simulation.plan.settings.round_interval_seconds
        count = DIRECTIVE_COUNT if is_active else 0
        times = (random.uniform(1, LAST_DIRECTIVE_ROUND) * round_seconds for _ in range(count))
        self._times = sorted(times, reverse=True)

    def run_fault_phase(self, timeout_seconds: float) -> None:
        simulation = self._simulation

        def issue_due_directives() -> bool:
            while self._times and self._times[-1] <= simulation.time:
                self._times.pop()
                self._issue_directive(self._draw_directive())
            return simulation.injector.is_finished

        simulation.run_until(issue_due_directives, timeout_seconds)

    def resume_training(self, end_time: float) -> bool:
        """Call this after the faults. Return whether all nodes apply all directives in time."""
        simulation = self._simulation
        if not simulation.signed_changes:
            return True
        # The nodes start in the next window. The post also repeats the changes that were lost.
        simulation.run_for(simulation.plan.options.profile.hop_seconds)
        self._issue_directive(SetFrozen(False))
        return simulation.run_until(self._are_directives_applied, end_time - simulation.time)

    def _are_directives_applied(self) -> bool:
        expected_count = len(self._simulation.signed_changes)
        hosts = self._simulation.get_hosts().values()
        return all(host.newest_epoch.record.policy.change_count == expected_count for host in hosts)

    def _issue_directive(self, directive: Directive) -> None:
        node = self._random.randrange(len(self._simulation.plan.placement.node_ranges))
        self._simulation.issue_directive(node, directive)

    def _draw_directive(self) -> Directive:
        horizon = self._random.randint(1, 16)
        choices: list[Directive] = [
            SetFrozen(True),
            SetFrozen(False),
            SetSettings((("horizon", horizon),)),
        ]
        if saves := [e.event for e in self._simulation.entries if isinstance(e.event, Save)]:
            save = self._random.choice(saves)
            choices += SetFrozen(True, save.cluster_id), Rollback(save.cluster_id, save.version)
        return self._random.choice(choices)
