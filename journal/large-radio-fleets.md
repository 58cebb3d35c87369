# Large fleets on radio: a regression, and what remains

**Problem.** At 400,000 devices on `wisun-150`, a round took 162 s and 9.2 kB per device, against 113 s and
5.9 kB with release 0.2.0, and 127 devices never served. On `feeders` with 20,000 devices, 114 failed P4.

All figures are simulated. A full-size run takes 160 core-minutes. A profile of the simulator was flat, with
no function above 5%, so the work went into small meshes that show the same faults:

| Mesh | Shows | Core-minutes |
|---|---|---|
| `radio.py --devices 10000 --line-reach 25 --nodes 400` | The depth of the full fleet | 4 |
| `radio.py --devices 12000 --set training_sample_size=128` | Nearly its bytes, since few members train | 3 |
| `radio_field --meshes feeders --devices 1000 --conditions boot+churn --intervals 2` | Lagging devices, in 3 of 6 seeds | 1 |

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A device that waited for its first tree no longer watched its parent. A refactoring had lost that | On the line, one relay's death left 845 devices without a tree for 900 s. Time to model was 1,626 s; 329 s with 0.2.0 | It watches again: 315 s |
| Join retries never expired. Each repair repeated up to 256, and every ancestor kept them for its own next repair | 12 to 23 kB per round on the line's busiest relays, long after the joins | They merge into one set per epoch, expire with it, and have no limit |
| One returning device started an early round. That precedes the check-in, so the orphans of the pause's deaths missed it | 76% of the line answered. At 25,000 devices, two such rounds had 61%, lost clusters and caused further ones | The token bucket must hold a round's cost, so a long round is never early |
| The first measured interval is no steady state. The devices that died during the bootstrap return and join in it, and a record lists each joiner in about 2 bytes | At 400,000 devices a proposal had 2.7 kB, against 1.2 kB at 25,000. The joiners' share is computed, not traced | None. Use `--intervals 3` for the steady state |
| A fragment searched only after a pause in which no device had joined it, and then tried one new neighbor per census | 30 devices fell up to 6 rounds behind, most of that time beside a live neighbor | See below |

**Wrong guess.** The quarter interval after the warm-up was the first suspect. It ends before the measured
interval, and it is announced, so the check-in precedes it.

The devices that "never served" are of two kinds. The first cause strands running ones. Others die before the
first round and are down again at the end; the benchmark now tells them apart.

With the first two changes alone, 400,000 devices took 316 s to a model, 146 s for the round and 7.8 kB, and P1 to
P4 held. 49 devices never served; that run did not yet say of which kind. With all changes, 40,000 devices are level
with 0.2.0: 109 against 116 s to a model, rounds of 47 to 49 s in both, and 5.4 to 5.6 against 5.6 to 6.8 kB.

The same command gives 0.2.0 a first model in 294 s, and then rounds of 123, 163 and 262 s with 5.8, 6.4 and
9.5 kB. So its 113 s and 5.9 kB were good rounds, and one round says little at this size.

### Fragments

A fragment now searches in every long pause unless it grows by 1% of the roster, and tries all absent neighbors
in turn. Large trees still do not search during a rollout, where every attempt would be a wasted handshake.

| `feeders`, `boot+churn` | Over 3 rounds behind | Worst time to model | Mean kB |
|---|---|---|---|
| 1,000 devices, 6 seeds: before | 43 | 1,635 s | 11.0 |
| After | 0 | 196 s | 10.8 |
| 4,000 devices, seed 4: before | 30 | 481 s | 11.7 |
| After, with one interval less | 0 | 127 s | 10.7 |

## Answers lost in failed links

At 20,000 devices, one `feeders` run never decided an epoch, and other first models took up to 3,810 s. Fleets
of up to 4,000 had shown nothing of it. A first epoch needs three quarters of the votes in two waves in a row,
and each answer was sent once. One that is queued on a link as it fails is lost with its whole subtree, and the
chance of that grows with the depth. The [ablation](imperfect-radio.md#ablation) that removed the probe before a
reply had 300 devices, which is too shallow to show this.

| Design | Voters among the tree's devices in a survey | First epoch |
|---|---|---|
| Each answer is sent once | 66, 83 and 94% | 1,821 s |
| A relay that changes its parent repeats unacknowledged votes and first surveys. Waves before the first partition wait for lost subtrees of 1%, not 10% | 86 and 87% | 1,683 s |
| **Also: after its timeout, a wave ignores late subtrees under 1/256 of a relay's** | 81 to 97% | 1,986 s |

This is `feeders` with 7,000 devices and one seed, so it does not rank the times; in the last run, a proposal failed
when 1,000 devices split off. The last rule is for rollouts, where booting devices kept a first wave open
for up to 369 s. With it, the longest took 219 s. `bridges` with 2,000 devices and seed 630 had taken 2,917 s
to a model, and took 240 s with both.

**Not solved:** `feeders` with 20,000 devices and seed 1, whose tree is 240 to 290 hops high. With both rules, it
decided its first epoch at 3,103 s, under its third root. The next proposal failed after 479 s, and a census then
reached 8,573 devices, so it had no model 2,100 s after the last boot. Why the root changed was not traced.

400,000 devices on imperfect links ran once, before both rules, and decided no epoch in 3,600 s. The mean device
sent 6.7 kB of proposals and 11.8 kB of votes per interval. Probably a proposal listed the many unsurveyed
devices and failed, and every later promise then carried that record (not traced).

Sums are still sent once, since a second copy would count members twice. Not built: holding replies while the
parent's link is stalled, and repeating those that never left the queue. Neither can duplicate a sum.

## Bytes

Half of a round's bytes are the headers and acknowledgments of about 10 packets. `regional`, 12,000 devices, 8%
of which train, seed 7; the variants are in `experiments/radio_variants.py`:

| Design | Mean kB | Cost |
|---|---|---|
| Models follow the proposal (`immediate-pushes`) | 5.18 | |
| **The last two hops get their models in the commit's packet** | 4.97 | None measured |
| With 512 instead of 1,024 labels per roll call (`short-roll-calls`) | 4.81 | The member table of 400,000 devices fills in 8 days instead of 4 |
| With that, and the census instead of a commit notice (`no-commit-notices`) | 4.52 | Models are served 2.3 s later at 4,000 devices, where it alone saves 0.32 kB |

The last was rejected because the round's time misses its target by more than the bytes do.

## The round's time and the busiest device

[Partial answers](partial-answers.md) has two designs for the waves. With 205 hops, the five traversals of a
round take 15 (collect request), 27 (sums), 16 (proposal), 14 (votes) and 15 s (commit), and the validation 4 s:
91 s without any failure (computed from the traced times per hop). About 5 devices die each second.

The busiest device at 400,000 sent 35 kB of votes. A static model of such a tree (not kept) has a root with two
children, one with 305,000 devices, and that relay sends its subtree's set in three waves.

`experiments/late_vote_batches.patch` holds vote batches back until the sweep has begun, and lets the sweep
skip children that joined late. It gained nothing:

| Propose wave | Product | Patch |
|---|---|---|
| Static model of 400,000 devices: time; vote bytes of the busiest relay | 31.1 s; 8.6 kB | 31.0 s; 8.4 kB |
| 12,000 devices at 40% churn an hour, 2 seeds of 6 or 7 waves | 7.8 to 11.0 s | 8.0 to 10.1 s |

## Signed changes

With 1,000 new devices a day, every device downloads 218 bytes per enrollment, or 2.3 kB per interval. At 2,000
devices, a batch of 7.0 kB cost 12.5 kB on the wire: 8.0 in chunks, 2.1 in claims and their acknowledgments, 0.8
in requests and 1.5 in repeats. [Two earlier designs](radio-bytes.md#what-was-made-smaller) made the payload
that small. Imperfect links alone cost about 11 kB, so 12 kB needs enrollments that reach only the nodes they name.

## The stall at 400,000 devices

At de3a28e, 400,000 devices on good radio decided their first epoch and then none in 1,100 s. A line of the same depth and a
square of 100,000 both trained. Printing each wave's timeout and size at the root showed a chain of five causes (seed 7):

| Cause | Change | Effect |
|---|---|---|
| A first wave among the root's neighbors set all timeouts to 2 s. The flush is shorter than a proposal, caught up with it, and made devices reply before their write | A flush leaves one repair time. Timeouts are discarded when the height doubles | Both together: epoch 2 after 563 s |
| Each hop stored the whole proposal. I had computed 8 s per kB; it was about 20 | Relays forward each packet | Proposals of 3.2 and 6.5 kB take 58 and 48 s instead of 98 and 181 s. Epoch 2 after 286 s |
| The first survey missed a subtree of 19,700 by a few seconds, because its size was still unknown. Listing those joiners took 5.5 kB | The root waits one traversal if 1 to 10% are missing | The survey takes 13 s longer, and has 399,848 devices instead of 380,113. The second proposal has 1.1 kB |
| Sums were sent to dead parents. Removing the probe before a reply had been judged on 300 devices | The probe returns, with 2 constants instead of 6 | Seed 8: sums of 394,128 members instead of 353,098 |
| A lost sum looked like an overcount, so a large cluster got a roll call, and the proposal had 41 to 47 kB of labels | Only a small or paused cluster gets one | Not seen again in 7 epochs |

The mean of three intervals is now 164 s and 7.3 kB, against 183 s and 7.2 kB with 0.2.0. The first interval alone is still worse.
On imperfect links with 20,000 devices, all 12 runs now get a model and save every version; before, `feeders` saved 67%.

**Not solved.**

- On imperfect links, the first epoch confirms only 4 to 10% of 400,000 devices, and 45% of 100,000. Probably the markers' replies are
  lost on the way down, and a repeated request gets a marker newer than the record. That costs a further epoch. Large
  relays could list their nonces in the first proposal.
- A moved subtree stays counted on its former path until the next wave. The root counted up to 931,000 of 400,000 devices,
  which inflates `min_awaited_count`, and may cause needless elections.
- With seed 8, the first validation took 49 s instead of 5. It was not traced.

## With release 0.4.0

One run each. The first two preceded the release's last changes to the protocol.

| Case | 0.3.0 | Now |
|---|---|---|
| 400,000 devices on imperfect links | Epoch 1 confirmed 4 to 10%; no model for 99% in 40 minutes | It confirms 97%. Versions are saved at 2,906 and 3,369 s, and 99% serve one by 3,390 s |
| `feeders`, 20,000 devices, seed 3 | 44 devices violated P4 | No violation, and a lag of at most 1 round |
| `feeders`, 2,000 devices, seed 205, no uplinks | No model in 600 s | 245 s |

These runs found [held marker requests](bugs/markers-in-choice-waves.md) and [a storm of witness polls](bugs/witness-poll-storm.md).
The causes of the last two rows' former results were not traced. Any protocol change alters a seed's trace, so one run does
not show that those causes are gone.

Radio seed 489 of the fault campaign takes 13 minutes, and passes. It is no livelock: 1,164 devices on `wisun-50` are under cuts
and 50% churn for hours, and send a steady 0.1 to 0.7 packets per device and second.

**Slow, and left so.** A repeated choice wave lists the devices that have answered, and each hop stores that request whole. That is
probably why the two repeats at 400,000 devices took 777 and 387 s, against 210 s for the first wave. The collect wave of round 1 took
721 s, which was not traced.

## Figures at commit 07684d0f

### Large fleets

Simulated on `wisun-150` with 5% churn an hour, one seed, and the timing model of
that profile. Bytes are per device and 15 minutes, with headers, handshakes, acknowledgments and retries.

```sh
python benchmarks/radio/fleet_rounds.py --devices 400000 --intervals 3 --seed 7 --list-messages
```

| 400,000 devices | Time to model | Rounds | Mean kB | Busiest over mean |
|---|---|---|---|---|
| Target | 240 s | 90 s | 5 | 10 |
| 0.3.0 | 304 s | 135, 194 and 162 s | 7.6, 8.4 and 5.9 | 14 to 20 |
| 0.2.0 | 294 s | 123, 163 and 262 s | 5.8, 6.4 and 9.5 | 19 to 25 |

Seeds 8 and 9 took 359 and 294 s to a model. In the first two intervals, the proposal lists the devices that died
during the bootstrap and now join, which costs about 2 kB. The bytes also include 0.4 kB
for the member table, which those releases filled over 4 days.

On `wisun-50` with release 0.2.0, round 1 is saved after 992 s, but under 99% of the devices serve a model even after 1,780 s.
The target is 1,100 s. Round 2 takes 443 s, against a target of 420 s.

The following runs use imperfect links. Those of 0.4.0 preceded its last changes
to the protocol.

```sh
python -m benchmarks.radio_field --devices 20000 --conditions boot+churn --intervals 6 --seeds 3
```

| 20,000 devices | Release | Model after the last boot, by seed | Mean bytes |
|---|---|---|---|
| Target | | 600 s | 12 kB |
| `feeders`, seed 3 | 0.4.0 | 358 s | 18.4 kB |
| `feeders` | 0.3.0 | 1,302, 723 and 360 s | 18.1 kB |
| `regional` | 0.3.0 | 287, 223 and 257 s | 11.9 kB |
| `streets` | 0.3.0 | 423, 715 and 793 s | 16.0 kB |
| `bridges` | 0.3.0 | 742, 334 and 997 s | 15.2 kB |

Each run saved every version. That of 0.4.0 passes `meshfl verify`, and no connected device fell over 1 round behind. It
repeats the only case in which 0.3.0 violated P4.

The tree has smaller fleets under faults and on other meshes.
The field transport has real nodes, and compares them with the simulator.

### 400,000 devices on imperfect links

```sh
python -m benchmarks.radio_field --meshes regional --devices 400000 --seeds 1 --first-seed 41 --conditions restarts+surveyed \
    --warm-up-minutes 15 --intervals 1 --workers 16
```

In one log, one run at 52f4e22 had a model after 452 s (target: 540 s). Release 0.4.0, which uses no survey, took 3,060 s. The second round carries the
member table, and had not ended after 316 s (target: 300 s at worst). The run was stopped there, at 67 GB of memory, so **its history is not verified**,
and regular rounds have not been simulated at this size. Nor has this release run at this size without a survey.

With `--region-size 12500 --warm-up-minutes 10 --workers 18`, one run at ba13f63 passes `meshfl verify`, and no connected device was over 3 rounds behind:

| 32 regions of 12,500 | Target | Result |
|---|---|---|
| Time to model of the slowest region | 180 s | 161 s |
| Round of the one measured interval, median / p99 over the regions | p99 90 s | 60 / 83 s |
| Bytes per device and round | 10 kB | 7.0 kB |
| Busiest device over the mean | 10 | 15 |

Those 25 minutes took 17 minutes to simulate on a busy machine.

## A root's death in one log of 400,000 (open)

Simulated once at d30965e1, with the compiled build:

```sh
python -m benchmarks.radio_field --meshes regional --devices 400000 --seeds 1 --first-seed 41 --conditions restarts+surveyed+cut+root \
    --warm-up-minutes 15 --intervals 12 --workers 24 --list-waves
```

The first version was decided at 417 s. The waves of the five rounds after it took 156 to 197 s until the decision. The root then died in a propose wave, at about 4,320 s.

| Time | Wave of the elected root | Replies | Duration |
|---|---|---|---|
| 5,090 s | Census | 253,164 | 307 s |
| 5,502 s | Collect | 82,835 | 411 s |
| 5,662 s | Census | 106,648 | 160 s |
| 6,148 s | Census | 270,417 | 484 s |

**No version was saved in the 2,000 s after the death, which is over two deadlines.** The run was stopped at 6,338 s, before its cut, so its history is not verified. Those 2,000 s took 37 minutes to simulate.
A run at 26106f47 also closed no large wave in the 580 s that it was followed.

The cause was not traced. The elected tree had a quorum once, and then lost two thirds of its devices, so it was still changing. Field links have no standby, and elect by provisioned rank.
With 20,000 devices, the same conditions pass `verify`. No test is small enough to run in CI and known to show this, so the known issue names the command. Regions of 12,500 avoid a tree of this size.

[A later run](one-radio-log.md) traced and fixed it.
