"""The supported Python interface: generate, provision, run, simulate and query a fleet."""

from collections.abc import Callable
from functools import wraps
from typing import ParamSpec, TypeVar

from meshfl import runs
from meshfl.admin import control, discovery, weather
from meshfl.admin.weather import WeatherPublication
from meshfl.client.coverage import Coverage
from meshfl.client.fleet import FleetClient
from meshfl.client.inspection import AbsenceList
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.overloads import OverloadList
from meshfl.client.schema import (
    AbsentDevice,
    AccuracyReport,
    ClusterAccuracy,
    DeviceDetails,
    DeviceInfo,
    DeviceReading,
    FleetInfo,
    Forecast,
    NodeOverloads,
    Overload,
    Reading,
    SavedVersion,
)
from meshfl.client.status import FleetStatus
from meshfl.errors import InputError, MeshflError
from meshfl.node.config import NodeEntry
from meshfl.readings import fleet
from meshfl.readings.fleet import Fleet
from meshfl.report import schema
from meshfl.report.schema import Report
from meshfl.synthetic import generator

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


def _convert_os_errors(function: Callable[_Parameters, _Result]) -> Callable[_Parameters, _Result]:
    """Make `function` raise InputError for a path that it cannot read or write."""

    @wraps(function)
    def call_function(*args: _Parameters.args, **kwargs: _Parameters.kwargs) -> _Result:
        try:
            return function(*args, **kwargs)
        except OSError as error:
            raise InputError(str(error)) from error

    # Otherwise pickle finds the unwrapped function under this name.
    call_function.__module__ = __name__
    return call_function


activate_level = _convert_os_errors(control.activate_level)
connect_fleet = _convert_os_errors(discovery.connect_fleet)
generate_fleet = _convert_os_errors(generator.generate_fleet)
init_fleet = _convert_os_errors(runs.init_fleet)
open_fleet = _convert_os_errors(fleet.open_fleet)
read_report = _convert_os_errors(schema.read_report)
publish_weather = _convert_os_errors(weather.publish_weather)
roll_back_cluster = _convert_os_errors(control.roll_back_cluster)
run_fleet = _convert_os_errors(runs.run_fleet)
set_frozen = _convert_os_errors(control.set_frozen)
set_settings = _convert_os_errors(control.set_settings)
simulate_fleet = _convert_os_errors(runs.simulate_fleet)
start_fleet = _convert_os_errors(control.start_fleet)

__all__ = [
    "AbsenceList",
    "AbsentDevice",
    "AccuracyReport",
    "ClusterAccuracy",
    "Coverage",
    "DeviceDetails",
    "DeviceInfo",
    "DeviceReading",
    "Fleet",
    "FleetClient",
    "FleetInfo",
    "FleetStatus",
    "Forecast",
    "InputError",
    "MeshflError",
    "NodeClient",
    "NodeEntry",
    "NodeError",
    "NodeOverloads",
    "Overload",
    "OverloadList",
    "Reading",
    "Report",
    "SavedVersion",
    "WeatherPublication",
    "activate_level",
    "connect_fleet",
    "generate_fleet",
    "init_fleet",
    "open_fleet",
    "publish_weather",
    "read_report",
    "roll_back_cluster",
    "run_fleet",
    "set_frozen",
    "set_settings",
    "simulate_fleet",
    "start_fleet",
]
