"""The privacy page lists the whole wire schema, and the guarantees page names existing tests."""

import re
from pathlib import Path
from typing import get_args

from msgspec import Struct, structs

from meshfl.protocol.borders import BorderMessage
from meshfl.protocol.messages import Message
from meshfl.protocol.records import EpochRecord

ROOT = Path(__file__).parents[2]


def find_structs(annotation):
    children = get_args(annotation)
    if isinstance(annotation, type) and issubclass(annotation, Struct):
        yield annotation
        children = [field.type for field in structs.fields(annotation)]
    for child in children:
        yield from find_structs(child)


def test_privacy_page_lists_every_wire_field():
    section = (ROOT / "docs/concepts/privacy.md").read_text().split("## Wire fields")[1]
    rows = re.findall(r"^\| (\w+) \|([^|]*)\|", section, re.MULTILINE)[1:]
    documented = {name: set(re.findall(r"`(\w+)`", fields)) for name, fields in rows}
    types = find_structs(Message | BorderMessage | EpochRecord)
    assert documented == {struct.__name__: set(struct.__struct_fields__) for struct in types}


def test_guarantees_page_names_existing_tests():
    paths = re.findall(r"`(tests/[\w/.]+)`", (ROOT / "docs/concepts/guarantees.md").read_text())
    assert paths
    assert [path for path in paths if not (ROOT / path).exists()] == []
