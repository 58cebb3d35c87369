"""A listing of versions crosses a border in pages."""

from urllib.parse import parse_qsl, urlsplit

import msgspec
import pytest

from meshfl.client.node import NodeClient
from meshfl.client.schema import SavedVersion


@pytest.mark.parametrize(
    ("cluster_count", "round_count"), [(1, 0), (1, 128), (2, 1600), (3, 500), (64, 5)]
)
def test_a_listing_across_a_border_is_complete_and_paged(monkeypatch, cluster_count, round_count):
    expected = [
        SavedVersion(f"c{index:02}", number + 1, number, "", "", "", ["a"])
        for number in range(1, round_count + 1)
        for index in range(cluster_count)
    ]
    row_counts = []

    def send_request(_client, _method, path, _body):
        query = dict(parse_qsl(urlsplit(path).query))
        max_version = int(query.get("max_version", round_count + 1))
        rows = [saved for saved in expected if saved.version <= max_version]
        rows = rows[-int(query.get("limit", len(rows))) :]
        row_counts.append(len(rows))
        return msgspec.json.encode(rows)

    monkeypatch.setattr(NodeClient, "send_request", send_request)
    assert NodeClient("http://127.0.0.1:1?via=b").list_versions() == expected
    assert max(row_counts) <= 128
