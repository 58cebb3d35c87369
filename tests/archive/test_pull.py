from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from pyroaring import BitMap

from meshfl.archive.keeper import ArchiveKeeper
from meshfl.archive.node_archive import NodeArchive
from meshfl.archive.wire.messages import ArchivedVersion, RangeRequest
from meshfl.archive.wire.round_coverage import encode_coverage
from meshfl.protocol.records import Version, compute_hash
from meshfl.simulator.store import MemoryStore


@pytest.mark.parametrize(("has_field_links", "level"), [(False, 2), (True, 1), (True, 2)])
@pytest.mark.parametrize(("model_bytes", "expected_count"), [(1000, 12), (2_000_000, 1)])
def test_a_reply_is_bounded_whatever_model_size_the_request_expected(
    has_field_links, level, model_bytes, expected_count
):
    archive, model = NodeArchive(MemoryStore(), 0), bytes(model_bytes)
    versions = (Version("c1", number, number, compute_hash(model)) for number in range(1, 20))
    archive.add_versions(ArchivedVersion(version, (), None, model) for version in versions)
    port = SimpleNamespace(index=0, has_field_links=has_field_links)
    platform = SimpleNamespace(archive=archive, hop_seconds=1)
    log = Mock(**{"head.record.level": level})
    keeper = ArchiveKeeper(port, platform, Mock(), log, Mock(), Mock())
    keeper.routes.is_holder = True
    request = RangeRequest(0, encode_coverage({"c1": BitMap(range(1, 20))}), 0, 12)
    assert len(keeper.answer_request(request).versions) == expected_count
