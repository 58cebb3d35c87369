# Recovery after a lost quorum

**Problem.** With half of the roster gone, no epoch can evict the missing voters. The operator must
start again from whatever disks survive, without reusing a cluster and version, and without letting
an old node back in. The options below were compared by reasoning, and the chosen ones are covered by
`tests/operations/test_recovery.py` on real processes.

## Epoch number

| Option | Result (computed) |
|---|---|
| Highest surviving epoch + 1 | Wrong: the lost majority may have gone on |
| Random 52-bit number | Half of the second recoveries go down |
| Clock in microseconds | Rests on the operator's clock alone |
| **max(highest known, the clock) + 10¹²** | Covers 31 years at 1,000 epochs a second, or a million fleet-wide restarts; about 9,000 recoveries below 2⁵³ |

`generations.json` counts as known, so a second recovery from an old backup also starts higher.
[lost-generations.md](bugs/lost-generations.md) covers the loss of that file.

## Roster

- The old roster cannot reach a quorum: that is the problem.
- All surviving devices: stuck whenever the lost nodes were the only path between survivors, since a
  cold start needs over three quarters of the roster.
- **The largest connected set of surviving devices.** The rest rejoin as empty and are admitted.

Member counts restart at 3 for the same reason. The `data/` that `init` leaves on the operator's
machine looks like a survivor, so a directory at epoch 0 never enters the roster by default.

## Interruption

A stored plan with a resume path needs a second code path, and is stuck if a planned voter dies
before the resume. Instead every run starts a new generation and accepts stores of any earlier one.
Each store is converted in one transaction that renames the old protocol keys. The test interrupts
the command before each of its writes.

## Wrong guess

The first version converted whole data directories, because both stores carry the fleet identifier.
Writing the manual showed that this made the operator copy `readings.sqlite` off the devices. Now
only `state.sqlite` travels; it lists the earlier generations, and the node converts its own readings.

**Measured**, 2,400 devices on 6 nodes, 4 data directories deleted: `recover` took 1.3 s, and all
2,400 devices served round 1 of the new generation 2.0 s after `meshfl up` started.
With 450 constructed data directories of a 1,000-node fleet of 400,000 devices, `recover` took 16 s.
