"""The guarantees page names existing tests."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_guarantees_page_names_existing_tests():
    paths = re.findall(r"`(tests/[\w/.]+)`", (ROOT / "docs/concepts/guarantees.md").read_text())
    assert paths
    assert [path for path in paths if not (ROOT / path).exists()] == []
