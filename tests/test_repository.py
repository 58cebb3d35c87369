"""The documents refer to files that exist, and every script can be run by its path."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
DOCUMENTS = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")])
# The other directories are packages, whose programs are run with `python -m`.
SCRIPT_DIRECTORIES = [
    *(
        f"benchmarks/{name}"
        for name in ("", "clustering", "forecasting", "peers", "radio", "runtime")
    ),
    "experiments",
    "verification",
]
SCRIPTS = sorted(
    path
    for directory in SCRIPT_DIRECTORIES
    for path in (ROOT / directory).glob("*.py")
    # The worker needs an environment with pfl.
    if '"__main__"' in path.read_text() and path.stem not in ("__main__", "pfl_worker")
)


def list_anchors(document):
    headings = re.findall(r"^#+ (.+)", document.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def test_relative_links_resolve():
    for document in DOCUMENTS:
        for name, anchor in re.findall(r"\]\(([\w./-]*)#?([\w-]*)\)", document.read_text()):
            target = document.parent / name if name else document
            assert target.exists(), document
            assert not anchor or anchor in list_anchors(target), document


def test_quoted_paths_exist():
    pattern = r"\b(?:benchmarks|deploy|examples|experiments|tests|verification)/[\w/.-]*\w"
    paths = {path for document in DOCUMENTS for path in re.findall(pattern, document.read_text())}
    assert paths
    assert [path for path in paths if not (ROOT / path).exists()] == []


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: path.stem)
def test_script_imports_from_any_directory(script, tmp_path):
    program = "import runpy, sys; runpy.run_path(sys.argv[1])"
    subprocess.run([sys.executable, "-c", program, script], cwd=tmp_path, check=True)


def test_tests_import_nothing_from_experiments():
    modules = [path.relative_to(ROOT) for path in (ROOT / "tests").rglob("*.py")]
    pattern = re.compile(r"^ *(?:from|import) experiments\b", re.MULTILINE)
    assert [path for path in modules if pattern.search((ROOT / path).read_text())] == []


@pytest.mark.parametrize(
    "patch", sorted(ROOT.glob("experiments/*.patch")), ids=lambda path: path.stem
)
def test_a_patch_names_the_commit_to_which_it_applies(patch):
    header, _, _ = patch.read_text().partition("diff --git")
    assert re.search(r"commit [0-9a-f]{7}", header)
