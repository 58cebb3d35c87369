"""Imports modules from a compiled build, which lies outside the package."""

import hashlib
import os
import sys
from collections.abc import Sequence
from importlib.machinery import EXTENSION_SUFFIXES, ModuleSpec
from importlib.util import spec_from_file_location
from types import ModuleType

PACKAGE_DIRECTORY = os.path.dirname(os.path.dirname(__file__))
# Written last. It holds the result of `compute_source_digest`.
DIGEST_FILE_NAME = "sources.sha256"
LIBRARY_GROUP = "meshfl_compiled"


def compute_source_digest(package_directory: str) -> str:
    """Covers all modules, since compiled code depends on the types in interpreted ones too."""
    digest = hashlib.sha256(EXTENSION_SUFFIXES[0].encode())
    for directory, _, names in sorted(os.walk(package_directory)):
        for name in sorted(name for name in names if name.endswith(".py")):
            path = os.path.join(directory, name)
            with open(path, "rb") as file:
                digest.update(os.fsencode(path[len(package_directory) :]) + b"\0" + file.read())
    return digest.hexdigest()


def get_extension_path(build_directory: str, module_name: str) -> str:
    return os.path.join(build_directory, *module_name.split(".")) + EXTENSION_SUFFIXES[0]


class BuildFinder:
    def __init__(self, build_directory: str) -> None:
        self._build_directory = build_directory

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if not name.startswith(("meshfl.", LIBRARY_GROUP)):
            return None
        extension_path = get_extension_path(self._build_directory, name)
        if not os.path.exists(extension_path):
            return None
        return spec_from_file_location(name, extension_path)


def install_build(build_directory: str) -> None:
    """Use the build, or else say on standard error why plain Python runs."""
    try:
        with open(os.path.join(build_directory, DIGEST_FILE_NAME), "rb") as file:
            is_current = file.read() == compute_source_digest(PACKAGE_DIRECTORY).encode()
        problem = None if is_current else "was built from other sources or for another Python"
    except OSError as error:
        problem = f"holds no complete build ({error.strerror})"
    if problem is None:
        sys.meta_path.insert(0, BuildFinder(build_directory))
    else:
        print(
            f"warning: MESHFL_COMPILED={build_directory} {problem}, so plain Python runs; "
            f"run `python -m meshfl.compiled {build_directory}`",
            file=sys.stderr,
        )
