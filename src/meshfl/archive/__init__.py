"""Keeps the saved versions: their holders and replicas, their layout in a store, and their search.

A version is on the disks of 3 members before its commit, and its record names those holders. For
example, devices a, b and c store a candidate, and epoch 41 commits it (`holders`, `holder_rule`).
The nodes that the record lists as the chain's replicas then pull that round (`replica_plan`,
`pull`), so the version outlives the disks of a, b and c.
"""
