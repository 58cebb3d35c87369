"""The protocol levels of this release.

A level fixes the wire schema and the meaning of records, signatures, updates and models. Each
record names its level, and a device sends only what the level of its head defines. A release speaks
its own level and the previous one, so nodes are upgraded one at a time, and an epoch then raises
the level. For example, a release with levels 1 and 2 behaves as one with level 1 alone until
`meshfl fleet activate --level 2` has taken effect. A new fleet starts at MAX_LEVEL.

To add a level, raise MAX_LEVEL, and use each addition only if `record.level` or `header.level` has
reached it. Append fields with defaults, and never move one. Until then, write nothing to a disk, to
node.toml or to the operator's registry that the previous release cannot read.
"""

from meshfl.errors import StorageError

RELEASE = "0.6.0"
# Also that of the records which releases before 0.5.0 wrote.
FIRST_LEVEL = 1
MIN_LEVEL = 1
MAX_LEVEL = 2


class UnsupportedLevelError(StorageError):
    """A record is of a level above MAX_LEVEL, so this release cannot decode it."""

    def __init__(self, level: int) -> None:
        super().__init__(level)
        self.level = level

    def __str__(self) -> str:
        return describe_unsupported_level(self.level)


def describe_unsupported_level(level: int) -> str:
    return (
        f"the fleet uses protocol level {level}, and release {RELEASE} speaks up to level "
        f"{MAX_LEVEL}; install a later release on this node"
    )
