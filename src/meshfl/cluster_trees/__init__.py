"""The optional aggregation modes, in which each cluster has its own tree for sums and models."""
