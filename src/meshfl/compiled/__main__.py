"""Compiles the hot modules with mypyc. Set MESHFL_COMPILED to the directory to use them."""

import argparse
import io
import os
import shlex
import shutil
import subprocess
import sys
import sysconfig
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import chdir, redirect_stdout
from importlib.util import find_spec
from pathlib import Path
from typing import Any

from meshfl.compiled.loader import (
    DIGEST_FILE_NAME,
    LIBRARY_GROUP,
    PACKAGE_DIRECTORY,
    compute_source_digest,
    get_extension_path,
)
from meshfl.compiled.selection import find_lost_defaults, select_modules

# A fused multiply-add would round differently from the interpreter, and so change histories.
COMPILER_FLAGS = ("-fPIC", "-w", "-DNDEBUG", "-fno-semantic-interposition", "-ffp-contract=off")
# mypyc checks all compiled modules as one import cycle, in which it cannot infer some types. Those
# become Any, like the types of the large libraries, which would take half of its time.
MYPY_CONFIGURATION = """
[mypy]
follow_imports = silent
ignore_missing_imports = True
disable_error_code = has-type
[mypy-aiohttp.*,cryptography.*,holidays.*,OpenSSL.*,rich.*,scipy.*]
follow_imports = skip
follow_imports_for_stubs = True
"""


def get_command(variable: str) -> list[str]:
    return shlex.split(os.environ.get(variable) or sysconfig.get_config_var(variable))


def generate_extensions(module_names: list[str]) -> list[Any]:
    """Translate the package in the working directory to C."""
    from mypyc.build import mypycify

    paths = [f"{name.replace('.', '/')}.py" for name in module_names]
    Path("mypy.ini").write_text(MYPY_CONFIGURATION)
    output = io.StringIO()
    try:
        with redirect_stdout(output):
            return list(mypycify(paths, multi_file=True, group_name=LIBRARY_GROUP))
    finally:
        lines = output.getvalue().splitlines(keepends=True)
        # It warns that generator expressions become lists, and that defaults are set per instance.
        sys.stderr.writelines(line for line in lines if ": warning: " not in line)


def compile_extensions(
    extensions: list[Any], build_directory: Path, optimization_level: int, job_count: int
) -> None:
    def compile_source(source: str, include_directories: list[str]) -> None:
        includes = [f"-I{path}" for path in (sysconfig.get_path("include"), *include_directories)]
        flags = *COMPILER_FLAGS, f"-O{optimization_level}", *includes
        subprocess.run([*get_command("CC"), *flags, "-c", source, "-o", f"{source}.o"], check=True)

    def link_extension(extension: Any) -> None:
        path = Path(get_extension_path(str(build_directory), extension.name))
        path.parent.mkdir(parents=True, exist_ok=True)
        # A running process keeps the former file, which must not be overwritten.
        path.unlink(missing_ok=True)
        objects = [f"{source}.o" for source in extension.sources]
        subprocess.run([*get_command("LDSHARED"), *objects, "-o", path], check=True)

    jobs = [(source, e.include_dirs) for e in extensions for source in e.sources]
    jobs.sort(key=lambda job: -os.path.getsize(job[0]))
    with ThreadPoolExecutor(job_count) as executor:
        list(executor.map(compile_source, *zip(*jobs, strict=True)))
        remove_build(build_directory)
        list(executor.map(link_extension, extensions))


def remove_build(build_directory: Path) -> None:
    """Remove the files of a former build, and no others."""
    (build_directory / DIGEST_FILE_NAME).unlink(missing_ok=True)
    for path in build_directory.glob(get_extension_path("", "meshfl.**.*")):
        path.unlink()


def main() -> None:
    parser = argparse.ArgumentParser("python -m meshfl.compiled", description=__doc__)
    parser.add_argument("directory", type=Path, help="receives the build")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="concurrent compilers")
    parser.add_argument("--optimization-level", type=int, choices=range(4), default=2)
    arguments = parser.parse_args()
    build_directory = arguments.directory.resolve()
    if arguments.jobs < 1:
        parser.error("--jobs must be at least 1")
    if Path(PACKAGE_DIRECTORY).resolve().parent in (build_directory, *build_directory.parents):
        # There, Python would import the compiled modules without comparing the sources.
        parser.error(f"the directory must be outside {Path(PACKAGE_DIRECTORY).parent}")
    if not (find_spec("mypyc") and find_spec("setuptools") and shutil.which(get_command("CC")[0])):
        parser.error("this needs a C compiler and `pip install 'meshfl[compile]'`")
    module_names = select_modules()
    if attributes := find_lost_defaults(module_names):
        sys.exit(f"error: mypyc drops the default of {', '.join(attributes)}; set it in __init__")
    try:
        build_directory.mkdir(parents=True, exist_ok=True)
        # The copy cannot change during the build, so the digest describes what was compiled.
        with tempfile.TemporaryDirectory() as directory, chdir(directory):
            shutil.copytree(PACKAGE_DIRECTORY, "meshfl", ignore=lambda *_: ["__pycache__"])
            digest = compute_source_digest("meshfl")
            extensions = generate_extensions(module_names)
            level, job_count = arguments.optimization_level, arguments.jobs
            compile_extensions(extensions, build_directory, level, job_count)
        (build_directory / DIGEST_FILE_NAME).write_text(digest)
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")
    print(f"Compiled {len(module_names)} modules. To use them:")
    print(f"export MESHFL_COMPILED={shlex.quote(str(build_directory))}")


if __name__ == "__main__":
    main()
