"""Simulate the run on many machines with other failover rules. See journal/failover.md.

python -m experiments.failover_variants no-standby,no-detours --machines 144 --trials 2
"""

import argparse
import sys
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.many_machines import simulate
from meshfl.mesh.tree import Tree

restore_planned_parent = Tree.restore_planned_parent


def return_false(*_):
    return False


# For each variant, the attributes under meshfl.mesh that it replaces.
VARIANTS = {
    "default": {},
    "no-standby": {"tree.Tree.get_succession_seconds": lambda _: None},
    "no-border-search": {
        "succession.Succession._search_border": return_false,
        "reparenting.Reparenting._has_lost_node": return_false,
    },
    "no-detours": {"reparenting.Reparenting._may_detour": return_false},
    "census-first": {"tree.Tree.is_transfer_target": property(return_false, return_false)},
    "moves-in-waves": {
        "tree.Tree.restore_planned_parent": lambda tree, **_: restore_planned_parent(tree)
    },
    "all-holds": {"runner.FORWARDED_LATE_RATIO": 1 << 30},
}
# An election and the centering of its root, without any of the rules above.
VARIANTS["election"] = {key: value for rules in VARIANTS.values() for key, value in rules.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Variants: {', '.join(VARIANTS)}")
    parser.add_argument("variants", help="separated by commas; other arguments go to the benchmark")
    arguments, other_arguments = parser.parse_known_args()
    with ExitStack() as stack:
        for variant in arguments.variants.split(","):
            for name, value in VARIANTS[variant].items():
                stack.enter_context(patch(f"meshfl.mesh.{name}", value))
        simulate.main([*other_arguments, "--workers=1"])


if __name__ == "__main__":
    main()
