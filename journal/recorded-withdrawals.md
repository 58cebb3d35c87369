# The policy records which versions a rollback withdrew

**Problem.** If a cluster's newest model was lost, `recover` could select a withdrawn version, or the target of a failed rollback.
The policy kept only each cluster's newest rollback and its state. `recover` inferred the rest from the signed directives and from
which disks knew which state.

**Options.**

| Option | Result |
|---|---|
| Infer from the disks' policies (0.4.0) | Three special cases, and two inputs still wrong. A rollback that failed twice looks like a committed one whose repetition failed. Without a disk from between a version and the rollback, a withdrawn version looks like a later one |
| Keep finished rollbacks in `Policy.rollbacks` | Not built. That field also drives the proposer and the API's `rollback`, so both would have to filter it |
| Append `(cluster, target, last withdrawn version)` to the policy at each commit | Chosen. It costs one short entry per rollback, and removes the inference |

**Rule.** `recover` walks the withdrawals from the newest to the oldest, and takes the newest surviving ancestor of the head.
A first attempt tested each withdrawn range by itself. That is wrong when a second rollback returns to a version that the first
withdrew, so the walk skips the withdrawals that are no ancestors.

**Earlier releases.** Their rollbacks have no entry, and the outcome cannot be known. `first_recorded_rollback` marks them. If one
may have withdrawn the selected model, `recover` refuses and asks for `--train-from`.
