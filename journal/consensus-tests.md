# Testing the consensus core

**Problem.** Paxos was spread over five files that held the whole device. With recovery changed to
pick the lowest accepted ballot, or with one ballot used for two records, all 334 protocol tests
passed, the fault campaign included. Both bugs need three phase-1 attempts on one epoch with
particular minorities, which random faults on a tree almost never produce.

## Exhaustive search

`verification/consensus_search.py` explores the real `Acceptor` and `Proposer` breadth first. Steps of
the core are cached, and voters with equal roles are sorted.

| Version of the search | States, `duel` | States, `old_disks` |
|---|---|---|
| Any request or commit at any time; every disk that a voter ever had | 170,818 | 125,462 |
| Phases are atomic; a commit arrives with the next request; a finished proposer is forgotten | 48,392 | 29,354 |
| Also: only the first, current, sealed and empty disks; phase 1 starts when it is sent | 27,408 | 15,578 |

The first version finished no scope with a lost write, a seal or 5 voters in 100 s. Four
scopes keep full interleaving, for one epoch. Refusals are not delivered; a proposer may instead read
the highest promise, which is all that a refusal tells it.

| Scope | States | Scope | States |
|---|---|---|---|
| `duel` | 27,408 | `confirmation` | 502,866 |
| `lost_writes` | 25,843 | `roster_change` | 697,256 |
| `old_disks` | 15,578 | `seal_expiry` | 9,474,159 |
| `blackout` | 283,757 | `interleaved` | 6,774 |
| `four_voters` | 237,367 | `interleaved_duel` | 237,151 |
| `five_voters` | 979,119 | `interleaved_disks` | 137,876 |
| `seal_reuse` | 179,701 | `interleaved_seals` | 2,781,331 |

None has a fork. Each bug in `verification/unsafe_consensus.py` gives one, the two above in `duel`.
The search does not cover receipt routing or the tree, and only one voter has a bad disk.

## Mutation testing

`python verification/mutate_consensus.py` runs mutmut against the scripts and unit tests, without the
search. Of 733 mutants, 90 survived the first run. They showed that no test outbid a refusal, merged
a deflated vote set, checked a receipt's nonces or the exact shortfall. The quorum of a staged start and
the policy later added 11 more without a test. With all those tests, 33 of 736 survive:

| Count | Mutation | Why it is harmless |
|---|---|---|
| 10 | Initial values of the proposer's fields | Each is assigned before its first use in a valid sequence of events |
| 5 | `>` to `>=` when merging ballots and epochs, or after a test for inequality | Equal keys have equal values |
| 5 | zlib's level, memory level and strategy | Only size and speed change |
| 3 | `reshape(-2)`, `sum(dtype=None)` | The libraries return the same result |
| 3 | The limits on a decoded vote set are removed, raised or lowered by one | They bound memory for a malformed set from an authenticated peer, and no valid set is near them |
| 2 | `()` or `False` to `None` | The core uses only the truth value; mypy rejects both |
| 4 | The thresholds between the encodings of a vote set move by one | Either choice is valid |
| 1 | No base epoch for a newer record | Its bundle is complete |

The core has since more than doubled. At commit 136bb5b1, 256 of 1,606 mutants survive the same selection of tests. They are not classified: many are in functions that only the
search or the simulator calls, and neither is part of that run.

## The minority check and moves

The first check compared each proposal with the devices' true clusters. Seed 1295 fails that: devices
commit an epoch that moves them into a cluster and are cut off before they report it, so 30 of 66
members train under a recorded count of 59. No proposer can know of these moves.

The second check excused every move for the rest of the run. It then missed a planted bug, counts that
follow the answers, in a cluster that had grown by drift. Now a move is excused only until the recorded
count has covered all members again.

Seed 1785 is the same case for devices that missed the bootstrap: 14 join a cluster of 51, and faults
keep the answers under 51 until 28 train. A device on a blank disk cannot tell whether it was counted.
Counting every unattributed voter in every cluster would pause small clusters for good whenever 1% of a
large fleet never starts. So a first commit is excused like a move, and the allowance never exceeds
the members that the recorded count has lacked ever since.

## Faults above the link layer

The link layer repairs the campaign's loss, duplication and reordering, so devices no longer see them.
With 1% of the messages delayed or lost and 1% duplicated above it, 268 seeds gave no violation of a
safety rule of P1 to P4. Some counted an update twice or got stuck: weights and liveness do rely on
exactly-once delivery. `tests/simulator/test_unreliable_delivery.py` keeps the safety part.

## The replica's rules move into the core

Of 12 bugs seeded around the core, 6 passed the campaign and the node tests. The check for the newest
write existed twice, in the acceptor and in its adapter, each with its own state type. Markers and the
version floor were beyond the search.

`ReplicaCore` now owns `DurableState`. It has one method per input, because a subclass of `step(event)`
would dispatch twice. `benchmarks/runtime/protocol_calls.py --devices 4000` gave 120.0 calls and 171 us per
device and epoch before, and 123.2 calls and 167 us after (one run each, on a busy machine). The rule
that a fresh record's child also confirms had been dead since markers replaced receipts, and is gone.

The search's first check of served versions was vacuous: a voter learned an epoch only from a later
request, so it never served the last version. Two seeded bugs that survived showed this, and
`learns_early` fixed it. No kill of a process can show a missing fsync, so that test reads `strace`.
