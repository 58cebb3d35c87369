"""The exchange between the regions of a light fleet."""

from collections import Counter, defaultdict

import pytest

from meshfl.checker.capture import read_capture
from meshfl.faults.actions import StopNode
from meshfl.groups.catalog import list_group_ids
from meshfl.groups.catalog_gossip import REFRESH_INTERVAL
from meshfl.groups.wire.messages import CatalogOffer
from meshfl.host.border_router import BorderRouter
from meshfl.protocol.frames import decode_border_message
from meshfl.simulator.light_fleet import LightFleet, LightWorkload, compute_signature_pool
from meshfl.simulator.plan import REGION_SEED_STRIDE
from tests.support.simulated_fleet import (
    check_promises,
    cut_off_nodes,
    set_paused,
    start_simulation,
)

with_profiles = pytest.mark.parametrize("profile", ["lan", "wisun-150-imperfect"])


def build_fleet(profile, device_count=80, region_size=20):
    seconds, node_count = 1.0 if profile == "lan" else 60.0, 5 * device_count // region_size
    return LightFleet(
        device_count, node_count, region_size=region_size, round_interval_seconds=seconds
    )


def assign_kinds(monkeypatch, get_kind):
    """`get_kind` takes the number of a region and a device index."""
    initialize, pool = LightWorkload.__init__, compute_signature_pool()

    def create_workload(workload, fleet, groups, seed, device_ids):
        initialize(workload, fleet, groups, seed, device_ids)
        kinds = {index: pool[get_kind(seed // REGION_SEED_STRIDE, index)] for index in device_ids}
        signatures = {index: kind[index // 2 % len(kind)] for index, kind in kinds.items()}
        workload.compute_signatures = lambda devices: list(map(signatures.get, devices))

    monkeypatch.setattr(LightWorkload, "__init__", create_workload)


def map_groups(simulation, get_kind):
    """Return the groups of each kind's devices, as their own nodes report them."""
    groups = defaultdict(set)
    for node, host in simulation.get_hosts().items():
        epoch = host.newest_epoch
        own_ids = list_group_ids(epoch.partition, epoch.record.catalog)
        group_ids = dict(zip(epoch.cluster_indexes, own_ids, strict=True))
        for index in host.specs:
            kind = get_kind(simulation.plan.node_regions[node], index)
            groups[kind].add(group_ids.get(host.get_status(index).cluster_id))
    return groups


def run_rounds(simulation, round_count):
    simulation.run_for(round_count * simulation.plan.settings.round_interval_seconds)


def run_until_agreement(simulation, get_kind, round_count):
    for _ in range(round_count):
        run_rounds(simulation, 1)
        groups = map_groups(simulation, get_kind).values()
        group_ids = set().union(*groups)
        if None not in group_ids and len(group_ids) == len(groups) == sum(map(len, groups)):
            return
    pytest.fail(f"the groups are {groups}")


def get_parity(region, index):
    return index % 2


@with_profiles
def test_groups_agree_after_a_cut_border_heals_and_outlast_the_roots(monkeypatch, profile):
    assign_kinds(monkeypatch, get_parity)
    with start_simulation(build_fleet(profile), profile) as simulation:
        cut_off_nodes(simulation, simulation.operators[0].nodes)
        run_rounds(simulation, 30)
        assert [len(groups) for groups in map_groups(simulation, get_parity).values()] == [2, 2]
        cut_off_nodes(simulation, [])
        run_until_agreement(simulation, get_parity, 3 * REFRESH_INTERVAL)
        groups = map_groups(simulation, get_parity)
        numbers = {node: host.newest_epoch.number for node, host in simulation.get_hosts().items()}
        for node, host in simulation.get_hosts().items():
            if host.get_proposers():
                simulation.apply_action(StopNode(node, "crash"))
        for _ in range(2 * REFRESH_INTERVAL):
            run_rounds(simulation, 1)
            assert map_groups(simulation, get_parity) == groups
        roots = [(n, host) for n, host in simulation.get_hosts().items() if host.get_proposers()]
        assert sum(host.newest_epoch.number > numbers[node] + 8 for node, host in roots) == 4
    check_promises(simulation)
    assert not any(outcome.device_error_count for outcome in simulation.outcomes.values())


def test_a_kind_with_four_devices_in_a_region_is_found_through_the_catalog(monkeypatch):
    def get_kind(region, index):
        return 2 if (index % 2 if region else index % 500 == 7) else 0

    assign_kinds(monkeypatch, get_kind)
    with start_simulation(build_fleet("lan", 4000, 2000)) as simulation:
        cut_off_nodes(simulation, simulation.operators[0].nodes)
        run_rounds(simulation, 3)
        assert len({status.cluster_id for status in simulation.get_statuses(0).values()}) == 1
        cut_off_nodes(simulation, [])
        run_until_agreement(simulation, get_kind, REFRESH_INTERVAL)
        run_rounds(simulation, 3)
        statuses = simulation.get_statuses(0).values()
        assert Counter(status.serving.cluster_id for status in statuses)["r1-c2"] == 4
    check_promises(simulation)


@pytest.mark.parametrize("is_frozen", [True, False], ids=["frozen", "no-majority"])
@pytest.mark.parametrize("is_host_locked", [False, True])
def test_a_lock_prevents_an_adoption_only_for_its_own_members(
    monkeypatch, is_frozen, is_host_locked
):
    rare_indexes = range(7, 2000, 500)

    def get_kind(region, index):
        return 2 if region or index in rare_indexes else (0, 1, 3)[index % 3]

    def get_cluster_ids():
        return {index: status.cluster_id for index, status in simulation.get_statuses(0).items()}

    assign_kinds(monkeypatch, get_kind)
    with start_simulation(build_fleet("lan", 4000, 2000)) as simulation:
        cut_off_nodes(simulation, simulation.operators[0].nodes)
        run_rounds(simulation, 3)
        former_ids = get_cluster_ids()
        (host_id,) = {former_ids[index] for index in rare_indexes}
        locked_id = host_id if is_host_locked else min(set(former_ids.values()) - {host_id})
        members = [index for index, cluster_id in former_ids.items() if cluster_id == locked_id]
        stopped = [index for index in members if index not in rare_indexes][: len(members) // 2 + 1]
        set_paused(simulation, locked_id, stopped, is_frozen, True)
        cut_off_nodes(simulation, [])
        run_rounds(simulation, REFRESH_INTERVAL + 4)
        moved = {index for index, key in get_cluster_ids().items() if key != former_ids[index]}
        assert moved == (set() if is_host_locked else set(rare_indexes))
        entries = simulation.get_hosts()[0].newest_epoch.record.clusters
        assert len(entries) == 3 + (not is_host_locked)
    check_promises(simulation)


@with_profiles
def test_the_exchange_rotates_over_a_border_and_is_captured(monkeypatch, tmp_path, profile):
    assign_kinds(monkeypatch, get_parity)
    link_counts, send_message = Counter(), BorderRouter.send_message

    def count_message(router, link, message, now):
        link_counts[link.region, link.device] += 1
        send_message(router, link, message, now)

    monkeypatch.setattr(BorderRouter, "send_message", count_message)
    fleet = build_fleet(profile, 60, 30)
    with start_simulation(fleet, profile, capture_directory=tmp_path) as simulation:
        run_rounds(simulation, 4 * REFRESH_INTERVAL)
    assert len(link_counts) >= 12 and max(link_counts.values()) <= link_counts.total() / 4
    payloads = [
        payload for path in tmp_path.rglob("*.capture") for *_, payload in read_capture(path)
    ]
    tag = CatalogOffer.__struct_config__.tag
    assert len([decode_border_message(payload) for payload in payloads if payload[1] == tag]) >= 8


def test_a_fleet_of_one_region_has_no_catalog():
    with start_simulation(LightFleet(40, 4)) as simulation:
        simulation.run_for(3)
        epoch = simulation.get_hosts()[0].newest_epoch
    assert epoch.record.catalog == b""
    assert list_group_ids(epoch.partition, b"") == tuple(epoch.cluster_indexes) != ()
