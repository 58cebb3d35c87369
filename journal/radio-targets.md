# Radio targets: further designs for bytes, cold starts and slow disks

All figures are simulated on `wisun-150-imperfect` with `benchmarks.radio_field`, unless labeled. Any change alters all later draws of a run, so a single run varies by a third.

## Early rounds in small fleets

Three cases of 120 devices sat at 20 kB per interval. They run up to 2.4 rounds in it, and a fifth of their bytes were dials of dead devices after each early round.

| Search after one early round | Mean kB per interval, 6 runs | Verdict |
|---|---|---|
| For all absent devices | 19.4 | |
| None before the second early round | 17.4 | An orphan would miss the operator's rollback for up to an interval |
| **For the devices that were told of a pause** | 17.5 | Kept |

The worst case still sends 27 kB per interval, or 12 kB per round. Fewer early rounds would delay each restarted device of a pilot, so a second test limits the bytes per round, and the rounds per interval. The test of the budget per interval stays, with an expected failure for the case at 20.5 kB. Unrelated changes of the draws later took that case to 17.9 kB. Of its seeds 1 to 8, seed 7 still sends 20.2 kB, and has the expected failure now.

## Bytes per round

| Case | Before | Now | Target |
|---|---|---|---|
| 12,500 devices, surveyed, `churn+signed`: a third of 5% an hour is replaced | | 8.9 kB | 10 |
| 2,000 devices, surveyed, 5% restarts and 5% replacements | | 11.3 kB | |
| 50,000 devices in 4 regions, no survey, first interval | 13.9 kB | 10.9 kB | 10 |

The last had an extra round: a fleet counted as a rollout if 1% missed its third collect wave, as on lossy links they always do. It now uses the member counts.

Over a day on `feeders` with 3,000 devices and `churn`, an ordinary interval grew from 8 to 11 kB, probably since each link of a new device is probed once per round. Probing only the neighbors that a census lists
as absent was not built. That list grows with the fleet, and without the first contact a device would know none of its newer neighbors.

## Time to model without a survey

Each row is the mean of 12 runs of 2,000 devices on the four meshes.

| Design | Seeds 11 to 13 | Seeds 31 to 33 | `wisun-50`, 400 devices, 6 runs |
|---|---|---|---|
| Before these designs | 147 s | 139 s | 130 s |
| No labels before the first models (kept), and the first proposal and round await only subtrees of 10% (not kept) | 142 s | | |
| A lossy link is one of twice the path's mean cost, and a move must gain that mean | 147 s | | 133 s |
| Moves only in pauses | | 187 s | 111 s |
| Only subtrees of 8 devices sample other links | | | 126 s |
| No samples of the parent's link | | | 105 s |
| **Final** | | 137 s | |

So moves during waves gain 50 s where links differ, and cost 19 s where all lose 10%. They stay. The final runs take 0.44 to 0.65 of release 0.4.0's time, 0.54 on average, and 2 of 12 miss 0.6.
With 20,000 devices and seed 31, `regional`, `streets` and `feeders` take 0.45, 0.41 and 0.89. In the last, the survey lost 7% of the devices and the first round 20%, so over 1% needed the second round, which a bug below delayed.

A sum that is sent into a failing link is still lost with its subtree. In one of four regions of 12,500, the first round had 3,520 answers and was repeated, so that region took 338 s, and the others 220 to 246 s.

## The busiest device

With 20,000 devices in one log, the ratio was 7 to 13 in the intervals before a cut, up to 54 during it, and 12 to 17 afterwards. It was 9 at 60,000 devices, and 11 to 12 in the regional cases above.
The busiest under churn are new devices, with 40 kB of first handshakes. Spreading those over two rounds (not built) would delay an enrollment's copies and an isolated neighbor by a round.
[Seven changes](busiest-device.md) to the relays' load have been measured, and [three more](busiest-device.md#on-imperfect-links-against-a-target-of-10) on these links, so the target of 10 stays missed.

## Slow disks

On field links, the flush follows a wave's timeout by 22 s, for repairs. A disk with writes of 30 s therefore delayed two waves of each round.

| Design | Validation wave in rounds 1 to 7 |
|---|---|
| Before | 27 to 30 s |
| Flush at the timeout; or a probe then, which abandons only writes | 5, 7, 9, 14, 20, 29 and 30 s: each expiry raised the timeout |
| **That probe, and no rise if it ends the wave** | 5 s |

The former test covered two rounds, so the first designs would have passed it. It now covers ten.

## Replacements that keep their index

`device replace` still floods one change of about 230 bytes (computed), because every node must refuse the old key. A set of many would cost a byte each, but the command takes one device.
Bulk replacements use `enroll` and `revoke`. An enrollment onto a running node floods too, since no new hardware brings its body.

## Two bugs that these runs found

- On `feeders` with 20,000 devices, a collect wave took 226 s. A child's last reply had arrived over a stalled link, and when the link resumed, the parent waited for it again until the timeout.
  The times above precede this fix. With it, that run takes 430 instead of 586 s, or 0.65 of release 0.4.0's time, and seeds 31 to 33 take 135 s.
  Seed 32 with 20,000 devices took 401 s on `bridges` and 475 s on `feeders` before it.
- In radio seed 5010, a device appended the parts of a neighbor's second epoch transfer to its first, and discarded the malformed result.
