# The cold start

**Problem.** With training samples, 400,000 devices took 12.7, 14.6 and 16.4 s to a model on a quiet machine
(87cc102), against a target of 9. In the slowest run, the root took seven censuses from 1.9 to 8.4 s.

Unless marked as simulated, the figures below are from 4 nodes of 10,000 or 12,500 devices on a machine at a
load of 40 to 70. There the same work takes 1 to 1.6 times the CPU time, so only shares and large gaps count.
A sampling profile of one node's main thread, in seconds:

| Imports | Construction | Readings | Signatures | Updates | Protocol | Forecasts |
|---|---|---|---|---|---|---|
| 0.9 | 0.4 | 1.0 | 1.6 | 0.9 | 5.5 | 0.5 |

With 32 nodes, each has an eighth of those updates and forecasts. No protocol function has over 3% of the total.

## Kept

| Change | Gain by itself |
|---|---|
| `meshfl node` uses argparse alone, instead of Typer and a second `exec` | 1.05 to 1.30 s until the configuration is read, then 0.67 to 0.92; three alternating runs |
| The first wave is a collect wave | One or two censuses of 0.35 s of CPU time each; they took 0.7 to 1.9 s |
| A commit notice for a first version on stream links | 75% serve it 0.4 to 0.5 s after the decision, but 99% still took 1.5 s |
| A relay repeats the notice to a new child | 99% after 0.5 and 0.6 s, instead of 1.5 s in three runs |
| A root that waits for 99% searches for absent devices | Simulated, with a relay of 2% of the fleet or more killed during the start. In 4 of 45 seeds, the first proposal took 1.3 to 5.2 s; those took 0.3 to 0.6 s afterwards |
| A device without an uplink asks its neighbors for a tree every second | Not timed at full size. Its subtree joins a survey that lasts several seconds, where the search needs another survey |
| Readings are generated 40 devices at a time, not 20 | 66 to 57 µs per device |
| The filter matrix is copied by rows | Together with the last row, 60 to 48 µs |
| Gap edges from Boolean arrays, and counts by population count | Signature 96 to 93 µs; all 16,000 compared signatures are equal |
| `links.csv` is parsed and resolved on 8 threads | 400,000 devices: 1.3 to 2.4 s, then 1.0 to 1.4 s; 0.7 s more CPU time in user mode |

**The seven censuses** were not reproduced on real nodes, so their cause is inferred. A device whose only uplink
stops before it has a tree waited 5 s, and so did the root, which searched only while it had no quorum. Starting with a collect
wave first made this worse: the root repeated the survey instead of a census. Searching after every wave without
growth then cost a radio fleet a census of 3 to 6 s (simulated), because its first wave reaches only the root. The second wave
is therefore always a collect wave.

**Nodes that start late** join the open survey. With one node 1.5 s late it ran once, and with 5 s twice. Simulated
with delays of 0.05 to 8 s, the model was never later than with a first census.

**Why the notice alone gained so little.** Churn's departures cluster at a commit. A subtree that was looking for
a parent missed the notice, and nothing repeated it before the next collect wave.

## Rejected

| Option | Result |
|---|---|
| Selecting ranks below a bound, instead of sorting | Slower on this processor: 11.7 against 5.0 µs, and 8.1 against 2.7 for the upper quantile. A prototype had gained 13% on Zen 4 |
| Signatures in chunks of 120 to 240 devices | 113 to 122 µs against 115 at 80. With 20, which fit the L2 cache, over 150 |
| Gauss-Jordan inversion across the batch | 3.4 against 7.6 µs, but without pivoting, and gaps can make a covariance indefinite |
| Huge pages for Python's arenas and for arrays | None, with 70% of the heap in huge pages. Wrong guess: that TLB misses explain the protocol's cost |
| A pause after the notice, before the next collect wave | None visible in two runs each; the certification already takes about as long as the notice |
| Encoding the specs' neighbor lists with NumPy | 1.4 to 1.1 s of provisioning, for a second MessagePack encoder |
| Boolean weights for the placement graph | None |

Left alone: the assignment rule (80 ms per node), the neighbors outside the roster (60 ms without the censuses),
markers (110 ms, and part of the safety argument) and the root's partitioning (60 ms). Decoding Parquet takes
200 µs per device in a flat profile. `launcher-overhead.md` has the provisioning.

## A timeline of 32 nodes

One profiled run of 400,000 devices, beside other work at a lower priority, took 13.3 s. The mean node used 8.7 s of CPU time:

| Imports | Construction | Readings and signatures | Protocol | Updates and forecasts | Other |
|---|---|---|---|---|---|
| 0.7 | 0.6 | 2.8 | 4.0 | 0.2 | 0.4 |

The fastest node had answered the survey after 4.5 s, and the slowest after 8.6 s. The slowest was idle for little more than 1 s in all, so no
reordering of its work can gain much. That rules out importing the HTTP server later (0.13 s), and closing the survey without the last nodes.

0.7 s of the signatures lay in the one function that touches new heap pages. This virtual machine returns free memory to its host,
and a first touch then costs up to 18 µs a page instead of 3.

| Option | Result | Kept |
|---|---|---|
| Huge pages for the heap (`glibc.malloc.hugetlb=1`), five alternating runs of 12,500 signatures | 1,800 faults instead of 35,000, but 0.2 to 0.7 s of system time instead of 0.11 | No |
| One range test on the roster, instead of a lookup per neighbor of an unconfirmed device | 2.7 against 2.1 µs | No |
| The node keeps each signature for its device's next restart, until a refresh is due | Under churn, 0.13 to 0.2 s per node and round, then none | Yes |
| [Less work in the launcher](launcher-overhead.md#the-launcher-as-a-33rd-process) during the survey | 0.6 s less taken from single nodes | Yes |

With 100,000 devices on each of 4 nodes, a little more than a node's share of 3,000,000, round 1 was served after 64 s. Another
5 s of signatures had run during provisioning.

**4,000,000 devices.** On 1,000 machines, 98.6% of all devices served the first version at 10 s, but the report found 99% of the connected ones only at 13.6 s.
The guess was that deep subtrees miss the commit notice. In three simulated strips of 20,000 devices (100:1 and 400:1), every running,
confirmed device served within 0.24 s of the decision, and those were 98.5 to 98.6% of all. So the guess is not supported, and the 3.6 s remain unexplained.
