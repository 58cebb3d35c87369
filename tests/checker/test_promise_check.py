"""The HTTP promise check passes a correct record, and fails each promise on a defective one."""

import pytest

from verification.promise_check.check import check_record
from verification.promise_check.fault_log import FaultEvent
from verification.promise_check.record import Exchange
from verification.promise_check.results import PROMISES

EVENTS = [FaultEvent(0.5, "healthy"), FaultEvent(100, "cut", ("node-0",))]
READING = {"timestamp": "2025-02-03T00:00:00+00:00", "load_kw": 5.0}
READING_US = 1_738_540_800_000_000


def build_poll(epoch, state="training", reason=None):
    head = {"cluster_id": "c1", "version": epoch, "round": epoch - 1, "model_hash": f"m{epoch}"}
    link = head | {"record_hash": f"r{epoch}", "parent_hash": f"r{epoch - 1}"}
    status = {"state": state, "reason": reason, "epoch": epoch, "cluster_id": "c1", "serving": head}
    return {
        "devices": [status | {"device_id": device_id} for device_id in "abc"],
        "fleet": {"epoch": epoch, "clusters": [link | {"member_count": 3}]},
        "versions": [link | {"witnesses": ["a", "b", "c"]}],
        "forecast": {"origin": READING["timestamp"], "load_kw": [4.0], "serving": head},
        "served_model": f"m{epoch}",
    }


def build_record():
    """Return the exchanges by (time, operation): 20 healthy epochs, then a cut."""
    polls = {epoch: build_poll(epoch) for epoch in range(2, 21)}
    polls |= {time: build_poll(20, "paused", "3 present, 5 required") for time in (101, 120)}
    exchanges = [Exchange("node-0", "post", "a", 1, 1.1, 200, [READING])]
    for time, poll in polls.items():
        for operation, body in poll.items():
            exchanges.append(Exchange("node-0", operation, "a", time, time + 0.1, 200, None, body))
    versions = [poll["versions"][0].copy() for poll in polls.values()]
    exchanges.append(Exchange("node-0", "stored", "a", 121, 121.1, 200, None, [[READING_US, 5.0]]))
    exchanges.append(Exchange("node-0", "all_versions", "", 122, 122.1, 200, None, versions))
    exchanges.append(Exchange("node-0", "fleet_versions", "", 122, 122.1, 200, None, versions))
    exchanges.append(Exchange("node-0", "ready", "", 122, 122.1, 200))
    for time, version in enumerate(versions, 123):
        model_hash = version["model_hash"]
        exchanges.append(Exchange("node-0", "model", model_hash, time, time, 200, None, model_hash))
    return {(exchange.start_time, exchange.operation): exchange for exchange in exchanges}


# The times and operation of the exchanges to change; then a status, fields or a whole response.
DEFECTS = {
    "witnesses": ([5], "versions", {"witnesses": ["a", "b", "b"]}),
    "model_kept": ([123], "model", 404),
    "version_kept": ([122], "all_versions", []),
    "model_listed": ([123], "model", 404),
    "model_restored": ([123], "model", 404),
    "fleet_versions": ([122], "fleet_versions", build_poll(19)["versions"]),
    "one_model": ([5], "versions", {"model_hash": "other"}),
    "chain": ([5], "versions", {"parent_hash": "other"}),
    "monotonic": ([6], "forecast", build_poll(4)["forecast"]),
    "model_bytes": ([6], "served_model", "m4"),
    "one_epoch": ([101], "fleet", {"epoch_hash": "other"}),
    "one_cluster": ([101], "devices", {"cluster_id": "c2"}),
    "member_count": (
        [5],
        "fleet",
        {"clusters": [build_poll(5)["versions"][0] | {"member_count": 2}]},
    ),
    "committed": ([5], "devices", {"epoch": 4}),
    "minority_stops": ([120], "fleet", {"epoch": 22}),
    "minority_reason": ([120], "devices", {"reason": "no quorum"}),
    "lag": ([20], "devices", {"serving": build_poll(10)["forecast"]["serving"]}),
    "no_echo": ([5, 6, 7], "forecast", {"load_kw": [5.0]}),
    "reading_used": ([5], "forecast", {"origin": "2025-02-02T23:45:00Z"}),
    "reading_kept": ([121], "stored", [[READING_US, 6.0]]),
    "reading_shed": ([121], "stored", [[READING_US, 5.0], [0, 1.0]]),
    "forecast": ([120], "forecast", 503),
    "available": ([18], "fleet", 0),
    "progress": (range(4, 21), "versions", []),
}


def test_correct_record_exercises_every_promise():
    assert check_record(build_record().values(), EVENTS).get_exit_code() == 0
    assert check_record(build_record().values(), []).get_exit_code() == 2


def test_health_may_differ_within_an_epoch():
    record = build_record()
    record[120, "fleet"].response["health"] = {"age_seconds": 100.0}
    assert not check_record(record.values(), EVENTS).violations


@pytest.mark.parametrize("promise", PROMISES)
def test_defect_is_found(promise):
    record = build_record()
    times, operation, change = DEFECTS[promise]
    for exchange in (record[time, operation] for time in times):
        if isinstance(change, dict):
            response = exchange.response
            (response[0] if isinstance(response, list) else response).update(change)
        else:
            setattr(exchange, "status" if isinstance(change, int) else "response", change)
    assert promise in check_record(record.values(), EVENTS).violations


@pytest.mark.parametrize(
    ("time", "disk", "is_violation"), [(50, "old", False), (50, "same", True), (0.7, "old", True)]
)
def test_only_a_later_disk_replacement_excuses_a_lost_reading(time, disk, is_violation):
    record = build_record()
    record[121, "stored"].response = []
    results = check_record(record.values(), sorted([*EVENTS, FaultEvent(time, disk, ("node-0",))]))
    assert ("reading_kept" in results.violations) == is_violation


@pytest.mark.parametrize("is_shed", [False, True])
def test_failed_post_may_be_stored_only_without_retry_after(is_shed):
    record = build_record()
    record[1, "post"].status, record[1, "post"].is_shed = 503, is_shed
    assert ("reading_shed" in check_record(record.values(), EVENTS).violations) == is_shed


@pytest.mark.parametrize(("ready_status", "expected"), [(200, {"model_restored"}), (503, set())])
def test_replaced_disk_excuses_a_missing_model_until_the_node_is_ready(ready_status, expected):
    record = build_record()
    record[122, "ready"].status, record[123, "model"].status = ready_status, 404
    record[122, "all_versions"].response = record[122, "all_versions"].response[1:]
    events = sorted([*EVENTS, FaultEvent(50, "backup", ("node-0",)), FaultEvent(121, "faults")])
    assert check_record(record.values(), events).violations.keys() == expected


@pytest.mark.parametrize(("move_epoch", "is_violation"), [(19, True), (20, False)])
def test_a_witness_must_be_a_member_in_the_epoch_before_its_version(move_epoch, is_violation):
    record = build_record()
    for (_, operation), exchange in record.items():
        if operation == "devices" and exchange.response[0]["epoch"] >= move_epoch:
            exchange.response[0]["cluster_id"] = "c2"
    assert ("witnesses" in check_record(record.values(), EVENTS).violations) == is_violation


@pytest.mark.parametrize(("move_epoch", "is_violation"), [(18, True), (20, False)])
def test_a_witness_is_judged_although_no_poll_saw_the_epoch_before(move_epoch, is_violation):
    record = build_record()
    del record[19, "devices"]
    for (_, operation), exchange in record.items():
        if operation == "devices" and exchange.response[0]["epoch"] >= move_epoch:
            exchange.response[0]["cluster_id"] = "c2"
    violations = check_record(record.values(), EVENTS).violations["witnesses"]
    assert any(version == 20 for _, version, _ in violations) == is_violation
