"""Lets several commands share one declaration of their options."""

from collections.abc import Callable, Iterable
from functools import wraps
from inspect import Parameter, Signature, signature
from typing import Any

Command = Callable[..., None]


def declare_parameters(command: Command, parameters: Iterable[Parameter]) -> Command:
    """Make Typer see `parameters` as those of `command`, which takes them by keyword."""
    keywords = [parameter.replace(kind=Parameter.KEYWORD_ONLY) for parameter in parameters]
    vars(command)["__signature__"] = Signature(keywords)
    command.__annotations__ = {parameter.name: parameter.annotation for parameter in keywords}
    return command


def expand_options(command: Command) -> Command:
    """Replace the first parameter of `command`, a dataclass, by an option for each field."""
    group, *parameters = signature(command).parameters.values()
    fields = signature(group.annotation).parameters

    @wraps(command)
    def run_command(**arguments: Any) -> None:
        command(group.annotation(**{name: arguments.pop(name) for name in fields}), **arguments)

    return declare_parameters(run_command, [*parameters, *fields.values()])
