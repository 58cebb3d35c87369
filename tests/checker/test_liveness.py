"""The rules on stalls and on devices without a version, on scripted histories."""

import pytest
from msgspec.structs import replace

from meshfl.checker.verify import verify_entries, verify_histories
from meshfl.errors import InputError
from meshfl.protocol import history as events
from meshfl.protocol.index_sets import encode_indexes
from tests.checker.scripted_history import (
    DEVICES,
    ROSTER,
    build_boot,
    build_entries,
    build_epoch,
    build_history,
    change_events,
    get_rules,
    write_histories,
)


def build_rounds_without_device_4(numbers):
    """Device 4 votes for each epoch, and is never confirmed."""
    entries = []
    for number in numbers:
        entries += build_epoch(number, range(4))
        for event in (
            events.Persist(number - 1, f"e{number}", ()),
            events.Vote(number, f"e{number}", "empty"),
            events.Commit(number, f"e{number}", None),
        ):
            entries += build_entries(event, [4], number)
    return entries


def build_versionless_epochs(count, voters, member_count=5, frozen_ids=(), reply_counts=(5, 5)):
    head = events.HeadSummary("c1", member_count, 3, 2, "r3", "r2", "m3")
    entries = build_history()
    for number in range(4, 4 + count):
        epoch_hash = f"e{number}"
        record = events.Propose(number, epoch_hash, f"e{number - 1}", ROSTER, "p", (head,))
        for event, devices in (
            (events.WaveEnd("collect", reply_counts[0], 0.1, False), [0]),
            (events.WaveEnd("trial", reply_counts[1], 0.1, False), [0]),
            (replace(record, frozen_ids=frozen_ids), [0]),
            (events.Persist(number - 1, epoch_hash, ()), voters),
            (events.Vote(number, epoch_hash, "confirmed"), voters),
            (events.Decide(number, epoch_hash, ROSTER), [0]),
            (events.Commit(number, epoch_hash, "c1"), voters),
        ):
            entries += build_entries(event, devices, number)
    return entries


@pytest.mark.parametrize(("round_count", "expected"), [(3, set()), (4, {"no_version"})])
def test_connected_device_needs_a_version_within_three_rounds(round_count, expected):
    entries = build_history() + build_boot(4, -1, time=3.0)
    entries += build_rounds_without_device_4(range(4, 5 + round_count))
    assert get_rules(verify_entries(entries)) == expected


@pytest.mark.parametrize(("last_epoch", "expected"), [(9, set()), (10, {"no_version"})])
def test_only_the_round_of_a_reconnection_is_exempt(last_epoch, expected):
    entries = build_history() + build_boot(4, -1, time=3.0) + build_rounds_without_device_4([4, 5])
    entries += build_epoch(6, range(4)) + build_entries(events.Commit(6, "e6", None), [4], 7.0)
    entries += build_rounds_without_device_4(range(7, last_epoch + 1))
    assert get_rules(verify_entries(entries)) == expected


@pytest.mark.parametrize(("vote_count", "expected"), [(4, set()), (5, {"no_version"})])
def test_a_device_that_votes_in_alternate_rounds_needs_a_version_too(vote_count, expected):
    entries = build_history() + build_boot(4, -1, time=3.0) + build_rounds_without_device_4([4])
    for number in range(5, 5 + 2 * vote_count, 2):
        entries += build_epoch(number, range(4))
        entries += build_entries(events.Commit(number, f"e{number}", None), [4], number + 0.5)
        entries += build_rounds_without_device_4([number + 1])
    assert get_rules(verify_entries(entries)) == expected


@pytest.mark.parametrize(("round_count", "expected"), [(12, set()), (13, {"no_version"})])
def test_a_device_that_commits_and_never_votes_needs_a_version_too(round_count, expected):
    entries = build_history() + build_boot(4, -1, time=3.0)
    for number in range(4, 5 + round_count):
        entries += build_epoch(number, range(4))
        entries += build_entries(events.Commit(number, f"e{number}", None), [4], number)
    assert get_rules(verify_entries(entries)) == expected


def test_restart_disconnection_and_millisecond_rounds_are_no_lag():
    start = build_history() + build_boot(4, -1, time=3.0) + build_rounds_without_device_4([4, 5, 6])
    restarted = start + build_boot(4, 6, time=6.0) + build_rounds_without_device_4([7, 8, 9])
    disconnected = start + build_epoch(7, range(4)) + build_rounds_without_device_4([8, 9, 10])
    quick = [replace(e, time=e.time / 1000) for e in start + build_rounds_without_device_4([7, 8])]
    assert all(verify_entries(entries).passed for entries in (restarted, disconnected, quick))


@pytest.mark.parametrize(("round_count", "expected"), [(3, set()), (4, {"no_version"})])
def test_a_device_that_reuses_an_index_starts_its_own_round_count(round_count, expected):
    entries = build_history() + build_boot(4, -1, time=3.0)
    entries += build_rounds_without_device_4([4, 5]) + build_entries(events.Stop(), [4], 5.0)
    successor = build_boot(4, -1, time=3.0)
    successor += build_rounds_without_device_4(range(6, 7 + round_count))
    entries += [replace(e, node="node-5") if e.node == "node-4" else e for e in successor]
    assert get_rules(verify_entries(entries)) == expected


def test_the_votes_of_another_device_with_the_same_index_show_no_connection():
    duplicate = build_boot(4, -1, time=0.0)
    for number in range(1, 9):
        duplicate += build_entries(events.Commit(number, f"e{number}", None), [4])
    entries = build_history(8) + [replace(entry, node="node-5") for entry in duplicate]
    assert verify_entries(entries).passed


def test_epochs_that_an_old_disk_commits_again_are_no_lag():
    entries = build_history(8) + build_boot(4, 2, time=8.0)
    for number in range(3, 9):
        entries += build_entries(events.Commit(number, f"e{number}", None), [4])
    assert verify_entries(entries).passed


@pytest.mark.parametrize(
    ("entries", "expected"),
    [
        (build_versionless_epochs(3, DEVICES), set()),
        (build_versionless_epochs(4, DEVICES), {"stalled_cluster"}),
        (build_versionless_epochs(4, range(3), member_count=7), {"stalled_cluster"}),
        (build_versionless_epochs(9, DEVICES, frozen_ids=("c1",)), set()),
        (build_versionless_epochs(12, DEVICES, reply_counts=(3, 5)), set()),
        (build_versionless_epochs(13, DEVICES, reply_counts=(3, 5)), {"stalled_cluster"}),
        (build_versionless_epochs(4, DEVICES, 10, reply_counts=(3, 5)), {"stalled_cluster"}),
        # A history of release 0.2.0 does not show a freeze, so only a wrong count proves a stall.
        (build_versionless_epochs(9, DEVICES, frozen_ids=None), set()),
        (build_versionless_epochs(4, DEVICES, 10, frozen_ids=None), {"stalled_cluster"}),
    ],
)
def test_cluster_whose_majority_votes_must_train(entries, expected):
    assert get_rules(verify_entries(entries)) == expected


def add_collect_events(entries, voters):
    """Return the history of a release that records the `voters` of each collect wave."""
    hashes = [e.event.epoch_hash for e in entries if isinstance(e.event, events.Propose)]
    collects = (events.Collect(epoch_hash, encode_indexes(voters)) for epoch_hash in hashes)
    return entries + [build_entries(event, [0], entries[-1].time)[0] for event in collects]


@pytest.mark.parametrize(
    ("model_hash", "ineligible_count", "epochs", "expected"),
    [
        ("", 3, range(1, 12), set()),
        ("", 2, range(1, 12), {"stalled_cluster"}),
        ("m", 3, range(1, 12), {"stalled_cluster"}),
        ("", 3, range(1, 8), {"stalled_cluster"}),
        ("", 3, range(1, 12, 2), {"stalled_cluster"}),
    ],
)
def test_members_without_history_excuse_only_a_missing_first_model(
    model_hash, ineligible_count, epochs, expected
):
    entries = add_collect_events(build_versionless_epochs(9, DEVICES), DEVICES)
    for epoch in epochs:
        entries += build_entries(events.SkipUpdate(epoch), range(ineligible_count), 12.0)
    heads = (events.HeadSummary("c1", 5, 0, 0, "", "", model_hash),)
    verdict = verify_entries(change_events(entries, events.Propose, heads=heads))
    assert get_rules(verdict) & {"stalled_cluster"} == expected
    assert expected or any("too few members had readings" in note for note in verdict.notes)


@pytest.mark.parametrize(("epoch_count", "expected"), [(12, set()), (13, {"stalled_cluster"})])
def test_a_past_lack_of_history_excuses_no_further_missed_waves(epoch_count, expected):
    entries = add_collect_events(build_versionless_epochs(epoch_count, DEVICES), [3, 4])
    entries += build_entries(events.SkipUpdate(3), range(3), 12.0)
    heads = (events.HeadSummary("c1", 5, 0, 0, "", "", ""),)
    verdict = verify_entries(change_events(entries, events.Propose, heads=heads))
    assert get_rules(verdict) & {"stalled_cluster"} == expected


@pytest.mark.parametrize(
    ("epoch_count", "collected", "expected"),
    [
        (4, range(3), {"stalled_cluster"}),
        (12, range(2), set()),
        (13, range(2), {"stalled_cluster"}),
    ],
)
def test_only_a_missed_collect_wave_excuses_a_stall(epoch_count, collected, expected):
    entries = build_versionless_epochs(epoch_count, DEVICES, reply_counts=(3, 5))
    verdict = verify_entries(add_collect_events(entries, collected))
    assert get_rules(verdict) == expected
    assert expected or "epochs 4 to 15" in verdict.notes[0]


def test_a_count_above_the_recounted_members_fails_without_a_stall():
    entries = add_collect_events(build_versionless_epochs(1, DEVICES, member_count=6), DEVICES)
    assert get_rules(verify_entries(entries)) == {"overcount"}


@pytest.mark.parametrize(
    ("unlabeled", "member_count", "expected"),
    [
        ([4], 1, set()),
        ([4], 2, {"overcount"}),
        (DEVICES, 5, set()),
        (DEVICES, 6, {"overcount"}),
        ([], 1, {"overcount"}),
    ],
)
def test_a_count_of_release_0_3_is_excused_until_all_have_labels(unlabeled, member_count, expected):
    entries = build_versionless_epochs(3, DEVICES)
    head = events.HeadSummary("c2", member_count, 0, 0, "r0", "", "")
    entries = [
        replace(entry, event=replace(entry.event, heads=(*entry.event.heads, head)))
        if isinstance(entry.event, events.Propose)
        else entry
        for entry in entries
    ]
    entries = change_events(entries, events.Propose, unlabeled=encode_indexes(unlabeled))
    entries = [
        entry
        for entry in add_collect_events(entries, DEVICES)
        if not (isinstance(entry.event, events.Collect) and entry.event.epoch_hash <= "e4")
    ]
    assert get_rules(verify_entries(entries)) == expected


def test_corrupt_collect_voters_are_an_input_error():
    with pytest.raises(InputError, match="corrupt voters"):
        verify_entries(build_history() + build_entries(events.Collect("e4", b"\0"), [0]))


def build_cut_history(absent_cluster_id, *, new_prefix="c", joiners=()):
    """Devices 0 to 2 are in c1 and 3 to 5 in c2. Devices 6 to 8 are cut off after epoch 3.

    The record counts 6 members of c1, which gets no version. c2 is frozen.
    """
    roster = ((0, 9),)
    cluster_ids = ["c1"] * 3 + ["c2"] * 3 + [absent_cluster_id] * 3
    entries = [entry for device in range(9) for entry in build_boot(device, 0, time=0.0)]
    for number in range(1, 11):
        epoch_hash, voters = f"e{number}", range(9 if number <= 3 else 6)
        prefix = "c" if number <= 4 else new_prefix
        heads = (
            events.HeadSummary(f"{prefix}1", 6, 0, 0, "", "", "", joiners if number >= 3 else ()),
            events.HeadSummary(f"{prefix}2", 6, 0, 0, "", "", ""),
        )
        record = events.Propose(number, epoch_hash, f"e{number - 1}", roster, prefix, heads)
        for event, devices in (
            (replace(record, frozen_ids=(f"{prefix}2",)), [0]),
            (events.Persist(number - 1, epoch_hash, ()), voters),
            (events.Vote(number, epoch_hash, "confirmed" if number > 1 else "unconfirmed"), voters),
            (events.Decide(number, epoch_hash, roster), [0]),
        ):
            entries += build_entries(event, devices, number)
        for device in voters:
            commit = events.Commit(number, epoch_hash, cluster_ids[device].replace("c", prefix))
            if device < 6 or number < 3:
                entries += build_entries(commit, [device], number)
    return entries


@pytest.mark.parametrize(
    ("entries", "expected"),
    [
        (build_cut_history("c1", new_prefix="m1-"), set()),
        (build_cut_history("c2", new_prefix="m1-"), {"stalled_cluster"}),
        (build_cut_history("c2", joiners=((6, 9),)), set()),
        (build_cut_history("c2", joiners=((6, 8),)), {"stalled_cluster"}),
        # Members of c1 count once, and voting members of c2 do not count.
        (build_cut_history("c2", joiners=((0, 6),)), {"stalled_cluster"}),
    ],
)
def test_only_absent_members_and_joiners_count_against_a_majority(entries, expected):
    assert get_rules(verify_entries(entries)) == expected


@pytest.mark.parametrize(
    ("unlabeled", "joiners", "expected"),
    [
        (range(9), ((0, 3),), set()),
        (range(9), ((0, 2),), {"stalled_cluster"}),
        (range(8), ((0, 3),), {"stalled_cluster"}),
        (range(1, 9), ((0, 3),), {"stalled_cluster"}),
    ],
)
def test_a_surplus_member_needs_an_unlabeled_joiner_and_an_unlabeled_silent_device(
    unlabeled, joiners, expected
):
    entries = build_cut_history("c2", joiners=joiners)
    entries = change_events(entries, events.Propose, unlabeled=encode_indexes(unlabeled))
    assert get_rules(verify_entries(entries)) == expected


def test_the_first_count_of_a_partition_excuses_no_stall():
    entries = change_events(
        build_cut_history("c2"),
        events.Propose,
        unlabeled=encode_indexes(range(9)),
        heads=tuple(events.HeadSummary(name, 6, 0, 0, "", "", "", (), 6) for name in ("c1", "c2")),
    )
    assert get_rules(verify_entries(entries)) == {"stalled_cluster"}


def build_idle_history(interval_seconds, stop_time, *last_entries):
    entries = change_events(
        build_history(), events.Propose, round_interval_seconds=interval_seconds
    )
    return [*entries, *last_entries, *build_entries(events.Stop(), time=stop_time)]


def test_majority_that_outlives_the_last_epoch_has_stalled():
    assert get_rules(verify_entries(build_idle_history(1, 60))) == {"stalled_fleet"}
    assert verify_entries(build_idle_history(1, 20)).passed
    assert verify_entries(build_idle_history(900, 1000)).passed
    assert verify_entries(build_idle_history(1, 60)[:-3]).passed


def test_a_bare_majority_with_unnamed_voters_neither_stalls_nor_decides():
    stops = build_entries(events.Stop(), [3, 4], 4)
    idle = build_idle_history(1, 60, *stops)[:-2]
    decided = build_history() + build_epoch(4, range(3))
    for entries, named_rules, unnamed_rules in (
        (idle, {"stalled_fleet"}, set()),
        (build_idle_history(1, 60, stops[1])[:-1], {"stalled_fleet"}, {"stalled_fleet"}),
        (decided, set(), {"no_quorum"}),
        (build_history() + build_epoch(4, range(4)), set(), set()),
    ):
        assert get_rules(verify_entries(entries, assume_complete=True)) == named_rules
        unnamed = change_events(entries, events.Boot, is_unnamed=True)
        assert get_rules(verify_entries(unnamed, assume_complete=True)) == unnamed_rules


@pytest.mark.parametrize(("node_size", "expected"), [(2, {"stalled_fleet"}), (3, set())])
def test_a_stopped_device_counts_for_the_size_of_its_unnamed_node(node_size, expected):
    """4 of 5 devices run. Beside an unnamed node of 3 devices, the protocol requires all 5."""
    entries = build_idle_history(1, 60, *build_entries(events.Stop(), [4], 4))[:-1]
    first_index = len(DEVICES) - node_size
    merged = [
        replace(entry, node=f"node-{min(entry.devices[0], first_index)}")
        for entry in change_events(entries, events.Boot, is_unnamed=True)
        if entry.devices[0] <= first_index or not isinstance(entry.event, events.Boot)
    ]
    assert get_rules(verify_entries(merged, assume_complete=True)) == expected


def test_stall_without_a_quorum_is_a_violation_only_after_the_faults():
    census = build_entries(events.WaveEnd("census", 2, 0.1, False), [0], 50)
    entries = build_idle_history(1, 60, *census)
    verdict = verify_entries(entries)
    assert verdict.passed
    assert "no epoch follows epoch 3" in verdict.notes[0]
    assert get_rules(verify_entries(entries, faults_end_time=0)) == {"stalled_fleet"}
    connected = change_events(entries, events.WaveEnd, reply_count=3)
    assert get_rules(verify_entries(connected)) == {"stalled_fleet"}


def test_two_continuations_of_one_history_are_a_clone(tmp_path):
    other_chain = build_boot(0, 3) + build_entries(events.Commit(4, "other", "c1"), [0])
    other_run = change_events(build_history(), events.Commit, epoch_hash="other")
    for name, entries in (
        ("original", build_history(4)),
        ("clone", build_history() + other_chain),
        ("other-run", other_run),
    ):
        (tmp_path / name).mkdir()
        write_histories(tmp_path / name, entries)
    assert get_rules(verify_histories([tmp_path / "original", tmp_path / "clone"])) == {
        "epoch_fork"
    }
    with pytest.raises(InputError, match="different runs"):
        verify_histories([tmp_path / "original", tmp_path / "other-run"])
