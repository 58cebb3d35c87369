# One fleet-wide convergecast per round

**Problem.** With a training sample, the protocol is most of a round's CPU time, and each device still
replies twice: to the collect wave and to the proposal.

**Design.** `experiments/sparse_collect.patch`, against commit abdbf9c:

- An accept vote is also a promise for the next epoch, as in Multi-Paxos.
- It says whether the subtree has a member that is sampled next. An idle subtree commits the head
  from the next collect request, creates no task and does not reply.
- The proposer estimates each cluster's present members from its sample. It uses a full wave for
  surveys, health and roll calls, and after a ballot change.

`python experiments/epoch_cost.py PROFILE DEVICES INTERVAL`, simulated with 5% churn and 4% of the devices
sampled. The CPU times are of three pairs that ran at the same time on a busy machine.

| Arguments | Figure | Two convergecasts | One |
|---|---|---|---|
| `lan 25000 0` | CPU µs per device-epoch | 128, 115, 137 | 105, 94, 124 |
| | Simulated seconds per epoch | 0.651 | 0.597 |
| | Bytes per device-epoch | 1,141 | 1,179 |
| `wisun-150 2500 900` | Bytes per device-epoch | 3,757 | 3,760 |

**Decision: two convergecasts stay.** The gain is 9 to 18% of the protocol's time, and only with rounds back to
back. At the default interval every round gathers the fleet's health, so no wave is sparse and the radio saves
nothing. The commit and its write must still reach every device.

The patch is also an upper bound on the gain. It lacks what a product would need:

- A cluster's majority is an estimate, so a narrow one needs a second, full wave.
- A restarted or joining device in an idle subtree is not heard until a later epoch.
- The proposal closes at a bare majority, so the pacer and the member counts would see half of the fleet as absent.

**Where the rest goes.** In a line profile of 12,500 devices (106 µs per epoch), no line has over 4.5%. The top
lines are trivial lookups that touch a device first, such as `source not in self.tree.links`. That suggests
memory latency, although [an earlier test](protocol-calls.md#cpu-time-instead-of-calls) found none. An epoch visits each device
seven times. The machine has no hardware counters to settle it.
