import pytest

from meshfl.launcher.topology_check import divide_fleet, select_first_voters
from meshfl.readings.fleet import open_fleet
from meshfl.readings.identifiers import resolve_identifiers
from tests.readings.files import format_series, get_window, open_buffer, write_fleet


@pytest.mark.parametrize(
    ("listed_id", "other_spelling"),
    [("Z\xfcrich", "Zu\u0308rich"), ("Zu\u0308rich", "Z\xfcrich"), ("North 1", "North\xa01")],
)
def test_other_files_may_spell_a_listed_device_differently(tmp_path, listed_id, other_spelling):
    write_fleet(tmp_path, {other_spelling: format_series([1, 2, 3])})
    (tmp_path / "devices.csv").write_text(f"device_id\n{listed_id}\nb\nc\nd\n")
    (tmp_path / "links.csv").write_text(
        f"source,target\n{other_spelling},b\n,\nc,{other_spelling}\nc,d\n"
    )
    (tmp_path / "labels.csv").write_text(f"device_id,label\nb,home\n{other_spelling},office\n")
    fleet = open_fleet(tmp_path)
    assert fleet.device_ids[0] == listed_id
    assert get_window(open_buffer(tmp_path, [listed_id]))[1].tolist() == [1, 2, 3]
    assert fleet.links.tolist() == [[0, 1], [0, 2], [2, 3]]
    assert fleet.load_labels() == ["office", "home", None, None]
    [rows], _ = select_first_voters(fleet, divide_fleet(fleet), [other_spelling, "b", "c"])
    assert rows.tolist() == [0, 1, 2]


def test_an_exact_match_takes_precedence():
    known_ids = ["a\xa0b", "a b"]
    assert resolve_identifiers([*known_ids, "a  b", "c"], known_ids) == [*known_ids, "a b", "c"]


def test_a_command_escapes_an_identifier_that_stdout_cannot_encode(
    tmp_path, monkeypatch, start_command
):
    (tmp_path / "Z\xfcrich.csv").write_text("timestamp,load_kw\n" + format_series([1, 2, 3]))
    monkeypatch.setenv("PYTHONIOENCODING", "ascii")
    command = start_command("import", tmp_path / "Z\xfcrich.csv", "--output", tmp_path / "fleet")
    assert r"Z\xfcrich" in command.wait_for_exit()
