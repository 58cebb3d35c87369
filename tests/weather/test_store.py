from hashlib import sha256
from random import Random

import pytest
from msgspec.structs import replace

from meshfl.admin.weather import select_new_issues
from meshfl.client.weather import WeatherInfo, ZoneInfo
from meshfl.errors import InputError, ProtocolError
from meshfl.learning.weather.zone_weather import ZoneWeather
from meshfl.simulator.store import MemoryStore
from meshfl.weather import store as store_module
from meshfl.weather.issues import RECENT_FORECAST_COUNT, select_retained_issues
from meshfl.weather.node_stores import WeatherStores
from meshfl.weather.signatures import sign_announcement, sign_issue
from meshfl.weather.wire.messages import Issue, WeatherReply, WeatherRequest


def sign_payload(payload):
    return sha256(payload).digest()


def verify_signature(payload, signature):
    if signature != sign_payload(payload):
        raise ProtocolError("invalid signature")


def build_issue(hour, zone="a", code=1):
    return Issue(zone, hour * 3600, hour, (bytes([code]) * 60, b"", b""))


def build_reply(known_publication, publication, *issues, zone="a"):
    signed = tuple(sign_issue(issue, publication, sign_payload) for issue in issues)
    return WeatherReply(zone, known_publication, publication, signed)


def open_stores(disk=None):
    return WeatherStores(disk or MemoryStore(), verify_signature, has_field_links=True)


def publish_issues(store, publication, issues):
    store.add_posted_issues([sign_issue(issue, publication, sign_payload) for issue in issues])
    store.complete_publication(sign_announcement(publication, sign_payload))


def list_issues(store, zone="a"):
    return [signed.issue for signed in store.logs[zone].decode_issues()]


def test_a_forged_or_replayed_reply_changes_nothing():
    store, first = open_stores().get_store(0), build_reply(0, 1, build_issue(0))
    store.add_reply(first, ["a"])
    second = build_reply(1, 2, build_issue(6))
    [signed], expected = second.issues, dict(store.logs)
    for forged in (
        replace(signed, issue=build_issue(6, code=2)),
        replace(signed, publication=3),
        replace(signed, signature=b""),
        sign_issue(build_issue(6, "b"), 2, sign_payload),
    ):
        with pytest.raises(ProtocolError):
            store.add_reply(replace(second, issues=(signed, forged)), ["a"])
    with pytest.raises(ProtocolError):
        store.add_announcement(replace(sign_announcement(1, sign_payload), publication=9))
    store.add_reply(first, ["a"])
    assert store.logs == expected and store.announcement is None
    store.add_reply(build_reply(1, 2, build_issue(0, code=2), build_issue(6)), ["a"])
    assert list_issues(store) == [build_issue(0), build_issue(6)]


def test_a_replayed_post_changes_nothing():
    store = open_stores().get_store(0)
    publish_issues(store, 5, [build_issue(12)])
    expected = dict(store.logs), store.announcement
    publish_issues(store, 4, [build_issue(6)])
    assert (store.logs, store.announcement) == expected and store.gateway_publication == 5


def test_a_reply_after_a_gap_is_not_logged():
    store = open_stores().get_store(0)
    store.add_reply(build_reply(3, 4, build_issue(6)), ["a"])
    assert not store.logs and not store.can_answer(WeatherRequest("a", 2))
    assert store.build_reply(WeatherRequest("a", 3)) == build_reply(3, 4, build_issue(6))


def test_posted_issues_are_served_once_their_publication_is_complete():
    store = open_stores().get_store(0)
    publish_issues(store, 1, [build_issue(0)])
    store.add_posted_issues([sign_issue(build_issue(6), 2, sign_payload)])
    assert not store.is_serving_all()
    assert store.build_reply(WeatherRequest("a", 0)) == build_reply(0, 1, build_issue(0))
    publish_issues(store, 3, [])
    assert store.is_serving_all()
    assert [s.issue for s in store.build_reply(WeatherRequest("a", 1)).issues] == [build_issue(6)]


def test_issues_and_unused_zones_expire_in_memory_and_on_disk():
    disk = MemoryStore()
    stores, issues = open_stores(disk), [build_issue(hour) for hour in range(40 * 24)]
    store = stores.get_store(0)
    publish_issues(store, 1, [build_issue(0, "unused")])
    for publication, start in enumerate(range(0, len(issues), 10), 2):
        publish_issues(store, publication, issues[start : start + 10])
        disk.write_batch(stores.take_rows())
        stores.complete_write(True)
    restarted = open_stores(disk).find_store(0)
    assert restarted.logs == store.logs and list(store.logs) == ["a"]
    assert restarted.is_serving_all() and restarted.announcement == store.announcement
    assert list_issues(store) == select_retained_issues(issues)
    assert len(list_issues(store)) == 2 * 29 - 1 + RECENT_FORECAST_COUNT
    assert sum(len(value) for _, value in disk.scan_prefix(b"")) < 10_000


def test_the_cache_and_a_gateway_are_bounded(monkeypatch):
    monkeypatch.setattr(store_module, "MAX_CACHE_BYTES", 1000)
    monkeypatch.setattr(store_module, "MAX_ZONE_COUNT", 10)
    store, zones = open_stores().get_store(0), list(map(str, range(100)))
    for zone in zones:
        store.add_reply(build_reply(0, 1, build_issue(0, zone), zone=zone), ["a"])
    assert [zone for zone in zones if store.can_answer(WeatherRequest(zone, 0))] == zones[-8:]
    with pytest.raises(InputError, match="at most 10 zones"):
        publish_issues(store, 2, [build_issue(0, zone) for zone in zones])
    assert not store.logs


def test_failed_rows_wait_for_the_next_change():
    stores = open_stores()
    publish_issues(stores.get_store(0), 1, [build_issue(0)])
    write_number, rows = stores.request_write(), stores.take_rows()
    stores.complete_write(False)
    assert not stores.take_rows()
    stores.complete_write(True)
    assert not stores.is_durable and stores.durable_write_number < write_number
    write_number = stores.request_write()
    assert stores.take_rows() == rows
    stores.complete_write(True)
    assert stores.is_durable and stores.durable_write_number == write_number


def test_the_operator_signs_only_issues_outside_the_stored_range():
    info = WeatherInfo("node-0", 1, True, [ZoneInfo("a", (1000 * 3600, 1012 * 3600), None)])
    issues = [build_issue(hour) for hour in (0, 988, 994, 1000, 1003, 1012, 1018, 1024)]
    selected = select_new_issues([*issues, build_issue(1000, "b")], info)
    assert [issue.first_hour for issue in selected] == [1018, 1024, 1000, 994, 988]


def test_a_former_gateway_deletes_the_zones_that_it_no_longer_receives():
    store = open_stores().get_store(0)
    publish_issues(store, 1, [build_issue(0, zone) for zone in "abc"])
    store.add_reply(build_reply(1, 2, zone="b"), ["b"])
    store.add_reply(build_reply(1, 2, build_issue(30 * 24)), ["a"])
    assert {zone: store.get_publication(zone) for zone in store.logs} == {"a": 2, "b": 2}


def test_the_signed_bytes_are_those_of_earlier_releases():
    issues = Issue("a", 7200, 2, (b"\1", b"", b"")), Issue("a", 7200, 2, (b"\1", b"", b""), 0)
    prefix = b"meshfl weather issue v1\n\x92\x05\x95\xa1a\xcd\x1c\x20\x02\x93\xc4\1\1\xc4\0\xc4\0"
    payloads = [sign_issue(issue, 5, bytes).signature for issue in issues]
    assert payloads == [prefix + b"\xc0", prefix + b"\0"]


def test_a_gateway_answers_only_for_the_publications_that_posted_a_zone():
    store = open_stores().get_store(0)
    publish_issues(store, 1, [build_issue(0, "a")])
    publish_issues(store, 3, [build_issue(0, "b")])
    assert [store.get_publication(zone) for zone in "abc"] == [1, 3, 0]
    assert store.build_reply(WeatherRequest("a", 0)).publication == 1
    assert not store.can_answer(WeatherRequest("c", 0))


def test_a_gateway_that_has_lost_a_row_fetches_its_zone_again():
    disk = MemoryStore()
    stores = open_stores(disk)
    publish_issues(stores.get_store(0), 1, [build_issue(0, zone) for zone in "ab"])
    disk.write_batch({k: v for k, v in stores.take_rows().items() if not k.endswith(b"zone/a")})
    store = open_stores(disk).find_store(0)
    assert store.gateway_publication == 0 and not store.can_answer(WeatherRequest("a", 0))
    store.add_reply(build_reply(0, 1, build_issue(0)), ["a"])
    assert list_issues(store) == [build_issue(0)] and list_issues(store, "b")


def test_a_node_verifies_a_reply_once_for_all_devices_on_its_path():
    payloads = []
    stores = WeatherStores(MemoryStore(), lambda payload, _: payloads.append(payload), False)
    for index in range(5):
        stores.get_store(index).add_reply(build_reply(0, 1, build_issue(0), build_issue(6)), ["b"])
    assert len(payloads) == 2


@pytest.mark.parametrize("is_cumulative", [False, True])
def test_a_zone_that_is_published_every_2_hours_fits_its_share_of_a_gateway(is_cumulative):
    issues = []
    for hour in range(0, 30 * 24, 2):
        first_hour = hour - hour % 24 * is_cumulative
        observed = Issue("a", hour * 3600, first_hour, (bytes(hour + 2 - first_hour),) * 3, 0)
        issues += [observed, Issue("a", hour * 3600, hour, (bytes(60),) * 3)]
    store = WeatherStores(MemoryStore(), lambda *_: None, False).get_store(0)
    store.add_posted_issues([sign_issue(issue, 1 << 31, lambda _: bytes(72)) for issue in issues])
    share = store_module.MAX_STORE_BYTES / store_module.MAX_ZONE_COUNT
    assert len(store.logs["a"].encoded_issues) < (share / 2 if is_cumulative else share)


@pytest.mark.parametrize("interval_hours", [1, 2, 6, 12])
@pytest.mark.parametrize("wrong_minutes", [24 * 60, 30 * 60, 35 * 60 + 55])
def test_a_corrected_issue_does_not_return(interval_hours, wrong_minutes):
    wrong = replace(build_issue(wrong_minutes // 60, code=9), issue_time=wrong_minutes * 60)
    correction = replace(build_issue(wrong.first_hour), issue_time=wrong.issue_time + 600)
    others = (build_issue(h) for h in range(0, 240, interval_hours) if h * 60 != wrong_minutes)
    weather = ZoneWeather(select_retained_issues([wrong, correction, *others]))
    assert (weather.read_hours(240 * 3600, range(240))[0] == -64.5).all()


def test_an_issue_stays_while_it_alone_has_some_hours():
    history = replace(build_issue(240), first_hour=0, codes=(b"\1" * 300, b"", b""))
    short = [
        replace(build_issue(240), issue_time=240 * 3600 + n, codes=(b"\1", b"", b""))
        for n in range(1, 20)
    ]
    # Each of these has one hour, at a lead of 30 hours.
    fixed_lead = [
        replace(build_issue(h), first_hour=h + 30, codes=(b"\1", b"", b"")) for h in range(270, 370)
    ]
    weather = ZoneWeather(select_retained_issues([history, *short, *fixed_lead]))
    assert (weather.read_hours(370 * 3600, range(400))[0] == -64.5).all()


@pytest.mark.parametrize("seed", range(20))
def test_the_retained_issues_do_not_depend_on_the_publications(seed):
    random, retained = Random(seed), []
    issues = [
        Issue(
            "a",
            time,
            time // 3600 - random.randrange(3),
            (bytes(random.choice([1, 12, 60])), b"", b""),
        )
        for time in sorted(random.sample(range(86_400, 6 * 86_400, 600), 120))
    ]
    for issue in issues:
        retained = select_retained_issues([*retained, issue])
    assert retained == select_retained_issues(issues)


@pytest.mark.xfail(strict=True, reason="a retained issue stands for the next 12 hours")
def test_an_issue_that_a_regular_one_has_replaced_does_not_return():
    issues = [build_issue(hour, code=9 if hour == 30 else 1) for hour in range(0, 240, 6)]
    values = ZoneWeather(issues).read_hours(240 * 3600, range(36, 240))
    assert (values[0] == -64.5).all()
