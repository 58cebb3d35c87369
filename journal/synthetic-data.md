# Expanding synthetic readings on the node

**Problem.** 400,000 devices with 28 days are 1.08 billion readings, 4.3 GB as float32 (computed).
Writing 10,000 devices to Parquet takes 5.4 s (measured), so the full fleet would take over three
minutes and would have to be copied to every machine. A recipe avoids both, but puts expansion on the
path to the first model: 12,500 devices per core. The aim was 100 µs per device.

All times are measured on a 32-core AMD EPYC virtual machine with other work running. Identical runs
differed by up to 30%, so small gains below are uncertain.

**Design.** Each device reads its own section of one PCG64 sequence. Normal variates come from a table
indexed by 16 random bits. Correlated noise is a 32-tap filter applied as two matrix products, which
needs no SciPy. The products are stacked per device, because one large product could round a row
differently depending on its position in the batch. Slices of a shared noise bank would be cheaper; this
was not built, because devices would share noise and the fleet would hold less information than it seems to.

| Change | µs per device |
|---|---|
| 64 devices per chunk | 177, of which 84 in the kernel: 23 page faults per device from temporaries |
| 32 per chunk, the first guess | 120 to 158 |
| 8 per chunk | 124: call overhead |
| 16 per chunk, chosen | 98 to 123 |
| Then relative jumps of the generator and in-place arithmetic, with identical values | 90 to 106 |
| The same code right after generating 400,000 devices in the same process | 93 to 131 |

The aim is met only in the better runs. The rest is spread over the table lookup, the filter and the
generator. It totals 1.1 to 1.6 s per core (computed), so work stopped there.

**Lazy expansion.** A node opens the recipe in 2 ms and expands a batch at its first use, so it answers
the first waves at once. Results are kept: 10.8 kB per device against expanding again in every round.

**Group table.** Deriving a device's group from its number alone would need no file, but cannot give
exact group sizes together with regions and weather zones. `recipe.npy` costs 3 bytes per device.

**Smallest group.** It was 3 devices at first. Clustering joins a group of exactly 3 with its nearest in
small fleets, because one failure would pause it, so the generator's minimum became 4. This makes
fleets under about 100 devices easier to score well on.

**The long mesh.** A square of 400,000 devices is 411 hops across. An aspect ratio of 9.6 was computed to
give 900, and measured 898.

## Figures at commit 07684d0f

Measured with `python benchmarks/runtime/data_speed.py`, four runs on one core of a busy 32-core AMD EPYC
virtual machine.

| Operation | Time |
|---|---|
| Generate 400,000 devices (1,000,000, one run) | 2.7 to 3.6 s (7.0 s) |
| Read their `devices.csv` and `links.csv` | 1.8 to 3.5 s |
| Open a node's 12,500 devices | 2 to 3 ms |
| Expand 28 days of one device, once | 63 to 131 µs |
| Fetch an expanded window | 3 to 6 µs |
