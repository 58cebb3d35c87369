"""A change of settings that the fleet cannot run is refused before it ends any chain."""

import asyncio
import fcntl
import os
import sys
import threading
from concurrent.futures import Future
from contextlib import suppress
from importlib import import_module

import numpy as np
import pytest

from examples.custom_model import TrendModel
from meshfl.errors import InputError
from meshfl.host.reconfiguration import Reconfiguration
from meshfl.learning import trial_process
from meshfl.learning.registry import BUILT_IN_MODELS, load_model
from meshfl.learning.trial import run_trial
from meshfl.protocol.policy import SetSettings
from meshfl.protocol.settings import FleetSettings
from meshfl.simulator.light_fleet import LightFleet, LightWorkload, compute_signature_pool
from tests.rounds.faulty_models import FAILURE_PATH_VARIABLE
from tests.rounds.support import run_rounds, run_to_round
from tests.support.simulated_fleet import check_promises, get_newest_epoch, start_simulation
from tests.support.waiting import wait_until

NEW_MODEL = SetSettings((("model", "custom:Model"),))


def raise_import_error(settings):
    raise ImportError(f"no module for {settings.model}")


def set_trial(simulation, nodes, run_trial):
    for node in nodes:
        simulation.get_hosts()[node]._reconfiguration._run_trial = run_trial


def list_served_clusters(simulation):
    return {status.serving.cluster_id for status in simulation.get_statuses().values()}


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("faulty_nodes", [range(5), range(3), range(2, 5)])
def test_a_model_that_most_nodes_lack_is_refused_until_they_have_it(profile, faulty_nodes):
    fleet = LightFleet(60, 5, 2, round_interval_seconds=100)
    with start_simulation(fleet, profile) as simulation:
        run_to_round(simulation, 3)
        cluster_ids = list_served_clusters(simulation)
        set_trial(simulation, faulty_nodes, raise_import_error)
        simulation.issue_directive(0, NEW_MODEL)
        simulation.issue_directive(1, SetSettings((("gossip_steps", 2),)))
        simulation.issue_directive(2, NEW_MODEL)
        run_rounds(simulation, 3)
        policy = get_newest_epoch(simulation).record.policy
        assert (policy.change_count, policy.settings) == (3, (("gossip_steps", 2),))
        assert policy.refusal.startswith(f"{12 * len(faulty_nodes)} of 60 devices cannot run")
        assert policy.refusal.endswith("no module for custom:Model")
        assert list_served_clusters(simulation) == cluster_ids

        set_trial(simulation, faulty_nodes, None)
        simulation.issue_directive(3, NEW_MODEL)
        simulation.run_for(500)
        assert not get_newest_epoch(simulation).record.policy.refusal
        assert all(name.startswith("m4-") for name in list_served_clusters(simulation))
    check_promises(simulation)


@pytest.mark.parametrize(
    "values", [(("model", FleetSettings(fleet_id="fleet").model),), (("holidays", "DE"),)]
)
def test_each_pending_change_has_its_own_trial(values):
    def fail_custom_model(settings):
        if settings.model == "custom:Model":
            raise_import_error(settings)

    with start_simulation(LightFleet(20, 5, 1)) as simulation:
        run_to_round(simulation, 3)
        cluster_ids = list_served_clusters(simulation)
        set_trial(simulation, range(5), fail_custom_model)
        simulation.issue_directive(0, NEW_MODEL)
        simulation.issue_directive(1, SetSettings(values))
        simulation.run_for(5)
        policy = get_newest_epoch(simulation).record.policy
        assert (policy.change_count, policy.settings) == (2, values)
        assert list_served_clusters(simulation) == cluster_ids


@pytest.mark.parametrize("model_index", [0, 1])
def test_a_failing_model_refuses_no_horizon_that_is_pending_with_it(model_index):
    def fail_custom_model(settings):
        if settings.model == "custom:Model":
            raise_import_error(settings)

    directives = [SetSettings((("horizon", 8),))]
    directives.insert(model_index, NEW_MODEL)
    with start_simulation(LightFleet(20, 5, 1)) as simulation:
        run_to_round(simulation, 3)
        set_trial(simulation, range(5), fail_custom_model)
        for directive in directives:
            simulation.issue_directive(0, directive)
        simulation.run_for(5)
        policy = get_newest_epoch(simulation).record.policy
    assert (policy.change_count, policy.settings) == (2, (("horizon", 8),))


@pytest.mark.parametrize(("group_count", "is_refused"), [(1, False), (2, True)])
def test_a_minority_of_the_fleet_refuses_only_if_a_cluster_needs_it(
    monkeypatch, group_count, is_refused
):
    groups = compute_signature_pool()

    def compute_signatures(_, devices):
        return [groups[device < 12 and group_count - 1][device] for device in devices]

    monkeypatch.setattr(LightWorkload, "compute_signatures", compute_signatures)
    with start_simulation(LightFleet(60, 5, 1)) as simulation:
        run_to_round(simulation, 3)
        assert len(list_served_clusters(simulation)) == group_count
        set_trial(simulation, [0], raise_import_error)
        simulation.issue_directive(0, NEW_MODEL)
        simulation.run_for(5)
        policy = get_newest_epoch(simulation).record.policy
    assert (bool(policy.refusal), not policy.settings) == (is_refused, is_refused)


@pytest.mark.parametrize("step_seconds", [900, 3600, 86_400])
@pytest.mark.parametrize("model", [*BUILT_IN_MODELS, "examples.custom_model:TrendModel"])
def test_a_sound_model_passes_its_trial(model, step_seconds):
    settings = FleetSettings(fleet_id="fleet", model=model, step_seconds=step_seconds, horizon=2)
    assert run_trial(settings) is None


def test_a_model_that_loads_but_cannot_train_fails_its_trial(monkeypatch, tmp_path):
    monkeypatch.setenv(FAILURE_PATH_VARIABLE, str(tmp_path))
    model = "tests.rounds.faulty_models:FailingSolveModel"
    with pytest.raises(InputError, match="raised ValueError in a trial round"):
        run_trial(FleetSettings(fleet_id="fleet", model=model))


def raise_error(*_):
    raise ValueError


def exit_process(*_):
    sys.exit("no accelerator")


def predict_nan(model, parameters, window, origin_count):
    return np.nan * model.predict_loads(parameters, window)[:, :, -origin_count:]


@pytest.mark.parametrize(
    ("method_name", "method"),
    [
        ("compute_updates", exit_process),
        ("refine_updates", raise_error),
        ("blend_parameters", raise_error),
        ("predict_newest_loads", raise_error),
        ("predict_newest_loads", predict_nan),
    ],
)
def test_a_fault_in_any_method_fails_the_trial(monkeypatch, method_name, method):
    monkeypatch.setattr(TrendModel, method_name, method)
    model = "examples.custom_model:TrendModel"
    with pytest.raises(InputError, match="in a trial round"):
        run_trial(FleetSettings(fleet_id="fleet", model=model, gossip_steps=1))


def test_a_corrected_module_passes_the_next_trial(monkeypatch, tmp_path):
    monkeypatch.syspath_prepend(tmp_path)
    path, source = tmp_path / "corrected.py", "from examples.custom_model import TrendModel"
    settings = FleetSettings(fleet_id="fleet", model="corrected:Model")
    path.write_text(source)
    with pytest.raises(InputError, match="must define Model"):
        run_trial(settings)
    path.write_text(f"{source} as Model")
    assert run_trial(settings) is None


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("trial_seconds", [0.5, 200])
@pytest.mark.parametrize("is_failing", [False, True])
def test_a_change_waits_for_the_outcome_of_a_running_trial(profile, trial_seconds, is_failing):
    future, started_trials = Future(), []

    def start_trial(settings):
        started_trials.append(settings)
        return future

    with start_simulation(LightFleet(20, 5, 1, round_interval_seconds=20), profile) as simulation:
        run_to_round(simulation, 3)
        set_trial(simulation, range(5), start_trial)
        simulation.issue_directive(0, NEW_MODEL)
        assert simulation.run_until(lambda: started_trials, 100)
        simulation.run_for(trial_seconds)
        assert get_newest_epoch(simulation).record.policy.change_count == 0
        if is_failing:
            future.set_exception(InputError("timeout"))
        else:
            future.set_result(None)
        assert simulation.run_until(
            lambda: get_newest_epoch(simulation).record.policy.change_count, 100
        )
        policy = get_newest_epoch(simulation).record.policy
        assert (bool(policy.refusal), not policy.settings) == (is_failing, is_failing)
        assert len(started_trials) == 5
        simulation.run_for(200)
    check_promises(simulation)


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize("is_failing", [False, True])
def test_a_change_waits_for_the_slow_trials_of_one_cluster(monkeypatch, profile, is_failing):
    groups, future = compute_signature_pool(), Future()

    def compute_signatures(_, devices):
        return [groups[device >= 48][device] for device in devices]

    monkeypatch.setattr(LightWorkload, "compute_signatures", compute_signatures)
    with start_simulation(LightFleet(60, 5, 1, round_interval_seconds=100), profile) as simulation:
        simulation.run_for(1000)
        assert len(list_served_clusters(simulation)) == 2
        set_trial(simulation, [4], lambda _: future)
        simulation.issue_directive(0, NEW_MODEL)
        simulation.run_for(95)
        assert get_newest_epoch(simulation).record.policy.change_count == 0
        if is_failing:
            future.set_exception(InputError("timeout"))
            simulation.run_for(100)
        else:
            # A trial that never ends delays the fleet only until its timeout.
            simulation.run_for(500)
        policy = get_newest_epoch(simulation).record.policy
        assert (policy.change_count, bool(policy.refusal)) == (1, is_failing)
    check_promises(simulation)


def start_child_trial(monkeypatch, directory, statement, *arguments):
    """Start the trial of a model whose module runs `statement`."""
    monkeypatch.syspath_prepend(directory)
    source = f"import os, sys\nfrom examples.custom_model import TrendModel\n{statement}\n"
    (directory / "child_model.py").write_text(source)
    settings = FleetSettings(
        fleet_id="fleet", model="child_model:TrendModel", round_interval_seconds=1
    )
    return trial_process.start_trial(settings, *arguments)


def test_a_model_that_prints_passes_in_a_child_process(monkeypatch, tmp_path):
    assert start_child_trial(monkeypatch, tmp_path, "print('ready', flush=True)").result() is None
    assert "child_model" not in sys.modules


def test_a_model_whose_import_needs_the_main_thread_passes(monkeypatch, tmp_path):
    statement = "import signal\nsignal.signal(signal.SIGUSR2, signal.getsignal(signal.SIGUSR2))"

    async def await_trial():
        loop = asyncio.get_running_loop()
        await asyncio.wrap_future(start_child_trial(monkeypatch, tmp_path, statement, loop))

    asyncio.run(await_trial())
    assert "child_model" not in sys.modules


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("os.kill(os.getpid(), 9)", "exit status -9"),
        ("os._exit(0)", "exit status 0"),
        ("sys.exit('no accelerator')", "raised SystemExit in a trial round: no accelerator"),
    ],
)
def test_a_model_that_ends_its_process_fails_its_trial(monkeypatch, tmp_path, statement, message):
    with pytest.raises(InputError, match=message):
        start_child_trial(monkeypatch, tmp_path, statement).result()


def test_a_model_that_never_returns_fails_its_trial(monkeypatch, tmp_path):
    monkeypatch.setattr("meshfl.protocol.policy.MIN_TRIAL_TIMEOUT_SECONDS", 2)
    with pytest.raises(InputError, match="did not finish a trial round in 2 s"):
        start_child_trial(monkeypatch, tmp_path, "while True: pass").result()


def test_a_trial_ends_with_its_process_and_kills_the_workers(monkeypatch, tmp_path):
    path = tmp_path / "worker.lock"
    statement = (
        f"import fcntl, time\nfile = open({str(path)!r}, 'w')\nfcntl.flock(file, fcntl.LOCK_EX)\n"
        f"if os.getpid() == {os.getpid()}:\n    file.close()\n"
        "elif not os.fork():\n    time.sleep(300)\n    os._exit(0)"
    )
    assert start_child_trial(monkeypatch, tmp_path, statement).exception() is None

    def acquire_lock():
        with path.open() as file, suppress(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True

    wait_until(acquire_lock)


def test_a_long_error_does_not_block_the_child_process(monkeypatch, tmp_path):
    with pytest.raises(InputError, match="raised ValueError"):
        start_child_trial(monkeypatch, tmp_path, "raise ValueError('x' * 200_000)").result()


@pytest.fixture
def model_directory(monkeypatch, tmp_path):
    """Return a directory of sys.path that does not exist yet."""
    monkeypatch.syspath_prepend(tmp_path / "models")
    yield tmp_path / "models"
    sys.modules.pop("site_models", None)


SITE_SETTINGS = FleetSettings(fleet_id="fleet", model="site_models:Model")
SITE_SOURCE = "from examples.custom_model import TrendModel\nclass Model(TrendModel):\n    pass\n"


def wait_for_trial_error():
    reconfiguration = Reconfiguration(SITE_SETTINGS, None, None, trial_process.start_trial)
    wait_until(lambda: reconfiguration.try_settings((), b"") is not None)
    return reconfiguration.try_settings((), b"")


def test_a_node_loads_a_model_from_a_directory_created_after_its_start(model_directory):
    with pytest.raises(InputError, match="cannot be imported"):
        load_model(SITE_SETTINGS)
    model_directory.mkdir()
    (model_directory / "site_models.py").write_text(SITE_SOURCE)
    assert wait_for_trial_error() == ""
    assert isinstance(load_model(SITE_SETTINGS), TrendModel)


@pytest.mark.parametrize("former_source", ["", SITE_SOURCE + "    compute_updates = None\n"])
def test_a_trial_fails_if_the_imported_version_of_its_module_does(model_directory, former_source):
    model_directory.mkdir()
    (model_directory / "site_models.py").write_text(former_source)
    import_module("site_models")
    (model_directory / "site_models.py").write_text(SITE_SOURCE)
    assert "restart the nodes" in wait_for_trial_error()


def test_an_imported_version_that_hangs_fails_its_trial_and_ends(monkeypatch, model_directory):
    model_directory.mkdir()
    hanging_source = "    def compute_updates(self, *_):\n        while True: pass\n"
    (model_directory / "site_models.py").write_text(SITE_SOURCE + hanging_source)
    import_module("site_models")
    monkeypatch.setattr(trial_process, "_run_child", lambda *_: None)
    monkeypatch.setattr(trial_process, "compute_trial_timeout", lambda _: 0.5)
    assert "did not finish a trial round in 0.5 s" in wait_for_trial_error()
    wait_until(lambda: all(thread.name != "model" for thread in threading.enumerate()))
