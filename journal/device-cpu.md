# The CPU time and memory of a device

**Problem.** With 400,000 devices on 32 nodes, the nodes are CPU-bound, and the protocol and the host take most of an epoch, although nearly all devices
only relay and vote. The target was half of their CPU time, in the one implementation.

**Result: missed.** The changes below leave 0.83 of an epoch's CPU time, 0.83 of the first two epochs' and 0.81 of the start's (computed as the product of the rows).
The [commit notice](commit-before-collect.md) then added about a tenth. Arrays with a compiled kernel are 27 times as fast for one wave, and were not adopted.

## Method

One simulated host has 12,500 devices in 7 clusters, with 70 trainers in each and 5% churn an hour. The model is a checksum.
`python benchmarks/runtime/protocol_calls.py --time-only` has this load; the rows below also omitted the health reports.

The level varied by 40% with the machine's load, and runs on two cores differed as much. So the variants of a comparison ran at the same time on one core, where equal
variants agree within 2%. That evicts the caches more often than a node's own core does.

## Changes

CPU time over that of the commit's parent, measured three times each: the median, and the range for epochs.

| Change | Start | Epochs 1 and 2 | Later epoch |
|---|---|---|---|
| The trainer, the archive's keeper and the merger of sums are created at their first use. A leaf answers with a shared report. Tasks are plain classes | 0.90 | 0.97 | 0.97 (0.97 to 0.98) |
| Devices share immutable sets of models, and a process computes each push, commit and stored set once | 0.97 | 0.98 | 0.99 (0.98 to 1.00) |
| An event touches fewer objects: no lookup of a tree link's state, shared empty mappings, locations and history events, no bound methods in the port, no relay object for commit notices | 0.95 | 0.93 | 0.91 (0.90 to 0.91) |
| Tasks are Structs again, and a function replaces each device's surveyor | 0.98 | 0.95 | 0.94 (0.92 to 0.95) |

`verification/history_digests.py` gave equal histories for each step, with one exception. A leaf that gains a child after its reply no longer repeats its own location in
its second reply. With that location restored, the first two steps had equal histories too.

The simulation's traced memory fell from 11.4 to 9.0 kB per device, and from 120 to 90 blocks (4,000 devices, with 1.1 kB of the simulator's placement). A trainer's update is now freed in the next epoch.
One real node of 62,500 devices peaked at 10.9 kB per device, against 24.5 at 22ad8368 (one run each of 3 rounds). About 11 kB of that gain are generated readings
that a large node no longer keeps. Four million devices then need 41 GiB (computed).

## What gained nothing

One or two comparisons each, for a later epoch.

| Design | CPU time | Verdict |
|---|---|---|
| Plain classes with defaults in the class, for mypyc | 1.06 to 1.09 of Structs | Reverted. Python does not specialize a read that falls back to the class |
| mypyc on 155 modules, with those plain classes | 0.97; start 0.57, first epochs 0.83 | Fields of messages take the generic lookup, which is slower than the interpreter's specialized one |
| A device's 11 main objects padded to one size class, which makes them contiguous | 1.00 | So one flat object would save only instructions |
| No check of the provisioned link at all, as a bound | 0.97 | The check stays |
| Vote lists of up to 64 or 128 votes instead of 16 | 1.01; 0.97 | Within the noise, and more bytes |
| Decoding a vote list with one `struct.unpack` | 1.3 to 2.9 times as slow for up to 10 votes | Rejected |
| Caches of 4,096 sets of models instead of 512 | 0.98 | Rejected: they retain more epochs |
| A child's statistics kept if they are unchanged | 0.99 | Rejected |
| A single message bypasses the mailboxes | 1.00 | Rejected |
| Summing the mailboxes' lengths instead of counting | 8 µs more per device of a real node's cold start | Reverted |
| No beacon when a link inside a node comes up | 0.96 | Not adopted: a restarted device whose uplink is dead relies on those beacons |

**Wrong guess: that removing layers and calls would halve the time.** The first row removed 6% of the bytecode instructions, and gained 3%. An epoch still has about 7,000 instructions,
165 calls and 9 events per device, and no function has over 6% of its time. About 40% of the `perf` samples follow a load from a cold object, in an attribute read, a dictionary lookup or an allocation.
A dependent load in 256 MB took 370 ns on the busy machine, and 175 ns on huge pages.

A shared, memoized state of the acceptor was not built. It and its replica have 13% of the samples, of which about 5 would stay for the label, the write and the history (estimated).

## Arrays with a compiled kernel

`experiments/array_proposal.py` implements the propose wave, the model pushes, both writes and the commit notice as scalar loops over arrays, compiled by Numba. It keeps the
message queue, the check of each link and the order of write and vote. Python encodes one row per distinct state. Its tree comes from the product, and both must serve the same versions on the same devices.
It leaves out restarts, repairs, markers, timeouts, other nodes and byte counts, so it is a lower bound.

| 12,500 devices, from the proposal until all serve | µs per device, median and range of 5 epochs |
|---|---|
| The product | 71 (66 to 78) |
| Arrays, compiled | 2.6 (2.5 to 3.0) |
| The same with one event per call, as on a node of one device | 31 (24 to 35) |
| The same code, interpreted | 1,025 (846 to 1,031) |

Churn costs about 26 of an epoch's 112 µs. If it kept that cost, and both waves gained as much as this one, an epoch would be 3.8 times as fast (computed).

**Decision: not adopted.**

- Interpreted access to the arrays is 14 times as slow as the objects. So repairs, markers and membership would have to be compiled too, or exist twice. That rewrites most of 12,000 lines, and the searches that check them.
- Plain Python would no longer be usable. Numba's import takes 57 MB, and a one-device node has under 5 MB to spare, so the project would need binary wheels.

It is the only design that has reached the target, and the one to choose if nodes of thousands of devices become more than a stand-in.

## Left

The rest is in the protocol's events, not in their handlers. Of the handlers' 94 µs per epoch:

| Events | µs | What would remove them |
|---|---|---|
| Collect request and reply | 32 | [A sparse collect wave](one-convergecast.md). Its gain was small while it also carried the commit and 4% of the devices trained; now it does not, and 0.5% train |
| Proposal and model push | 21 | |
| Accept write and vote | 13 | 87% of the devices reply, where a majority suffices |
| Commit notice and its write | 15 | |
| Link events, beacons, markers, transfers and validation | 13 | |
