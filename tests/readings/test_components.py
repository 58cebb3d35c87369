import numpy as np
import pytest
from scipy.sparse import coo_array, csgraph

from meshfl.readings.components import label_components


@pytest.mark.parametrize("link_count", [0, 1, 150, 2000])
def test_labels_equal_those_of_a_single_pass(link_count):
    random = np.random.default_rng(0)
    links, is_up = random.integers(200, size=(link_count, 2)), random.random(link_count) < 0.8
    graph = coo_array((np.ones(is_up.sum()), links[is_up].T), shape=(200, 200))
    expected = csgraph.connected_components(graph, directed=False)[1]
    assert (label_components(200, links, is_up) == expected).all()
    assert (label_components(200, links[is_up]) == expected).all()
