"""`meshfl init`, `up` and `simulate` as functions, which meshfl.api exports.

The drivers are imported on first use, so that a program that only queries nodes starts quickly.
"""

import importlib
import secrets
import shlex
from collections.abc import Collection, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypedDict, Unpack

import msgspec
from rich.console import Console
from rich.progress import Progress

from meshfl.admin.settings import build_settings, convert_values, get_run_defaults
from meshfl.errors import InputError
from meshfl.node.config import NodeEntry, TransportName
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.fleet import Fleet, open_fleet
from meshfl.report.schema import Report

if TYPE_CHECKING:
    from meshfl.admin.region_division import MeshDivision
    from meshfl.faults.schedule import FaultSchedule
    from meshfl.launcher.state import StatePlan
    from meshfl.report.regional_observer import Observer
    from meshfl.report.served import ModelReader

AnyPath = Path | str

# Rough duration of a back-to-back round, which scales the durations of random faults.
ROUND_HOP_COUNT = 300


class SettingArguments(TypedDict, total=False):
    """The options that `init`, `up` and `simulate` share. None stands for an omitted option."""

    round_interval_seconds: float | None
    train_fraction: float | None
    horizon: int | None
    model: str | None
    seed: int
    # Divides each island into regions of about this many devices.
    region_size: int | None
    # --set: any other field of FleetSettings.
    settings: Mapping[str, Any] | None
    # Print progress to stderr and a run's summary to stdout, as the commands do.
    verbose: bool


class RunArguments(SettingArguments, total=False):
    """The further options that `up` and `simulate` share."""

    node_count: int | None
    churn_per_hour: float
    faults_path: AnyPath | None
    random_faults: bool
    replay_steps: int
    capture_directory: AnyPath | None
    report_path: AnyPath | None
    predictions_path: AnyPath | None
    html_path: AnyPath | None
    # False leaves the report's errors None and holds out no readings, unless a file needs them.
    evaluate: bool


def init_fleet(
    fleet: Fleet | AnyPath,
    state_directory: AnyPath,
    *,
    node_count: int | None = None,
    hosts: Sequence[str] | None = None,
    api_port: int | None = None,
    remote_api: bool = False,
    transport: str | None = None,
    installed_ids: Collection[str] | None = None,
    **arguments: Unpack[SettingArguments],
) -> list[NodeEntry]:
    """Run `meshfl init`. Return the content of nodes.json."""
    from meshfl.admin.provisioning import provision_fleet
    from meshfl.launcher.topology_check import check_topology, divide_fleet, select_first_voters
    from meshfl.learning.registry import check_new_model

    _check_argument_names(arguments, SettingArguments)
    if transport not in (None, *TransportName):
        raise InputError(f"got {transport=}, expected one of {', '.join(TransportName)}")
    values = {"seed": arguments.get("seed", 0)} | _collect_setting_values(arguments)
    console = _create_console(arguments)
    with Progress(console=console, transient=True, disable=not console.is_terminal) as progress:
        task = progress.add_task("Provisioning nodes", total=None)
        fleet = _resolve_fleet(fleet)
        settings = build_settings(secrets.token_hex(8), fleet, values)
        check_new_model(settings)
        division = divide_fleet(fleet, arguments.get("region_size"))
        first_rows, warnings = select_first_voters(fleet, division, installed_ids)
        entries = provision_fleet(
            fleet,
            settings,
            Path(state_directory),
            node_count=node_count,
            hosts=hosts,
            api_port=api_port,
            remote_api=remote_api,
            transport=None if transport is None else TransportName(transport),
            division=division,
            first_rows=first_rows,
            report_progress=lambda done, total: progress.update(task, completed=done, total=total),
        )
    for warning in warnings:
        console.out(f"warning: {warning}")
    try:
        check_topology(fleet, division, requires_quorum=False)
    except InputError as error:
        # Devices can be enrolled later, and nodes forecast without a quorum.
        console.out(f"warning: {error}")
    return entries


def run_fleet(
    fleet: Fleet | AnyPath,
    state_directory: AnyPath,
    *,
    rounds: int | None = 3,
    **arguments: Unpack[RunArguments],
) -> Report:
    """Run `meshfl up`. With `rounds=None`, the nodes run until SIGINT or SIGTERM."""
    run, state_directory = RunRequest(fleet, rounds, arguments), Path(state_directory)
    with ExitStack() as stack:
        with run.console.status("Preparing the nodes"):
            with run.fleet.prefetch_topology():
                from meshfl.launcher import supervisor
                from meshfl.launcher.state import plan_state
                from meshfl.launcher.topology_check import check_topology

                importlib.import_module("scipy.sparse.csgraph")
            plan = plan_state(
                run.fleet,
                state_directory,
                run.node_count,
                run.setting_values,
                run.default_values,
                run.region_size,
            )
            if plan.division:
                check_topology(run.fleet, plan.division, requires_quorum=rounds is not None)
            if rating_count := plan.count_ignored_ratings():
                run.console.out(
                    f"warning: {rating_count:,} ratings in devices.csv differ from those of the "
                    "nodes; to apply them, run `meshfl device rate --from` with that file"
                )
            settings = plan.settings
            run.check_outputs(settings)
            schedule = run.select_schedule(
                plan.list_region_shapes(), settings.round_interval_seconds
            )
            options = supervisor.RunOptions(
                rounds,
                run.churn_per_hour,
                run.replay_steps,
                run.capture_directory,
                schedule if schedule.faults else None,
                run.seed,
            )
            processes = stack.enter_context(supervisor.preload_nodes(plan, options))
            supervisor.provision_nodes(plan, processes)
        _print_plan(run, plan)
        nodes = supervisor.run_fleet(
            run.fleet, state_directory, options, console=run.console, preloaded_processes=processes
        )
    report = run.write_outputs(nodes.observer, settings, nodes.build_model_reader())
    supervisor.check_outcome(nodes)
    return report


def simulate_fleet(
    fleet: Fleet | AnyPath,
    *,
    rounds: int | None = 3,
    link_profile: str = "lan",
    history_path: AnyPath | None = None,
    worker_count: int | None = 1,
    **arguments: Unpack[RunArguments],
) -> Report:
    """Run `meshfl simulate`. `worker_count=None` selects the command's default.

    SIGINT or SIGTERM ends the run and writes its outputs. Before `rounds`, it then raises
    KeyboardInterrupt.
    """
    from meshfl.launcher.topology_check import check_topology, divide_fleet
    from meshfl.synthetic.stand_in import has_reading_source, open_stand_in_fleet

    _check_minimum(1, worker_count=worker_count)
    run = RunRequest(fleet, rounds, arguments)
    division = divide_fleet(run.fleet, run.region_size)
    check_topology(run.fleet, division)
    with ExitStack() as stack:
        if not has_reading_source(run.fleet):
            run.disable_evaluation()
            run.console.out(
                f"{run.fleet.path} has no readings, so its devices get generated ones of one kind "
                "of load. The report omits accuracy."
            )
            run.fleet = stack.enter_context(open_stand_in_fleet(run.fleet, run.seed))
        return _run_simulation(run, division, link_profile, history_path, worker_count)


def _run_simulation(
    run: "RunRequest",
    division: "MeshDivision",
    link_profile: str,
    history_path: AnyPath | None,
    worker_count: int | None,
) -> Report:
    from meshfl.admin.region_placement import list_region_shapes
    from meshfl.report.progress import ProgressDisplay
    from meshfl.simulator.fleet_run import FleetSimulation, choose_node_count, choose_worker_count
    from meshfl.simulator.plan import SimulationOptions
    from meshfl.simulator.profiles import get_link_profile
    from meshfl.stop_signals import catch_stop_signals

    rounds = run.rounds
    values = run.default_values | run.setting_values
    settings = build_settings(f"simulation-{run.seed}", run.fleet, values)
    run.check_outputs(settings)
    device_count, profile = len(run.fleet.device_ids), get_link_profile(link_profile)
    node_count = run.node_count or choose_node_count(*(len(m.device_ids) for m in division.regions))
    interval_seconds = max(settings.round_interval_seconds, ROUND_HOP_COUNT * profile.hop_seconds)
    options = SimulationOptions(
        run.seed,
        profile,
        run.select_schedule(list_region_shapes(division, node_count), interval_seconds),
        run.churn_per_hour,
        worker_count or choose_worker_count(device_count),
        run.capture_directory,
        change_batch_seconds=settings.round_interval_seconds,
    )
    simulation = FleetSimulation(
        run.fleet,
        settings,
        options,
        node_count=node_count,
        division=division,
        replay_steps=run.replay_steps,
        keep_history=False,
    )
    with ExitStack() as stack, simulation:
        if history_path is not None:
            Path(history_path).parent.mkdir(parents=True, exist_ok=True)
            file = stack.enter_context(open(history_path, "wb"))
            simulation.entry_listeners.append(
                lambda entry: file.write(msgspec.json.encode(entry) + b"\n")
            )
        stop_signals = stack.enter_context(catch_stop_signals())
        display = stack.enter_context(ProgressDisplay(simulation.observer, rounds, run.console))

        def should_stop() -> bool:
            display.refresh(simulation.time)
            return bool(stop_signals)

        simulation.run_rounds(rounds, should_stop)
    extra_fields = {"link_profile": link_profile} | simulation.get_report_fields()
    report = run.write_outputs(
        simulation.observer, settings, simulation.read_model, extra_fields, run.replay_steps
    )
    if rounds and stop_signals:
        raise KeyboardInterrupt
    return report


class RunRequest:
    """The validated arguments of `up` or `simulate`, and the steps that both share."""

    def __init__(self, fleet: Fleet | AnyPath, rounds: int | None, arguments: RunArguments) -> None:
        _check_argument_names(arguments, RunArguments)
        self.rounds = rounds
        self.seed = arguments.get("seed", 0)
        self.node_count = arguments.get("node_count")
        self.region_size = arguments.get("region_size")
        self.churn_per_hour = float(arguments.get("churn_per_hour", 0.0))
        self.replay_steps = arguments.get("replay_steps", 0)
        _check_minimum(1, rounds=rounds, node_count=self.node_count)
        _check_minimum(0, seed=self.seed, replay_steps=self.replay_steps)
        if not 0 <= self.churn_per_hour <= 1:
            raise InputError(f"got churn_per_hour={self.churn_per_hour}, expected 0 to 1")
        self.capture_directory = _convert_path(arguments.get("capture_directory"))
        self._faults_path = _convert_path(arguments.get("faults_path"))
        self._fault_seed = self.seed if arguments.get("random_faults") else None
        self._report_path = _convert_path(arguments.get("report_path"))
        self._predictions_path = _convert_path(arguments.get("predictions_path"))
        self._html_path = _convert_path(arguments.get("html_path"))
        has_outputs = bool(self._report_path or self._predictions_path or self._html_path)
        self.is_evaluated = arguments.get("evaluate", True) or has_outputs
        self.needs_held_out_range = self.is_evaluated or self.replay_steps > 0
        self.setting_values = _collect_setting_values(arguments)
        defaults = get_run_defaults(rounds, needs_held_out_range=self.needs_held_out_range)
        self.default_values = defaults | {"seed": self.seed}
        self.console = _create_console(arguments)
        self.fleet = _resolve_fleet(fleet)

    def disable_evaluation(self) -> None:
        """For a fleet without readings. Raise InputError if an option needs a held-out range."""
        train_fraction = self.setting_values.get("train_fraction", 1)
        if self._predictions_path or self.replay_steps or train_fraction < 1:
            raise InputError(
                f"{self.fleet.path} has no readings; add them, or omit --predictions, --replay "
                "and --train-fraction"
            )
        self.default_values["train_fraction"] = 1.0

    def check_outputs(self, settings: FleetSettings) -> None:
        from meshfl.report.output_checks import check_held_out_range, check_outputs

        check_outputs(settings, self._report_path, self._predictions_path, self._html_path)
        if count := self.fleet.count_devices_without_weather():
            self.console.out(
                f"warning: {count:,} devices get no forecast from the weather file, since no row "
                "has both their weather_zone and an issue_time"
            )
        check_held_out_range(
            self.fleet, settings, is_evaluated=self.is_evaluated, replay_steps=self.replay_steps
        )

    def select_schedule(
        self, region_shapes: list[tuple[int, int]], round_seconds: float
    ) -> "FaultSchedule":
        from meshfl.faults.random_schedule import select_schedule

        device_count = len(self.fleet.device_ids)
        return select_schedule(
            self._faults_path,
            self._fault_seed,
            device_count,
            sum(node_count for _, node_count in region_shapes),
            round_seconds,
            self.rounds,
            region_shapes,
        )

    def write_outputs(
        self,
        observer: "Observer",
        settings: FleetSettings,
        read_model: "ModelReader",
        extra_fields: Mapping[str, Any] | None = None,
        unrecorded_replay_steps: int = 0,
    ) -> Report:
        from meshfl.report.summary import format_summary, write_outputs

        with self.console.status("Evaluating the models on held-out readings"):
            summary = write_outputs(
                observer,
                self.fleet,
                settings,
                read_model,
                report_path=self._report_path,
                predictions_path=self._predictions_path,
                html_path=self._html_path,
                replay_steps=unrecorded_replay_steps,
                extra_fields=extra_fields,
                evaluate=self.is_evaluated,
            )
        if not self.console.quiet:
            print(format_summary(summary))
        # Encoding first makes the result equal to that of `read_report`: NaN becomes None.
        return msgspec.json.decode(msgspec.json.encode(summary), type=Report)


def _print_plan(run: RunRequest, plan: "StatePlan") -> None:
    run.console.out(
        f"{'Starting' if plan.is_new else 'Resuming'} {len(run.fleet.device_ids):,} devices on "
        f"{plan.node_count} nodes. "
        f"See also: meshfl status --state {shlex.quote(str(plan.state_directory))}"
    )
    train_fraction = plan.settings.train_fraction
    if run.is_evaluated and train_fraction == 1:
        run.console.out("The report will omit accuracy, because the fleet trains on all readings.")
    elif train_fraction < 1 and not run.needs_held_out_range:
        run.console.out(
            f"Devices see only the first {train_fraction:.0%} of their reading files; "
            "--train-fraction 1 gives them all."
        )


def _check_argument_names(arguments: Mapping[str, object], argument_type: type) -> None:
    if unknown_names := arguments.keys() - argument_type.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument {min(unknown_names)!r}")


def _check_minimum(minimum: int, **values: int | None) -> None:
    for name, value in values.items():
        if value is not None and value < minimum:
            raise InputError(f"got {name}={value}, expected at least {minimum}")


def _collect_setting_values(arguments: SettingArguments) -> dict[str, Any]:
    names = "round_interval_seconds", "train_fraction", "horizon", "model"
    values = {name: arguments.get(name) for name in names}
    return convert_values({**values, **(arguments.get("settings") or {})})


def _create_console(arguments: SettingArguments) -> Console:
    if arguments.get("verbose"):
        return Console(stderr=True, highlight=False)
    return Console(quiet=True, force_terminal=False, force_jupyter=False)


def _resolve_fleet(fleet: Fleet | AnyPath) -> Fleet:
    return fleet if isinstance(fleet, Fleet) else open_fleet(fleet)


def _convert_path(path: AnyPath | None) -> Path | None:
    return None if path is None else Path(path)
