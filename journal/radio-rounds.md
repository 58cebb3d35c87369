# Rounds on radio: the busiest device and the critical path

## Problem

At 400,000 devices on wisun-150, a first model took 530 s (target 360) and a round 164 s (140). The busiest
device sent 9 times the mean at 4,000 devices, 16 times at 20,000 and 55 times at 400,000 (target 5).

All figures are simulated with `benchmarks/radio/fleet_rounds.py`, one seed each unless given. A single death on the
critical path adds about 10 s to a round, so smaller differences between runs mean little.

## Why the busiest device grew with the fleet

The guesses were vote sets, rosters and health. At 20,000 devices, they were 7 of that device's 81 kB, and
sums 9 kB. Packet headers and acknowledgments were 52 kB (`--list-messages`). A log of its messages showed:

- **Each returning device reopened the last census on its whole path.** A relay reopens a wave for a
  subtree of 1/16 of its size. Its parent applied the same test to the relay, not to the late subtree, so
  every ancestor agreed. A reply now states how many devices are late.
- **Probes multiplied.** A probe runs ahead of the sums, gains 0.1 to 0.2 s per hop on them, and was
  obsolete after 0.3 s. So every few hops started another, and each ran to the root. The limit now grows
  with the height.

## Each change by itself

`python experiments/radio_variants.py VARIANT --devices 6000 --scenario rural-line --intervals 1`, 55 hops:

| Variant | Time to model | Round | Mean kB | Busiest kB |
|---|---|---|---|---|
| The product | 93 s | 42 s | 5.6 | 41 |
| `unlimited-late-replies` | 93 s | 39 s | 5.7 | 55 |
| `constant-freshness` | 96 s | 46 s | 5.7 | 45 |
| `no-distances` | 99 s | 46 s | 5.6 | 41 |
| `whole-surveys` | 92 s | 41 s | 5.6 | 42 |
| `narrow-tree` (rejected) | 98 s | 44 s | 6.2 | 44 |
| `flat-tree` (rejected) | 93 s | 38 s | 5.6 | 68 |

The other changes were measured before and after their commits. "200 hops" is
`--devices 4000 --line-reach 10 --nodes 400`, which has the depth of the full fleet at 1% of its cost.

| Change | Fleet | Before | After |
|---|---|---|---|
| Forward a sum once all pending children are past it, not only while one is pending | 2,000 devices | Collect wave 12.5 s | 9.8 s |
| | 20,000, 24 groups, horizon 96, wisun-50 | 936 s to a model | 744 s |
| Validate on the nearest members, not in the smallest subtree | 30,000 | Validation 11.9 s, 41 hops | 5.2 s |
| Spread the commit during the certification | 3,000, `rural-line` | Served 4 s after the save | 2 s before it |
| Return the votes of the inner 62% of the height first | 200 hops | Propose wave 43 to 47 s | 29 to 36 s |
| | 30,000 | 13.4 s | 13.4 s |
| Surveys in batches | 3,000, `rural-line` | 25.3 s | 21.3 s |
| | 200 hops | 133 s | 131 s |
| Keep probing a silent child at the check-in when a sibling reports | 2,000, 5 rounds | 25 to 29 s | 19 to 21 s, once 29 s |

Batches of surveys gain little here. They stay because a whole survey with its vote set exceeds 15 kB near
the root of 400,000 devices (computed); that size was not run without them.

### Loss recovery

Link layers alone, on a chain of 100 at 50 kbit/s and 10% loss. The time is per hop, summed over 9 typical
transfers. A false stall starts a repair.

| Variant | Time | kB per device | False stalls |
|---|---|---|---|
| Timeouts from the mean round trip | 4.90 s | 53.0 | 141 |
| Two early retries after the least round trip | 4.11 s | 56.9 | 12 |
| The same, only after a recent loss (chosen) | 4.23 s | 56.1 | 9 |
| Early retries, and the last packet asks for an immediate acknowledgment | 4.20 s | 59.6 | 25 |
| Early retries, and acknowledgments leave before any long transfer | 4.32 s | 55.9 | 15 |

At 1% loss, unconditional early retries gained nothing and cost 5% more bytes. On a chain of 60, windows of
2, 3 and 8 packets were all slower than 4. A false stall also held its wave for 8 to 16 s, although the child
was heard again within a second; the hold now ends then.

### Elections

A minority of 80 devices behind a cut had no root after 140 s. Each search took 35 s, of which 17 s waited
for replies from candidates that had never acknowledged, and an election needs up to four searches. A search
now ends when no candidate has been heard, and asks more at once after a silent one. Slow censuses in a
storm had also doubled the estimate of a hop each time, and with it every repair time.

| `benchmarks/radio/radio_election.py`, 6 cuts; flapping at 500 devices, 4 seeds of 4 intervals | Election | kB with flapping links |
|---|---|---|
| Before | 38 to 183 s | 15.7 (8.8 to 28.8) |
| More candidates only after three silent ones | 29 to 139 s | 15.3 (8.2 to 39.1) |
| Twice as many after each silent one, at 2/3 of the interval (chosen) | 18 to 79 s | 13.0 (8.9 to 24.1) |

One seed had suggested that the last rule costs bytes, and it was dropped and then restored.

After the proposer's death at 20,000 devices, a root existed after 16 s, but the round took 206 s. An orphan
that had missed the new tree's beacon still had the dead tree's higher term. Its neighbor, a small subtree,
skipped the verification and led the whole fleet back, twice. A device that is 4 or more levels deep in an
uncounted tree now always verifies: 85 s.

## Failures and wrong guesses

| Attempt | Result |
|---|---|
| A first root repeats collect waves while its tree is small | Without uplinks, trees merged 150 s later, since only a census searches. It now repeats one |
| Limit late subtrees by their size in the first wave too | Until its first reply, any subtree counts as one device. On 200 hops at 10% loss, the survey ran three times. The first wave now awaits all, below relays of 2,000 devices |
| Fewer candidates and polls (`few-candidates`), for storms and flapping | The storm's interval cost 13.3 instead of 16.6 kB, but one with flapping links 28 instead of 9.5 kB |
| A device without a planned parent moves to a neighbor nearer the root (`experiments/tree_shortcuts.patch`) | After half of 1,000 devices were replaced under new identifiers (`--fault replacement --intervals 16`), rounds took 22 to 25 s with it and 23 to 26 s without; a fresh plan gives 17 to 19 s. Backup uplinks keep most of the plan, so uplinks are still planned once |

## Not reached

| Target | First design | Second design |
|---|---|---|
| Busiest device at most 5 times the mean | The shared tree: 7.3 at 6,000 devices, 9 at 20,000, 10 at 60,000; 22 at 400,000 (commit `b0a3bb8`) | `narrow-tree`: 7.1 at 6,000. [A tree per cluster](cluster-trees.md): 8 to 17% fewer bytes on that device |
| Twice the floor: line, degree 200, 5% message loss | 2.3, 12 and 5.7 times | `flat-tree`: 11 and 5.4 times for the last two. A line has only one tree; with `whole-surveys` and the other earlier rules it took 2.6 times |
| Twice the normal bytes in a storm | 3.1 times in its interval, then 1.2 to 1.9; no round is missed | `few-candidates`: 2.3 times, and worse with flapping links |
| The same with flapping links | 2.0 times in the mean of 4 seeds, and up to 4 in one interval | See the elections |

A relay with two large children sends 9 kB of sums, 4 kB of models and 15 to 18 kB of headers and
acknowledgments. That alone is 5 times the mean. What the relay at 400,000 devices adds was not measured;
vote sets are the likely cause.

With flapping links, the time until 99% serve a first model got worse: 1,065 to 2,073 s over 4 seeds, against
135 to 1,042 s before. A device that misses all three warm-up rounds waits for the next interval. At 300
devices, two seeds took over 1,000 s before too, and no single change was found to be the cause.

The proposer's death costs 2.3 times a normal round at 20,000 devices, 2.2 to 2.8 times at 10,000 (3 seeds)
and 3.2 times at 200. Noticing a silent root takes about 16 s at any size.

On wisun-50 with 400,000 devices, round 1 was saved at 992 s, and the next decision followed after 446 s. An
earlier run there had not reached 99% of the devices after 3,300 s. That is undiagnosed. A guess: with
rounds this long, the devices that returned from churn and await confirmation are about 1% at all times.

## Runs of release 0.2.0 that were not repeated

Simulated with `benchmarks/radio/fleet_rounds.py`, one seed each.

| Arguments | Time to model | Floor | Round | Mean kB | Busiest over mean |
|---|---|---|---|---|---|
| `--devices 4000 --link-profile wisun-150-interference --intervals 4` | 61 s | 18 s | 27 to 28 s | 5.6 to 7.7 | 5.0 to 8.1 |
| `--devices 20000 --link-profile wisun-50 --scenario many-groups --set horizon=96 --intervals 1` | 685 s | 56 s | 241 s; about 500 s in rounds 1 to 3 | 15.7 | 17 |
| `--devices 20000 --fault proposer` | 86 s | 34 s | 37 s; 85 s with the death | 5.5; 8.1 | 9; 11 |
| `--devices 4000 --scenario bridges --fault cut --intervals 5` | 59 s | 25 s | 26 to 34 s; 284 s across the heal | 4.8 to 11.2 | 8 to 10; 24 during the cut |
