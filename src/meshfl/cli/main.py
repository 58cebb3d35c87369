"""Command dispatch. Only the invoked command is imported, so that a node starts quickly."""

import gc
import importlib
import sys
from io import TextIOWrapper
from typing import Annotated

import typer

from meshfl.cli import node_command
from meshfl.protocol.levels import RELEASE

# The module meshfl.cli.<name>_command defines `run_<name>`, or a Typer `app` with subcommands.
COMMAND_NAMES = (
    "demo",
    "generate",
    "import",
    "init",
    "format",
    "node",
    "up",
    "simulate",
    "status",
    "forecast",
    "overloads",
    "export",
    "dashboard",
    "collect",
    "report",
    "verify",
    "audit",
    "device",
    "link",
    "ca",
    "fleet",
    "backup",
    "recover",
    "upgrade",
)
# With the default of 700, collections take half the time of a change to 400,000 nodes.
GC_THRESHOLD = 200_000


def print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"meshfl {RELEASE}")
        raise typer.Exit


def parse_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=print_version, help="Show the version and exit.")
    ] = False,
) -> None:
    """Clustered federated load forecasting without a server."""


def forward_node_arguments(context: typer.Context) -> None:
    node_command.run_node(context.args)


def build_application(command_names: tuple[str, ...] = COMMAND_NAMES) -> typer.Typer:
    application = typer.Typer(
        no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False
    )
    application.callback()(parse_global_options)
    for name in command_names:
        module = importlib.import_module(f"meshfl.cli.{name}_command")
        if module is node_command:
            application.command(
                name,
                help=node_command.SUMMARY,
                add_help_option=False,
                context_settings={"allow_extra_args": True, "ignore_unknown_options": True},
            )(forward_node_arguments)
        elif hasattr(module, "app"):
            application.add_typer(module.app, name=name)
        else:
            application.command(name)(getattr(module, f"run_{name}"))
    return application


def main() -> None:
    gc.set_threshold(GC_THRESHOLD)
    if isinstance(sys.stdout, TextIOWrapper):
        # The locale's encoding may lack a character of a device identifier.
        sys.stdout.reconfigure(errors="backslashreplace")
    invoked = tuple(name for name in sys.argv[1:2] if name in COMMAND_NAMES)
    build_application(invoked or COMMAND_NAMES)(prog_name="meshfl")
