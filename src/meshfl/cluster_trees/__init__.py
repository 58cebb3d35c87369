"""The optional aggregation modes, in which each cluster has its own tree for sums and models.

Votes and records still travel on the shared tree, so these trees decide no commit. For example,
under `cluster-aggregators`, the members of c2 send their updates to one device, which builds and
validates the candidates. The proposer then commits the chosen one as usual. Start with `trees`.
"""
