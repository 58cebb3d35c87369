# The outcome of each known bug of 0.5.0

An independent review of release 0.5.0 listed 51 bugs (KB), 11 weakened tests (W), 98 scripts on real processes, some faults without a script, and 14 contradictions of the manual.
Each linked record names its test. *Open* means a strict expected failure and a row in the [known issues](../docs/reference/known-issues.md), unless the row says otherwise.

## Lost data and wrong answers

| | Bug | Outcome |
|---|---|---|
| KB1 | A listed version is only a candidate on its holder | [Fixed](bugs/listed-before-holders-stored-commit.md) at level 2 |
| KB2 | An undecided generation resets later training | [Fixed](bugs/undecided-generation-resets-training.md) at level 2. At level 1, [a second interruption is open](bugs/stale-generation-at-level-1.md) |
| KB3, KB4, KB18 | Counts before the member table is complete | [Fixed](bugs/first-count-without-names.md), also [in generations](counts-without-labels.md) |
| KB5 | Old disks, or copies of unnamed nodes, fork the chain | [Impossible](unmarked-old-disks.md) for old disks. [Open](copies-of-unnamed-nodes.md#a-tag-for-every-node) for copies, with a measured design |
| KB6 | A late post undoes a correction | Fixed for [`NodeClient`](bugs/timed-out-post-delivered-later.md) and [other clients](bugs/late-resend-undoes-correction.md). A proxy's resend needs a header, since it otherwise equals a new correction |
| KB7 | A slow clock, or a corrected future-dated file | Fixed for [posts with a `Date`](bugs/late-load-under-slow-clock.md) and for [files](bugs/corrected-file-regains-its-end.md). Without it, [impossible](bugs/clock-behind-post.md) |
| KB8 | A destroyed frame of the log | [Fixed](bugs/destroyed-frame-revives-rows.md) |
| KB9 | A title in unlisted words | [Open](bugs/solar-export-under-unlisted-title.md), except for sentences and solar export |
| KB10 | A file without a unit | [Fixed](bugs/import-guesses.md) |
| KB11 | A register's peaks and jumps | [Fixed](bugs/import-register-jump-becomes-spike.md) |
| KB12 | A cut line that is a valid row | Impossible: the file equals one with that shorter number |
| KB13 | A uniform fleet gets two clusters | [Open](uniform-fleets.md) |
| KB14 | `verify` passes without evidence | Fixed for [generations](bugs/verify-trusts-generation.md) and [other claims](bugs/verify-passes-without-evidence.md) |

## Stalls

| | Bug | Outcome |
|---|---|---|
| KB15 | The root's death in one radio log | [Fixed](bugs/dead-root-wins-election.md), and [run at 400,000](one-radio-log.md). On flapping links, a slow failover is [open](radio-open-bugs.md) |
| KB16 | One timeout is final | [Fixed](bugs/busy-node-taken-for-dead.md) |
| KB17 | Over 3 rounds behind | [Fixed](bugs/restarted-nodes-overflow-the-marker-list.md) on 500 machines. [Not reproduced](radio-open-bugs.md) with cluster trees. [Open](bugs/one-device-nodes-overflow-the-marker-list.md) for over 4,096 one-device nodes |
| KB19 | A lost version keeps replicas unready | [Fixed](bugs/lost-round-needs-one-full-wave.md) |
| KB20 | A corrupt relay is not named | Outside the fault model, which excludes a device that lies. The cluster keeps its best model. Nothing was tried, and it has no test |
| KB21 | A model that hangs | Fixed for [its trial](bugs/hanging-trial.md), [updates](bugs/long-update-blocks-node.md), and [solves and forecasts](bugs/hung-solve-or-forecast-blocks-node.md) |
| KB22 | NaN or huge forecasts | Fixed for [NaN](bugs/first-model-forecasts-nan.md) and [huge ones](bugs/diverging-model.md) |
| KB23 | Two rotations split the fleet | [Fixed](bugs/only-copy-splits-fleet.md) |
| KB24 | A field replica refills slowly | [Open](bugs/slow-refill-of-field-replica.md), and 7 times as fast |
| KB25 | A stale holder route | [Fixed](bugs/stale-holder-route.md). The stuck seeds were not counted again |
| KB26 | Two tests depend on their seeds | [Replaced](bugs/seed-dependent-radio-tests.md) |
| KB27 | Saturated hosts | Fixed for [the repeated survey](bugs/large-node-surveys-twice.md), and [the probable cause](bugs/late-vote-without-update.md) of skipped clusters. Excess requests [get 503](load-shedding.md) |
| KB28 | A late warning of expiry | [Fixed](bugs/expiry-warning-too-late.md) |
| KB29 | 400,000 devices at 50 kbit/s | [False stalls](bugs/false-link-stalls.md) are fixed, and regions of that size have a model after 381 s. One log was not run again at that rate |

## Security

| | Bug | Outcome |
|---|---|---|
| KB30 | Powers of a retired key | [Fixed](bugs/retired-key-powers.md), except a peer's own links and past weather, which also need that peer's valid key |
| KB31, KB34 | A node that has missed a rotation or a revocation | Impossible: it has the inputs of a fleet without that change. Read tokens are fleet-wide by design |
| KB32, KB33 | Revocations and rotations | [Fixed](bugs/revocation-lost-in-rotation.md), unless the copy that signed it is lost too, which is open |
| KB35 | Updates allow an estimate of readings | Unchanged, and [measured](reconstruction.md). No reading crosses the wire; hiding updates from a parent needs secure aggregation |

## Forecasts and budgets

| | Bug | Outcome |
|---|---|---|
| KB36 to KB41 | 49 expected failures | [Under half are fixed](known-forecast-failures.md). [A household's steps](household-steps.md), added loads and young sensors are open |
| KB42 | Wrong weather, and zeros on a first weekend | [Open](bugs/placeholders-in-training.md) |
| KB43, KB51 | The calibration of overloads and totals on real meters | Missed targets, with their figures in the [benchmarks](../docs/reference/benchmarks.md#forecasts). No test |
| KB44 | An irreproducible calibration | [Fixed](bugs/calibration-lottery.md) |
| KB45 to KB49 | The busiest device, bytes, memory and times | Measured again, and [mostly missed](one-radio-log.md). The bytes of small fleets and the largest post's memory are open |
| KB50 | Signed changes are never pruned | Unchanged. [Catching up](bugs/long-chain-of-changes-blocks-node.md) and [starting](bugs/start-verifies-all-stored-changes.md) no longer block a node |

## Weakened tests

| | Outcome |
|---|---|
| W1, W2 | Copies, the busy radio and the moved subtree are expected failures again. The stopping relay and the corrected file are fixed. Old disks and a slow clock without `Date` have proofs |
| W3 | [The campaign requires saved versions](bugs/campaign-blind-to-archive.md) |
| W5 | [`verify` checks a generation's statement](bugs/verify-trusts-generation.md) |
| W9 | The mean over all meshes has the former limit, and the worst interval is an expected failure |
| W11 | See KB36 to KB41 |
| W4, W6 to W8, W10 | Not changed again |

## Faults without a script

Fixed: [an export after a former cluster](bugs/gateway-export-after-former-cluster.md), [a forecast after a new horizon](bugs/score-of-former-horizon.md), tracebacks of [TLS](bugs/uvloop-traceback.md)
and [the reader](bugs/reader-traceback.md), [a group's former name](bugs/group-keeps-former-cluster-name.md), [an expired border node](bugs/expired-border-node-unreachable.md),
[weather after an interrupted rotation](bugs/weather-stops-at-full-disk.md), [long polls](bugs/command-repeats-census-ten-times.md), [a rollback across a generation](bugs/rollback-behind-two-trials.md),
[an unknown region](bugs/unknown-region-fills-query-slots.md), [an overlong URL](bugs/overlong-url-error.md), the schema of `limit`, [`Ozone`](bugs/weather-and-outside-software.md) and
[ratings](bugs/rating-in-another-unit.md). [An export across a radio border](bugs/slow-export-across-radio-border.md) and `forecast --all` during rounds are rate limits, which the manual now states.

The 14 contradictions were errors of the text, and are corrected.

Two later leads were read, and not run. A vote that is counted during a slow write has no archive report, so a round that only this node holds can count as lost. The next
report revokes that, and the node is unready meanwhile. And only the 4 newest unsaved rounds are acknowledged again, so an older one stays unlisted. It was never reported as saved.
