"""Selects the modules to compile."""

import importlib
import pkgutil
from dataclasses import is_dataclass
from types import ModuleType
from typing import get_args

import numpy
from msgspec import Struct

import meshfl

# Packages and modules whose time goes to Python code that runs per message or per packet.
HOT_MODULES = (
    "meshfl.archive",
    "meshfl.cluster_trees",
    "meshfl.consensus",
    "meshfl.device",
    "meshfl.faults.churn",
    "meshfl.faults.clock",
    "meshfl.host",
    "meshfl.membership",
    "meshfl.mesh",
    "meshfl.protocol",
    "meshfl.rounds",
    "meshfl.simulator.changes",
    "meshfl.simulator.connections",
    "meshfl.simulator.costs",
    "meshfl.simulator.medium",
    "meshfl.simulator.node",
    "meshfl.simulator.process",
    "meshfl.simulator.radio",
    "meshfl.simulator.radio_changes",
    "meshfl.simulator.shard",
)


def select_modules() -> list[str]:
    """Return the names of the hot modules, except for those that must stay interpreted.

    mypyc erases the annotations of a Struct, and forbids interpreted subclasses of its classes.
    It also checks types at run time, which NumPy's scalars fail.
    """
    modules = [
        importlib.import_module(info.name)
        for info in pkgutil.walk_packages(meshfl.__path__, "meshfl.")
        if not info.ispkg and not info.name.endswith(".__main__")
    ]
    prefixes = tuple(f"{name}." for name in HOT_MODULES)
    selected = {
        module.__name__
        for module in modules
        if f"{module.__name__}.".startswith(prefixes)
        and not any(value is numpy for value in vars(module).values())
        and not any(issubclass(cls, Struct) for cls in _list_classes(module))
    }
    while base_modules := selected.intersection(
        base.__module__
        for module in modules
        if module.__name__ not in selected
        for cls in _list_classes(module)
        for base in cls.__mro__
    ):
        selected -= base_modules
    return sorted(selected)


def find_lost_defaults(module_names: list[str]) -> list[str]:
    """Return the class attributes such as `value: int | str | None = None`.

    mypyc 2.5 silently drops that default, except in a dataclass or for a union of Structs.
    """
    return [
        f"{name}.{cls.__name__}.{attribute}"
        for name in module_names
        for cls in _list_classes(importlib.import_module(name))
        for attribute, annotation in vars(cls).get("__annotations__", {}).items()
        if attribute in vars(cls)
        and vars(cls)[attribute] is None
        and not is_dataclass(cls)
        and len(members := get_args(annotation)) > 2
        and sum(not isinstance(member, type(Struct)) for member in members) > 1
    ]


def _list_classes(module: ModuleType) -> list[type]:
    return [
        value
        for value in vars(module).values()
        if isinstance(value, type) and value.__module__ == module.__name__
    ]
