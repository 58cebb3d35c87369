"""Vote sets against exactly-once counts: a schedule that breaks counts, then the cost of a wave.

python experiments/vote_sets.py --devices 400000
"""

import sys
from collections import defaultdict
from pathlib import Path

import numpy as np
from pyroaring import BitMap

sys.path.insert(0, str(Path(__file__).parents[1]))

from experiments import tree_model
from meshfl.consensus.quorum import VoterStatus, count_votes, encode_vote, merge_vote_sets
from meshfl.protocol.answers import CollectAnswer
from meshfl.protocol.votes import Votes

ABSENT_SHARES = (0.001, 0.0125, 0.05)
# One uint32 per standing.
COUNT_BYTES = 12
ROSTER = BitMap(range(9))


class Relay:
    """Accepts each (source, serial) once."""

    def __init__(self, own_vote):
        self.seen_serials = set()
        self._votes = [own_vote]

    def receive_reply(self, source, serial, votes):
        if (source, serial) not in self.seen_serials:
            self.seen_serials.add((source, serial))
            self._votes.append(votes)

    def take_votes(self):
        votes, self._votes = self._votes, []
        return votes


def run_minority_schedule(build_vote, merge, *, loses_serials):
    """Return the root's votes. A cut isolates root 0, relay 1 and leaves 2 and 3 from ROSTER."""
    root, relay = Relay(build_vote(0)), Relay(build_vote(1))
    for leaf in (2, 3):
        relay.receive_reply(leaf, 1, build_vote(leaf))
    root.receive_reply(1, 1, merge(relay.take_votes()))
    # The relay restarts. Its disk says that it has voted, so it does not vote again.
    if loses_serials:
        relay.seen_serials.clear()
    # Leaf 2 missed the acknowledgment and retransmits. The relay forwards late answers.
    relay.receive_reply(2, 1, build_vote(2))
    root.receive_reply(1, 2, merge(relay.take_votes()))
    return merge(root.take_votes())


def compare_safety():
    vote_set = run_minority_schedule(
        lambda device: encode_vote(device, VoterStatus.CONFIRMED),
        merge_vote_sets,
        loses_serials=True,
    )
    voter_counts = {
        "counts, serials in memory": run_minority_schedule(lambda _: 1, sum, loses_serials=True),
        "counts, serials on disk": run_minority_schedule(lambda _: 1, sum, loses_serials=False),
        "vote sets, serials in memory": count_votes(vote_set, ROSTER).voter_count,
    }
    print(f"4 of {len(ROSTER)} devices are reachable; a relay restarts and a reply is duplicated")
    for name, voter_count in voter_counts.items():
        verdict = "FALSE QUORUM" if 2 * voter_count > len(ROSTER) else "no quorum"
        print(f"  {name}: {voter_count} votes, {verdict}")


def measure_vote_replies(tree, is_present):
    """Return each device's reply size with a roaring bitmap, and with the product's encoding."""
    roaring_sizes, product_sizes, subtree_votes = {}, {}, defaultdict(BitMap)
    for device, parent in tree.parents.items():
        votes = subtree_votes.pop(device, BitMap())
        if is_present[device]:
            votes.add(device)
        votes.run_optimize()
        encoded = votes.serialize()
        roaring_sizes[device] = tree_model.measure_reply_bytes(CollectAnswer(votes=Votes(encoded)))
        product_sizes[device] = tree_model.measure_reply_bytes(
            CollectAnswer(votes=Votes(merge_vote_sets([encoded, encoded])))
        )
        subtree_votes[parent] |= votes
    return roaring_sizes, product_sizes


def describe_wave(mesh, tree, sizes, *, needs_fsync=False):
    durations = []
    for name, profile in tree_model.RADIO_PROFILES.items():
        network = tree_model.RadioNetwork(mesh.device_count, profile)
        delay_seconds = profile.fsync_seconds if needs_fsync else 0.0
        tree_model.start_convergecast(
            network, tree, lambda device: [(None, sizes[device])], delay_seconds
        )
        network.run_events()
        durations.append(f"{name} {network.time:.1f} s")
    return f"bytes {tree_model.format_bytes(network.sent_bytes)}; {', '.join(durations)}"


def compare_costs(mesh):
    tree = tree_model.TreeBuilder(mesh).build_tree(mesh.center)
    reply_bytes = tree_model.measure_reply_bytes(CollectAnswer(votes=Votes(bytes(COUNT_BYTES))))
    sizes = dict.fromkeys(tree.parents, reply_bytes)
    print("Simulated on a static tree: one convergecast of votes")
    print(f"  counts, serials in memory: {describe_wave(mesh, tree, sizes)}")
    print(f"  counts, serials on disk: {describe_wave(mesh, tree, sizes, needs_fsync=True)}")
    for absent_share in ABSENT_SHARES:
        is_present = np.random.default_rng(0).random(mesh.device_count) >= absent_share
        encodings = measure_vote_replies(tree, is_present)
        for name, sizes in zip(("roaring", "deflated runs"), encodings, strict=True):
            description = describe_wave(mesh, tree, sizes)
            print(f"  {name}, {absent_share:.2%} absent: {description}", flush=True)


def main():
    arguments = tree_model.build_parser(__doc__).parse_args()
    compare_safety()
    compare_costs(tree_model.generate_mesh(arguments))


if __name__ == "__main__":
    main()
