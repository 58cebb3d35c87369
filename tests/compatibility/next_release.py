"""Builds a copy of meshfl that also speaks a test-only next protocol level."""

import shutil
from pathlib import Path

import meshfl
from meshfl.protocol.levels import MAX_LEVEL, RELEASE

NEXT_LEVEL = MAX_LEVEL + 1
NEXT_RELEASE = f"{RELEASE}+next"
# The next level has a further field in each record, and a message that this release rejects.
EDITS = {
    "protocol/levels.py": {
        f'RELEASE = "{RELEASE}"': f'RELEASE = "{NEXT_RELEASE}"',
        f"MAX_LEVEL = {MAX_LEVEL}": f"MAX_LEVEL = {NEXT_LEVEL}",
    },
    "protocol/settings.py": {
        "    seed: int = 0\n": "    seed: int = 0\n    next_setting: int = 0\n"
    },
    "protocol/records.py": {
        "\n\n\n_RECORD_DEFAULTS": "\n    next_field: int = 0\n\n\n_RECORD_DEFAULTS",
        "        level=level,\n": (
            f"        level=level,\n"
            f"        next_field=int(parent is not None and parent.record.level >= {NEXT_LEVEL}),\n"
        ),
    },
    "protocol/messages.py": {
        "\nMessage = (\n": (
            "\nclass NextMessage(WireStruct, frozen=True, tag=127):\n    pass\n\n\n"
            "Message = (\n    NextMessage |\n"
        )
    },
    "device/wave_participant.py": {
        "\nfrom meshfl.protocol.workload": (
            "\nfrom meshfl.protocol.messages import NextMessage\nfrom meshfl.protocol.workload"
        ),
        "        models.pushed_mask = 0\n": (
            "        models.pushed_mask = 0\n"
            f"        if request.header.protocol_level >= {NEXT_LEVEL}:\n"
            "            self.port.send(source, NextMessage())\n"
        ),
        "    Census: ": "    NextMessage: lambda *_: None,\n    Census: ",
    },
}


def build_next_release(output_directory):
    """Return the directory to put on PYTHONPATH."""
    package = shutil.copytree(Path(meshfl.__file__).parent, output_directory / "meshfl")
    for name, edits in EDITS.items():
        text = (package / name).read_text()
        for old, new in edits.items():
            assert text.count(old) == 1, (name, old)
            text = text.replace(old, new)
        (package / name).write_text(text)
    return output_directory
