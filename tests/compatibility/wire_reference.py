"""Writes docs/reference/wire-schema.md from the types on the wire and their docstrings.

Run it after each change of the schema:

    python -m tests.compatibility.wire_reference
"""

import re
from inspect import getmembers, isclass
from pathlib import Path
from typing import get_args

from msgspec import Struct, structs

from meshfl.node.changes import Change
from meshfl.node.transport import change_messages, duplicates, stream, suspension
from meshfl.protocol.borders import BorderMessage
from meshfl.protocol.messages import Message
from meshfl.protocol.records import EpochRecord

PAGE_PATH = Path(__file__).parents[2] / "docs/reference/wire-schema.md"
TRANSPORT_MODULES = change_messages, duplicates, stream, suspension
# Fields that are computed from readings. One that holds another wire type need not be listed.
READING_DERIVED_FIELDS = {
    "ArchivedVersion": "validation_loss model",
    "BorderReport": "group_counts young_counts",
    "Bundle": "partition member_table",
    "CatalogEntry": "size_class centroid rounded_count",
    "Choice": "validation_loss model",
    "ChoiceRequest": "partition",
    "ClusterEntry": "conductance_permille validation_loss joiners learners provisional",
    "ClusterSum": "update base_model",
    "Comparison": "head_loss_sum best_loss_sum best_model",
    "DeviceProblem": "cause_index is_stale state_index",
    "DeviceReport": "state reason cluster_id distances",
    "EpochRecord": "catalog",
    "Gossip": "estimate",
    "Health": "counts accuracy",
    "JoinRetry": "joiners",
    "ModelOffer": "model",
    "ModelPush": "models",
    "ModelQuery": "group_id",
    "ModelTransfer": "model",
    "Outcome": "stall_reason",
    "Propose": "stall_reasons",
    "RegionResponse": "body",
    "Signature": "signature",
    "Survey": "outlier_count refreshed_count totals summary missing_count",
    "ValidationResult": "loss_sums",
    "Votes": "members joiners learners",
}
INTRODUCTION = """# Wire schema

`python -m tests.compatibility.wire_reference` generates this page from the code. It lists each
type that crosses the mesh. **Bold** fields are computed from readings; no field holds one.
[Privacy](../concepts/privacy.md#what-crosses-the-mesh) has a summary.
"""


def find_structs(annotation):
    children = get_args(annotation)
    if isclass(annotation) and issubclass(annotation, Struct):
        yield annotation
        children = [field.type for field in structs.fields(annotation)]
    for child in children:
        yield from find_structs(child)


def list_sections():
    """Return the struct types under each heading. A type appears under its first heading only."""
    transport_types = [
        member
        for module in TRANSPORT_MODULES
        for _, member in getmembers(module, isclass)
        if member.__module__ == module.__name__
    ]
    roots = {
        "Between devices": [Message, EpochRecord],
        "Only over border links": [BorderMessage],
        "Between nodes": [*transport_types, Change],
    }
    sections, listed_types = {}, set()
    for heading, annotations in roots.items():
        types = {struct for annotation in annotations for struct in find_structs(annotation)}
        sections[heading] = sorted(types - listed_types, key=lambda struct: struct.__name__)
        listed_types |= types
    return sections


def format_row(struct):
    if not struct.__doc__:
        raise ValueError(f"{struct.__module__}.{struct.__name__} is on the wire: add a docstring")
    summary = " ".join(struct.__doc__.split("\n\n")[0].split())
    summary = re.sub(r"; see meshfl[\w.]*\w", "", summary)
    derived_fields = READING_DERIVED_FIELDS.get(struct.__name__, "").split()
    fields = ", ".join(
        f"**`{name}`**" if name in derived_fields else f"`{name}`"
        for name in struct.__struct_fields__
    )
    return f"| {struct.__name__} | {summary} | {fields} |\n"


def format_page():
    return INTRODUCTION + "".join(
        f"\n## {heading}\n\n| Type | Meaning | Fields |\n|---|---|---|\n"
        + "".join(map(format_row, types))
        for heading, types in list_sections().items()
    )


if __name__ == "__main__":
    PAGE_PATH.write_text(format_page())
