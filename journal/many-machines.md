# Runs on many machines

**Problem.** A fault that an operator sends to 1,000 machines reaches them over many seconds, which hides
a failover of 5 s. Each machine therefore applies its part by its own clock: SIGSTOP for a silent failure,
and the transport's silent drop for a cut.

Measured on 100 one-core machines with 400 devices each, at fa7be28, one run:

| Figure | Result |
|---|---|
| Time to model; with 4,000 devices each | 4.8 s (starts spread over 2 s); 11.1 s |
| Round, p50 / p99 | 1.13 / 1.65 s |
| Next version after the proposer's node and 5% of the others froze, twice | 4.4 and 5.3 s |
| After a 60/40 cut: the proposer stayed / a new one was elected | 4.2 / 11.5 s |

That run led to three changes, which were not measured by themselves on machines:

- The collect wave took 1.0 to 1.2 s in rounds of the residual layer, and 0.4 s in others, because a small
  cluster's whole sample sat on one or two nodes. The sample is now a share of the cluster.
- The peer timeout was 3 s *plus* 4 times the event loop's lag. It is now the larger of the two.
- An orphan with most of the fleet below it still went through fallbacks and reversals, for up to 1.5 s in a
  simulation of 3,000 devices. On stream links it now becomes a root after its own search.

At 6929e5e, with new seeds and all other changes since, time to model was 3.2 s, and 10.5 s with 4,000 devices
each. Rounds took 1.19 / 1.37 s, the freezes 3.8 and 4.2 s, and the cuts 4.3 and 3.6 s.

The last rehearsal on 100 machines, after the [failover changes](failover.md) and with cuts in the kernel, met every target
for 400 devices each: 2.1 and 2.4 s to a model, gaps of 0.74 / 1.28 s, 1.7 to 2.6 s after a fault began, and 0.9 to 2.1 s
after it ended. With 4,000 devices each it took 8.8 s to a model, and gaps of 3.3 / 4.6 s.

## 100 machines at 0782ee5

With the [standby root](failover.md#a-standby-root-against-an-election), one run met every target. P1 to P4 held.

| Figure | Result |
|---|---|
| Time to model | 1.7 to 2.0 s |
| Gap, p50 / p99 of 101 rounds; of 13 with 4,000 devices each | 0.56 / 0.99 s; 1.74 / 2.19 s |
| After a freeze; after a cut; after either ends | 1.8 to 2.6 s; 2.0 to 3.1 s; 0.4 to 2.8 s |

Of 65,912 restarts in the run with faults, 2,480 took over 3 epochs to serve. Of those, 1,602 were on absent machines and 865 in paused clusters.
The other 13 took 4 epochs, each during a fault or within 2 s of its end.

## 1,000 machines at fe45812

The run was expected to confirm that rehearsal, and did so only for the time to model. The figures are in
[the benchmarks](#figures-at-commit-07684d0f). No node failed, every fault began within 0.05 s everywhere,
and no link timed out before the faults. All 203,310 forecasts and posts of the three runs without faults succeeded.

| Figure | 3afdbbf, an earlier run | fe45812 |
|---|---|---|
| Runs that stopped training under churn alone | 3 of 5 | 0 of 4 |
| Time to model | 4.7 to 6.7 s | 2.8 to 3.2 s |
| Round, p50 / p99 | 2.1 / 4.3 s, without the stalls | 1.27 / 2.66 s |
| After a freeze; after a cut | 10.9 to 13.3 s; 9.3 s or more | 4.4 to 8.9 s; 2.9 to 7.6 s |
| After either ends | 5.3 to 7.6 s | 2.0 to 5.5 s, and once over 8.2 s |

The causes below come from the histories alone. No experiment has confirmed them.

**Rounds.** 115 s gave 87 rounds instead of the planned 100, with one root and no timeout. The median waves took 0.47 s to collect,
0.20 s to validate and 0.23 s to propose. The longest gap held a validation wave of 1.4 s, one of five over 0.9 s.
Why these are slow is still unknown.

**Failover.** After a freeze, a new root finished its census in 2.4 to 2.6 s, but the elected trees were unstable. The root changed
11 times in 109 s: 3 times by a freeze, once by churn, and 7 times while it still ran. In 4 of those 7, its last wave
covered under a tenth of the fleet, as if the single path to the rest had failed.

- The 8.9 s were 2.4 s of election, 2.3 s of collect wave, 0.7 s to propose the frozen root's record again, and then a round of 3.5 s.
- No new version was saved for 17.9 s, from the middle of the first freeze into the first cut. The elected root lost its tree,
  and its successor's propose wave took 7.4 s, although 384,559 devices had voted within 0.9 s. The wave had not
  reached its timeout, which for a new root is 5 s plus 20 traversals. It closed 1.2 s after the cut began, which is about
  the peer timeout. So a relay probably waited for a neighbor across the cut; the histories do not show which, or why.

**Restarted devices.** `verify` reported `no_version` in the three runs of 400,000 devices, for 3 to 9 devices at the first
epoch that it names. The device traced in each run voted unconfirmed in 4 or 5 consecutive epochs, so the alarm is not false.
That fits the starved marker requests that 65c9ba6 fixed after this run.

| Run | Restarts | Seconds from start to serving: p50 / p99 / maximum | Most saved versions behind, while serving |
|---|---|---|---|
| `churn` | 417,891 | 1.1 / 2.5 / 5.7 | 1 |
| `cold` | 45,718 | 1.0 / 2.6 / 6.3 | 1 |
| `faults`, with frozen and disconnected devices | 175,634 | 2.8 / 14.7 / 30.2 | 4 |
| `large` | 197,836 | 4.8 / 8.4 / 11.1 | 1 |

The table omits devices that stopped, or whose run ended, before they served: 8,230, 6,937, 2,730 and 89,516. None had
waited longer than its run's maximum.

**4,000,000 devices.** The bootstrap took 7.0 s, and the first version was saved at 9.2 s. By 10 s, 98.6% of all devices served it,
and no other did before the next version. The report needs 99% of the connected devices, and found that only at the next wave's end,
at 13.6 s. Collect waves took either 1.0 to 1.4 s or 4.3 to 4.7 s, and one validation wave timed out.
Only the root's node logged an overload, so it is the first one to profile.

## Regions, and a local rehearsal

`analyze` measures each region by itself, and prints the worst one's times. A freeze takes each region's proposer. A cut includes border links, and a region
that lies on its smaller side keeps training. A region without a connected majority counts as `paused_region_count`, and not as a miss.

`rehearse.sh` runs the whole procedure with one network namespace per machine. With 6 and 8 machines, one log and two regions, P1 to P4 held.
It found one fault: under churn, the versions that stopped devices had served last filled every archive, so the report lacked the models of round 1.

```sh
benchmarks/many_machines/rehearse.sh /tmp/rehearsal 8 5 faults:10:1:60 regions:10:1:60:240
# For real machines, add a run with regions to the commands below:
benchmarks/many_machines/prepare.sh runs/regions hosts.txt 4000 SEED 125000
```

A machine needs 11 kB of files for 400 devices, and 86 kB for 4,000. Its archive has up to 20 kB of models, and a history of about 0.75 kB
per epoch with 400 devices, or 5.5 kB with 4,000.

## The open question for release 0.5.0

On 32 cores, a node has 12,500 devices and is busy for four fifths of a round, and a path crosses about 5 nodes. Those runs cannot show what happens when a
path crosses 30 machines that mostly wait. The only run of that size broke P4, which runs on 100 machines had not predicted. So one run on 1,000 machines asks:

1. Do P1 to P4 hold with 400,000 devices under churn, freezes and cuts, and how long is the wait for the next version?
2. Where does the time go there, and with ten times the devices, in one log and in regions?

Only 500 machines were available. They host the 400,000 devices with 800 each, and a shorter run has 400 each.
Four machines first run the same commands for a minute, since the trace needs the kernel's scheduler statistics.

That run left one more question: is the encoding of holder routes what keeps the root's machine busy for 1 to 2 s in every second round?
The simulator does not charge that time, and 32 nodes have too few holders to show it. So the same fleets run again with the cheaper encoding.

P1 to P4 held in all ten runs on 500 machines. [The benchmarks](../docs/reference/benchmarks.md#many-machines) have the figures, and [the time breakdown](time-breakdown.md) the answer to both
other questions. The three clusters took 262 core-hours. The runs were:

```sh
churn:100:0 faults:12:3 half:45:1 large:35:0 regions:35:0    # 800, 800, 400, 4,000 and 4,000 devices each; seeds 802, 803, 806, 804 and 805
```

| With 400 devices each | 300de381 | fac45644 |
|---|---|---|
| Time between versions, p50 / worst of about 26 | 1.7 / 3.0 s | 1.4 / 2.6 s, and one cluster skipped a version |
| Next version after a freeze; after a cut | 2.1 s; 2.3 s | 2.1 s; 1.4 s |

- At 300de381, three clusters saved nothing in the 7 s after the last cut ended, so `analyze` exited 1. One machine computed for 4.6 s in that collect phase. At fac45644, every cluster saved.
- The first run with regions passed `verify`, but its archives of 20 kB lacked a model for the accuracy gate. The second used `--model-bytes 80000`. One of its nodes did not stop within 4 s and was killed.
- With faults, the report's waits of restarted devices reach 7 to 12 rounds. They include devices that were frozen or cut off, which `verify` exempts.
- The archives date entries up to one merge window late, so the earlier figures of this entry carry that error. The analysis now reads exact entries.

## Figures at commit 07684d0f

Measured once on 1,000 one-core virtual machines, before the standby root and the marker list were built, with a round trip of at least 2 ms, 5% churn and
Zipf-distributed forecasts and readings. Traffic is tunneled, and processors differ by up to a factor of 2. A gap is the
time between the saved versions of the worst cluster that has a connected majority. Freezes use SIGSTOP, and cuts use
routing rules in the kernel. Each fault lasts 8 s, and the next begins 7 to 9 s after it ends.

Build the offline bundle, and copy it, `runs/deploy/` and `benchmarks/many_machines/` to each machine:

```sh
benchmarks/many_machines/prepare.sh runs/churn hosts.txt 400 SEED  # likewise runs/cold, runs/faults, and runs/large with 4000
# On each machine, as root, with the same Unix time START. A run is NAME:SECONDS:FAULT_TRIALS.
python3 -m benchmarks.many_machines.run_machine runs/deploy INDEX COUNT cold:14:0 churn:115:0 faults:12:3 large:35:0 \
    --meshfl bundle/bin/meshfl --start-time START --work-directory work --output-directory results
# For each run, with all results/ below one directory. It also checks the accuracy and the promises.
python -m benchmarks.many_machines.analyze runs/churn results
```

| Figure | Target | Measured | Met |
|---|---|---|---|
| Time to model with 400 devices each, from the first node being up | 4 s | 3.2, 2.8 and 3.1 s | Yes |
| Gap, p50 / p99 of 87 rounds; no version was skipped | 1 / 1.5 s | 1.27 / 2.66 s | No |
| Next saved version after the proposer's node and 5% of the others freeze | 5 s | 4.4, 8.9 and 5.2 s | No |
| The same after a 60/40 cut | 5 s | 7.6, 2.9 and 4.9 s | No |
| The same after a freeze ends | 3 s | None before the next fault, 8.2 s later; 4.3 and 2.0 s | No |
| The same after a cut ends | 3 s | 4.5, 2.7 and 5.5 s | No |
| With 4,000 devices each: time to model | 8 s | 13.6 s | No |
| With 4,000 devices each: gap, p50 / p99 of 5 rounds | 4 s | 5.6 / 7.6 s | No |

The first round passed the accuracy gate, and P1 to P3 held, in all four runs. **The three runs with 400 devices each
violated P4:** restarted devices waited over 3 rounds for a version. The wait's p50 / p99 / maximum was 1 / 2 / 5 rounds
in `churn`, 1 / 3 / 6 in `cold` and 1 / 5 / 8 in `faults`. The journal analyzes the misses.

The protocol with those two has not run on 1,000 machines. P1 to P4 held in these runs with 400 devices a machine.
`python -m benchmarks.many_machines.simulate` applies the same faults in the simulator, which was 19% too fast on 100 machines.

| Figure | 100 machines (measured) | 1,000 (simulated) |
|---|---|---|
| Time to model | 1.7 to 2.0 s | |
| Gap, p50 / p99 of 100 rounds | 0.56 / 0.99 s | 0.78 / 2.4 s |
| Next saved version after a freeze | 1.8 to 2.6 s | 2.3 to 2.9 s |
| The same after a cut | 2.0 to 3.1 s | 2.2 to 2.4 s |
| The same after either ends | 0.4 to 2.8 s | 0.4 to 1.3 s |

The simulated gaps are the worst of seeds 1 to 3 of `verification/long_run.py --devices 400000 --nodes 1000 --link-profile datacenter`.
There, a restarted device served after 2 rounds at p99 and 3 at most, in about 480,000 restarts a run.

## The open questions for release 0.6.0

Written before the runs. 32 cores cannot lose power, and their paths cross about 5 nodes.

1. Do the promises hold on 1,000 machines with 400,000 devices, under churn, freezes, cuts, power loss and blank disks during the first count? They never have at that size, and 500 is the most that passed.
2. Why does the next version after a blackout take 160 s with 4,000,000 devices? One machine lacks the memory and the cores for that fleet, so 40 machines trace it.
3. What do this release's changes gain on those 40 machines, where each node has its own core?

The first run broke P4, which left a fourth question: does the fix hold at that size? No smaller fleet has paths on which most replies are lost.

## 500 machines with power loss and blank disks

**1,000 machines were asked for twice, and only 500 were available.** So the promises have still never held on 1,000. Each machine had one core and 800 devices, under 5% churn and a Zipf-distributed load of 500 requests a second.

The scripts gained three faults and two audits:

- An `outage` takes the power of a quarter of the machines, and freezes the proposer's node if it is elsewhere. A `blackout` takes that of all. The nodes freeze at one instant, and the power goes during
  the freeze, since a command can take 50 s to reach all machines. That drops the writes that had no fsync.
- With `blank`, a tenth of the machines lose their disk at their first start, choice, vote, commit or served version.
- Each disk is read after the power loss, before its node restarts, and again at the end. It must have every acknowledged reading, and every version that names one of its devices as a witness.
- Each epoch's counts must cover the devices that commit it, and add up to at most the roster.

```sh
churn:70:0 blank:20:1+blank faults:12:3+outage+blackout --outage-seconds 40 --restart-seconds 25 --seed 905    # 86f8b202; fleets of seeds 901, 903 and 902
churn:10:0+outage+outage faults:12:2+outage+blackout --outage-seconds 30 --restart-seconds 15 --seed 905       # bc040796 with the fix, on other machines
```

| Measured | 86f8b202 | bc040796 with the fix |
|---|---|---|
| P1 to P3 | Hold | Hold |
| P4 under churn, freezes, cuts and blank disks | Holds | Holds; blank disks were not repeated |
| P4 after an outage | **[Violated](bugs/restarted-nodes-overflow-the-marker-list.md)** | Holds, 3 times |
| Machines' power losses; acknowledged readings; checks of a witness's copy; lost | 625; 27,721; 4,984; none | 500; 18,931; 4,278; none |
| Counts, in 203 and 168 epochs | Exact | Exact |
| With 50 blank disks | 400,000 members, no skipped version, a model after 6.3 s | |
| Time to model | 5.3 s | 4.5 and 5.7 s |
| Time between versions, p50 / worst | 1.23 / 2.03 s, of 49 | 1.1 / 1.8 s, of 12 |
| Next version after a freeze; after its end | 2.6 to 3.0 s; 0.7 to 2.1 s | 2.1 to 2.4 s; 1.2 to 1.8 s |
| The same for a 60/40 cut | 3.0 to 4.4 s; 2.6 to 4.0 s | 2.3 to 4.2 s; 2.5 to 4.1 s |
| The same for an outage | 3.8 s; 5.3 s | 2.3 to 4.1 s; 4.0 to 4.2 s |
| Next version after a blackout's end | 5.0 s | 4.5 s |

Time to model is from the first process's start until 99% of each node's devices serve. The report found round 1 accurate in the two runs that it evaluated. The run `churn` at 86f8b202 has no such time, since some machines started 2.6 s late.
In the second set, only the blackout cut the power; its outages killed the processes.

**The violation is not certain to recur.** The former code ran one more outage on the second set of machines, and `verify` passed. Its waits were still longer: see the bug's record.

**Wrong guess.** The count audit first reported 29,096 commits of a cluster with 28,784 members. A machine had missed the choice wave, and its devices were that epoch's joiners, which the record counts separately.

**Tails that remain**, from the histories and the code, without an experiment:

- After the first cut of `faults`, the smaller side's root took the fleet over, in both sets. That costs two or three censuses and 4.0 s, against 2.5 s. It was probably the standby, whose higher term outlasts its quorum by some seconds.
- During an outage, the root changed 1 to 4 more times in 16 to 26 epochs, where churn alone would replace it once in 80. In one case its last wave had reached under a third of the devices, so a relay near it had left.
- The first survey runs two or three times, because the first machines start it before the last have loaded the program. Each attempt takes 0.4 to 1.1 s.

## 40 machines with 400,000 devices

Three commits ran alternately on one set of machines, with fleets of seeds 921 to 923, for 52 s each (`sSEED:52:0`). All nine runs had the trace and 5% churn, and passed `verify`. Cells have the three runs in that order.
Time to model is from the trace. For the one run that it evaluated, `report` found round 1 accurate, and gave 15.3 s instead of 14.3.

| Measured | Target | 0.5.0 | 86f8b202 | f0b0b1c1 |
|---|---|---|---|---|
| Time to model, s | | 14.6, 13.0, 17.0 | 15.2, 18.1, 19.2 | 12.5, 14.3, 14.4 |
| Mean round, of 7 to 11, s | 1.3 | 4.35, 3.81, 4.33 | 4.70, 4.25, 4.57 | 3.53, 3.79, 3.80 |
| Slowest round, s | | 7.1, 4.6, 5.4 | 11.8, 8.2, 6.0 | 4.8, 5.1, 4.4 |
| CPU time per round of the mean node, s | | 2.04, 2.04, 2.05 | 2.08, 2.00, 1.99 | 1.88, 1.90, 1.94 |
| The same of the busiest node, s | | 3.24, 2.58, 2.92 | 3.26, 2.69, 3.15 | 2.35, 2.58, 2.67 |

**The target is missed.** The mean round is 0.89 of 0.5.0's, and the ranges just touch. The target came from a run in which 0.5.0 took 2.03 s, and 1.01 s of CPU time. Here it takes twice both,
on [slower machines](large-node-restarts.md#result), so only the ratios carry over: 1.3 s would be 0.64. On these machines the CPU time alone exceeds the target. [The time breakdown](time-breakdown.md) has the phases.

[4,000,000 devices](large-node-restarts.md) have their own entry. All runs for this release took 323 core-hours, of which the two sets of 500 machines took 297.
