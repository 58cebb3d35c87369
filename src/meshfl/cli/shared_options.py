"""Lets several commands share one declaration of their options."""

from collections.abc import Callable, Iterable
from inspect import Parameter, Signature

Command = Callable[..., None]


def declare_parameters(command: Command, parameters: Iterable[Parameter]) -> Command:
    """Make Typer see `parameters` as those of `command`, which takes them by keyword."""
    keywords = [parameter.replace(kind=Parameter.KEYWORD_ONLY) for parameter in parameters]
    vars(command)["__signature__"] = Signature(keywords)
    command.__annotations__ = {parameter.name: parameter.annotation for parameter in keywords}
    return command
