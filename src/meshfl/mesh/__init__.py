"""The link layer, the spanning tree and its waves (sans-IO).

A device talks only to its neighbors, and a wave counts no device's sum twice. For example, the root
sends a request down the tree, and each relay merges the answers of its children into one. If a
relay dies meanwhile, its children find other parents and answer there.

Start with `tree` and `waves`. At the root, `runner` runs one wave and `pacing` schedules the next.
"""
