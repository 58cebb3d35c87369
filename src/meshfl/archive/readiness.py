"""Decides whether a node lets the operator replace the next disk.

Invariant: if all nodes are ready, each version that no record counts as lost is on 2 nodes, unless
the fleet has one. Two rules give that.

- A replica is unready while it lacks a round that was committed before its head. Only the head's
  own versions depend on their 3 holders alone.
- After an event that may have removed a copy, a node is unready until a record shows that 2
  replicas of each chain have answered its collect wave, and so follow the first rule. For example,
  a holder restarts with a blank disk while all replicas are cut off. The next record names new
  ones, and the holder is ready after the record that follows it.
"""

from pyroaring import AbstractBitMap, BitMap

from meshfl.archive.wire.messages import Archive
from meshfl.archive.wire.round_coverage import decode_rounds, list_due_rounds
from meshfl.protocol.locations import SAFE_NODE_COUNT
from meshfl.protocol.records import Chain, Epoch

_NO_ROUNDS = BitMap()


def list_lacking_rounds(
    archive: Archive, epoch: Epoch, location: int, *, includes_heads: bool = False
) -> dict[str, BitMap]:
    """Return, by cluster, the rounds that the node at `location` must pull as a replica."""
    lacking = {}
    for cluster_id in epoch.replicated_ids.get(location, ()):
        last_round = (epoch.last_rounds if includes_heads else list_due_rounds(epoch))[cluster_id]
        rounds = BitMap(range(1, last_round + 1)) - archive.rounds.get(cluster_id, _NO_ROUNDS)
        if rounds := rounds - decode_rounds(epoch.chains[cluster_id].lost_rounds):
            lacking[cluster_id] = rounds
    return lacking


def find_unlisted_rounds(archive: Archive, epoch: Epoch) -> dict[str, int]:
    """Return the last round of each former cluster for which `epoch` lists an earlier one."""
    held = ((cluster_id, rounds.max()) for cluster_id, rounds in archive.rounds.items() if rounds)
    return {
        cluster_id: last_round
        for cluster_id, last_round in sorted((*held, *archive.final_rounds.items()))
        if cluster_id not in epoch.cluster_indexes
        and last_round > epoch.last_rounds.get(cluster_id, 0)
    }


def compute_awaited_number(
    archive: Archive, epoch: Epoch, location: int, revoked: AbstractBitMap, *, is_fresh: bool
) -> int | None:
    """Return the next `archive.awaited_number`: the first epoch that can end the node's wait.

    It is 0 at a boot, and None without a wait. `is_fresh` means that `epoch` follows the boot.
    """
    awaited_number, chains = archive.awaited_number, epoch.record.chains
    if find_unlisted_rounds(archive, epoch) or any(_has_lost_round(archive, c) for c in chains):
        # One record accounts for those rounds, and the next shows that the replicas know it.
        return epoch.number + 2
    if epoch.roster.intersect(revoked) or any(_needs_second_node(c, location) for c in chains):
        return max(awaited_number or 0, epoch.number + 1)
    if awaited_number is None or not is_fresh or epoch.number < awaited_number:
        return awaited_number
    has_all_chains = len(chains) == len(epoch.last_rounds)
    is_protected = has_all_chains and all(_is_protected(chain, location) for chain in chains)
    return None if is_protected else awaited_number


def _has_lost_round(archive: Archive, chain: Chain) -> bool:
    held = archive.rounds.get(chain.cluster_id, _NO_ROUNDS)
    return bool(chain.lost_rounds) and held.intersect(decode_rounds(chain.lost_rounds))


def _list_present_locations(chain: Chain) -> list[int]:
    return [replica.location for replica in chain.replicas if not replica.absence_count]


def _needs_second_node(chain: Chain, location: int) -> bool:
    """Return whether the collect wave found one node, and so not the one at `location`."""
    locations = _list_present_locations(chain)
    return len(locations) < SAFE_NODE_COUNT and location not in locations


def _is_protected(chain: Chain, location: int) -> bool:
    answered_count = sum(r.device_index is not None and not r.absence_count for r in chain.replicas)
    return answered_count >= SAFE_NODE_COUNT or _list_present_locations(chain) == [location]
