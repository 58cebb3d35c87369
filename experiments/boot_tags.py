"""What it takes to tell the copies of every one-device node apart.

    python -m experiments.boot_tags

A record holds a tag of each node's boot nonce, and confirms only a boot with that tag. The first
table runs the consensus core with such tags. The second encodes them with the records' own codecs.
See journal/copies-of-unnamed-nodes.md.
"""

import argparse
from random import Random
from unittest.mock import patch

from pyroaring import BitMap

from meshfl.consensus.events import Poll
from meshfl.consensus.promises import merge_votes
from meshfl.consensus.quorum import count_votes
from meshfl.consensus.replica import ReplicaCore
from meshfl.protocol.boots import NamedBoot, NodeBoot
from meshfl.protocol.bundles import build_delta_bundle
from meshfl.protocol.durable import DurableState
from meshfl.protocol.member_table import compress_table
from meshfl.protocol.records import build_epoch

NONCE_BIT_COUNT = 62
# 5% per hour, with rounds of 15 minutes.
RESTARTED_SHARE = 0.0125


def has_two_quorums(device_count, copied_count, bit_count, random):
    """The first `copied_count` devices run twice, and the worst cut divides the others."""
    tags = [random.getrandbits(bit_count) for _ in range(device_count)]
    boots = {(index, 0): NamedBoot(tag, 1) for index, tag in enumerate(tags)}
    head = build_epoch(1, range(device_count), nonce=2, boots=boots)

    def collect_vote(index, tag):
        boot = NodeBoot(index, tag, True, BitMap([index]))
        replica = ReplicaCore(index, DurableState(head, is_empty=False), boot=boot)
        replica.add_marker(1)
        replica.assign_cluster(None)
        replica.complete_write(replica.start_write())
        return replica.answer_request(Poll(head.number)).vote

    def has_quorum(votes):
        return count_votes(merge_votes(votes).voters, head.roster).has_quorum()

    # Two boots can draw one tag, so the margin of unnamed nodes still applies.
    with patch.object(ReplicaCore, "_is_named", lambda _: False):
        originals = list(map(collect_vote, range(device_count), tags))
        copies = [collect_vote(i, random.getrandbits(bit_count)) for i in range(copied_count)]
    stop = next(
        n
        for n in range(max(copied_count, device_count // 2), device_count)
        if has_quorum(originals[:n])
    )
    return has_quorum(copies + originals[stop:])


def measure_bytes(device_count, bit_count, random):
    """Return the bytes per link in the first proposal, and in each later one."""
    first = [random.getrandbits(bit_count) for _ in range(device_count)]
    later = first.copy()
    for index in random.sample(range(device_count), round(RESTARTED_SHARE * device_count)):
        later[index] = random.getrandbits(bit_count)
    if bit_count < NONCE_BIT_COUNT:
        return len(compress_table(bytes(first), b"")), len(
            compress_table(bytes(later), bytes(first))
        )
    epochs = [build_epoch(0, range(device_count))]
    for nonces in first, later:
        boots = {
            (i, 0): NamedBoot(nonce, 1 + (nonce != first[i])) for i, nonce in enumerate(nonces)
        }
        epochs.append(build_epoch(len(epochs), range(device_count), parent=epochs[-1], boots=boots))
    return tuple(len(build_delta_bundle(epochs[i + 1], epochs[i]).roster) for i in range(2))


def main():
    argparse.ArgumentParser(usage=__doc__).parse_args()
    random = Random(1)
    for bit_count in 0, 2, 5, NONCE_BIT_COUNT:
        for copied_count in 22, 100, 200, 480:
            fork_count = sum(
                has_two_quorums(2000, copied_count, bit_count, random) for _ in range(5)
            )
            print(f"{bit_count} bits, {copied_count} of 2,000 copied: {fork_count} of 5 fork")
    for bit_count in 2, 5, NONCE_BIT_COUNT:
        for device_count in 12_500, 400_000:
            first, later = measure_bytes(device_count, bit_count, random)
            print(f"{bit_count} bits, {device_count:,} nodes: {first:,} bytes, then {later:,}")


if __name__ == "__main__":
    main()
