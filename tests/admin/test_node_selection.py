from threading import Event

from meshfl.admin import node_selection
from meshfl.admin.node_selection import GROUP_SIZE, select_nodes


def test_a_group_that_is_cut_off_leads_to_one_more_from_the_whole_list():
    results = select_nodes(range(1, 1001), lambda node: node, lambda node: node > 900)
    assert len(results) <= 2 * GROUP_SIZE and max(results) > 900
    assert select_nodes(range(1, 1001), lambda node: node, bool) == [*range(1, GROUP_SIZE + 1)]


def test_a_paused_node_does_not_delay_the_others(monkeypatch):
    monkeypatch.setattr(node_selection, "GROUP_TIMEOUT_SECONDS", 0)
    is_resumed = Event()
    try:
        assert select_nodes([0, 1], lambda node: node or is_resumed.wait(), bool) == [1]
    finally:
        is_resumed.set()
