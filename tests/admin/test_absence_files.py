"""An edited output of `meshfl device list --absent` gives all of its devices, or an error."""

import pytest

from meshfl.admin.absence_files import ListedDevice
from meshfl.admin.device_files import open_listed_devices
from meshfl.client.inspection import ABSENCE_LIST_TITLE
from meshfl.errors import InputError

LINES = [
    "pole-1: absent for at least 0:10:01",
    "pole 2: absent for between 1 day, 0:01:00 and 2 days, 10:16:00",
    "index 24 (region 'r2'): absent for at least 0:00:01",
]


def read_devices(tmp_path, text):
    (path := tmp_path / "destroyed.txt").write_bytes(text.encode())
    with open_listed_devices(path) as devices:
        return devices


@pytest.mark.parametrize("line_break", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("title_lines", [[], [f"{ABSENCE_LIST_TITLE}, 0:00:03 ago: 3"]])
def test_each_line_break_separates_devices(tmp_path, line_break, title_lines):
    assert read_devices(tmp_path, line_break.join(title_lines + LINES)) == [
        ListedDevice("pole-1"),
        ListedDevice("pole 2"),
        ListedDevice("index 24", 24, "r2"),
    ]


@pytest.mark.parametrize(
    ("lines", "message"),
    [
        (["Storm of Monday", *LINES], "line 1: got 'Storm of Monday'"),
        ([LINES[1], f"{LINES[0]}  # only cut off"], "line 2: got 'pole-1: .* cut off'"),
    ],
)
def test_added_text_is_refused_with_its_line(tmp_path, lines, message):
    with pytest.raises(InputError, match=message):
        read_devices(tmp_path, "\n".join(lines))
