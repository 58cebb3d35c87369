import numpy as np
import pytest

from meshfl.errors import InputError
from meshfl.readings import tables
from meshfl.readings.topology import parse_normalized_identifiers, parse_text, read_links

DEVICE_IDS = [f"d{row}" for row in range(50)]
PAIRS = np.random.default_rng(0).integers(len(DEVICE_IDS), size=(2000, 2)).tolist()


@pytest.fixture
def links_path(tmp_path, monkeypatch):
    """A file of many blocks, with duplicates, self-links, padding and a blank row."""
    monkeypatch.setattr(tables, "CSV_BLOCK_BYTES", 700)
    lines = [f"d{source}, d{target}\n" for source, target in PAIRS]
    lines.insert(900, ",\n")
    path = tmp_path / "links.csv"
    path.write_text("".join(["source,target\n", *lines]))
    return path


@pytest.mark.parametrize("parse_ids", [parse_text, parse_normalized_identifiers])
def test_links_of_many_blocks_are_sorted_and_distinct(links_path, parse_ids):
    expected = sorted({tuple(sorted(pair)) for pair in PAIRS if pair[0] != pair[1]})
    links = read_links(links_path, DEVICE_IDS, parse_ids).links
    assert list(map(tuple, links.tolist())) == expected


@pytest.mark.parametrize(
    ("line", "message"),
    [("d1,d99", "line 2003.*'d99'"), (",d1", "not a listed device"), ("d1,d2,d3", "malformed")],
)
def test_invalid_row_in_the_last_block_is_reported(links_path, line, message):
    links_path.write_text(links_path.read_text() + line)
    with pytest.raises(InputError, match=message):
        read_links(links_path, DEVICE_IDS)


@pytest.mark.parametrize("body", ["", "\n\n", ",\n"])
def test_file_without_rows_has_no_links(links_path, body):
    links_path.write_text("source,target\n" + body)
    assert read_links(links_path, DEVICE_IDS).links.shape == (0, 2)
