# Changing and starting a fleet from one gateway

**Problem.** Horizon and model were fixed for life, other settings needed an edit on every pole, and a
bad model could be neither held nor undone. With 7 of 10 provisioned sensors installed, nothing
trained. The rejected options below were rejected on paper.

## Where a change takes effect

| Option | Verdict |
|---|---|
| Each node applies a signed change on arrival | Nodes disagree while it spreads, so one sum could mix updates of two layouts |
| The change rewrites `node.toml`, and the node restarts | A fleet-wide restart loses the confirmed majority, and peers with different files refuse each other |
| The proposer records it in an epoch | Built. Handshakes still compare `node.toml`, which never changes |

A node swaps its workload for all its devices at once. That is safe because a device that lags can only
work for an epoch whose successor is decided. A node that cannot import the new model must keep
voting, or no epoch could undo the mistake.

## A new horizon or model

Continuing each chain would have needed a "base is obsolete" case in training, validation and the
round schedule of the default model. New identifiers with empty chains need none, get the three
warm-up rounds, and make a rollback across the change impossible by construction. Members keep their
cluster by its number, so no survey is needed.

## Freeze and rollback

A restarted device serves only versions newer than its boot, so a freeze without any commit would
leave it without a model. Committing the frozen model in every round would fill the witnesses' lists.
It is committed again only in an epoch with receipts, and in the next.

The signed change could carry the old model, but a gateway is rarely its witness. The proposer uses
the search that restores replaced disks instead. A version that is not found fails the rollback: a
pending one would apply days later, when a witness returns.

## Starting with part of the fleet

| Option | Verdict |
|---|---|
| A plain majority decides epoch 1 | 6 of 10 start. The other 4 still have first-epoch disks, and fork with 2 restored ones, which is within the fault model |
| A signed list replaces the first roster | The unlisted devices may never hear of it. If they are over three quarters, they start a second chain |
| A signed list whose quorum is also a majority of the roster | Built as `fleet start`. Two different lists could share one device, so the operator may sign only one |
| `init` writes a smaller first roster | Built as `--installed` and for islands. It allows any size, but must be known in advance |
