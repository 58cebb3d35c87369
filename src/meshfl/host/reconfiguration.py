"""Makes a node's settings and workload follow the policy of the newest committed epoch.

All devices of a node change at once. One that lags can then no longer compute for its own epoch,
which costs nothing: the successor of that epoch is already decided.
"""

import logging
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, NoReturn, cast

from meshfl.host.jobs import JobQueue
from meshfl.protocol.policy import DEFAULT_POLICY, Policy, SettingValues
from meshfl.protocol.settings import FleetSettings
from meshfl.protocol.workload import MODEL_ERRORS, ModelUnavailableError, Platform, Workload

WorkloadLoader = Callable[[FleetSettings], Workload]
# Raises an exception, whose message may leave the node, if it cannot run the settings. For a trial
# that continues elsewhere, it returns a future with that outcome.
TrialFuture = Future[None]
TrialRunner = Callable[[FleetSettings], TrialFuture | None]
# An import error with its advice fits.
MAX_TRIAL_ERROR_LENGTH = 400
# The methods of a workload and of its aggregation whose results depend on the model.
_MODEL_METHODS = ("compute_updates", "refine_updates", "score_models", "build_candidate")

_logger = logging.getLogger(__name__)


class Reconfiguration:
    def __init__(
        self,
        settings: FleetSettings,
        jobs: JobQueue,
        load_workload: WorkloadLoader | None,
        run_trial: TrialRunner | None,
    ) -> None:
        """`jobs` has the workload for `settings`. It stays if `load_workload` is None."""
        self._jobs = jobs
        self._load_workload = load_workload
        self._run_trial = run_trial
        # The newest trial's arguments, its future, and its error once it has ended.
        self._trial_key: tuple[SettingValues, bytes] | None = None
        self._trial: TrialFuture | None = None
        self._trial_error: str | None = None
        self._settings = settings
        self._policy = DEFAULT_POLICY
        # The workload cannot decode the models of lower versions.
        self.min_version: float = 0.0

    def try_settings(self, values: SettingValues, head_hash: bytes) -> str | None:
        try:
            if self._trial_key != (values, head_hash):
                self._trial_key, self._trial, self._trial_error = (values, head_hash), None, None
                if self._run_trial is not None:
                    settings = Policy(settings=values).override_settings(self._settings)
                    self._trial = self._run_trial(settings)
            if self._trial_error is None and (self._trial is None or self._trial.done()):
                if self._trial is not None:
                    self._trial.result()
                self._trial_error = ""
        except Exception as error:
            _logger.error("cannot run the planned settings: %s", error)
            self._trial_error = " ".join(str(error).split())[:MAX_TRIAL_ERROR_LENGTH]
        return self._trial_error

    def apply_policy(self, platform: Platform, policy: Policy) -> None:
        if policy.position <= self._policy.position:
            return
        self._policy, settings = policy, policy.override_settings(self._settings)
        if settings != platform.settings and self._load_workload is not None:
            try:
                self._jobs.workload = self._load_workload(settings)
            except MODEL_ERRORS as error:
                # The node must go on voting, or no epoch could undo the change.
                _logger.error("cannot train under the fleet's new settings: %s", error)
                self._jobs.workload = cast(Workload, _MissingModel(self._jobs.workload, str(error)))
        platform.settings, platform.aggregation = settings, self._jobs.workload.aggregation
        platform.has_model = has_model = not isinstance(self._jobs.workload, _MissingModel)
        self.min_version = float(policy.min_version if has_model else "inf")


class _MissingModel:
    """Wraps a workload or its aggregation, and fails wherever the model is needed."""

    def __init__(self, wrapped: object, message: str) -> None:
        self._wrapped, self._message = wrapped, message

    def __getattr__(self, name: str) -> Any:
        if name in _MODEL_METHODS:
            return self._raise_error
        value = getattr(self._wrapped, name)
        return _MissingModel(value, self._message) if name == "aggregation" else value

    def _raise_error(self, *_: object) -> NoReturn:
        raise ModelUnavailableError(self._message)
