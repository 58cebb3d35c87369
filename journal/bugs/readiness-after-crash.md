# A small node stayed unready until the next regular round

**Found by** a review of [the previous fix](readiness-after-enrollment.md). It has no script.

**Symptom.** Simulated, with 40 one-device nodes and 900 s rounds; the node restarts 100 s after a round. Seconds until all nodes are ready:

| Restart | Stream links, before | After | `wisun-150`, before | After |
|---|---|---|---|---|
| Crash | 800 | 2 | 819 | 70 |
| Blank disk | 2 | 2 | 819 | 70 |
| Crash behind a cut of 300 s, from its end | 500 | 2 | 519 | 94 to 159 |
| Blank disk behind that cut | 210 | 2 | 519 | 94 to 159 |

**Cause.** A census starts an early round only for 3% of the roster. Only blank nodes and new devices asked for one, only on
stream links, and with a backoff that grew while nobody could hear them.

**Fix.** One rule in the host replaces those cases. After a node's start, and on stream links after an enrollment or a replacement, it polls the devices, and
each asks until it is confirmed. The bound is 5 epochs instead of a backoff in time, so an outage does not use it up.

**Cost.** One early round per crash of a node. With 1,000 nodes on stream links of which 5% crash in an hour, that is 50 more rounds an
hour (computed). On field links the token bucket still limits all waves to 4% of the time. `--churn` restarts devices
inside running nodes, which ask for nothing, so the simulated radio figures do not include these rounds.

**No bug.** A new device whose only neighbor is down keeps its node unready. It cannot know whether an epoch has admitted it,
or whether its identifier witnessed a version. The neighbor's node is not ready then either, so no disk may be replaced.

**Limit.** A radio whose rounds take over 4% of the interval has no early round. Readiness without a confirmation
was rejected on paper, since the disk may be an old one.

**Failed attempts.** Simulated in the fleet of the expected failure. The second crash follows the first node's readiness.

| Rule | Seconds until ready, first and second crash | Rounds per hour with a crash every 150 s | Longest gap between rounds |
|---|---|---|---|
| Unchanged | 819, 900 | 4 | 900 s |
| Requests are exempt from the budget | 70, 70 | 24 | 151 s |
| A request advances the next round, and the later ones keep their times | 70, 1,650 | 4 | 1,651 s |

The first attempt removes the bound on radio traffic. The second nearly doubles the worst wait, and the age of every model.

**Tests.** `tests/rounds/test_early_rounds.py` and `tests/rounds/test_new_device_readiness.py`.
`test_a_crashed_node_on_a_busy_radio_is_ready_before_the_next_round` is a strict expected failure, since nothing proves that no fix exists.
