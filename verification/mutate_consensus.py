"""Run mutmut on meshfl.consensus against its fast tests, and print the mutants that survive.

It works on a temporary copy. Needs `pip install mutmut`. journal/consensus-tests.md has the
results.

python verification/mutate_consensus.py
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).parent.parent
CONFIGURATION = """
[tool.mutmut]
source_paths = ["src/meshfl"]
only_mutate = ["src/meshfl/consensus/*"]
pytest_add_cli_args_test_selection = ["tests/consensus"]

[tool.pytest.ini_options]
pythonpath = ["."]
"""


def run_mutmut(directory, *arguments):
    command = [Path(sys.executable).with_name("mutmut"), *arguments]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    if result.returncode:
        sys.exit(result.stdout[-4000:] + result.stderr)
    return result.stdout


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        ignore = shutil.ignore_patterns("__pycache__", "test_*search.py")
        for path in ("src/meshfl", "tests/consensus"):
            shutil.copytree(REPOSITORY / path, Path(directory, path), ignore=ignore)
        Path(directory, "pyproject.toml").write_text(CONFIGURATION)
        run_mutmut(directory, "run", "--max-children", str(arguments.workers))
        lines = run_mutmut(directory, "results", "--all", "true").splitlines()
        outcomes = dict(line.strip().split(": ") for line in lines)
        survivors = [name for name in outcomes if outcomes[name] not in ("killed", "timeout")]
        for name in survivors:
            print(run_mutmut(directory, "show", name))
    print(f"{len(outcomes)} mutants, {len(survivors)} survived")


if __name__ == "__main__":
    main()
