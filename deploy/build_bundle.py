#!/usr/bin/env python3
"""Build a relocatable meshfl directory that needs only Python on the target machine.

Run it with the Python minor version, operating system and architecture of the targets.
"""

import argparse
import compileall
import re
import shutil
import subprocess
import sys
import sysconfig
import tempfile
import tomllib
from pathlib import Path
from py_compile import PycInvalidationMode

PROJECT_DIRECTORY = Path(__file__).resolve().parent.parent
# Dependencies that each profile omits.
OPERATOR_PACKAGES = {"jinja2", "matplotlib", "scipy"}
PROFILES = {
    "full": set(),
    "node": OPERATOR_PACKAGES,
    "synthetic": OPERATOR_PACKAGES | {"pyarrow"},
}
UNUSED_PATTERNS = (
    "bin",
    "*.dist-info/direct_url.json",
    "*/**/tests",
    "numpy/_core/include",
    "pyarrow/include",
    "pyarrow/src",
    *(f"**/*.{suffix}" for suffix in ("a", "c", "cpp", "h", "pxd", "pxi", "pyi", "pyx")),
)
# PYTHONPATH also reaches the processes that meshfl starts. -S skips the target's site-packages.
LAUNCHER = """#!/bin/sh
launcher_path=$(readlink -f "$0")
bundle_directory=${launcher_path%/bin/meshfl}
export PYTHONPATH="$bundle_directory/lib${PYTHONPATH:+:$PYTHONPATH}"
exec "${MESHFL_PYTHON:-python3}" -S "$bundle_directory/launch.py" "$@"
"""
ENTRY_POINT = """import sys
from importlib.machinery import EXTENSION_SUFFIXES

if {suffix!r} not in EXTENSION_SUFFIXES:
    sys.exit(
        "error: this bundle needs a Python that loads *{suffix}, but " + sys.executable
        + " loads *" + EXTENSION_SUFFIXES[0] + "; set MESHFL_PYTHON or rebuild the bundle"
    )
if __name__ == "__main__":
    from meshfl.__main__ import main

    try:
        main()
    except ModuleNotFoundError as error:
        sys.exit("error: %s; this command needs a bundle of a larger --profile" % error)
"""


def list_requirements(profile: str) -> list[str]:
    project = tomllib.loads((PROJECT_DIRECTORY / "pyproject.toml").read_text())["project"]
    return [
        requirement
        for requirement in project["dependencies"]
        if re.split(r"[^\w.-]", requirement)[0] not in PROFILES[profile]
    ]


def install_packages(library_directory: Path, profile: str) -> None:
    command = [sys.executable, "-m", "pip", "install", "--quiet", "--no-compile"]
    command += [
        "--no-warn-conflicts",
        "--disable-pip-version-check",
        "--target",
        str(library_directory),
    ]
    for arguments in (list_requirements(profile), ["--no-deps", "--upgrade", PROJECT_DIRECTORY]):
        if subprocess.run([*command, *arguments]).returncode:
            sys.exit("error: pip failed; see its output above")


def remove_unused_files(library_directory: Path) -> None:
    for pattern in UNUSED_PATTERNS:
        for path in list(library_directory.glob(pattern)):
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink(missing_ok=True)


def build_bundle(bundle_directory: Path, profile: str) -> None:
    library_directory = bundle_directory / "lib"
    print("Installing packages", flush=True)
    install_packages(library_directory, profile)
    remove_unused_files(library_directory)
    print("Compiling bytecode", flush=True)
    # Bytecode keyed by modification time would become invalid in a copy that resets the times.
    compileall.compile_dir(
        library_directory,
        quiet=1,
        workers=0,
        stripdir=str(library_directory),
        invalidation_mode=PycInvalidationMode.CHECKED_HASH,
    )
    suffix = sysconfig.get_config_var("EXT_SUFFIX")
    (bundle_directory / "launch.py").write_text(ENTRY_POINT.format(suffix=suffix))
    launcher_path = bundle_directory / "bin/meshfl"
    launcher_path.parent.mkdir()
    launcher_path.write_text(LAUNCHER)
    launcher_path.chmod(0o755)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="directory to create")
    parser.add_argument(
        "--profile",
        choices=PROFILES,
        default="node",
        help="node (default): nodes and clients; synthetic: the same without PyArrow, for "
        "generated fleets only; full: all commands",
    )
    arguments = parser.parse_args()
    output_directory = arguments.output_directory
    if output_directory.exists():
        parser.error(f"{output_directory} exists; remove it or choose another directory")
    output_directory.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=output_directory.parent) as temporary_directory:
        bundle_directory = Path(temporary_directory, "bundle")
        build_bundle(bundle_directory, arguments.profile)
        bundle_directory.rename(output_directory)
    size_bytes = sum(path.stat().st_size for path in output_directory.rglob("*"))
    print(f"{output_directory}: {size_bytes / 1e6:.0f} MB. Run {output_directory / 'bin/meshfl'}.")


if __name__ == "__main__":
    main()
