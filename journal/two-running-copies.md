# Two running copies of a node forked the chain behind a cut

**Found by** a review of the manual (N2), and reproduced by an independent test: `two_copies_of_node_fork_chain`.

**Symptom.** A copy of a node started while the original was cut off. The cut then moved, so that each side had a
majority with its copy. Both saved different models under the same names.

**Cause.** An epoch confirmed the copy without ending the original's confirmation, and a vote names an index, not a boot.
Both have one key, and so [one incarnation](bugs/replaced-key-votes.md). The duplicate detector needs a neighbor that reaches
both.

**Fix.** The roster names one boot per node and incarnation. A record confirms no other, and ends the confirmation and
the voucher of any other. A boot's claim travels with its request for a marker, so the epoch that confirmed it before
still does. A claim from before the present name is ignored, so a dead boot cannot displace its successor.
A root that joins another tree drops its claims. One that stays a root may still name a copy that has stopped; the
original then counts as restarted, until the next epoch. That can delay training but forks nothing, since a name only ends confirmations.
A [bare majority](bugs/stopped-copy-pauses-bare-majority.md) that needs the original does not decide such a record.
`test_the_original_continues_whether_a_copy_stops_before_or_after_its_naming` runs both orders.

Only the nodes numbered below 1,024 are named, or below 256 on field links. A [margin](copies-of-unnamed-nodes.md) covers
the others.

**What no protocol prevents.** A copy that starts behind a cut has the disk and the messages of an original that
restarted there after a blackout. Whatever quorum ends a blackout therefore also forms with copies, while the originals
continue elsewhere. So a copy counts as an [old disk](unmarked-old-disks.md), with the same exact bound.

**Failed attempt.** The first fix named the nodes with over 1/256 of the roster, and covered the others by a majority of
50.4%. An independent test of the fix broke it three times:

| Script | Cause | Change |
|---|---|---|
| `enrollment_stalls_bare_majority` | A new sensor enlarged the roster, but its vote fell into the margin | The first nodes are named whatever their size |
| `grown_node_copies_fork_chain` | A node's size changes, and an old disk does not know it | The node's number decides |
| `connected_copies_run_rounds_back_to_back` | Each displaced copy started the next early round: 211 in 45 s | Devices that vote twice in consecutive censuses start none, and a displaced copy reports `duplicate` |

| Rejected (on paper) | Why |
|---|---|
| A name for every node | 400,000 nodes add 7 MB to one proposal after a blackout, and 85 kB to each round under 5% churn per hour, against a radio budget of 20 kB (computed) |
| A larger majority instead of any name | One node of three or five is too large for a margin |
| The record lists only the restarted indexes | One record could confirm two copies, and a copy that skips it would stay confirmed |
| Claims in the votes | A node whose disk or link misses the collect waves would never be confirmed |
| A displaced boot halts | The operator may then stop the other copy, and would lose both |

**Cost.** About 17 bytes of roster per named node, so at most 4.4 kB on field links, in the first proposal and after a
blackout (computed). While two copies are connected, their node counts as unconfirmed. If the named copy stops, the other
counts as restarted after a crash.

**Test.** In `tests/consensus/test_search.py`, the scopes `unnamed_copy`, `named_copy` and `sealed_original` each find a
fork if one of the three parts of the rule is removed. Neither they nor `alternating_copies` and `copy_blackout` have a
violation with it. `tests/simulator/test_replacements.py` and the fault campaign move cuts between two copies, and
`tests/operations/test_copies.py` does so on real nodes. `tests/consensus/test_copies.py` has the bound.
