"""Finds the clusters in the devices' signatures. It sees no readings and no labels.

The proposer cuts a graph of bounded size, and all devices compute the same cluster for a signature.
For example, the tree contracts 400,000 signatures to one summary (`summary`, `coarsening`). The
proposer cuts that into 8 groups (`grouping`), and publishes centroids of each (`landmarks`). A
device then joins the cluster of its nearest one (`assignment`).
"""
