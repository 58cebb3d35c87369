from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from pyroaring import BitMap

from meshfl.archive.holder_routes import HolderRoutes
from meshfl.archive.search import ArchiveSearch
from meshfl.archive.wire.messages import ArchivedVersion, SearchReply, VersionQuery
from meshfl.protocol.records import Version


def start_leaf_search(*own_versions):
    """Return the search of a device whose parent has index 7, and the list of its results."""
    tree = SimpleNamespace(parent=7, children={}, is_root=False)
    port, replies = Mock(index=1, get_revoked_devices=BitMap), []
    responder = Mock(answer_request=lambda _: SearchReply(0, own_versions), draw_nonce=lambda: 0)
    search = ArchiveSearch(port, tree, HolderRoutes(port, Mock(), tree), responder)
    search.start_search(VersionQuery(0, "c1", 0, 9, 2), replies.append)
    return search, replies


@pytest.mark.parametrize("holder_lists", [("a", "abc"), ("abc", "a")])
def test_a_search_prefers_the_copy_that_knows_all_holders(holder_lists):
    own, other = (ArchivedVersion(Version("c1", 1, 1), tuple(h), 0.5, b"") for h in holder_lists)
    search, replies = start_leaf_search(own)
    search.handle_reply(7, SearchReply(0, (other,)))
    assert [archived.holders for archived in replies[0].versions] == [tuple("abc")]


def test_a_search_ends_when_its_last_link_goes_down():
    search, replies = start_leaf_search()
    search.handle_link_down(7)
    assert [(reply.versions, reply.is_complete) for reply in replies] == [((), False)]
