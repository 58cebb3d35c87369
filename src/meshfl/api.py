"""The supported Python interface: generate, provision, run, simulate and query a fleet."""

from meshfl.admin.control import roll_back_cluster, set_frozen, set_settings, start_fleet
from meshfl.admin.discovery import connect_fleet
from meshfl.client.fleet import FleetClient
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import DeviceInfo, FleetInfo, Forecast, Reading, SavedVersion
from meshfl.client.status import FleetStatus
from meshfl.errors import InputError, MeshflError
from meshfl.node.config import NodeEntry
from meshfl.readings.fleet import Fleet, open_fleet
from meshfl.report.schema import Report, read_report
from meshfl.runs import init_fleet, run_fleet, simulate_fleet
from meshfl.synthetic.generator import generate_fleet

__all__ = [
    "DeviceInfo",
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
    "Reading",
    "Report",
    "SavedVersion",
    "connect_fleet",
    "generate_fleet",
    "init_fleet",
    "open_fleet",
    "read_report",
    "roll_back_cluster",
    "run_fleet",
    "set_frozen",
    "set_settings",
    "simulate_fleet",
    "start_fleet",
]
