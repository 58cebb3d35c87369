"""Resolves the `model` setting to a model."""

from importlib import import_module
from inspect import isabstract

from meshfl.errors import InputError
from meshfl.learning.baseline import MAX_HORIZON_DAYS
from meshfl.learning.model import ForecastModel
from meshfl.learning.public_holidays import load_holidays
from meshfl.protocol.frames import MAX_MODEL_BYTES
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.series import DAY_SECONDS

BUILT_IN_MODELS = {
    "analog": "meshfl.learning.refined:RefinedLinearModel",
    "linear": "meshfl.learning.linear:LinearModel",
    "mlp": "meshfl.learning.mlp:MlpModel",
}


def load_model(settings: FleetSettings) -> ForecastModel:
    """Return the model that `settings` names. Raise InputError if a setting of it is invalid."""
    max_horizon = MAX_HORIZON_DAYS * DAY_SECONDS // settings.step_seconds
    if settings.horizon > max_horizon:
        raise InputError(
            f"--horizon {settings.horizon} is more than 48 hours ahead: at a step of "
            f"{settings.step_seconds} seconds, use at most {max_horizon}"
        )
    if settings.holidays:
        load_holidays(settings.holidays)
    return _import_model_class(settings.model)(settings)


def check_new_model(settings: FleetSettings) -> None:
    """Raise InputError unless a fleet can start to train the model that `settings` names."""
    model_bytes = sum(tensor.nbytes for tensor in load_model(settings).create_parameters().values())
    if model_bytes > MAX_MODEL_BYTES:
        raise InputError(
            f"--model {settings.model!r} has {model_bytes:,} bytes of parameters; "
            f"the limit is {MAX_MODEL_BYTES:,}"
        )


def _import_model_class(name: str) -> type[ForecastModel]:
    module_name, _, class_name = BUILT_IN_MODELS.get(name, name).partition(":")
    if not all(part.isidentifier() for part in [*module_name.split("."), class_name]):
        choices = ", ".join(BUILT_IN_MODELS)
        raise InputError(f"--model {name!r} is unknown: use {choices} or module:Class")
    try:
        model_class = getattr(import_module(module_name), class_name, None)
    except ImportError as error:
        raise InputError(
            f"--model {name!r} cannot be imported ({error}): install the module or add its "
            "directory to PYTHONPATH, on every node"
        ) from error
    if not (isinstance(model_class, type) and issubclass(model_class, ForecastModel)):
        raise InputError(
            f"--model {name!r}: module {module_name} must define {class_name} as a subclass of "
            "meshfl.learning.model.ForecastModel"
        )
    if isabstract(model_class):
        missing = ", ".join(sorted(model_class.__abstractmethods__))
        raise InputError(f"--model {name!r}: {class_name} must implement {missing}")
    return model_class
