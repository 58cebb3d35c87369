import re
from pathlib import Path
from typing import get_args

import msgspec
import pytest

from meshfl.errors import InputError
from meshfl.faults.random_schedule import draw_schedule
from meshfl.faults.schedule import (
    Crash,
    DeviceCrash,
    Disk,
    Fault,
    FaultSchedule,
    Outage,
    Partition,
    Phase,
    RollingRestart,
    load_schedule,
)


def draw_faults(seed, node_count, **options):
    return draw_schedule(seed, 120, node_count, round_seconds=1, round_count=8, **options).faults


def test_documented_example_loads(tmp_path):
    manual = (Path(__file__).parents[2] / "docs/reference/faults.md").read_text()
    path = tmp_path / "faults.toml"
    path.write_text(re.search(r"```toml\n(.*?)```", manual, re.DOTALL)[1])
    expected = Crash(targets=("proposer",), at_round=2, at_phase="commit", duration_seconds=3)
    assert load_schedule(path).faults[0] == expected
    assert all(f"`{kind.__struct_config__.tag}`" in manual for kind in get_args(Fault))


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (b'[[faults]]\nkind = "flood"', "flood"),
        (b'[[faults]]\nkind = "crash"\ntarget = 1', "unknown field `target`"),
        (b'[[faults]]\nkind = "crash"\nat_seconds = nan', "at_seconds"),
        (b'[[faults]]\nkind = "links"\nloss = 2', "loss"),
        (b"format_version = 2", "format_version"),
        (b"{", "TOML"),
        (b"\xff", "utf-8"),
    ],
)
def test_invalid_file_names_the_cause(tmp_path, content, cause):
    path = tmp_path / "schedule"
    path.write_bytes(content)
    with pytest.raises(InputError, match=cause):
        load_schedule(path)


@pytest.mark.parametrize(
    "fault", [Crash(targets=(3,)), Partition(sides=((0,), (3,))), DeviceCrash(targets=(30,))]
)
def test_targets_must_exist(fault):
    with pytest.raises(InputError, match=r"faults\[0\] targets"):
        FaultSchedule((fault,)).check_targets(node_count=3, device_count=30)


def test_random_schedules_cover_every_kind_and_are_valid_files(tmp_path):
    faults = tuple(fault for seed in range(200) for fault in draw_faults(seed, 12))
    assert set(map(type, faults)) == set(get_args(Fault))
    assert {fault.at_phase for fault in faults} == {None, *get_args(Phase)}
    assert {fault.disk for fault in faults if isinstance(fault, Outage)} == set(get_args(Disk))
    path = tmp_path / "faults.json"
    path.write_bytes(msgspec.json.encode(FaultSchedule(faults)))
    assert load_schedule(path).faults == faults


@pytest.mark.parametrize("node_count", [3, 4, 6, 12])
def test_random_schedules_stay_within_the_fault_model(node_count):
    outages = [
        fault
        for seed in range(200)
        for fault in draw_faults(seed, node_count)
        if isinstance(fault, Outage) and fault.disk != "same"
    ]
    assert outages
    for outage in outages:
        share = (1 if isinstance(outage, RollingRestart) else len(outage.targets)) / node_count
        assert share * (1 if outage.disk == "old" else 0.5) < 0.25
        assert outage.after_recovery


def test_upper_case_suffix_and_byte_order_mark_are_accepted(tmp_path):
    path = tmp_path / "FAULTS.JSON"
    path.write_text("{}", "utf-8-sig")
    assert load_schedule(path).faults == ()
