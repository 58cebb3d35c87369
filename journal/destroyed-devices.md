# Resuming after a storm through one gateway

## Problem

After a blackout every voter is unconfirmed, so a quorum needs over three quarters of the roster. With 30% of the devices destroyed,
nothing trained. Revoking them did not help, because only an epoch removes a voter. [`recover`](recovery.md) needed every surviving disk.

The smaller quorum must tolerate what the usual one does. With 49% destroyed, it shares one voter with a majority that decided
before the blackout. If that voter has an old disk, the survivors cannot know whether a later epoch exists.

## Options

| Option | Verdict |
|---|---|
| The survivors are one more Paxos quorum, and recover an accepted record as usual (`recover_versions_with_survivors`) | The search finds two models under one name. X is accepted by one voter, its rival is decided by two, one of those boots an old disk, and the survivors decide X |
| The operator signs the whole first epoch, and nodes adopt it without votes (on paper) | The operator must download a head, which may be stale by the time that it signs. The first decision after it still needs a rule for half of the former roster |
| Skip the accepted record, and treat a device that has committed it as forked (on paper) | With intact disks, a proposer that lost power just after a commit would halt on its return, and need a visit |
| **Skip it, and let the generation supersede whatever descends from its parent** | Chosen |

The statement is a revocation and the directive `StartGeneration`, so the signed changes needed no new type. The survivors are the voters
that are not revoked, so devices that the operator revoked earlier count as destroyed too. The directive is pending while the head's number
is below its `first_epoch`, which makes a replay a no-op without any state. Unlike `recover` on the disks, it keeps the `fleet_id`, so no `node.toml` changes.

The lineage lists each generation's gap. A record in such a gap is no conflict if it descends from the gap's lower end. An earlier fork
stays one, since its versions reuse names of the valid chain. A holder keeps its candidates for the skipped epoch. Unless a survivor returns
with that epoch, they stay unlisted, and only `export --candidates` reads them.

Empty disks count nothing toward half of the roster, since they prove no intersection.

## Exhaustive search

`python verification/consensus_search.py SCOPE`. Each ballot has its own models and names. None of these has a violation.

| Scope | States | Scope | States |
|---|---|---|---|
| `statement` | 29,773 | `false_statement` | 1,008,253 |
| `skipped_record` | 737,352 | `storm` | 900,926 |
| `hidden_rival` | 628,395 | `five_in_a_storm` | 459,090 |
| `intact_survivors` | 654,992 | `two_statements` | 738,741 |

Two further rules are each necessary:

| Without the rule | The search finds |
|---|---|
| Only another generation replaces an abandoned one's record (`replace_abandoned_generation`) | The abandoned record outranks a decided one in phase 1, so a usual quorum decides a second one |
| An acceptor keeps the generation's record when it learns the skipped one (`forget_generation_start`) | Two first records are decided, one after each head, with intact disks |

## Wrong guesses

- The search first missed the unsafe recovery. It delivered every abandonment, so no undecided record of another ballot could remain. `hidden_rival` loses them, as a crash does.
- The first invariant was that a generation supersedes at most one epoch. That holds only with intact disks. With an old disk, a false statement and a proposer that lacks it,
  the former chain can go on until it meets the new one. No name gets two models then. But a device that served the new generation, and then boots an old disk
  among the former chain, served a lower version: 4 after 1,000,000,500,201 in a script with five voters, of which one boots an old disk twice. An acceptor that
  holds a generation's first record now refuses all former records. That alone could block a usual quorum for good, so phase 1 also reports that record above any other,
  and even a proposer without the statement recovers it. Its rank is its ballot plus a constant, so no message changed.
  That made the rule unnecessary that the survivor quorum never abandons a record: only another generation replaces it. The rule is deleted.
- An acceptor kept a generation's record behind any epoch in its gap, even those of another generation with a lower random number. So a proposer that stopped after its own
  vote undid, in half of the draws, all training until its return. It now forgets the record once it learns of another generation. The search missed this because it is no safety violation.
- That forgetting was then safe behind any other generation. With further revocations, the two rosters have disjoint majorities: in a script with nine voters and one old disk,
  1,000,001,500,101 was served after 1,000,004,500,201. The acceptor now forgets only if the rosters are equal.
- That a ballot can carry over to any later head. A generation's record is a valid successor of each epoch that it skips, so a proposer that learned such an epoch created a second
  record under the same ballot. Phase 1 could not rank the two, and both were decided with intact disks. It needs four rounds of phase 1, and the scopes had three; `carried_ballot` finds it.
- The search gives each list of devices its own `first_epoch`, but further revocations reuse a pending statement. Their smaller quorum could miss a decided generation and
  draw a lower number: 1,000,000,500,201 was served after 1,000,000,500,901 in a script with eight voters and two old disks. Each revoked device now adds 1,000,000 to the number.
- On field links the list of absent devices could be a round interval old, and so name a pole that had been repaired. During a pause, a query now starts a census if the last is a minute old.

## A record that the fleet has passed

A proposer that is cut off after its own vote keeps a generation's record. If the others resumed without it, its return reset their training to the record's parent.

| Option | Verdict |
|---|---|
| The acceptor forgets the record two epochs later | Unsafe on paper. One old disk in the survivor quorum hides any number of epochs, so the acceptor sees the same if the record was decided |
| The proposer ignores the record if the other voters are a quorum | Safe, since their votes alone could have arrived. But the acceptor never votes again, and a later pause would recover an even older record |
| The acceptor forgets once three quarters of the roster report no such record | Safe on paper, but it needs a new message, and does nothing for a fleet with a quarter absent |
| **If the other voters are a quorum, the proposer starts a higher generation from its head** | Chosen. It equals a further statement together with lost votes, and the acceptor's record ends as any other |

Such an acceptor adds 4 bytes to its vote set, so no message type changed. The cost is new cluster identifiers, which the operator had asked for.
Without that quorum the record must be recovered: `replace_any_generation` decides two generations with intact disks.

## Results

Simulated with `python -m benchmarks.radio.storm_recovery --seed N` for 2,000 devices on `wisun-150`, with 30% destroyed at random: all survivors
serve a new version 44 s after the proposer has the statement, at 13 kB per device (seeds 0 to 2). The statement's way to the proposer is not included.
The first run took 945 s: the statement arrived during a census, and the next one came a round interval later. Such a census is now repeated at once.

One campaign seed in 4 ends with a storm that leaves a bare connected majority. In half of them the listed nodes run on behind a cut. Survivors
boot old disks, and crash while the statement applies. No history records a statement, so the campaign, and not the checker, compares each generation and its survivors with what was signed. Of 400 seeds with a storm, 398 passed. Seeds 917 and 1847 fail `wrong_weight` on version 2, long before their storms.
On radio, 80 seeds passed before the old disks were added, and 60 further ones after. With the ranks of phase 1, all 179 seeds from 5000 to 5599 that draw the storm phase passed.

On 10 real `dtls` nodes of one loaded machine, the first list came 31 s after the restart. The generation started 20 s after the statement, although
its proposer was killed (measured once). A quorum of unconfirmed voters waits 15 s for further ones.

The scope `interleaved_seals`, on the rules before this change, has 2,760,282 states and no violation. It took 333 s of CPU time.
