# Lists of restarted devices follow their requests

**Problem.** A proposal carried the [nonces of overdue devices](rejoining.md) to every device. With back-to-back rounds, a third or more of all restarted
devices are overdue, so the list took about 17 of the 24 kB that a device sent per round among 400,000. On imperfect radio, it would reach
[15 kB](listed-nonces-on-field-links.md) (both computed).

**What else grows.** Mean bytes per device and interval on `regional`, `restarts+surveyed`, at b5206e69 (simulated, `--list-messages`):

| Devices | Proposal | Votes | Collect | Census | Health | Marker requests and replies | All |
|---|---|---|---|---|---|---|---|
| 5,000 | 712 | 77 | 95 | 385 | 86 | 1 | 10.5 kB |
| 20,000 | 1,137 | 85 | 106 | 79 | 95 | 2 | 7.8 kB |
| 60,000 | 1,245 | 90 | 107 | 82 | 96 | 4 | 7.3 kB |

Only the proposal grew, by its nonces and by 0.4 kB for the [filling table](complete-member-table.md). Without both, it had 0.7 to 0.9 kB at 12,500 and
at 60,000 devices. Named boots end at 256 nodes, and a restart changes neither the roster nor the table. Vote sets grow only near the root.

## Options

Simulated with `python -m experiments.deep_rejoin 1 ROUNDS CHURN`: a strip of 20,000 devices with about 250 restarts per round at 5% churn.

| Option | Nonces in a proposal | Epochs until a restarted device serves, p99 / maximum |
|---|---|---|
| Flood the list | About 100 at 5%, and 500 at 15% | 2 / 2 at 5% |
| List a device only after an unanswered request | About 70 at 5% | 3 / 3 at 5% |
| Route the list, and answer a repeated nonce with its earlier marker | None | 2 / 2 at 5%, but 2 / 5 at 15%, which violates P4 |
| **The same, but flood a nonce that is asked for again** | About 45 at 15% | 2 / 3 at 15% |
| Omit the list for subtrees without unconfirmed devices | Not built here: nearly every subtree of over 40 devices has one | |

**Wrong guesses.** The second row assumed that most listed devices had never asked. They had, but their requests were still deferred at some relay.
The third assumed that a repeated request soon finds a path. At 15% churn, 13 relays of the longest path die in each round, and only a flood repairs locally.

**Gain by itself.** `experiments/epoch_cost.py lan 24000 0` fell from 2,007 to 823 bytes per device and epoch, at the same CPU time. On `feeders` with 20,000
devices and no survey, where a short list once violated P4, the lists had up to 207 nonces and the proposals at most 4.

**Limit.** The flooded part still grows with the restarts on paths that break in every round. It was not measured at 400,000 devices.

Replacements are different, since every device keeps the roster. If 5% of 400,000 devices are replaced per hour, each proposal has 14 to 17 kB for the roster and
7 to 8 kB for the member table (computed from synthetic rosters); in a region of 12,500, about 1 kB for both. Sending the changed indexes would take 5.7 kB for the roster.
That was not built: the receiver would have to reproduce the roaring bitmap's bytes, which the record hashes, and those are not canonical.

**Tests.** `tests/consensus/test_freshness.py` and `tests/mesh/test_lost_markers.py`.
