from dataclasses import replace

from msgspec import structs

from meshfl.simulator.light_fleet import plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.simulation import Simulation


def create_simulation(fleet, settings=None, **options):
    plan = plan_light_fleet(fleet, SimulationOptions(**options))
    return Simulation(replace(plan, settings=structs.replace(plan.settings, **settings or {})))


def get_rounds(simulation):
    statuses = simulation.get_statuses().items()
    return {index: status.serving.round if status.serving else 0 for index, status in statuses}


def run_to_round(simulation, round_number, timeout_seconds=600):
    """Run until every running device serves `round_number` or a later one."""
    deadline = simulation.time + timeout_seconds
    while min(get_rounds(simulation).values(), default=0) < round_number:
        assert simulation.time < deadline, set(simulation.get_statuses().values())
        simulation.run_for(max(0.05, simulation.plan.options.profile.hop_seconds * 10))


def list_events(simulation, event_type):
    return [entry.event for entry in simulation.entries if isinstance(entry.event, event_type)]
