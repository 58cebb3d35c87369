"""The workload of a node, for tests of its handlers."""

from meshfl.node.paced_workload import PacedWorkload
from tests.learning import support


def create_workload(buffer, **settings):
    return PacedWorkload(support.create_workload(buffer, **settings).settings, buffer)
