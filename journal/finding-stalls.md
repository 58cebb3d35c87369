# Finding stalls in histories

## Problem

Runs in which training had stopped passed `meshfl verify`, and one printed a p99 round time of 1.9 s.
The only default rule on progress followed confirmed members through their cluster's rounds. A device
that was never confirmed was no member, and a stalled cluster had no rounds. Percentiles covered only
completed rounds, each from the training of its last attempt.

A history records no cuts, and a paused minority is correct, so each rule must infer connectivity.

## A device without a version

| Evidence that it was connected in a round | Campaign |
|---|---|
| It committed the round and its parent | 5 alarms in 500 seeds. The three that were examined had learned of epochs late, across a cut or lossy links |
| It also voted for the record, and no later ballot proposed that again | 2 in 1,500. In one, a restored backup repeated commits of an earlier boot |
| Only a device's first commit of an epoch counts | Chosen |

A collect wave does not wait for a signature, and small fleets run a round in milliseconds. So the
rule needs a duration after all: 2 s, by the node's own clock.

## A stalled cluster

The record's member count is useless here, since a wrong count was the fault. The checker recounts
members from their commits, and counts a device of unknown cluster against every cluster. Before
records had a member table, this failed 9 of 500 campaign seeds that had always passed, for example
with 20 voters of at most 23 members, recorded as 41. With the table, it failed none of 1,500 on streams.

In seed 302, members committed a move and were paused before they could report it. Safety requires
counting them in their former cluster, so the checker does too, until their next vote.

A vote does not prove that a member answered the epoch's earlier waves. Under lossy links and rolling
restarts, 3 of 350 seeds on radio and cluster trees skipped four epochs with a correct count. So an
epoch whose waves reached different numbers of devices counts against a limit of 12 instead, unless
the recorded count explains the skip.

A frozen cluster trains and votes like a stalled one, so proposals now record the frozen clusters and
the round interval. Older histories fail only if the recorded count explains the stall.

## False alarms in 20,000 schedules

These two rules failed 14 of 20,000 simulated schedules on streams, and radio seed 585. Each was compared
with the proposer's member table and collect answers, and with the last commit of every device. The
protocol was right in all of them.

| Seeds | Cause | Correction |
|---|---|---|
| 1022, 5600, 6529, 6817, 7159, 9017, 9474, 10627, 16185, 16432, 19420; radio 585 | A new model renamed the clusters, and the rule lost their absent members. In 1022 it saw 4 voters of 4 members; 10 devices held that cluster, as recorded | Members are kept by cluster number, which a rename preserves |
| 16096, 17806 | A record listed joiners, which were cut off before they committed it. The proposer cannot tell them from members that committed and were then cut off, so 8 of 13 + 3 and 11 of 14 + 9 must pause | Proposals record their joiners. Each counts until it votes as a member |
| 3785 | Churn split a line. The device missed the deciding collect waves of epochs 11 to 14, but voted for 12 and 14 after their decisions. It served 15, the first that it could | After a missed vote, the next round does not count |

The first guess for 17806 was a protocol fault, since the message said that 14 of 23 had voted. That
described only the last epoch, in which 3 members had just returned and only 11 updates were from the head's model.

Weaker corrections were rejected without a run. Counting every absent device as a possible joiner would
hide an overcount during any cut. Joiners are united with the recounted members instead, so counting a device
twice still fails: so do all 12 seeds that failed with `--no-member-table`. Resetting a device's
round count at a missed vote would hide a device that is never confirmed and misses every fourth vote.

A vote still does not prove that the device answered the collect wave. One that reconnects just in time for
four consecutive proposals would be a false alarm; no schedule had one.

Exempting every return from a missed round hid a device that votes only in alternate rounds. One return
per wait is exempt now, so such a device fails at its fifth vote.

## A stalled fleet

Recording link states was considered and not built: a flooded node loses its connections too, and
radio sessions exist only on demand. Instead, the roots' censuses tell a cut from a stall. If they
reach only minorities, the history cannot say why, and the verdict has a note.

## Percentiles

An infinite duration has no JSON form, and one more sample would not move the p99 of a long run. So
each round that fell due during the final stall counts with its age. Five real nodes of release 0.2.0,
with one down and the other disks replaced in turn, now report 93 unfinished rounds, a p99 of 92 s, and
58 of 160 restarts that never served.

## Clones

A copied node directory includes its history. `verify` rejected the two continuations as different
runs, with exit code 2. Files that share their first commit and diverge at a boot are now two nodes.

## Cost

CPU time of `verify_entries` on a generated history of 400,000 devices and 100 rounds with 1.25%
restarts per round, without JSON decoding; one run each on a shared machine:

| Nodes | Before | With these rules |
|---|---|---|
| 32 | 13.2 s, 692 MB | 15.6 s, 713 MB |
| 1,000 | 27.0 s, 1,613 MB | 36.0 s, 1,638 MB |
