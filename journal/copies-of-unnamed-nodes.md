# Two running copies of an unnamed node forked the chain

**Found by** a review of the fix for [two running copies](two-running-copies.md) (N2, `two_copies_of_node_fork_chain`).

**Symptom.** That fix names the boots of the first 256 nodes on field links, and 1,024 on stream links. For any other
node, so for nearly all of 400,000, both copies stayed confirmed, and each completed a majority on its side of a cut.

**Cause.** Two bare majorities can share a single voter, and that voter ran twice.

**Fix.** Of the u confirmed or vouched voters on unnamed nodes, min(u, k) count half. Here k is 1% of the roster of n
devices, rounded up, or the largest such node's devices in the roster, if those are more. The vote set marks these voters,
and holds a node's size only above 1%.

**Why it is safe.** Each majority Q has 2|Q| > n + min(u, k). So two of them share more than the mean of their two values of min(u, k)
voters. At most the smaller value are copied devices, if the copies are of one node or of at most 1% of the roster. Another shared
voter remains, which is all that Paxos needs. The whole roster always counts as a majority.

**The exact remaining bound.** With one device per node, a majority has q = ⌊(n + k)/2⌋ + 1 voters. A fork needs
2q − n copied devices, plus one for each device that is on neither side: at least 4,002 of 400,000, all confirmed in both copies, and
a cut that halves the others. Copies also count toward the [bound of old disks](unmarked-old-disks.md).

**The first margin** had failed twice, and this one differs in both points:

| Script | Then | Now |
|---|---|---|
| `enrollment_stalls_bare_majority` | A vote in the margin counted nothing | It counts half, which is what its admission adds to the threshold. Small fleets have no margin |
| `grown_node_copies_fork_chain` | A node's size was fixed at its start | It is the number of devices in the head's roster that the process has started |

| Rejected (on paper) | Why |
|---|---|
| Naming boots only once a quorum is bare | The cut comes first. The record with the names would itself be decided by the bare quorum, on both sides |
| k = n/4, the bound of old disks | A majority of 62.5%: a 60/40 cut, an ordinary fault, would stop all training, to tolerate 100,000 cloned devices |
| k = 1 | It covers only one copy, and saves just the cuts between 50% and 50.5% |

**Cost.** A fleet with unnamed nodes pauses if its largest side has at most 50.5% of the roster, or lacks half of its largest
unnamed node beyond a majority. So 2 of 3 equal nodes no longer train if `recover` or revocations left only unnamed ones. A vote set grows by
under 20 bytes (computed).

**Test.** The search's scopes `one_halved_vote` and `all_unnamed` find a fork without the margin. Neither they nor
`unnamed_blackout`, `unnamed_growth` and `unnamed_seals` have a violation with it. `tests/consensus/test_unnamed_nodes.py` has the
bound, and a strict `xfail` beyond it. `tests/simulator/test_replacements.py` moves cuts between two copies, and
`test_two_confirmed_copies_of_an_unnamed_node_do_not_fork_the_chain` cuts between two real processes of node 256.

**No rule without names removes the bound.** Two sides of a cut that share c copied devices have (n + c)/2 voters each. Each side sees exactly what it would see if those devices had one copy and the other side were dead.
A rule that trains with q voters therefore forks at c = 2q − n, so tolerating more copies is the same as pausing in more cuts. A name breaks that symmetry only if a record has it before the cut,
which costs 17 bytes per node on every link: 6.8 MB for 400,000 (computed).

## A tag for every node

A name need not have 62 bits. If the record holds b bits of each boot's nonce, only 1 in 2^b pairs of copies are both confirmed, and the margin covers those. `python -m experiments.boot_tags`
runs the consensus core with such tags, for 2,000 voters and the worst cut, and encodes the tags with the records' codecs:

| Bits | Forks in 5 draws, with 22 / 100 / 480 copies | Bytes per link for 12,500 nodes: first proposal, then each round | For 400,000 nodes |
|---|---|---|---|
| 0, as now | 5 / 5 / 5 | | |
| 2 | 0 / 4 / 5 | 3,503, then 193 | 111,471, then 5,504 |
| 5 | 0 / 0 / 0 | 7,886, then 294 | 251,847, then 8,528 |
| 62, the present names for all | 0 / 0 / 0 | 145,150, then 4,083 | 4,768,491, then 136,734 |

So the present mechanism cannot be extended, but **5 bits would reach the bound of old disks, and a region could afford them.** One log of 400,000 would about double its bytes per round, and pay
252 kB per link in each cold start and after each blackout. The tags were not built into the protocol, because the table is the smaller part:

- A request carries 2,048 claims, so a blackout of 12,500 nodes would take 7 epochs to confirm them, and the churn of 400,000 exceeds that in every round (computed). The claims need a form that merges as votes do.
- A tag has no room for the epoch of its naming, which keeps the delayed claim of a dead boot from displacing its successor.
- Every restart would depend on its claim reaching the root, so the wait of 3 rounds needs new runs at full size.

| Rejected on paper | Why |
|---|---|
| A provisioned neighbor remembers the boot | A copy can use another neighbor, and requiring most of them takes the vote from each device beside a cut |
| A quorum also needs a majority of the named nodes | They are the first 256, often of one district, so ordinary cuts would pause the fleet |
| A voter that has skipped an epoch counts as unconfirmed, and each record lists its restarts | A cut that moves would leave no confirmed majority |
