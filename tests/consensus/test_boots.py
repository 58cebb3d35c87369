"""The boots that a record names."""

import pytest
from pyroaring import BitMap

from meshfl.consensus.boots import build_boot, merge_claims, plan_boots
from meshfl.consensus.replica import ReplicaCore
from meshfl.protocol.boots import NamedBoot
from meshfl.protocol.bundles import build_delta_bundle, open_bundle
from meshfl.protocol.durable import DurableState
from meshfl.protocol.records import build_epoch
from meshfl.protocol.round_messages import BootClaim

HEAD = build_epoch(1, range(2001))


def test_a_delayed_claim_does_not_displace_a_later_boot():
    recorded = {(3, 0): NamedBoot(nonce=8, epoch_number=6)}
    delayed, current = (BootClaim(3, 0, 7, head_epoch, 30) for head_epoch in (5, 6))
    assert plan_boots(recorded, [delayed], 9) == recorded
    assert plan_boots(recorded, merge_claims([current], [delayed]), 9) == {(3, 0): (7, 9)}


def test_a_claim_does_not_displace_a_boot_that_voted_as_confirmed():
    recorded, claims = {(3, 0): NamedBoot(8, 6)}, [BootClaim(3, 0, 7, 6, device_index=30)]
    assert plan_boots(recorded, claims, 9, confirmed=BitMap([30])) == recorded
    assert plan_boots(recorded, claims, 9, confirmed=BitMap([29])) == {(3, 0): (7, 9)}


def test_a_replaced_key_does_not_displace_its_successor():
    assert plan_boots({(3, 20): NamedBoot(8, 6)}, [BootClaim(3, 0, 7, 6, 30)], 9)[3, 20] == (8, 6)


def test_a_roster_keeps_both_boots_and_incarnations():
    boots = {(3, 20): NamedBoot(1 << 61, 2)}
    child = build_epoch(2, range(9), parent=HEAD, incarnations={4: 20}, boots=boots)
    opened = open_bundle(build_delta_bundle(child, HEAD), HEAD)
    assert (opened.incarnations, opened.boots) == ({4: 20}, boots)


@pytest.mark.parametrize(("node", "has_field_links"), [(255, True), (1023, False)])
def test_a_record_confirms_only_one_copy_of_a_node(node, has_field_links):
    boots = (build_boot(node, nonce, has_field_links, BitMap([node])) for nonce in (7, 8))
    copies = [ReplicaCore(node, DurableState(HEAD, is_empty=False), boot=boot) for boot in boots]
    claims = filter(None, (replica.build_claim(HEAD.number) for replica in copies))
    child = build_epoch(2, HEAD.roster, parent=HEAD, nonce=2, boots=plan_boots({}, claims, 2))
    for replica in copies:
        replica.add_marker(1)
        replica.learn_epoch(child)
    assert sum(replica.can_confirm() for replica in copies) == 1
