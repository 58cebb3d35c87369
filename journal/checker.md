# Checking histories and auditing traffic

## Histories

**Problem.** Checking outcomes alone finds a bug only when a schedule turns it into a fork. A vote
before fsync needs a power loss within milliseconds, on enough voters.

**Decision.** The checker also recounts what makes the outcome safe: each vote's preceding write,
each ballot's quorum, each version's witnesses. Three of the six seeded bugs are then caught with no
fault at all. The others need one scripted scenario each: an even split, an old disk, and a move
into a stalled cluster. Without the boot nonce, an old disk alone does not lower a served version,
because the device catches up first; it must also be cut off.

| Treatment of missing evidence | Verdict |
|---|---|
| Always a violation | False alarms after a power loss or a destroyed machine. Kept as `--assume-complete`, which the simulator uses |
| Always ignored | Misses a short quorum |
| Unverified only if a lost history, or a crash around that epoch, could supply it | Default |

**Wrong guesses.** A head is not constant between rounds: its member count changes, which gave a
false `broken_chain`. Votes were first counted per record, which would add up different ballots. A
history can span several fleet identifiers, because `recover` draws a new one.

**Speed** (measured, one core of a saturated machine). A scripted history of 400,000 devices and 21
epochs (416 MB) takes 14.7 s. Per-device state uses dictionaries and roaring bitmaps, whose fixed
cost per entry suits the campaign's tiny histories too.

**Limit.** Without clocks, the checker sees that a witness stored a model, but not that it did so
before another node reported it saved. The simulator's disk inspection and real power loss cover that.

## Audit

**Problem.** 10,000 tags must be found at any byte offset, in about 20 layouts, after unknown
rescaling, with no false alarm.

| Option | Verdict |
|---|---|
| Exact bytes of single values | Misses rescaling. About 0.2% of unrelated floats of similar size match one of 160,000 values (computed). Kept with a threshold derived from the observed density |
| Correlate every window with every tag | 10,000 dot products per byte and layout (computed): too slow |
| Look up each window's order pattern, then correlate | Default. Rounding can tie neighbors, so the index holds both outcomes of close pairs |

Measured on one loaded core: 40 s for the 83 MB captured from 2,000 devices in 4 rounds, and 6.5 s
for 500 devices with their stores. Neither raised an alarm.

## The split cluster

Simulated with `verification/split_cluster.py`, one seed, a 60/40 cut for 4 rounds. The simple design
is the product with its quorums and its conflict detection patched out.

| Devices | Forked version names, simple design | meshfl |
|---|---|---|
| 4,000 | 24 of 80 | 0 of 108 |
| 20,000 | 24 of 80 | 0 of 96 |

The forks are 3 rounds of 8 clusters at both sizes, so 400,000 devices were not run.

The benchmark later broke unnoticed: it patched a method that fork detection had removed. Detection now stays on, and
halts one side after the heal. At 20,000 devices it then showed no fork, because the minority's four early rounds ended the
cut before a round was due on the other side. The cut now lasts 4 round intervals. With 1,000 devices, 48 of 168 names
fork in the simple design and 0 of 86 in meshfl. With 4,000, 48 of 551 fork; a timeout of 200 s ended meshfl's run.

**Cost per tag.** The audit's time grew with bytes times tags, in two places. Order codes with two
lags matched so many windows by chance that 6 MB took 1.0 s for 4,000 tags and 4.4 s for 40,000; with
four lags both take 1.3 to 1.5 s (measured, on a loaded machine). The value search visited its whole
index for each 1 MB chunk, and now waits until it has as many values as the index. Files are also
divided among up to 16 processes: 61 MB took 20 s before these changes, and 10 s on three cores.
