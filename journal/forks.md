# Forks by old disks and by copies of a node

## Problem

The quorum rule tolerates old disks on a quarter of the roster, but an old disk names its own roster.
On real nodes, one restored backup of a first district (10 of 50 devices) forked the chain within 2 s.
Its record skipped numbers, so the 40 correct devices saw a conflict and halted. With the disks of `init`
behind a cut, 15 version names got two models, and the heal went unnoticed: heads were compared only if
they were adjacent or inside the newest gap. Two copies of one `dtls` node gave both halves of a cut 3 of 5
votes.

## Backups

| Option | Result |
|---|---|
| A fifth voter status that counts as nothing | On paper. One restored fifth and one dead node would block a restart after a blackout |
| Store the devices as empty, and keep everything else | Chosen. With empty votes counting half, three quarters imply other disks on over half of the roster, for any number of backups |
| Recognize the backups of 0.2.0 | Impossible: files, sizes and SQLite headers equal those of a cleanly stopped node. Passing one through `meshfl backup` marks it |

The campaign got a last phase that grows the roster and restores backups on up to all but one node. With
marking, 55 of 55 seeds with a restore passed. Without it, 5 of 21 forked (simulated).

For unmarked disks, voters list their neighbors outside the roster in the vote set, and the root waits its
usual grace period while one is absent. A flag would have cost that wait even with all neighbors present.

## Comparing distant heads

| Option (on paper) | Why not |
|---|---|
| Every node keeps each epoch's hash | Devices skip epochs, so the table has holes |
| A skip list of ancestors in the record | An arbitrary older head is not among them |
| Segments, as Raft's terms | Chosen |

One list of 32 segments would forget the first epoch after a month of churn, and with it the forks by
`init`'s disks. So a second list counts only gaps. The first idea for a segment's end, another proposer's
nonce, was wrong: one proposer can create two records for one epoch, and the other side can recover the
first. A segment now continues only from the record that its proposer created last.

Both lists at their limit add 727 bytes to a whole record and 8 bytes to a delta. A beacon grows
by 9 bytes. No wave header or reply grows.

## Choosing a chain

| Option (on paper) | Why not |
|---|---|
| The higher number | Old disks skip numbers, so they would always win |
| The longer chain | Two live chains overtake each other, so two contacts can halt both |
| The larger roster, then a hash | The winner may have no quorum, as when a copy was stopped before the heal. Revocations shrink the newer roster |
| A committed record with a majority of both rosters | Chosen: the winner has shown that it can continue |

With copies, both chains can commit such a record at once. So a halt is derived from two records, and ends
when a higher resolution of the device's own chain arrives. In 160 simulated scenarios on LAN and radio,
40 of them with two majorities, exactly one chain continued. In 3, a briefly halted winner stopped probing
its isolated links and kept a stale warning; it now resumes them. On 17 real nodes the losing side halted
63 ms after the first contact.

If neither chain has the majority, rejoining one node at a time fails: 48 of 64 blank devices adopted their
former chain again (simulated). They cannot refuse an undecided chain, whose quorum may need them, so the
repair for that case stops all of one chain's nodes first.

`verification/fork_search.py` checks these rules on every history of up to 4 decisions: 233,686 states in 6 scopes, with
no violation. Adding forks to the search of the core would have multiplied its states, so a decision is one step here.
It finds each of three seeded bugs: no joint majority, a resolution numbered after its own head only, and no test of the
voter count. It also shows that two chains can both commit a resolution without any copy, if one has admitted devices
since the record that the other knows.

## Copies

The first detector compared two sessions of one peer. It missed the copy in the first test on five
`dtls` nodes: sessions are lazy, and the copy joined through a neighbor that had no session with
the original. A node now also dials the configured address when a session comes from
another host. With the copy hidden from the original's neighbors until after a fork, the heal was reported
after 4.5 s and the original's side continued.
