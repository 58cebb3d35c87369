# Confirming restarted devices, and old disks beyond the fault model

## Receipts

A restarted device needs proof that some committed record was created after its boot. Parents echo
nonces down the path that the answer took. At 400,000 devices that path is about 140 relays long, and
with 1.25% churn per round about half of the paths break before the echo arrives (computed). At a cold
start every device waits for a receipt, so reaching 99% would take about 7 epochs.

| Option (all on paper) | Why not |
|---|---|
| A bitmap of the devices that answered, in the record | Unsafe: the bit may come from an earlier boot that answered the same wave |
| All nonces in the record | 3.2 MB to every device at a cold start, 40 kB in a steady round |
| One nonce per node | Works only where devices share a process, which field devices do not |
| Broadcast nonces for subtrees above 1/128 of the fleet | 1 kB per device-round, and still about 12% broken paths |
| Two parents for every nonce | Backup parents would have to wait, which slows every wave |

Chosen: an answer also lists its children's nonces. A device whose child has died floods those among
the dead relay's neighbors, about 400 small messages. A receipt is then lost only if two consecutive
relays die or that neighborhood is disconnected. Measured at 400,000 devices with churn: 99% of the
devices served round 1 in each of 6 runs.

## Version numbers after a mass restore

With three quarters of the disks silently old and all newer evidence cut off, nothing can prevent a
fork. `verification/fault_campaign.py --beyond-model --count 300` (simulated):

| Schedules | Forks |
|---|---|
| 65 with an intact disk reachable | 0 |
| 138 with under three quarters of the disks replaced | 0 |
| 97 others | 33 |

With consecutive epoch numbers, 26 of the 33 reused a cluster's version or round, and 2 halted a device.
In the rest, the side with the lower number silently adopted the other chain.

A record decided without a confirmed majority now skips a random 500,000 to 1,000,000 numbers, and a
device whose head lies in another chain's newest gap halts. Then 2 of the 33 reuse a version number
and 7 halt a device. In those 2, the old disks predate the bootstrap, which cannot be told from a first
start. The cost is that versions jump after every fleet-wide restart.

Rejected: a clock-based jump (13-digit versions, and a stated dependence on clocks), and an offset
between version and epoch (a version would no longer name its epoch).

A later run (`--beyond-model --seed 88`) forked although one intact disk was reachable. Its devices had
accepted the newest record, but refused the restarted proposer's low ballot, and the old disks made a
quorum without them. Without a confirmed majority, any refusal now repeats phase 1 with a higher ballot.

## Planned restarts

With one of three nodes down, a clean restart of another left a connected majority with intact disks
and no epoch in 24 simulated hours. Three designs went through `verification/consensus_search.py`; the
first two are in `verification/unsafe_consensus.py`. Voters are A, B and C.

| Design | Result |
|---|---|
| A clean-shutdown flag on the disk (`vouch_for_every_boot`) | Fork in 18 steps. A seals, boots, and decides x with B. Its sealed disk is restored, and it decides y with C |
| A neighbor vouches once, for any epoch (`vouch_for_every_epoch`) | Fork in 25 steps. A seals and boots without using the voucher. Epoch 1 confirms it, and it decides epoch 2 with B. The sealed disk is restored and vouched for, and A decides another epoch 2 with C |
| A neighbor vouches once, for the successors of records older than the seal | No fork in 12.4 million states of three scopes. Chosen |

Three changes to the first idea were needed for liveness.

- **One seal per node.** Most devices of a large node have no neighbor on another node.
- **The seal lists accepted records too.** A device learns of a commit only with the next wave, so
  "the epoch after my head" is usually decided already.
- **Abandoned records.** If the stop falls between collect and propose, the surviving proposer creates
  a record that the seal does not list. Recovering it would use up the voucher and confirm nobody. So
  a proposer that fails to decide its own new record declares that ballot abandoned, and the next
  phase 1 may replace the record. Doing the same for a recovered record gives a fork
  (`abandon_recovered_record`).

## Serving after a planned restart

A node with half of a cluster's members served no model for a whole round interval, with `/readyz` at
200. The early round that confirmed it gave its cluster no version, since unconfirmed members do not
train, and the version floor excluded the one on its disk. A node under 3% of the fleet got no early
round at all.

| Design | Result |
|---|---|
| Serve the sealed version on the voucher (`serve_on_voucher`) | The search finds a falling version. A boot that does not reach the holder is confirmed and serves version 2. The sealed disk is restored and vouched for, and serves version 1 |
| The same, if the holder's own head is in the seal (on paper) | The same counterexample, with a holder that is cut off or paused throughout |
| A boot serves nothing until it has spent its seal (on paper) | Safe, but a dead holder stops it from serving for good |
| Ask all provisioned neighbors for their heads (on paper) | Fails with one dead neighbor, and is unsound once a link is added |
| A census as the quorum read (on paper) | Safe, but it needs a second way to confirm, and the devices would still not train |
| Keep the sealed version whichever record confirms the boot (`keep_expired_bound`) | The search finds a falling version, after a move |
| Request the confirming round, and keep the sealed version if the seal lists that record's parent | No violation. Chosen |

So no local evidence suffices, and the price is one round per planned restart. A device that joins a
cluster which lacked its majority requests another round, which also covers crashes. The restart of a
root spends its seal, because the next root starts a round at once; the requested round then supplies
a new version.

## The seal's holder

On field links the seal went to the parent, whose death is silent, so a bare majority stalled after a
planned restart. A probe before the deposit would have needed two more message steps. Instead each
link gets its own nonce, and only the first that is acknowledged reaches the disk. Writing the first
seal optimistically and replacing it later is unsafe: a copy of the disk could hold each of the two.

The simulator had closed a stopping node's connections after a fixed round trip, and so lost
acknowledgments. The simulated node now closes them when it exits.

## A voucher that was spent for nothing

With 2 of 3 nodes, a restarted node's first wave was a validation. It had no marker for the proposal that followed,
yet its vouched votes decided it. The commit ended the voucher, and the fleet had no quorum until the third node
returned. Requesting a marker in a boot's first wave would only narrow that window. Withholding the vote would
also deny it to a supermajority. The replica now votes as unconfirmed for such a record, so the proposer abandons
it and creates one that follows the marker.

## Figures at commit 07684d0f

On SIGTERM, a node stops voting and offers a nonce to its neighboring nodes: to one, and to twice as
many more every 0.5 s. The first that answers is the *holder*, and keeps the nonce in memory. The node
then writes a *seal* that names it. This takes at most 3 s.

After the restart, the holder vouches for the disk once, and for the next epoch only. So a bare
majority keeps its quorum through a restart, and a restored copy of the disk gains nothing. A boot that stops cleanly before the voucher arrives
leaves it to the next one. A vouched
vote counts only for a record that will confirm the device, or that the seal lists. So a stopping proposer
gives up its undecided record, and a vouched node that stops again also lists the accepted record that names it or, if it is unnamed, would confirm it. The node
requests that epoch at once. When it commits, the devices serve their sealed version or a newer one.
If another epoch was decided while the node was down, they serve the next new version instead.

| Fleet, with rounds of 15 minutes | From the start of the API until all devices serve |
|---|---|
| 200 devices on 5 local nodes, `stream` | 0.4 to 0.9 s (measured, 7 restarts) |
| 6 local nodes of one device, `dtls` | 0.1 to 10 s (measured, 8 restarts in quick succession) |
| 1,000 devices on 100 nodes, `wisun-150` | 12 to 14 s (simulated, 7 restarts 5 minutes apart) |

Each figure is from stopping one node at a time cleanly, starting it, and polling every device's status.
The long times come from a collect wave that is repeated after a relay's restart.
Without a quorum, a restarted node forecasts from its local model. The voucher alone cannot show that
no other boot of the same disk served a higher version while the holder was cut off.

There is no voucher after a crash, with a failing disk, or if the neighbor has restarted too. The
fleet then needs a confirmed majority without that node, or over three quarters of all voters.
Otherwise it pauses, and `meshfl status` says `no quorum: ... after unplanned restarts`. Start or
reconnect more nodes or, if they are lost, recover.
