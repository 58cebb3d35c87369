"""Encodes one sample of every type on the wire, so that a test notices any change of the schema.

Until a level is released, write its file again after each change:

    python -m tests.compatibility.golden_messages
"""

import zlib
from pathlib import Path

from msgspec import Raw, inspect, msgpack

from meshfl.node.changes import Change
from meshfl.node.transport.stream import Greeting
from meshfl.protocol import levels
from meshfl.protocol.borders import BorderMessage
from meshfl.protocol.frames import WireEnvelope
from meshfl.protocol.records import EpochRecord

ROOT_TYPES = WireEnvelope, BorderMessage, EpochRecord, Change, Greeting
SCALARS = {
    inspect.NoneType: None,
    inspect.BoolType: True,
    inspect.FloatType: 0.5,
    inspect.AnyType: None,
    inspect.RawType: Raw(b"\xc0"),
}


def get_golden_path(level):
    return Path(__file__).with_name(f"level-{level}.txt")


def build_sample(node, name, structs):
    """Return a value that depends on the field's `name`. Add each struct type to `structs`."""
    number = zlib.crc32(name.encode())
    match node:
        case inspect.Metadata():
            return build_sample(node.type, name, structs)
        case inspect.UnionType():
            samples = [build_sample(member, name, structs) for member in node.types]
            return next(sample for sample in samples if sample is not None)
        case inspect.StructType() | inspect.NamedTupleType():
            fields = {f.name: build_sample(f.type, f.name, structs) for f in node.fields}
            structs[node.cls] = node.cls(**fields)
            return structs[node.cls]
        case inspect.TupleType():
            return tuple(build_sample(item, name, structs) for item in node.item_types)
        case inspect.VarTupleType() | inspect.ListType():
            items = [build_sample(node.item_type, name, structs)] * (node.min_length or 1)
            return items if isinstance(node, inspect.ListType) else tuple(items)
        case inspect.DictType():
            key = build_sample(node.key_type, name, structs)
            return {key: build_sample(node.value_type, name, structs)}
        case inspect.IntType():
            return max(node.ge or 0, number % min(node.lt or 128, node.le or 128, 128))
        case inspect.StrType() | inspect.BytesType():
            text = f"{number:08x}"[:2].ljust(node.min_length or 0, "0")
            return text if isinstance(node, inspect.StrType) else text.encode()
        case inspect.LiteralType():
            return node.values[-1]
        case inspect.EnumType():
            return list(node.cls)[-1]
    return SCALARS[type(node)]


def build_samples():
    """Return one instance of each struct type, by its name."""
    structs = {}
    for node in inspect.multi_type_info(ROOT_TYPES):
        build_sample(node, "", structs)
    assert len({cls.__name__ for cls in structs}) == len(structs)
    return dict(sorted((cls.__name__, sample) for cls, sample in structs.items()))


def read_golden_messages(level):
    lines = get_golden_path(level).read_text().splitlines()
    return {name: bytes.fromhex(encoded) for name, encoded in map(str.split, lines)}


if __name__ == "__main__":
    lines = [f"{name} {msgpack.encode(sample).hex()}\n" for name, sample in build_samples().items()]
    get_golden_path(levels.MAX_LEVEL).write_text("".join(lines))
